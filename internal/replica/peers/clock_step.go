package peers

import "time"

// CheckClockStep follows a withheld step of the wall clock if validators have the new time, and the other
// responsive ones are no quorum, or if over a third of the stake does not share the node's time.
// No block could then confirm the step.
func (t *Table) CheckClockStep() {
	step := t.ctx.GetWithheldClockStep()
	if step == 0 {
		return
	}
	var steppedStake, skewedStake, otherStake uint64
	for _, node := range t.byStake {
		switch peer := t.findPreferred(node); {
		case t.IsSelf(node):
			otherStake += t.getStake(node)
		case peer == nil || t.IsSilent(node):
		case t.hasRecentSample(peer) && (peer.clockOffset-step).Abs() < t.ctx.Slot:
			steppedStake += t.getStake(node)
		case t.hasRecentSample(peer) && peer.clockOffset.Abs() >= t.ctx.Slot:
			skewedStake += t.getStake(node)
		default:
			otherStake += t.getStake(node)
		}
	}
	if (steppedStake > 0 && !t.set.IsQuorum(otherStake)) || t.set.ExceedsThird(skewedStake) {
		t.ctx.Logger.Info("the node follows the step of its wall clock, because no quorum shares its earlier time", "step", step)
		t.ctx.ConfirmClockStep()
		for _, source := range t.answered {
			source.clockOffset -= step
		}
	}
}

// EstimateWorstClockOffset is EstimateClockOffset for the clock that the node uses or for its
// wall clock, whichever is further from the peers'. They differ while a step is withheld.
func (t *Table) EstimateWorstClockOffset() time.Duration {
	offset := t.EstimateClockOffset()
	if wallOffset := offset + t.ctx.GetWithheldClockStep(); wallOffset.Abs() > offset.Abs() {
		return wallOffset
	}
	return offset
}
