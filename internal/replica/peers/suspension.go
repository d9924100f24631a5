package peers

import (
	"slices"

	"marlowe.example/marrow/internal/replica/wire"
)

// suspensionSlots is how long the connection of a suspended instance stays open.
const suspensionSlots = 4

// suspendInstance takes an instance with an unanswered probe as disconnected, so that another of its key can replace it.
// Its connection stays open for an answer, because handshakes with all peers would delay a slow instance further.
// Protocol version 4 has no registry, and needs the instance to notice the disconnection.
func (t *Table) suspendInstance(silent *Record) {
	if !t.hasIncarnations {
		t.closeInstance(silent)
		return
	}
	t.Remove(silent.Peer)
	t.suspended = append(t.suspended, silent)
	t.ctx.After(suspensionSlots*t.ctx.Slot, func() {
		if slices.Contains(t.suspended, silent) {
			t.closeInstance(silent)
		}
	})
}

// findSuspended returns the record of peer, or nil unless it is suspended.
func (t *Table) findSuspended(peer wire.Peer) *Record {
	if index := slices.IndexFunc(t.suspended, func(other *Record) bool { return other.Peer == peer }); index >= 0 {
		return t.suspended[index]
	}
	return nil
}

// IsSuspended reports whether peer counts as disconnected until it answers a probe. It does not repeat its notices then.
func (t *Table) IsSuspended(peer wire.Peer) bool { return t.findSuspended(peer) != nil }

// handleSuspendedPresence returns the new record of peer if message ends its suspension, and otherwise nil.
func (t *Table) handleSuspendedPresence(peer wire.Peer, message *Presence) *Record {
	suspended := t.findSuspended(peer)
	if suspended == nil {
		return nil
	}
	if !suspended.CloseProbe(message.Echo) {
		t.Claims.answerProbe(peer, message)
		return nil
	}
	t.Add(peer)
	resumed := t.FindRecord(peer)
	resumed.minRoundTrip, resumed.ConfirmedAt, resumed.Role = suspended.minRoundTrip, suspended.ConfirmedAt, suspended.Role
	resumed.suspectsFork = suspended.suspectsFork // The instance sees no new connection, so it does not repeat that.
	return resumed
}
