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

// Coverage knows which validators are observed, and estimates the stake of the others.
type Coverage struct {
	component
	// silentVoters have no vote in the recent blocks.
	silentVoters types.Bitmap
	tipSlot      uint64
	// sample has the neighbors that are no hubs.
	sample types.Bitmap
}

// update takes the finalized block, and the registry after it.
func (c *Coverage) update(header *types.Header, registry *ledger.Registry) {
	t := c.table
	c.silentVoters, c.sample, c.tipSlot = nil, nil, header.Slot
	for rank, node := range t.byStake {
		if rank >= len(c.ListHubs()) && t.Demand.Graph().AreNeighbors(t.self.Node, node) {
			c.sample.Add(node)
		}
		if registry.Participation[node].LastVoteHeight+c.ctx.Tuning().Topology.RecentVoteBlocks <= header.Height {
			c.silentVoters.Add(node)
		}
	}
}

// IsObserved reports whether the node knows by itself if node can be reached.
func (c *Coverage) IsObserved(node types.NodeID) bool {
	t := c.table
	return t.isNodeConnected(node) || (t.Demand.IsNeeded(node) && t.Demand.WasNeededFor(node, t.Probes.GetTimeout()))
}

// ListObserved returns the observed validators, by descending stake.
func (c *Coverage) ListObserved() []types.NodeID {
	return slices.DeleteFunc(slices.Clone(c.table.byStake), func(node types.NodeID) bool { return !c.IsObserved(node) })
}

// ListSilentVoters returns the validators that have no vote in the recent blocks. It is read-only.
func (c *Coverage) ListSilentVoters() types.Bitmap { return c.silentVoters }

// ListHubs returns the validators that every node is connected to. It is read-only.
func (c *Coverage) ListHubs() []types.NodeID {
	t := c.table
	if !t.Demand.IsSparse() {
		return t.byStake
	}
	return t.byStake[:min(len(t.byStake), c.ctx.Tuning().Topology.HubCount)]
}

// HasRecentTip reports whether the finalized block is only a few slots old by the local clock.
func (c *Coverage) HasRecentTip() bool {
	return c.table.height > 0 && c.ctx.Genesis.LastEndedSlot(c.ctx.Now()) < c.tipSlot+recentTipSlots
}

// listUnobserved returns the validators that are neither observed nor in the sample.
func (c *Coverage) listUnobserved() types.Bitmap {
	t := c.table
	unobserved := t.Demand.ListNotNeededFor(t.set.Indexes(), t.Probes.GetTimeout()).Subtract(c.sample)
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
func (c *Coverage) EstimateStake(found types.Bitmap) uint64 {
	t := c.table
	stake := t.set.SumStake(found)
	if len(c.sample) == 0 {
		return stake
	}
	unobserved := c.listUnobserved().Subtract(found)
	unobservedStake, sample := t.set.SumStake(unobserved), c.selectComparableSample(unobserved)
	ratio := float64(t.set.SumStake(found.Intersect(sample))) / float64(t.set.SumStake(sample))
	return stake + min(uint64(ratio*float64(unobservedStake)), unobservedStake)
}

// selectComparableSample omits the neighbors that are larger than all of unobserved, unless that leaves none.
// They would dominate the estimate, also after a waiting node has dialed all validators of their size.
func (c *Coverage) selectComparableSample(unobserved types.Bitmap) types.Bitmap {
	larger := c.table.byStake[:max(slices.IndexFunc(c.table.byStake, unobserved.Has), 0)]
	if sample := c.sample.Subtract(types.NewBitmap(larger...)); sample.Count() > 0 {
		return sample
	}
	return c.sample
}

// EstimateVotingStake is EstimateStake for a property that every validator has whose votes reach the blocks.
// While the tip is recent, it counts those that are not observed by their votes.
func (c *Coverage) EstimateVotingStake(found types.Bitmap) uint64 {
	if !c.table.Demand.IsSparse() || !c.HasRecentTip() {
		return c.EstimateStake(found)
	}
	return c.table.set.SumStake(found.Union(c.listUnobserved().Subtract(c.silentVoters)))
}
