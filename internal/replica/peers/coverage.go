package peers

import (
	"slices"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/types"
)

// Without a full mesh, only leaders are connected to all validators. A node observes those that are connected, and
// those that it has dialed for long enough. It judges another by the votes in recent blocks, and estimates
// their stake as a whole from its neighbors, which are a random sample.

// recentTipSlots is the age up to which the votes in the tip say who votes now.
const recentTipSlots = 3

// coverage is what the tip says about the validators that are not observed.
type coverage struct {
	// silentVoters have no vote in the recent blocks.
	silentVoters types.Bitmap
	tipSlot      uint64
	// sample has the neighbors that are no hubs.
	sample types.Bitmap
}

// SetTip records the finalized block, and the registry after it.
func (t *Table) SetTip(header *types.Header, registry *ledger.Registry) {
	t.SetFinalized(header.Height, registry.Set)
	t.Demand.SetValidators(registry.Set, registry.NextVersion().Rules())
	t.coverage = coverage{tipSlot: header.Slot}
	for rank, node := range t.byStake {
		if rank >= len(t.ListHubs()) && t.Demand.Graph().AreNeighbors(t.self.Node, node) {
			t.sample.Add(node)
		}
		if registry.Participation[node].LastVoteHeight+t.ctx.Tuning().Topology.RecentVoteBlocks <= header.Height {
			t.silentVoters.Add(node)
		}
	}
}

// IsObserved reports whether the node knows by itself if node can be reached.
func (t *Table) IsObserved(node types.NodeID) bool {
	return t.isConnected(node) || (t.Demand.IsNeeded(node) && t.Demand.WasNeededFor(node, t.getProbeTimeout()))
}

// ListObserved returns the observed validators, by descending stake.
func (t *Table) ListObserved() []types.NodeID {
	return slices.DeleteFunc(slices.Clone(t.byStake), func(node types.NodeID) bool { return !t.IsObserved(node) })
}

func (t *Table) isConnected(node types.NodeID) bool {
	return t.IsSelf(node) || t.findPreferred(node) != nil
}

// ListSilentVoters returns the validators that have no vote in the recent blocks. It is read-only.
func (t *Table) ListSilentVoters() types.Bitmap { return t.silentVoters }

// ListHubs returns the validators that every node is connected to. It is read-only.
func (t *Table) ListHubs() []types.NodeID {
	if !t.Demand.IsSparse() {
		return t.byStake
	}
	return t.byStake[:min(len(t.byStake), t.ctx.Tuning().Topology.HubCount)]
}

// HasRecentTip reports whether the finalized block is only a few slots old by the local clock.
func (t *Table) HasRecentTip() bool {
	return t.height > 0 && t.ctx.Genesis.LastEndedSlot(t.ctx.Now()) < t.tipSlot+recentTipSlots
}

// listUnobserved returns the validators that are neither observed nor in the sample.
func (t *Table) listUnobserved() types.Bitmap {
	unobserved := t.Demand.ListNotNeededFor(t.set.Indexes(), t.getProbeTimeout()).Subtract(t.sample)
	var connected types.Bitmap
	for node, preferred := range t.preferred {
		if preferred != nil {
			connected.Add(types.NodeID(node))
		}
	}
	if t.isRegistered && t.self.Node < types.FirstObserverID {
		connected.Add(t.self.Node)
	}
	return unobserved.Subtract(connected)
}

// EstimateStake returns the stake of the validators with a property, of which the node has seen found. It
// is exact if all validators are observed.
func (t *Table) EstimateStake(found types.Bitmap) uint64 {
	stake := t.set.SumStake(found)
	if len(t.sample) == 0 {
		return stake
	}
	unobserved := t.listUnobserved().Subtract(found)
	unobservedStake, sample := t.set.SumStake(unobserved), t.selectComparableSample(unobserved)
	ratio := float64(t.set.SumStake(found.Intersect(sample))) / float64(t.set.SumStake(sample))
	return stake + min(uint64(ratio*float64(unobservedStake)), unobservedStake)
}

// selectComparableSample omits the neighbors that are larger than all of unobserved, unless that leaves none.
// They would dominate the estimate, also after a waiting node has dialed all validators of their size.
func (t *Table) selectComparableSample(unobserved types.Bitmap) types.Bitmap {
	larger := t.byStake[:max(slices.IndexFunc(t.byStake, unobserved.Has), 0)]
	if sample := t.sample.Subtract(types.NewBitmap(larger...)); sample.Count() > 0 {
		return sample
	}
	return t.sample
}

// EstimateVotingStake is EstimateStake for a property that every validator has whose votes reach the blocks.
// While the tip is recent, it counts those that are not observed by their votes.
func (t *Table) EstimateVotingStake(found types.Bitmap) uint64 {
	if !t.IsSparse() || !t.HasRecentTip() {
		return t.EstimateStake(found)
	}
	return t.set.SumStake(found.Union(t.listUnobserved().Subtract(t.silentVoters)))
}

// ListAnswering returns this process's validator, and those that are connected and not silent.
func (t *Table) ListAnswering() (answering types.Bitmap) {
	for _, node := range t.byStake {
		if t.IsAnswering(node) {
			answering.Add(node)
		}
	}
	return answering
}

// ListVoting returns the validators that the node has itself found not to be Down.
func (t *Table) ListVoting() (voting types.Bitmap) {
	for _, node := range t.byStake {
		if t.getObservedHealth(node) != Down {
			voting.Add(node)
		}
	}
	return voting
}

// IsQuorumResponsive reports whether the process and the validators that answer are a quorum.
func (t *Table) IsQuorumResponsive() bool {
	return t.set != nil && t.set.IsQuorum(t.EstimateVotingStake(t.ListAnswering()))
}
