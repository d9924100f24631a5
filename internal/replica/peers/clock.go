package peers

import "time"

// Clock compares the local clock with those of the validators that answer probes.
type Clock struct{ component }

// EstimateClockOffset returns how far the local clock is ahead of the median, by stake, of
// the validators that have answered a probe.
func (c *Clock) EstimateClockOffset() time.Duration {
	offsets := c.table.Timing.listSamples(func(source *Record) (time.Duration, bool) { return -source.clockOffset, true })
	return offsets.FindMedian()
}

// EstimateWorstClockOffset is EstimateClockOffset for the clock that the node uses or for its
// wall clock, whichever is further from the peers'. They differ while a step is withheld.
func (c *Clock) EstimateWorstClockOffset() time.Duration {
	offset := c.EstimateClockOffset()
	if wallOffset := offset + c.ctx.GetWithheldClockStep(); wallOffset.Abs() > offset.Abs() {
		return wallOffset
	}
	return offset
}

// CheckClockStep follows a withheld step of the wall clock if validators have the new time, and the other
// responsive ones are no quorum, or if over a third of the stake does not share the node's time.
// No block could then confirm the step.
func (c *Clock) CheckClockStep() {
	t := c.table
	step := c.ctx.GetWithheldClockStep()
	if step == 0 {
		return
	}
	var steppedStake, skewedStake, otherStake uint64
	for _, node := range t.byStake {
		switch peer := t.FindPreferredRecord(node); {
		case t.IsSelf(node):
			otherStake += t.GetStake(node)
		case peer == nil || t.Probes.IsSilent(node):
		case t.Timing.hasRecentSample(peer) && (peer.clockOffset-step).Abs() < c.ctx.Slot:
			steppedStake += t.GetStake(node)
		case t.Timing.hasRecentSample(peer) && peer.clockOffset.Abs() >= c.ctx.Slot:
			skewedStake += t.GetStake(node)
		default:
			otherStake += t.GetStake(node)
		}
	}
	if (steppedStake > 0 && !t.set.IsQuorum(otherStake)) || t.set.ExceedsThird(skewedStake) {
		c.ctx.Logger.Info("the node follows the step of its wall clock, because no quorum shares its earlier time", "step", step)
		c.ctx.ConfirmClockStep()
		for _, source := range t.Timing.answered {
			source.clockOffset -= step
		}
	}
}
