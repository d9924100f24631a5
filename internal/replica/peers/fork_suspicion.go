package peers

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/wire"
)

// suspicionPause follows a refuted suspicion. A peer that repeats a false claim of a halt
// then reaches the peers of this node, and causes its messages, only once in that time.
const suspicionPause = 5 * time.Minute

// suspicionNotice says whether the sender knows of a claim of a halt that it has not refuted.
type suspicionNotice bool

func (n *suspicionNotice) Code(c *codec.Coder) { c.Bool((*bool)(n)) }

type ownSuspicion struct {
	isAnnounced        bool
	nextAnnouncementAt time.Duration
}

// SetForkSuspected tells all peers whether the process suspects a fork, so that those which sync from
// it suspect one too. The caller must repeat it, since a suspicion is not announced during suspicionPause.
func (t *Table) SetForkSuspected(isSuspected bool) {
	if isSuspected == t.suspicion.isAnnounced || t.ctx.Elapsed() < t.suspicion.nextAnnouncementAt {
		return
	}
	if t.suspicion.isAnnounced = isSuspected; !isSuspected {
		t.suspicion.nextAnnouncementAt = t.ctx.Elapsed() + suspicionPause
	}
	for _, recipient := range t.connected {
		t.sendSuspicion(recipient.peer)
	}
}

// HasSuspectingPeer reports whether a connected instance has announced that it suspects a fork.
func (t *Table) HasSuspectingPeer() bool {
	return slices.ContainsFunc(t.connected, func(candidate *instance) bool { return candidate.suspectsFork })
}

func (t *Table) sendSuspicion(peer wire.Peer) {
	t.ctx.Send(peer, wire.KindForkSuspicion, codec.Encode(new(suspicionNotice(t.suspicion.isAnnounced))))
}

func (t *Table) handleSuspicion(peer wire.Peer, notice *suspicionNotice) {
	if sender := t.find(peer); sender != nil {
		sender.suspectsFork = bool(*notice)
	}
}
