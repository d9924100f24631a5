package peers

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// A message of up to maxHeldBytes waits a slot for a dial in progress, among at most maxHeldMessages for that node.
const (
	maxHeldMessages = 8
	maxHeldBytes    = 32 << 10
)

type heldMessage struct {
	kind    wire.Kind
	payload []byte
	heldAt  time.Duration
}

// IsSparse is Demand.IsSparse.
func (t *Table) IsSparse() bool { return t.Demand.IsSparse() }

// RequestAll is Demand.RequestAll. It reports whether an unconnected validator has been dialed for less than a slot.
func (t *Table) RequestAll() (isDialing bool) {
	t.Demand.RequestAll()
	return slices.ContainsFunc(t.byStake, func(node types.NodeID) bool {
		return !t.isConnected(node) && !t.Demand.WasRequestedFor(node, t.ctx.Slot)
	})
}

// AfterDial requests node, and calls callback once it is connected or its dial is overdue. That may be at once.
func (t *Table) AfterDial(node types.NodeID, callback func()) {
	const pollsPerSlot = 64
	if t.Demand.Request(node); t.isConnected(node) || t.Demand.WasRequestedFor(node, t.getProbeTimeout()) {
		callback()
	} else {
		t.ctx.After(t.ctx.Slot/pollsPerSlot, func() { t.AfterDial(node, callback) })
	}
}

// holdMessage keeps a message for node if that is requested, and its dial has not had time to succeed.
func (t *Table) holdMessage(node types.NodeID, kind wire.Kind, payload []byte) {
	if len(payload) <= maxHeldBytes && t.Demand.IsNeeded(node) && !t.IsObserved(node) {
		held := t.heldMessages[node]
		held = held[max(len(held)+1-maxHeldMessages, 0):]
		t.heldMessages[node] = append(held, heldMessage{kind, payload, t.ctx.Elapsed()})
	}
}

func (t *Table) sendHeldMessages(peer wire.Peer) {
	for _, held := range t.heldMessages[peer.Node] {
		if t.ctx.Elapsed()-held.heldAt < t.ctx.Slot {
			t.ctx.Send(peer, held.kind, held.payload)
		}
	}
	delete(t.heldMessages, peer.Node)
}

// ExpireConnections runs once per slot. It closes the connections that neither end needs. A node shows that
// it needs one by probing it twice per IdleLifetime.
func (t *Table) ExpireConnections() {
	now, lifetime := t.ctx.Elapsed(), t.ctx.Tuning().Topology.IdleLifetime
	for node, held := range t.heldMessages {
		if now-held[len(held)-1].heldAt >= t.ctx.Slot {
			delete(t.heldMessages, node)
		}
	}
	if !t.Demand.IsSparse() {
		t.fullMeshAt = now
		return
	}
	for _, other := range slices.Clone(t.connected) {
		// The instance's ID spreads the probes of connections that have opened together.
		probeInterval := lifetime/4 + time.Duration((other.peer.Instance^t.self.Instance)%uint64(lifetime/4))
		switch isNeeded := t.Demand.IsNeeded(other.peer.Node) || other.delivery.PendingBytes > 0; {
		case isNeeded && !other.isProbed && now-max(other.confirmedAt, other.addedAt) >= probeInterval:
			t.sendProbe(other)
		case !isNeeded && now-max(other.heardAt, other.addedAt, t.fullMeshAt) >= lifetime:
			t.closeInstance(other)
		}
	}
}
