package replica

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// oldestNodeCount nodes with the lowest IDs are dialed urgently. If all validators of an earlier set are restored, a dial
// must reach one of them before an operator confirms it, and background dials are late if many addresses fail.
const oldestNodeCount = 4

// BuildDialPlan renews the standing requests for connections, and returns all requests. The driver calls it
// after each view change and Config.OnDemand, and at least twice per slot.
func (r *Replica) BuildDialPlan() wire.DialPlan {
	demand := r.Peers.Demand
	plan := wire.DialPlan{Urgent: r.Consensus.RequestLeaders(), Silent: r.Peers.Probes.ListSilent()}
	nodes, _ := r.Trust.ListNodes()
	for _, node := range nodes[:min(len(nodes), oldestNodeCount)] {
		if node.ID < types.FirstObserverID {
			plan.Urgent.Add(node.ID)
			demand.Request(node.ID)
		}
	}
	if demand.IsSparse() {
		r.requestConnections()
	}
	if plan.IsSparse = !demand.NeedsAll(); plan.IsSparse {
		plan.Needed, plan.Surveyed = demand.ListNodes()
	}
	// The missing peers may have transport keys that only later blocks list.
	plan.NeedsSyncSources = !r.Forks.IsHalted() && (r.Peers.IsSyncing() || !r.Peers.Detector.IsQuorumResponsive())
	return plan
}

func (r *Replica) requestConnections() {
	demand, registry := r.Peers.Demand, r.Chain.Registry()
	self, isListed := r.Peers.Self()
	// The own tip's validators may no longer exist. And any node can hold the vote
	// that conflicts with an overdue one (rule 17).
	if !isListed || r.isBehindCheckpoint() || r.Enforcer.HasOverdueVotes() {
		demand.RequestAll()
	}
	for _, node := range registry.Nodes() {
		if node.ID == self || demand.Graph().AreNeighbors(self, node.ID) {
			demand.Request(node.ID)
		}
	}
	demand.Request(slices.Concat(r.Peers.Coverage.ListHubs(), registry.ListActingArchiveNodes())...)
	demand.Request(slices.Concat(r.Peers.Sites.ListNeededLandmarks(), r.Pool.ListNeededDisseminators())...)
	byStake, count := r.Peers.ListByStake(), r.advanceWidening()
	if demand.Survey(byStake[:min(count, len(byStake))]...); count > len(byStake) {
		for _, node := range registry.Nodes() {
			demand.Survey(node.ID)
		}
	}
}

// widening is the progress of a node that waits towards a full mesh. It then finds any block or relay that exists,
// and its status names exactly whom the network waits for.
type widening struct {
	// height is that of the tip, since heightAt.
	height   uint64
	heightAt time.Duration
	// credit is the time spent waiting until updatedAt, of which a busy host counts only a part.
	credit, updatedAt time.Duration
}

// advanceWidening returns how many of the largest validators the node surveys because it waits.
func (r *Replica) advanceWidening() int {
	state, values, now := &r.widening, r.Context.Tuning(), r.Context.Elapsed()
	if height := r.Chain.Registry().Height; height != state.height {
		state.height, state.heightAt = height, now
	}
	// A node that is importing proven blocks has a source, and handshakes would only delay it.
	isCatchUpLate := now >= values.Fencing.ClaimTimeout && r.Peers.IsSyncing() && !r.Consensus.IsBehind()
	if isCatchUpLate || r.Syncer.ArePeersMissingBodies() || now-state.heightAt >= values.Topology.WideningDelay {
		state.credit += (now - state.updatedAt) / (1 + r.Context.GetLag()/values.Peers.LagPerThread)
	} else {
		state.credit = 0
	}
	state.updatedAt = now
	return int(state.credit / values.Topology.WideningInterval)
}
