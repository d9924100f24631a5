package peers

import (
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Send sends payload to peer, which may be this process. It uses relays if the direct path is down.
func (t *Table) Send(peer wire.Peer, kind wire.Kind, payload []byte) {
	switch {
	case peer == t.self:
		t.ctx.After(0, func() {
			if err := t.ctx.Dispatch(t.self, kind, payload); err != nil {
				t.ctx.Fail(err)
			}
		})
	case kind.IsRelayable():
		t.Routes.SendMessage(peer, kind, payload)
	default:
		t.ctx.Send(peer, kind, payload)
	}
}

// SendTo sends payload to the preferred instance of node, if one is reachable or is being dialed.
func (t *Table) SendTo(node types.NodeID, kind wire.Kind, payload []byte) {
	if t.IsSelf(node) {
		t.Send(t.self, kind, payload)
	} else if peer, isReachable := t.Routes.FindReachable(node); isReachable {
		t.Send(peer, kind, payload)
	} else {
		t.Dials.HoldMessage(node, kind, payload)
	}
}

// Broadcast sends payload to the other validators by descending stake. It reaches all only after Demand.RequestAll.
func (t *Table) Broadcast(kind wire.Kind, payload []byte) {
	for _, node := range t.byStake {
		if !t.IsSelf(node) {
			t.SendTo(node, kind, payload)
		}
	}
}

// SendNearFirst sends payload to each of nodes except the own, beginning with the own site.
func (t *Table) SendNearFirst(nodes []types.NodeID, kind wire.Kind, payload []byte) {
	for _, isSameSite := range []bool{true, false} {
		for _, node := range nodes {
			if !t.IsSelf(node) && t.Sites.IsSameSite(node) == isSameSite {
				t.SendTo(node, kind, payload)
			}
		}
	}
}

// ListRequestSources returns the instance of node, if any, that a relayed request of kind can reach.
func (t *Table) ListRequestSources(node types.NodeID, kind wire.Kind) []wire.Peer {
	if peer, isConnected := t.FindPreferred(node); isConnected {
		return []wire.Peer{peer}
	}
	if peer, isReachable := t.Routes.FindReachable(node); isReachable && t.Routes.HasWorkingPath(node, kind) {
		return []wire.Peer{peer}
	}
	return nil
}
