package mempool

import (
	"time"

	"marlowe.example/marrow/types"
)

// hedgeBundles sends the bundles of a silent disseminator to another, long before their timeout. They can then
// still reach the seal. A wrong verdict costs one further copy of them, and suspends nobody.
func (p *Pool) hedgeBundles() {
	now, delay := p.ctx.Elapsed(), p.tuning.HedgeDelay
	var checked, silent types.Bitmap
	for _, sent := range p.bundles {
		node := sent.disseminator
		if sent.isAcknowledged || checked.Has(node) || p.peers.IsSelf(node) || p.peers.Timing.IsCongested() {
			continue
		}
		checked.Add(node)
		// Under load its batches show that it works, so that it gets no probes.
		activeAt := p.batches.FindLastArrival(node)
		hedgeAt := max(activeAt+2*delay, sent.changedAt+delay/2)
		switch {
		case now < hedgeAt:
			p.hedgeTimer.RunBy(hedgeAt)
		case p.isSilent(node):
			silent.Add(node)
		case !p.peers.Probes.HasAnsweredSince(node, max(activeAt, sent.changedAt)):
			p.peers.Probes.Probe(node)
			p.hedgeTimer.RunBy(now + max(p.getSilenceLimit(node)-p.peers.Probes.GetSilence(node), delay/4))
		}
	}
	if len(silent) > 0 && !silent.Has(p.selectDisseminator()) {
		p.requeueBundles(func(sent *bundle) bool { return !sent.isAcknowledged && silent.Has(sent.disseminator) })
	}
}

// getSilenceLimit covers one retransmission.
func (p *Pool) getSilenceLimit(disseminator types.NodeID) time.Duration {
	return max(p.tuning.HedgeDelay, minHedgeSilence) + 4*p.peers.Timing.EstimateLatency(disseminator)
}

// minHedgeSilence covers the pauses of a healthy process, and so does not depend on the slot.
const minHedgeSilence = 125 * time.Millisecond

func (p *Pool) isSilent(disseminator types.NodeID) bool {
	return p.peers.Probes.GetSilence(disseminator) >= p.getSilenceLimit(disseminator) && !p.peers.Timing.IsCongested()
}
