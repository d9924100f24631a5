package mempool

import (
	"math/rand/v2"
	"slices"
	"time"

	"marlowe.example/marrow/internal/peers"
	"marlowe.example/marrow/internal/schedule"
	"marlowe.example/marrow/types"
)

// bytesPerDisseminator of each block take one more disseminator into use. Each one costs
// every validator about ten messages per slot, however little it sends.
const bytesPerDisseminator = 512 << 10

// selection is what an ingress node has learned about the disseminators of one term.
type selection struct {
	term schedule.Term
	// failed have lost a bundle.
	failed      types.Bitmap
	nextProbeAt time.Duration
}

// selectDisseminator returns one of the first healthy disseminators, at the own site if possible.
// Nodes that share a site and a view of the failures spread evenly over the same ones.
func (p *Pool) selectDisseminator() types.NodeID {
	if term := schedule.FindTerm(p.tip.Height); term != p.selection.term {
		p.selection = selection{term: term}
	}
	self, _ := p.peers.Self()
	usable := p.listUsableDisseminators()
	preferred := usable[:min(len(usable), p.countPreferred())]
	if slices.Contains(usable, self) && p.Quota.getDeliveredBytes() >= bytesPerDisseminator/2 {
		return self
	}
	candidates := preferred
	if p.peers.IsWideArea() {
		candidates = usable[:min(len(usable), schedule.MaxDisseminators/2)]
		if near := slices.DeleteFunc(slices.Clone(candidates), func(node types.NodeID) bool { return !p.peers.IsNear(node) }); len(near) > 0 {
			preferred = near[:(len(near)*len(preferred)+len(candidates)-1)/len(candidates)]
		}
	}
	if p.ctx.Elapsed() >= p.selection.nextProbeAt {
		p.probeDisseminators(candidates)
	}
	if slices.Contains(preferred, self) {
		return self
	}
	// Indexes can follow the sites, so their remainders would not spread evenly.
	return preferred[rand.NewPCG(uint64(self), uint64(p.selection.term)).Uint64()%uint64(len(preferred))]
}

func (p *Pool) countPreferred() int {
	return min(1+p.batches.GetPeakBlockBytes()/bytesPerDisseminator, schedule.MaxDisseminators/2)
}

func (p *Pool) probeDisseminators(nodes []types.NodeID) {
	const probeIntervalSlots = 8
	p.selection.nextProbeAt = p.ctx.Elapsed() + p.ctx.Slot + time.Duration(p.ctx.Random().Int64N(int64(2*probeIntervalSlots*p.ctx.Slot)))
	p.peers.Probe(nodes...)
}

// listUsableDisseminators returns those with the best health, in the order of preference.
// One that has failed ranks below all others that are reachable.
func (p *Pool) listUsableDisseminators() []types.NodeID {
	var byHealth [peers.Down + 1][]types.NodeID
	for _, node := range p.batches.ListDisseminators() {
		health := p.peers.GetHealth(node)
		if p.selection.failed.Has(node) {
			health = peers.Down
		}
		byHealth[health] = append(byHealth[health], node)
	}
	best := slices.IndexFunc(byHealth[:], func(nodes []types.NodeID) bool { return len(nodes) > 0 })
	if peers.Health(best) == peers.Down && p.selection.failed != nil {
		p.selection.failed = nil
		return p.listUsableDisseminators()
	}
	return byHealth[best]
}
