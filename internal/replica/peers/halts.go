package peers

import (
	"cmp"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// suspicionNotice says whether the sender knows of a claim of a halt that it has not refuted.
type suspicionNotice bool

func (n *suspicionNotice) Code(c *codec.Coder) { c.Bool((*bool)(n)) }

// Halts has the peers' claims of a halt, and exchanges suspicions of a fork.
type Halts struct {
	component
	isSuspicionAnnounced bool
}

// HasHaltedPeer reports whether a connected instance claims that a fork has halted it.
func (h *Halts) HasHaltedPeer() bool {
	return slices.ContainsFunc(h.table.connected, func(candidate *Record) bool { return candidate.Role == RoleHalted })
}

// HasMoreVotingThanHaltedStake compares the other validators that are not Down with those that claim a halt.
func (h *Halts) HasMoreVotingThanHaltedStake() bool {
	t := h.table
	voting := slices.DeleteFunc(slices.Collect(t.Detector.ListVoting().All()), t.IsSelf)
	halted := t.ListConnectedValidators(func(other *Record) bool { return other.Role == RoleHalted })
	return t.set != nil && t.Coverage.EstimateStake(types.NewBitmap(voting...)) > t.Coverage.EstimateStake(types.NewBitmap(halted...))
}

// GetHaltedHeight returns the greatest height that a connected instance claims together with a halt, or 0.
func (h *Halts) GetHaltedHeight() (height uint64) {
	for _, candidate := range h.table.connected {
		if candidate.Role == RoleHalted {
			height = max(height, candidate.height)
		}
	}
	return height
}

// SetForkSuspected tells all peers whether the process suspects a fork, so that those which sync from
// it suspect one too.
func (h *Halts) SetForkSuspected(isSuspected bool) {
	if isSuspected == h.isSuspicionAnnounced {
		return
	}
	h.isSuspicionAnnounced = isSuspected
	for _, recipient := range slices.Concat(h.table.connected, h.table.suspended) {
		h.sendSuspicion(recipient.Peer)
	}
}

// HasSuspectingPeer reports whether a connected instance has announced that it suspects a fork.
func (h *Halts) HasSuspectingPeer() bool {
	return slices.ContainsFunc(h.table.connected, func(candidate *Record) bool { return candidate.suspectsFork })
}

func (h *Halts) sendSuspicion(peer wire.Peer) {
	h.ctx.Send(peer, wire.KindForkSuspicion, codec.Encode(new(suspicionNotice(h.isSuspicionAnnounced))))
}

func (h *Halts) handleSuspicion(peer wire.Peer, notice *suspicionNotice) {
	if sender := cmp.Or(h.table.FindRecord(peer), h.table.findSuspended(peer)); sender != nil {
		sender.suspectsFork = bool(*notice)
	}
}
