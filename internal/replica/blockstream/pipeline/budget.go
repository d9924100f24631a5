package pipeline

import (
	"marlowe.example/marrow/internal/replica/peers"
)

// findBudgetBytes returns how much the own block may have by now. Until the first probes can have
// answers, the block gets only what any lag allows.
func (p *Pipeline) findBudgetBytes(current *production) int {
	minBytes := max(p.batches.GetBudgetBytes(peers.LagSeveralBlocks, false), current.floorBytes)
	if current.orderedBytes+p.batches.CountOrderableBytes() <= minBytes && !p.batches.IsAtBudget() {
		return minBytes
	}
	lag, lagging := p.peers.Claims.MeasureLag(p.finalizedAt)
	if current.lag = lag; lag != peers.LagNone && !current.isSealDue && p.ctx.Elapsed() >= current.nextLagProbeAt {
		current.nextLagProbeAt = p.ctx.Elapsed() + p.tuning.HeartbeatInterval
		p.peers.Probes.Probe(lagging...)
	}
	if p.ctx.Elapsed() < current.answersDueAt && !current.isSealDue {
		return minBytes
	}
	if halfSlot := p.ctx.Slot / 2; lag == peers.LagNone && p.turn.SealAt-p.finalizedAt >= halfSlot && p.ctx.Elapsed()-p.finalizedAt <= halfSlot {
		current.hasSlack = true
	}
	return max(p.batches.GetBudgetBytes(lag, current.hasSlack), minBytes)
}
