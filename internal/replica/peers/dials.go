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

// Dials holds messages until a requested connection opens, and closes the connections that nobody needs.
type Dials struct {
	component
	heldMessages map[types.NodeID][]heldMessage
	// fullMeshAt is when the graph was last complete. Until then, no peer had to show that it needs its connection.
	fullMeshAt time.Duration
}

// IsSparse is Demand.IsSparse.
func (d *Dials) IsSparse() bool { return d.table.Demand.IsSparse() }

// RequestAll is Demand.RequestAll. It reports whether an unconnected validator has been dialed for less than a slot.
func (d *Dials) RequestAll() (isDialing bool) {
	t := d.table
	t.Demand.RequestAll()
	return slices.ContainsFunc(t.byStake, func(node types.NodeID) bool {
		return !t.isNodeConnected(node) && !t.Demand.WasRequestedFor(node, d.ctx.Slot)
	})
}

// AfterDial requests node, and calls callback once it is connected or its dial is overdue. That may be at once.
func (d *Dials) AfterDial(node types.NodeID, callback func()) {
	t := d.table
	const pollsPerSlot = 64
	if t.Demand.Request(node); t.isNodeConnected(node) || t.Demand.WasRequestedFor(node, t.Probes.GetTimeout()) {
		callback()
	} else {
		d.ctx.After(d.ctx.Slot/pollsPerSlot, func() { d.AfterDial(node, callback) })
	}
}

// HoldMessage keeps a message for node if that is requested, and its dial has not had time to succeed.
func (d *Dials) HoldMessage(node types.NodeID, kind wire.Kind, payload []byte) {
	if len(payload) <= maxHeldBytes && d.table.Demand.IsNeeded(node) && !d.table.Coverage.IsObserved(node) {
		held := d.heldMessages[node]
		held = held[max(len(held)+1-maxHeldMessages, 0):]
		d.heldMessages[node] = append(held, heldMessage{kind, payload, d.ctx.Elapsed()})
	}
}

func (d *Dials) sendHeldMessages(peer wire.Peer) {
	for _, held := range d.heldMessages[peer.Node] {
		if d.ctx.Elapsed()-held.heldAt < d.ctx.Slot {
			d.ctx.Send(peer, held.kind, held.payload)
		}
	}
	delete(d.heldMessages, peer.Node)
}

// ExpireConnections runs once per slot. It closes the connections that neither end needs. A node shows that
// it needs one by probing it twice per IdleLifetime.
func (d *Dials) ExpireConnections() {
	t := d.table
	now, lifetime := d.ctx.Elapsed(), d.ctx.Tuning().Topology.IdleLifetime
	for node, held := range d.heldMessages {
		if now-held[len(held)-1].heldAt >= d.ctx.Slot {
			delete(d.heldMessages, node)
		}
	}
	if !t.Demand.IsSparse() {
		d.fullMeshAt = now
		return
	}
	for _, other := range slices.Clone(t.connected) {
		// The instance's ID spreads the probes of connections that have opened together.
		probeInterval := lifetime/4 + time.Duration((other.Peer.Instance^t.self.Instance)%uint64(lifetime/4))
		switch isNeeded := t.Demand.IsNeeded(other.Peer.Node) || other.delivery.PendingBytes > 0; {
		case isNeeded && !other.IsProbed && now-max(other.ConfirmedAt, other.addedAt) >= probeInterval:
			t.Probes.SendProbe(other)
		case !isNeeded && now-max(other.HeardAt, other.addedAt, d.fullMeshAt) >= lifetime:
			t.closeInstance(other)
		}
	}
}
