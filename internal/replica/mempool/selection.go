package mempool

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/types"
)

// selectDisseminator returns one of the first healthy disseminators, at the own site if possible.
// Nodes that share a site and a view of the failures spread evenly over the same ones.
func (p *Pool) selectDisseminator() types.NodeID {
	self, _ := p.peers.Self()
	usable := p.listUsableDisseminators()
	preferred := usable[:min(len(usable), p.countPreferred())]
	if slices.Contains(usable, self) && (p.prefersSelf || p.Quota.getDeliveredBytes() >= p.tuning.BytesPerDisseminator) {
		return self
	}
	candidates := usable[:min(len(usable), p.countCandidates())]
	if p.peers.Sites.IsWideArea() {
		isRemote := func(node types.NodeID) bool { return !p.peers.Sites.IsSameSite(node) }
		if near := slices.DeleteFunc(slices.Clone(candidates), isRemote); len(near) > 0 {
			preferred = near[:min(len(near), (len(preferred)+1)/2)]
		}
	}
	if p.ctx.Elapsed() >= p.nextProbeAt {
		p.probeDisseminators(candidates)
	}
	if slices.Contains(preferred, self) {
		return self
	}
	return preferred[p.ctx.Random().IntN(len(preferred))]
}

// countPreferred extrapolates from the own queue too, so that a sudden load spreads at once.
// Less than a bundle may be one request, and says nothing about the other nodes.
func (p *Pool) countPreferred() int {
	blockBytes := p.batches.GetPeakBlockBytes()
	if pendingBytes := p.Quota.getSizeBytes(); pendingBytes >= p.tuning.BundleBytes {
		blockBytes = max(blockBytes, pendingBytes*len(p.turn.Set.Validators()))
	}
	return min(1+blockBytes/p.tuning.BytesPerDisseminator, schedule.MaxDisseminators/2)
}

// ListNeededDisseminators returns those that the node may choose, with two spare ones. Shortly before a term ends it
// adds those of the next, at a height that depends on the node, so that their handshakes are spread.
func (p *Pool) ListNeededDisseminators() (needed []types.NodeID) {
	const spareCount, minLeadBlocks, spreadBlocks = 2, 4, 8
	if p.turn.Schedule == nil {
		return nil
	}
	self, _ := p.peers.Self()
	for _, height := range []uint64{p.tip.Height, p.tip.Height + minLeadBlocks + uint64(self)%spreadBlocks} {
		remainingCount := p.countCandidates() + spareCount
		for _, node := range p.batches.ListDisseminatorsAt(height) {
			if needed = append(needed, node); p.peers.Detector.GetHealth(node) <= peers.Slow && !p.peers.Duties.IsSuspended(node, peers.DutyDisseminate) {
				remainingCount--
			}
			if remainingCount == 0 {
				break
			}
		}
	}
	return needed
}

// probeNextTerm finds the near and the failed disseminators before they are needed.
func (p *Pool) probeNextTerm() {
	const spreadBlocks = 4
	self, _ := p.peers.Self()
	if height := p.tip.Height + 1 + uint64(self)%spreadBlocks; height%schedule.TermBlocks == 0 && p.Quota.getDeliveredBytes() > 0 {
		next := p.batches.ListDisseminatorsAt(height)
		p.peers.Probes.Probe(next[:min(len(next), p.countCandidates())]...)
	}
}

// countCandidates returns from how many disseminators the node chooses.
func (p *Pool) countCandidates() int {
	if p.peers.Sites.IsWideArea() {
		return min(schedule.MaxDisseminators/2+p.countPreferred(), schedule.MaxDisseminators)
	}
	return p.countPreferred()
}

func (p *Pool) probeDisseminators(nodes []types.NodeID) {
	p.nextProbeAt = p.ctx.Elapsed() + p.ctx.Slot + time.Duration(p.ctx.Random().Int64N(int64(2*p.tuning.DisseminatorProbeInterval)))
	p.peers.Probes.Probe(nodes...)
}

// listUsableDisseminators returns those with the best health, in the order of preference.
// One that has failed ranks last. One that is not connected yet or silent, that the leader
// distrusts, or that exceeds its window, counts as slow.
func (p *Pool) listUsableDisseminators() []types.NodeID {
	var byHealth [peers.Down + 1][]types.NodeID
	distrusted := p.batches.ListDistrusted()
	for _, node := range p.batches.ListDisseminatorsAt(p.tip.Height) {
		health := p.peers.Detector.GetHealth(node)
		if health == peers.Slow && p.peers.Timing.IsCongested() {
			health = peers.Healthy // Each node would find other ones slow, and every disseminator in use adds messages.
		}
		if p.peers.Duties.IsSuspended(node, peers.DutyDisseminate) || p.ctx.IsBlocked(node) {
			health = peers.Down
		} else if !p.peers.Coverage.IsObserved(node) || p.isSilent(node) ||
			distrusted.Has(node) || p.batches.CountUnorderedBytes(node) > p.batches.GetMaxWindowBytes(node)*3/2 {
			health = max(health, peers.Slow)
		}
		byHealth[health] = append(byHealth[health], node)
	}
	return byHealth[slices.IndexFunc(byHealth[:], func(nodes []types.NodeID) bool { return len(nodes) > 0 })]
}
