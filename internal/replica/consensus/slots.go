package consensus

import (
	"time"

	"marlowe.example/marrow/types"
)

// slotClock measures, on the monotonic clock, the slot after the highest justified
// block. Slots never decrease, so a quorum whose clocks were ahead leaves the chain
// ahead of every correct clock. The timer keeps it running, more slowly than real
// time, until the clocks reach it.
type slotClock struct {
	*core
	sourceHeight uint64
	sourceView   types.View
	startedAt    time.Duration
}

func (c *slotClock) followSource() {
	if source := &c.status.GetSource().Header; source.Height != c.sourceHeight || source.View != c.sourceView {
		c.sourceHeight, c.sourceView, c.startedAt = source.Height, source.View, c.ctx.Elapsed()
	}
}

func (c *slotClock) getClockTolerance() time.Duration { return c.ctx.Slot / 4 }

// getMaxSealDelay is the duration of the slot timer. It includes the tolerance, so
// that no leader can make the chain advance faster than real time.
func (c *slotClock) getMaxSealDelay() time.Duration { return c.ctx.Slot + c.getClockTolerance() }

// getTimeUntilFreeSlot returns the time until the slot after the source's ends. It is
// negative after that.
func (c *slotClock) getTimeUntilFreeSlot() time.Duration {
	source := &c.status.GetSource().Header
	delay := c.ctx.Genesis.SlotEnd(source.Slot + 1).Sub(c.ctx.Now())
	if source.Height == 0 {
		return delay // The chain does not start before its genesis time.
	}
	return min(delay, c.startedAt+c.getMaxSealDelay()-c.ctx.Elapsed())
}

// HasSlotEnded applies rule 2's condition to a new block.
func (c *slotClock) HasSlotEnded(header *types.Header) bool {
	if header.Slot <= c.ctx.Genesis.LastEndedSlot(c.ctx.Now().Add(c.getClockTolerance())) {
		return true
	}
	source := &c.status.GetSource().Header
	return header.Slot == source.Slot+1 && c.getTimeUntilFreeSlot() <= c.getClockTolerance() && header.ParentHash == source.Hash()
}

// planSlot returns the slot of a child of the source that starts now, and the time
// until its seal. A slot that has ended and is free is sealed after a short
// collection, and missed slots before it are not backfilled.
func (c *slotClock) planSlot() (uint64, time.Duration) {
	return max(c.status.GetSource().Header.Slot+1, c.ctx.Genesis.LastEndedSlot(c.ctx.Now())), max(c.getTimeUntilFreeSlot(), c.ctx.Tuning().Views.MinSealDelay)
}
