package peers

import (
	"fmt"
	"slices"
	"time"

	"marlowe.example/marrow/internal/codec"
	"marlowe.example/marrow/internal/wire"
	"marlowe.example/marrow/types"
)

// presence announces an instance's role. It doubles as a probe and its answer.
type presence struct {
	role   Role
	height uint64
	// probe is the sender's elapsed nanoseconds plus one if it expects an answer.
	probe uint64
	// echo is the probe that the message answers, or zero.
	echo       uint64
	clockNanos uint64
}

func (p *presence) Code(c *codec.Coder) {
	c.Uint8((*uint8)(&p.role))
	c.Uint64(&p.height)
	c.Uint64(&p.probe)
	c.Uint64(&p.echo)
	c.Uint64(&p.clockNanos)
	if p.role > RoleHalted {
		c.Fail(fmt.Errorf("role %d is unknown", uint8(p.role)))
	}
}

func (t *Table) encodePresence(probe, echo uint64) []byte {
	return codec.Encode(&presence{role: t.role, height: t.height, probe: probe, echo: echo, clockNanos: uint64(t.ctx.Now().UnixNano())})
}

// Role returns the process's own role.
func (t *Table) Role() Role { return t.role }

// SetRole changes the process's own role and tells all peers.
func (t *Table) SetRole(role Role) {
	if role == t.role {
		return
	}
	t.role = role
	payload := t.encodePresence(0, 0)
	for _, recipient := range t.connected {
		t.ctx.Send(recipient.peer, wire.KindPresence, payload)
	}
}

func (t *Table) handlePresence(peer wire.Peer, message *presence) {
	sender := t.find(peer)
	if sender == nil {
		return
	}
	hasTakenOver := message.role == RoleActive && sender.role != RoleActive
	sender.role = message.role
	t.SetHeight(peer, message.height)
	t.sortInstances(peer.Node)
	if hasTakenOver && t.findPreferred(peer.Node) != sender {
		t.CheckPair(peer.Node)
	}
	if message.probe != 0 {
		t.ctx.Send(peer, wire.KindPresence, t.encodePresence(0, message.probe))
	}
	sentAt := time.Duration(message.echo - 1)
	if sentAt < 0 || sentAt > t.ctx.Elapsed() {
		return
	}
	sender.isProbed = false
	// A slower answer measures a pause or a partition, not the network.
	if roundTrip := t.ctx.Elapsed() - sentAt; roundTrip <= t.silenceLimit() {
		sender.roundTrip = roundTrip
		sender.clockOffset = time.Unix(0, int64(message.clockNanos)).Sub(t.ctx.Now().Add(-roundTrip / 2))
		t.typicalRoundTrip += (roundTrip - t.typicalRoundTrip) / 16
	}
	t.refuseChallengers(sender, sentAt)
}

// Probe asks the preferred instance of each of nodes for an answer.
func (t *Table) Probe(nodes ...types.NodeID) {
	now := t.ctx.Elapsed()
	payload := t.encodePresence(uint64(now)+1, 0)
	for _, node := range nodes {
		if target := t.findPreferred(node); target != nil {
			if !target.isProbed {
				target.isProbed, target.probedAt = true, now
			}
			t.ctx.Send(target.peer, wire.KindPresence, payload)
		}
	}
}

// ProbeValidators probes every validator.
func (t *Table) ProbeValidators() { t.Probe(t.byStake...) }

func (t *Table) silenceLimit() time.Duration { return t.ctx.Slot / 4 }

// getProbeTimeout grows when all answers are slow, so that overload is not mistaken
// for silence and answered with more traffic.
func (t *Table) getProbeTimeout() time.Duration {
	const roundTripCount = 6
	return max(t.silenceLimit(), roundTripCount*t.typicalRoundTrip)
}

func (t *Table) isUnanswered(target *instance, limit time.Duration) bool {
	return target.isProbed && t.ctx.Elapsed()-target.probedAt > limit
}

// IsLive reports whether node is connected, takes part in consensus, and has
// left no probe unanswered for longer than limit.
func (t *Table) IsLive(node types.NodeID, limit time.Duration) bool {
	if t.IsSelf(node) {
		return t.role.CanVote()
	}
	preferred := t.findPreferred(node)
	return preferred != nil && preferred.role.CanVote() && !t.isUnanswered(preferred, limit)
}

// IsSilent reports whether node is connected, but its answer to a probe is long overdue.
func (t *Table) IsSilent(node types.NodeID) bool {
	preferred := t.findPreferred(node)
	return preferred != nil && t.isUnanswered(preferred, 2*t.getProbeTimeout())
}

// IsActive reports whether the preferred instance of node says that it is active.
func (t *Table) IsActive(node types.NodeID) bool {
	preferred := t.findPreferred(node)
	return preferred != nil && preferred.role == RoleActive
}

// IsMostStakeActive reports whether active validators hold most of the stake that is
// connected, the own included.
func (t *Table) IsMostStakeActive() bool {
	var activeStake, otherStake uint64
	for _, validator := range t.set.Validators() {
		if isSelf := t.IsSelf(validator.Index); t.IsActive(validator.Index) || isSelf && t.role == RoleActive {
			activeStake += validator.Stake
		} else if isSelf || t.findPreferred(validator.Index) != nil {
			otherStake += validator.Stake
		}
	}
	return activeStake > otherStake
}

// ListLive returns the validators for which IsLive holds.
func (t *Table) ListLive(limit time.Duration) types.Bitmap {
	var live types.Bitmap
	for _, node := range t.byStake {
		if t.IsLive(node, limit) {
			live.Add(node)
		}
	}
	return live
}

// IsBehind reports whether node was still syncing when it last stated its height.
func (t *Table) IsBehind(node types.NodeID) bool {
	preferred := t.findPreferred(node)
	return preferred != nil && preferred.isBehind && !t.IsSelf(node)
}

// ListRelays returns the live validators that have caught up. One that is behind
// drops the current view's segments.
func (t *Table) ListRelays(limit time.Duration) types.Bitmap {
	var relays types.Bitmap
	for node := range t.ListLive(limit).All() {
		if !t.IsBehind(node) {
			relays.Add(node)
		}
	}
	return relays
}

// TypicalRoundTrip returns the recent average round trip to any peer.
func (t *Table) TypicalRoundTrip() time.Duration { return t.typicalRoundTrip }

// GetTiming returns the last round trip to node, and how far its clock is ahead.
func (t *Table) GetTiming(node types.NodeID) (roundTrip, clockOffset time.Duration) {
	if preferred := t.findPreferred(node); preferred != nil {
		return preferred.roundTrip, preferred.clockOffset
	}
	return 0, 0
}

// EstimateClockOffset returns how far the local clock is ahead of the median
// clock of the peers that have answered a probe.
func (t *Table) EstimateClockOffset() time.Duration {
	var offsets []time.Duration
	for _, candidate := range t.connected {
		if candidate.roundTrip > 0 {
			offsets = append(offsets, -candidate.clockOffset)
		}
	}
	if len(offsets) == 0 {
		return 0
	}
	slices.Sort(offsets)
	return offsets[len(offsets)/2]
}
