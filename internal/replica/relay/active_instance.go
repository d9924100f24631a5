package relay

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// activeInstanceRelayCount relays, drawn by stake, include one of any 40% in 19 of 20 probes.
const activeInstanceRelayCount = 6

// activeInstance is the evidence that a key has an active instance, which this node may not reach. It changes no route.
type activeInstance struct {
	// probes has the latest first.
	probes [2]peers.Probe
	// validUntil follows from the latest probe that an active instance with a quorum has answered.
	validUntil time.Duration
}

// ProbeActiveInstance implements peers.Routes. Each relay passes the probe to the instance that it prefers.
func (r *Router) ProbeActiveInstance(node types.NodeID) {
	if !r.canRelayTo(node) {
		return
	}
	t, state := r.table, &r.getRemote(node).active
	if last := state.probes[0]; last.Nonce != 0 && r.ctx.Elapsed()-last.SentAt < r.ctx.Slot/2 {
		return
	}
	candidates := t.ListConnectedValidators(func(other *peers.Record) bool {
		return other.Peer.Node != node && !t.Probes.IsOverdue(other) && !r.ctx.IsBlocked(other.Peer.Node)
	})
	var relays []wire.Peer
	for _, relay := range r.drawInstanceRelays(candidates) {
		relays = append(relays, t.FindPreferredRecord(relay).Peer)
	}
	state.probes = [2]peers.Probe{t.Probes.NewProbe(), state.probes[0]}
	r.envelopes.Send(wire.Peer{Node: node}, wire.KindPresence, t.Claims.EncodePresence(state.probes[0].Nonce, 0), relays...)
}

// drawInstanceRelays begins with the relay that has last reached any active instance, and then prefers active validators.
// One fault usually cuts many pairs, whose standbys are useless as relays, and a single miss among them would end an era.
func (r *Router) drawInstanceRelays(candidates []types.NodeID) (drawn []types.NodeID) {
	var active, others []types.NodeID
	for _, node := range candidates {
		switch record := r.table.FindPreferredRecord(node); {
		case record.Peer == r.lastInstanceRelay:
			drawn = append(drawn, node)
		case record.Role == peers.RoleActive:
			active = append(active, node)
		default:
			others = append(others, node)
		}
	}
	drawn = append(drawn, r.drawByStake(active, activeInstanceRelayCount-len(drawn))...)
	return append(drawn, r.drawByStake(others, activeInstanceRelayCount-len(drawn))...)
}

// HasActiveInstance implements peers.Routes.
func (r *Router) HasActiveInstance(node types.NodeID) bool {
	return r.remotes[node] != nil && r.ctx.Elapsed() < r.remotes[node].active.validUntil
}

// handleInstanceAnswer reports whether answer is one to ProbeActiveInstance.
func (r *Router) handleInstanceAnswer(relay, origin wire.Peer, answer *peers.Presence) bool {
	state := &r.getRemote(origin.Node).active
	index := slices.IndexFunc(state.probes[:], func(probe peers.Probe) bool { return probe.Nonce == answer.Echo })
	if index < 0 || answer.Echo == 0 {
		return false
	}
	if r.table.Claims.IsActiveWithQuorum(answer) {
		r.lastInstanceRelay = relay
		state.validUntil = max(state.validUntil, state.probes[index].SentAt+r.ctx.Slot*3/2)
	}
	return true
}
