package consensus

import (
	"time"

	"marlowe.example/marrow/types"
)

// slotTimer measures, on the monotonic clock, the slot after the highest justified
// block. Slots never decrease, so a quorum whose clocks were ahead leaves the chain
// ahead of every correct clock. The timer keeps it running, more slowly than real
// time, until the clocks reach it.
type slotTimer struct {
	sourceHeight uint64
	sourceView   types.View
	startedAt    time.Duration
}

func (e *Engine) updateSlotTimer() {
	if source := &e.getSource().Header; source.Height != e.slotTimer.sourceHeight || source.View != e.slotTimer.sourceView {
		e.slotTimer = slotTimer{sourceHeight: source.Height, sourceView: source.View, startedAt: e.ctx.Elapsed()}
	}
}

func (e *Engine) getClockTolerance() time.Duration { return e.ctx.Slot / 4 }

func (e *Engine) getCollectionDelay() time.Duration { return e.ctx.Slot * 3 / 40 }

// getMaxSealDelay is the duration of the slot timer. It includes the tolerance, so
// that no leader can make the chain advance faster than real time.
func (e *Engine) getMaxSealDelay() time.Duration { return e.ctx.Slot + e.getClockTolerance() }

// getTimeUntilFreeSlot returns the time until the slot after the source's ends. It is
// negative after that.
func (e *Engine) getTimeUntilFreeSlot() time.Duration {
	source := &e.getSource().Header
	delay := e.ctx.Genesis.SlotEnd(source.Slot + 1).Sub(e.ctx.Now())
	if source.Height == 0 {
		return delay // The chain does not start before its genesis time.
	}
	return min(delay, e.slotTimer.startedAt+e.getMaxSealDelay()-e.ctx.Elapsed())
}

// hasSlotEnded applies rule 2's condition to a new block.
func (e *Engine) hasSlotEnded(header *types.Header) bool {
	if header.Slot <= e.ctx.Genesis.LastEndedSlot(e.ctx.Now().Add(e.getClockTolerance())) {
		return true
	}
	source := &e.getSource().Header
	return header.Slot == source.Slot+1 && e.getTimeUntilFreeSlot() <= e.getClockTolerance() && header.ParentHash == source.Hash()
}

// planSlot returns the slot of a child of the source that starts now, and the time
// until its seal. A slot that has ended and is free is sealed after a short
// collection, and missed slots before it are not backfilled.
func (e *Engine) planSlot() (uint64, time.Duration) {
	return max(e.getSource().Header.Slot+1, e.ctx.Genesis.LastEndedSlot(e.ctx.Now())), max(e.getTimeUntilFreeSlot(), e.getCollectionDelay())
}
