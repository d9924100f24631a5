package check

import (
	"iter"
	"sort"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/testing/lab/record"
)

const (
	ticksPerSlot = 20
	// quorumRatio is two thirds, less the rounding error of a float.
	quorumRatio = 2.0/3 - 1e-9
	// A link with more loss, or with a delay above a slot divided by maxDelayDivisor, counts as blocked.
	maxLossRatio    = 0.1
	maxDelayDivisor = 10
	// maxDialDuration after its start, a node counts as connected whatever it reports,
	// so that a wrong status or a failure to dial cannot excuse a stall. With
	// 2 s slots, it and the enforced limit of 4 slots add up to the promised 8.
	maxDialDuration = 8 * time.Second
	// disconnected is the component of a node that is down or has no path to a quorum.
	disconnected = -1
)

// period is the connectivity during one tick.
type period struct {
	begin, end record.Time
	// components identifies, by node, a connected group whose keys hold two thirds of the stake.
	components []int32
	// states are the nodes' last reported states.
	states []client.State
	// incarnations are by node, and valid only until the next period.
	incarnations []incarnationState
	// hasQuorum is true if some component has a quorum. permitComponents can also complete a kind of permit.
	// mustFinalize says that one of those needs no takeover, which is the precondition of promise 5.
	hasQuorum, mustFinalize bool
	permitComponents        []int32
}

// eventLog is one node's process events, in time order.
type eventLog []record.ProcessEvent

func (h *history) buildEventLogs() []eventLog {
	logs := make([]eventLog, len(h.nodes))
	for _, event := range h.processEvents {
		logs[event.Node] = append(logs[event.Node], event)
	}
	return logs
}

func stopsProcess(event record.ProcessEvent) bool {
	return event.State != record.ProcessStarted && event.State != record.ProcessResumed
}

// isStoppedThroughout reports whether the process was dead or paused from begin to end.
func (l eventLog) isStoppedThroughout(begin, end record.Time) bool {
	next := sort.Search(len(l), func(index int) bool { return l[index].Time > begin })
	return next > 0 && stopsProcess(l[next-1]) && (next == len(l) || l[next].Time > end)
}

// nodeCursor consumes a node's samples and process events as time advances.
type nodeCursor struct {
	// samples has those after the cursor, up to the maximum sample gap.
	samples    []*statusSample
	events     eventLog
	lastSample statusSample
	state      client.State
	isStopped  bool
	// isDialing is true from a process start until the node reports connections to a quorum.
	isDialing bool
	startedAt record.Time
	// activeAt and standbyAt are when the last request was sent that the node answered in that state.
	activeAt, standbyAt record.Time
}

func (n *nodeCursor) advanceTo(instant record.Time) {
	for ; len(n.samples) > 0 && n.samples[0].answered <= instant; n.samples = n.samples[1:] {
		if n.lastSample = *n.samples[0]; n.lastSample.hasStatus {
			n.state, n.isDialing = n.lastSample.state, n.isDialing && !n.lastSample.reportsQuorum
			switch n.state {
			case client.StateActive:
				n.activeAt = n.lastSample.sent
			case client.StateStandby:
				n.standbyAt = n.lastSample.sent
			default:
			}
		}
	}
	for ; len(n.events) > 0 && n.events[0].Time <= instant; n.events = n.events[1:] {
		if n.isStopped = stopsProcess(n.events[0]); n.events[0].State == record.ProcessStarted {
			n.state, n.isDialing, n.startedAt = client.StateRecovering, true, n.events[0].Time
		}
	}
}

// isNodeUp trusts the fault timeline if there is one. Otherwise the samples before
// and after the cursor must both report a quorum, and be close enough to exclude a pause.
func (h *history) isNodeUp(n *nodeCursor, instant record.Time) bool {
	if n.state == client.StateHalted {
		return false
	}
	if h.hasFaultTimeline {
		return !n.isStopped && (!n.isDialing || instant.Sub(n.startedAt) > maxDialDuration)
	}
	return len(n.samples) > 0 && n.lastSample.reportsQuorum && n.samples[0].reportsQuorum &&
		n.samples[0].answered.Sub(n.lastSample.answered) <= h.getMaxSampleGap()
}

func (h *history) getMaxSampleGap() time.Duration { return 3 * h.slot / 2 }

// scanConnectivity samples the network ticksPerSlot times per slot, and adds each period to all trackers.
func (c *checker) scanConnectivity(summaries []nodeSummary, trackers []*rangeTracker) {
	cursors, isObserved := make([]nodeCursor, len(c.nodes)), make([]bool, len(c.nodes))
	for node, events := range c.buildEventLogs() {
		cursors[node].events, isObserved[node] = events, c.hasFaultTimeline || summaries[node].lastSample != nil
	}
	readSample, stopReading := iter.Pull(c.statusLog.ascend)
	defer stopReading()
	sample, _ := readSample()
	var table *stakeTable
	incarnations, massRestartPercent := c.newIncarnationModel(), c.findMassRestartPercent()
	for instant, tick := c.start, c.slot/ticksPerSlot; instant < c.finish; instant = instant.Add(tick) {
		for ; sample != nil && sample.answered.Sub(instant) <= c.getMaxSampleGap(); sample, _ = readSample() {
			cursors[sample.node].samples = append(cursors[sample.node].samples, sample)
		}
		next := period{begin: instant, end: min(instant.Add(tick), c.finish), states: make([]client.State, len(c.nodes))}
		isUp := make([]bool, len(c.nodes))
		for node := range cursors {
			cursors[node].advanceTo(instant)
			next.states[node], isUp[node] = cursors[node].state, c.isNodeUp(&cursors[node], instant)
		}
		next.incarnations = incarnations.advanceTo(instant, cursors)
		blockingFaults := c.applyFaults(instant, isUp)
		next.components = findComponents(isUp, blockingFaults)
		if set := c.findVotingSet(c.findTip(instant)); table == nil || table.set != set {
			table = c.newStakeTable(set, isObserved)
			c.liveness.recordMaximum("observed_stake_percent", float64(int(100*float64(table.totalStake)/float64(set.totalStake))))
		}
		table.evaluatePeriod(&next, massRestartPercent)
		incarnations.recordPeriod(&next)
		for _, tracker := range trackers {
			tracker.addPeriod(&next)
		}
	}
}

// applyFaults clears isUp for the nodes that cannot vote at instant, and returns the faults that block links.
func (h *history) applyFaults(instant record.Time, isUp []bool) (blockingFaults []record.Fault) {
	for _, fault := range h.faults {
		isSevere := fault.LossRatio > maxLossRatio || time.Duration(fault.DelayMilliseconds)*time.Millisecond > h.slot/maxDelayDivisor
		clockOffset := time.Duration(fault.ClockOffsetMilliseconds) * time.Millisecond
		switch {
		case instant < fault.Begin || instant >= fault.End:
		case fault.Action == record.ActionPartition || isSevere:
			blockingFaults = append(blockingFaults, fault)
		case fault.Action.IsAnyOf(record.ActionFillDisk, record.ActionMisbehave) || clockOffset.Abs() > h.slot/4:
			for _, node := range fault.Nodes {
				isUp[node] = false
			}
		}
	}
	return blockingFaults
}

// findComponents labels the connected components of the nodes that are up, over
// the links that no fault blocks in either direction.
func findComponents(isUp []bool, blockingFaults []record.Fault) []int32 {
	const targetSide, peerSide = 1, 2
	sides := make([]byte, len(isUp)*len(blockingFaults))
	getSides := func(node int) []byte { return sides[node*len(blockingFaults):][:len(blockingFaults)] }
	for index, fault := range blockingFaults {
		for _, node := range fault.Nodes {
			getSides(node)[index] |= targetSide
		}
		for _, node := range fault.Peers {
			getSides(node)[index] |= peerSide
		}
	}
	isLinked := func(a, b int) bool {
		for index, side := range getSides(a) {
			if other := getSides(b)[index]; side != 0 && other != 0 && side|other == targetSide|peerSide {
				return false
			}
		}
		return true
	}
	components, unvisited := make([]int32, len(isUp)), make([]int, 0, len(isUp))
	for node := range isUp {
		if components[node] = disconnected; isUp[node] {
			unvisited = append(unvisited, node)
		}
	}
	for label := int32(0); len(unvisited) > 0; label++ {
		queue := []int{unvisited[0]}
		for unvisited = unvisited[1:]; len(queue) > 0; queue = queue[1:] {
			components[queue[0]] = label
			remaining := unvisited[:0]
			for _, node := range unvisited {
				if isLinked(queue[0], node) {
					queue = append(queue, node)
				} else {
					remaining = append(remaining, node)
				}
			}
			unvisited = remaining
		}
	}
	return components
}

// timeRange is half-open.
type timeRange struct{ begin, end record.Time }

// rangeTracker collects the maximal time ranges of the selected periods.
type rangeTracker struct {
	isSelected func(*period) bool
	ranges     []timeRange
}

func (t *rangeTracker) addPeriod(p *period) {
	switch last := len(t.ranges) - 1; {
	case !t.isSelected(p):
	case last >= 0 && t.ranges[last].end == p.begin:
		t.ranges[last].end = p.end
	default:
		t.ranges = append(t.ranges, timeRange{p.begin, p.end})
	}
}
