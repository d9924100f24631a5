package relay

import (
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// IsSilentOnAllPaths implements peers.Routes.
func (r *Router) IsSilentOnAllPaths(node types.NodeID) bool {
	_, carriesBulk := r.findRelays(node)
	return r.table.Probes.IsSilent(node) && !carriesBulk
}

// HasWorkingPath implements peers.Routes.
func (r *Router) HasWorkingPath(node types.NodeID, kind wire.Kind) bool {
	if !r.table.Probes.IsLost(node) {
		return true
	}
	_, isReachable := r.FindReachable(node)
	return isReachable && r.findRelaysForKind(node, kind) != nil
}

// FindReachable implements peers.Routes.
func (r *Router) FindReachable(node types.NodeID) (wire.Peer, bool) {
	if r.hasRelayedPrimary(node) {
		return r.remotes[node].state.Peer, true
	}
	if peer, isConnected := r.table.FindPreferred(node); isConnected {
		return peer, true
	}
	target := r.remotes[node]
	if target != nil && target.peer.Instance != AnyInstance && r.hasRoute(node) {
		return target.peer, true
	}
	return wire.Peer{}, false
}

// prefersStandby reports whether the preferred connected instance of node is a standby, so that no connected one votes.
func (r *Router) prefersStandby(node types.NodeID) bool {
	preferred := r.table.FindPreferredRecord(node)
	return preferred != nil && preferred.Role == peers.RoleStandby
}

// hasRelayedPrimary reports whether an unconnected instance of node has answered the last relayed probe as active,
// and takes precedence over a connected standby. It never does over an instance with another role (rule 14).
func (r *Router) hasRelayedPrimary(node types.NodeID) bool {
	if !r.prefersStandby(node) {
		return false
	}
	target := r.remotes[node]
	return target != nil && target.state.Role == peers.RoleActive && r.table.FindRecord(target.state.Peer) == nil &&
		target.relays.isInUse(r.ctx.Elapsed())
}

// needsRouteToPrimary reports whether node has a connected standby, and no primary that answers through relays.
func (r *Router) needsRouteToPrimary(node types.NodeID) bool {
	return r.prefersStandby(node) && (!r.hasRelayedPrimary(node) || r.table.Probes.IsOverdue(&r.remotes[node].state))
}

// FindDirectRecord implements peers.Routes.
func (r *Router) FindDirectRecord(node types.NodeID) *peers.Record {
	if r.hasRelayedPrimary(node) {
		return nil
	}
	return r.table.FindPreferredRecord(node)
}

// FindRelayedRecord implements peers.Routes.
func (r *Router) FindRelayedRecord(node types.NodeID) *peers.Record {
	if target := r.remotes[node]; target != nil && target.state.HeardAt != 0 && r.hasRoute(node) {
		return &target.state
	}
	return nil
}

// GetHealth implements peers.Routes.
func (r *Router) GetHealth(node types.NodeID) peers.Health {
	relays, carriesBulk := r.findRelays(node)
	if target := r.remotes[node]; relays != nil && target != nil {
		return r.table.Detector.AssessRelayed(&target.state, carriesBulk)
	}
	return peers.Down
}
