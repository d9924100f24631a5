package pipeline

import (
	"errors"
	"fmt"
	"time"

	"marlowe.example/marrow/types"
)

const (
	// A leader must order 1/minOrderDivisor of the batches that have waited for it, or else
	// at that fraction of the recent peak rate. Flooding cannot raise the second bound.
	minOrderDivisor = 4
	// Below minExpectedBytes, one delayed batch would decide.
	minExpectedBytes = 16 << 10
	// minSealedSlots applies to a leader that took over too late to be judged before its seal.
	minSealedSlots = 0.25
)

// ErrSlowLeader reports a leader whose unsealed block is valid so far, but omits too many batches.
var ErrSlowLeader = errors.New("the leader is slow")

// watchOrder reminds the leader of the batches that it has not ordered, and reports a
// leader that orders too few. That happens early in the slot, so that the next leader
// can still fill the block.
func (p *Pipeline) watchOrder(r *reception) {
	isOpen := func() bool {
		return p.receptions[r.view] == r && r.view == p.turn.View && r.sealedCount == 0 && !r.isDone
	}
	if !isOpen() {
		return
	}
	p.batches.RemindLeader(p.getOrderDelay())
	// The leader rightly omits forged batches, and only a conclusion reveals them.
	if p.checkOrderRate(r) != nil {
		p.batches.ConcludeVerification(func() {
			if err := p.checkOrderRate(r); err != nil && isOpen() {
				p.events.OnFailure(r.view, fmt.Errorf("%w: %w", ErrSlowLeader, err))
			}
		})
	}
	p.ctx.After(p.tuning.HeartbeatInterval, func() { p.watchOrder(r) })
}

// getOrderDelay is how long a correct leader takes to order a batch that it holds.
func (p *Pipeline) getOrderDelay() time.Duration {
	return p.tuning.OrderInterval + 2*p.peers.Timing.TypicalRoundTrip()
}

func (p *Pipeline) getTipAge() time.Duration {
	return p.ctx.Now().Sub(p.ctx.Genesis.SlotEnd(p.chain.Finality().Header.Slot))
}

func (p *Pipeline) checkOrderRate(r *reception) error {
	tipAge := p.getTipAge()
	// The demand ends in a stall, so that it can delay finality only briefly.
	if r.addedCount < len(r.orderedKeys) || tipAge < 0 || tipAge > p.tuning.MaxDemandAge || p.streams.HasGap(r.view) || r.view != p.turn.View {
		return nil
	}
	// The leader is judged as of its last segment. A silent one is the pacemaker's concern.
	slotCount := float64(r.segmentAt-r.startedAt-p.tuning.HeartbeatInterval) / float64(p.ctx.Slot)
	// A batch that was withheld from the leader needs a reminder, a repair and the next segment.
	minAge := 2*p.getOrderDelay() + p.tuning.HeartbeatInterval
	if r.sealedCount != 0 {
		slotCount, minAge = max(slotCount, minSealedSlots), minAge-p.tuning.HeartbeatInterval/2
	}
	peakBytes := min(max(p.batches.GetPeakBlockBytes(), p.tuning.MinPeakBytes), p.batches.EstimateFullBlockBytes())
	waitingBytes := p.batches.CountOverdueBytes(p.ctx.Elapsed() - r.segmentAt + minAge)
	expectedBytes := min(waitingBytes, int(slotCount*float64(peakBytes)))
	if expectedBytes < minExpectedBytes || p.isWaitingForIDs() {
		return nil
	}
	// An announced batch counts, because the leader may be waiting for reports. One that is missing
	// here may fill its signer's window at the leader, which then refuses the waiting batches.
	heldBytes, missingCount := p.countNamedBytes(r)
	if heldBytes+missingCount*types.MaxBatchBytes < expectedBytes/minOrderDivisor {
		return fmt.Errorf("the leader has ordered %d bytes while %d are waiting", r.chargedBytes, waitingBytes)
	}
	return nil
}
