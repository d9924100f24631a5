package pipeline

import (
	"fmt"
	"time"
)

const (
	// A leader must order 1/minOrderDivisor of the batches that have waited for it, or else
	// at that fraction of the recent peak rate. Flooding cannot raise the second bound.
	minOrderDivisor = 4
	// minPeakBytes stands for the peak while the recent blocks were small.
	minPeakBytes = 256 << 10
	// Below minExpectedBytes, one delayed batch would decide.
	minExpectedBytes = 16 << 10
	// maxTipAgeSlots ends the demand, so that it can delay finality only briefly.
	maxTipAgeSlots = 3
)

// watchOrder reminds the leader of the batches that it has not ordered, and reports a
// leader that orders too few. That happens early in the slot, so that the next leader
// can still fill the block.
func (p *Pipeline) watchOrder(r *reception, startedAt time.Duration) {
	isOpen := func() bool {
		return p.receptions[r.view] == r && r.view == p.turn.View && r.sealedCount == 0 && !r.isDone
	}
	if !isOpen() {
		return
	}
	keys, _ := p.batches.ListUnordered(p.getOrderDelay())
	p.broadcaster.RemindLeader(keys)
	// The leader rightly omits forged batches, and only a conclusion reveals them.
	if p.checkOrderRate(r, startedAt) != nil {
		p.batches.ConcludeVerification(func() {
			if err := p.checkOrderRate(r, startedAt); err != nil && isOpen() {
				p.OnFailure(r.view, err)
			}
		})
	}
	p.ctx.After(p.ctx.Slot/8, func() { p.watchOrder(r, startedAt) })
}

// getOrderDelay is how long a correct leader takes to order a batch that it holds.
func (p *Pipeline) getOrderDelay() time.Duration { return p.ctx.Slot/10 + 2*p.peers.TypicalRoundTrip() }

func (p *Pipeline) checkOrderRate(r *reception, startedAt time.Duration) error {
	tipAge := p.ctx.Now().Sub(p.ctx.Genesis.SlotEnd(p.chain.Finality().Header.Slot))
	if len(r.waitingKeys) > 0 || tipAge < 0 || tipAge > maxTipAgeSlots*p.ctx.Slot || p.broadcaster.HasGap(r.view) {
		return nil
	}
	// The leader is judged as of its last segment. A silent one is the pacemaker's concern.
	slotCount := float64(r.progressAt-startedAt-p.ctx.Slot/8) / float64(p.ctx.Slot)
	_, waitingBytes := p.batches.ListUnordered(p.ctx.Elapsed() - r.progressAt + p.getOrderDelay())
	expectedBytes := min(waitingBytes, int(slotCount*float64(max(p.batches.GetPeakBlockBytes(), minPeakBytes))))
	if expectedBytes >= minExpectedBytes && r.addedBytes < expectedBytes/minOrderDivisor {
		return fmt.Errorf("the leader has ordered %d bytes while %d are waiting", r.addedBytes, waitingBytes)
	}
	return nil
}
