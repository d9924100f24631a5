package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

// The deadlines in slots are half of the promised ones.
const (
	finalityDeadlineSlots = 4
	penaltyDeadlineSlots  = 6
	takeoverDeadline      = 10 * time.Second
	// injectionMargin bounds the time between a fault's recorded and actual beginning or end.
	injectionMargin = 500 * time.Millisecond
)

// checkDeadlines finds the time ranges in which each deadline runs, in one scan, and checks them.
func (c *checker) checkDeadlines(offenses []offense, summaries []nodeSummary, declaredOffenders []int) {
	quorum := &rangeTracker{isSelected: func(p *period) bool { return p.hasQuorum }}
	running := &rangeTracker{isSelected: func(p *period) bool { return p.mustFinalize }}
	waiting := &rangeTracker{isSelected: func(p *period) bool { return p.hasQuorum && len(p.permitComponents) == 0 }}
	takeovers, penalties := map[int]*rangeTracker{}, make([]*rangeTracker, len(offenses))
	for node, description := range c.nodes {
		if c.isPair(description.Validator) && c.isHonestNode(node) {
			takeovers[node] = c.newTakeoverTracker(node)
		}
	}
	for index, o := range offenses {
		penalties[index] = newPenaltyTracker(o)
	}
	c.scanConnectivity(summaries, slices.Concat([]*rangeTracker{quorum, running, waiting}, penalties, slices.Collect(maps.Values(takeovers))))
	c.checkLiveness(running.ranges)
	c.checkWaits(quorum.ranges, waiting.ranges)
	for _, node := range slices.Sorted(maps.Keys(takeovers)) {
		c.checkTakeovers(node, takeovers[node].ranges)
	}
	c.checkPenaltyDeadlines(offenses, penalties, declaredOffenders)
}

// checkLiveness checks the deadline of promise 5.
func (c *checker) checkLiveness(runningRanges []timeRange) {
	v := c.liveness
	for _, connected := range runningRanges {
		gaps := c.listFinalityGaps(connected)
		v.markExercised(len(gaps) > 1)
		if len(gaps) > 1 && connected.begin.Sub(c.start) > c.slot {
			v.addCount("quorum_return_count", 1)
			v.recordMaximum("max_quorum_to_finality_slots", c.convertToSlots(gaps[0].end.Sub(gaps[0].begin)))
		}
		for _, gap := range gaps {
			slots := c.convertToSlots(gap.end.Sub(gap.begin))
			v.recordMaximum("max_gap_with_permit_slots", slots)
			if slots > finalityDeadlineSlots {
				v.addViolation("stall: finality stayed at height %d from %s to %s with a connected quorum: %v slots, expected at most %d",
					c.findTip(gap.begin).height, c.formatTime(gap.begin), c.formatTime(gap.end), slots, finalityDeadlineSlots)
			}
		}
	}
	for _, gap := range c.listFinalityGaps(timeRange{c.start, c.finish}) {
		v.recordMaximum("max_gap_slots", c.convertToSlots(gap.end.Sub(gap.begin)))
	}
	if c.hasFaultTimeline {
		c.checkFinalityHadQuorum()
	}
}

// checkWaits measures every gap with a connected quorum, and reports those in which the table of promise 5
// required a wait. A wait that alone exceeds the deadline fails a run that does not expect one.
func (c *checker) checkWaits(quorumRanges, waitingRanges []timeRange) {
	var quorumDuration, totalWait time.Duration
	for _, connected := range quorumRanges {
		quorumDuration += connected.end.Sub(connected.begin)
		c.waits.markExercised(true)
		for _, gap := range c.listFinalityGaps(connected) {
			wait := sumOverlaps(gap, waitingRanges)
			gapSlots, waitSlots := c.convertToSlots(gap.end.Sub(gap.begin)), c.convertToSlots(wait)
			totalWait += wait
			c.liveness.recordMaximum("max_gap_with_quorum_slots", gapSlots)
			c.waits.recordMaximum("max_required_wait_slots", waitSlots)
			if gapSlots <= finalityDeadlineSlots || wait == 0 {
				continue
			}
			description := fmt.Sprintf(
				"finality stayed at height %d from %s to %s with a connected quorum: %v slots, %v without a possible permit",
				c.findTip(gap.begin).height, c.formatTime(gap.begin), c.formatTime(gap.end), gapSlots, waitSlots)
			c.liveness.addWait(description)
			if c.waits.addWait(description); waitSlots > finalityDeadlineSlots && !c.expectsWait {
				c.waits.addViolation("required wait: %s", description)
			}
		}
	}
	c.waits.recordMaximum("required_wait_slots", c.convertToSlots(totalWait))
	c.liveness.recordMaximum("without_quorum_slots", c.convertToSlots(c.finish.Sub(c.start)-quorumDuration))
}

func sumOverlaps(whole timeRange, parts []timeRange) (sum time.Duration) {
	for _, part := range parts {
		sum += max(0, min(whole.end, part.end).Sub(max(whole.begin, part.begin)))
	}
	return sum
}

// listFinalityGaps splits whole at each advance of finality.
func (c *chain) listFinalityGaps(whole timeRange) (gaps []timeRange) {
	for _, next := range c.advances {
		if next.time > whole.begin && next.time < whole.end {
			gaps, whole.begin = append(gaps, timeRange{whole.begin, next.time}), next.time
		}
	}
	return append(gaps, whole)
}

// checkFinalityHadQuorum finds blocks whose votes fall entirely within faults that leave no quorum.
func (c *checker) checkFinalityHadQuorum() {
	logs, isUp := c.buildEventLogs(), make([]bool, len(c.nodes))
	for index, block := range c.advances[1:] {
		begin, end := c.getBlockTime(block.slot).Add(-c.slot/4-injectionMargin), block.time.Add(injectionMargin)
		for node := range logs {
			isUp[node] = !logs[node].isStoppedThroughout(begin, end)
		}
		partitions := slices.DeleteFunc(slices.Clone(c.faults), func(fault record.Fault) bool {
			return fault.Action != record.ActionPartition || fault.IsOneWay || fault.Begin > begin || fault.End < end
		})
		table := c.newStakeTable(c.findVotingSet(c.advances[index]), slices.Repeat([]bool{true}, len(c.nodes)))
		if len(table.listQuorums(findComponents(isUp, partitions))) == 0 {
			c.liveness.addViolation("height %d was finalized at %s, while the faults left no quorum", block.height, c.formatTime(block.time))
		}
	}
}

// newTakeoverTracker selects the periods in which node is a standby that reaches a quorum with a possible
// permit, and with no active instance of its key.
func (c *checker) newTakeoverTracker(node int) *rangeTracker {
	isStandby, instances := false, c.nodesByValidator[c.nodes[node].Validator]
	return &rangeTracker{isSelected: func(p *period) bool {
		// A standby takes over by recovering.
		isStandby = p.states[node] == client.StateStandby || (isStandby && p.states[node] == client.StateRecovering)
		isActive := func(other int) bool {
			return p.states[other] == "" || (p.components[other] == p.components[node] && p.states[other] == client.StateActive)
		}
		return isStandby && slices.Contains(p.permitComponents, p.components[node]) && !slices.ContainsFunc(instances, isActive)
	}}
}

func (c *checker) checkTakeovers(node int, waitingRanges []timeRange) {
	for _, waiting := range waitingRanges {
		duration := waiting.end.Sub(waiting.begin)
		c.takeover.markExercised(waiting.end < c.finish)
		c.takeover.addCount("takeover_count", 1)
		c.takeover.recordMaximum("max_takeover_ms", float64(duration.Milliseconds()))
		if duration > takeoverDeadline {
			c.takeover.addViolation("standby node %d did not take over from %s to %s, expected at most %v",
				node, c.formatTime(waiting.begin), c.formatTime(waiting.end), takeoverDeadline)
		}
	}
}

// newPenaltyTracker selects the periods in which the holders of both votes of o are connected to a quorum.
func newPenaltyTracker(o offense) *rangeTracker {
	return &rangeTracker{isSelected: func(p *period) bool {
		isConnected := func(node int) bool { return node == everyNode || p.components[node] != disconnected }
		return p.mustFinalize && isConnected(o.first.node) && isConnected(o.second.node)
	}}
}

// checkPenaltyDeadlines checks that promise 4 held for each offense. The replay has checked the penalties themselves.
func (c *checker) checkPenaltyDeadlines(offenses []offense, trackers []*rangeTracker, declaredOffenders []int) {
	getHeight := func(s *shard) uint64 { return cmp.Or(s.Closing, new(record.LedgerState)).Height }
	latest := slices.MaxFunc(c.shards, func(a, b *shard) int { return cmp.Compare(getHeight(a), getHeight(b)) })
	c.penalties.addCount("offender_count", len(offenses))
	if latest.Closing == nil || c.isForkExcused() {
		return
	}
	isOffender := map[types.NodeID]bool{}
	for index, o := range offenses {
		if isOffender[o.validator] = true; o.second.time != neverShown {
			c.checkPenaltyDeadline(o, latest, trackers[index].ranges)
		}
	}
	for _, penalty := range latest.Closing.Penalties.Penalties {
		isOffender[penalty.Validator] = true
	}
	for _, validator := range declaredOffenders {
		if !isOffender[types.NodeID(validator)] {
			c.penalties.addViolation("missed penalty: validator %d is declared as misbehaving, but has no penalty, and no observed node has its conflicting votes", validator)
		}
	}
}

func (c *checker) checkPenaltyDeadline(o offense, s *shard, runningRanges []timeRange) {
	v, shown, end := c.penalties, o.second.time, s.Finish
	hasStatus := func(state *record.LedgerState, statuses ...string) bool {
		return slices.ContainsFunc(state.Validators.Validators, func(validator client.Validator) bool {
			return validator.Index == o.validator && slices.Contains(statuses, validator.Status)
		})
	}
	if hasStatus(s.Opening, "slashed", "withdrawn") {
		return
	}
	for _, payout := range s.payoutEntries {
		if payout.From.Number != uint32(o.validator) {
			continue
		}
		if height := max(c.findTip(shown).height, s.Opening.Height); height+payoutDelayBlocks <= payout.Height {
			v.addViolation("validator %d was paid out at height %d, although its offense was shown at height %d", o.validator, payout.Height, height)
		}
		if hasStatus(s.Closing, "withdrawn") {
			end = c.findFinalityTime(payout.Height)
		}
	}
	penalties := s.Closing.Penalties.Penalties
	penaltyIndex := slices.IndexFunc(penalties, func(penalty client.Penalty) bool { return penalty.Validator == o.validator })
	failure := "missed penalty"
	if penaltyIndex >= 0 {
		failure, end = "late penalty", c.findFinalityTime(penalties[penaltyIndex].Height)
		v.markExercised(true)
		v.addCount("penalty_count", 1)
		v.recordMaximum("max_penalty_slots", c.convertToSlots(end.Sub(shown)))
	}
	var slots float64
	for _, running := range runningRanges {
		slots = max(slots, c.convertToSlots(min(running.end, end).Sub(max(running.begin, shown))))
	}
	v.recordMaximum("max_penalty_with_quorum_slots", slots)
	if slots > penaltyDeadlineSlots {
		v.addViolation("%s: the offense of validator %d was shown at %s, and stayed unpenalized for %v slots with a connected quorum, expected at most %d",
			failure, o.validator, c.formatTime(shown), slots, penaltyDeadlineSlots)
	}
}
