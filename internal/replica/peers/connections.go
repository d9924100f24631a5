package peers

import (
	"slices"

	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Add records a new connection.
func (t *Table) Add(peer wire.Peer) {
	t.Remove(peer)
	added := &Record{Peer: peer, addedAt: t.ctx.Elapsed()}
	t.connected = append(t.connected, added)
	t.instances[peer.Node] = append(t.instances[peer.Node], added)
	t.Pairs.SortInstances(peer.Node)
	t.Routes.HandleConnection(peer.Node)
	if t.Halts.isSuspicionAnnounced {
		t.Halts.sendSuspicion(peer) // It precedes the height, from which the peer starts to sync.
	}
	if t.Pairs.listener != nil {
		t.Pairs.listener.HandleConnection(peer) // The notice precedes the role, which it qualifies.
	}
	t.ctx.Send(peer, wire.KindPresence, t.Claims.EncodePresence(0, 0))
	t.Dials.sendHeldMessages(peer)
}

// Remove forgets a closed connection.
func (t *Table) Remove(peer wire.Peer) {
	t.suspended = slices.DeleteFunc(t.suspended, func(other *Record) bool { return other.Peer == peer })
	removed := t.FindRecord(peer)
	if removed == nil {
		return
	}
	t.Routes.HandleDisconnection(removed)
	isRemoved := func(candidate *Record) bool { return candidate == removed }
	t.connected = slices.DeleteFunc(t.connected, isRemoved)
	t.Timing.answered = slices.DeleteFunc(t.Timing.answered, isRemoved)
	if t.instances[peer.Node] = slices.DeleteFunc(t.instances[peer.Node], isRemoved); len(t.instances[peer.Node]) == 0 {
		delete(t.instances, peer.Node)
	}
	t.updatePreferred(peer.Node)
}

func (t *Table) closeInstance(silent *Record) {
	t.Remove(silent.Peer)
	t.ctx.Disconnect(silent.Peer)
}

// FindRecord returns the record of peer, or nil unless it is connected.
func (t *Table) FindRecord(peer wire.Peer) *Record {
	if preferred := t.FindPreferredRecord(peer.Node); preferred == nil || preferred.Peer == peer {
		return preferred
	}
	for _, candidate := range t.instances[peer.Node] {
		if candidate.Peer == peer {
			return candidate
		}
	}
	return nil
}

func (t *Table) updatePreferred(node types.NodeID) {
	if node < types.FirstObserverID {
		t.preferred = append(t.preferred, make([]*Record, max(int(node)+1-len(t.preferred), 0))...)
		t.preferred[node] = t.findFirstInstance(node)
	}
}

// FindPreferredRecord returns the record of the preferred instance of node, or nil if none is connected.
func (t *Table) FindPreferredRecord(node types.NodeID) *Record {
	if int(node) < len(t.preferred) {
		return t.preferred[node]
	}
	return t.findFirstInstance(node)
}

func (t *Table) findFirstInstance(node types.NodeID) *Record {
	if instances := t.instances[node]; len(instances) > 0 {
		return instances[0]
	}
	return nil
}

// FindPreferred returns the connected instance of node that gets its messages.
func (t *Table) FindPreferred(node types.NodeID) (wire.Peer, bool) {
	if preferred := t.FindPreferredRecord(node); preferred != nil {
		return preferred.Peer, true
	}
	return wire.Peer{}, false
}

// ListConnected returns every connected instance, oldest connection first.
func (t *Table) ListConnected() []wire.Peer {
	connected := make([]wire.Peer, len(t.connected))
	for index, candidate := range t.connected {
		connected[index] = candidate.Peer
	}
	return connected
}

// IsConnected reports whether peer has a direct connection.
func (t *Table) IsConnected(peer wire.Peer) bool { return t.FindRecord(peer) != nil }

func (t *Table) isNodeConnected(node types.NodeID) bool {
	return t.IsSelf(node) || t.FindPreferredRecord(node) != nil
}

// ListConnectedValidators returns the other validators whose preferred instance satisfies isListed, by descending stake.
func (t *Table) ListConnectedValidators(isListed func(*Record) bool) (nodes []types.NodeID) {
	for _, node := range t.byStake {
		if preferred := t.FindPreferredRecord(node); preferred != nil && !t.IsSelf(node) && isListed(preferred) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}
