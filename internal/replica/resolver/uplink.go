package resolver

import (
	"time"

	"marlowe.example/marrow/internal/base/ratelimit"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/tuning"
	"marlowe.example/marrow/types"
)

// uplink paces the responses to all peers. The link's capacity is unknown, so the rate starts at
// a floor, and grows only while responses wait for it and probes find no queue on the link.
type uplink struct {
	ctx         *loop.Context
	peers       Peers
	tuning      *tuning.Fetch
	isSaturated func() bool

	// bytesPerSecond is the rate that was found at measuredAt.
	bytesPerSecond float64
	measuredAt     time.Duration
	isMeasuring    bool
	// budgets pace the bytes, and workBudgets the time on lanes.
	budgets     [classCount]ratelimit.Budget
	workBudgets [loop.LaneCount]ratelimit.Budget
	// loopBudget paces the time that the handlers of all services take on the loop.
	loopBudget  ratelimit.Budget
	nodeBudgets map[types.NodeID]ratelimit.Budget
}

// getRate returns the bytes per second of background responses.
func (u *uplink) getRate() float64 {
	chainRate := float64(u.ctx.LastBlockBytes) / u.ctx.Slot.Seconds()
	catchUpRate := chainRate * float64(u.tuning.CatchUpFactor) / float64(max(len(u.peers.ListConnected()), 1))
	return max(u.bytesPerSecond, catchUpRate, float64(u.tuning.MinServedBytesPerSecond))
}

// getDelay returns the time until a response of class may be produced.
func (u *uplink) getDelay(class Class) time.Duration {
	burst := u.ctx.Slot / 2
	if class == Background {
		burst = u.tuning.MaxLinkQueueing
	}
	return u.budgets[class].GetDelay(u.ctx.Elapsed(), burst)
}

func (u *uplink) getWorkDelay(lane loop.Lane) time.Duration {
	return u.workBudgets[lane].GetDelay(u.ctx.Elapsed(), u.ctx.Slot/2)
}

func (u *uplink) chargeWork(class Class, lane loop.Lane, workTime time.Duration) {
	now, divisor := u.ctx.Elapsed(), 0
	// Attestations are part of every payment, so a saturated keeper that starved them would saturate its peers.
	isKeeperLane := lane >= loop.LaneKeeper && lane < loop.LaneKeeper+loop.ShardCount
	if isSaturated := u.isSaturated(); isSaturated && !isKeeperLane {
		divisor = u.tuning.SaturatedWorkDivisor
	} else if isSaturated || class == Background {
		divisor = u.tuning.WorkDivisor
	}
	u.workBudgets[lane].Charge(now, workTime*time.Duration(divisor))
	// A long job has mostly waited, for example for a disk or during a pause of the process.
	u.workBudgets[lane].LimitDebt(now, u.ctx.Slot)
}

func (u *uplink) getLoopDelay() time.Duration {
	return u.loopBudget.GetDelay(u.ctx.Elapsed(), u.ctx.Slot/2)
}

// chargeLoopTime takes wall time, so it forgives all but a short delay: the process may have been paused.
func (u *uplink) chargeLoopTime(workTime time.Duration) {
	now := u.ctx.Elapsed()
	u.loopBudget.Charge(now-workTime, workTime*time.Duration(u.tuning.WorkDivisor))
	u.loopBudget.LimitDebt(now, u.ctx.Slot/2+u.tuning.MaxServerWait)
}

func (u *uplink) computeCost(sizeBytes int) time.Duration {
	return time.Duration(float64(sizeBytes) / u.getRate() * float64(time.Second))
}

// creditReceived lets the node pass on as much as it fetches. Catch-up fills its inbound link, which
// probes cannot tell from a full uplink, while the other nodes of its site need its pieces.
func (u *uplink) creditReceived(sizeBytes int) {
	u.budgets[Background].Charge(u.ctx.Elapsed(), -u.computeCost(sizeBytes))
}

// hasExceededShare reports whether the requests of node are refused for now.
func (u *uplink) hasExceededShare(node types.NodeID) bool {
	return u.nodeBudgets[node].GetDelay(u.ctx.Elapsed(), u.ctx.Slot) > 0
}

func (u *uplink) chargeResponse(class Class, node types.NodeID, sizeBytes int) {
	now := u.ctx.Elapsed()
	if now > u.measuredAt+u.tuning.ResponseTimeout {
		u.bytesPerSecond = 0 // The other load on the link may have changed.
	}
	cost := u.computeCost(max(sizeBytes, u.tuning.MinChargedBytes))
	nodeBudget := u.nodeBudgets[node]
	nodeBudget.Charge(now, cost/time.Duration(u.tuning.NodeRateFactor))
	if u.nodeBudgets[node] = nodeBudget; class != Background {
		cost /= time.Duration(u.tuning.UrgentRateFactor)
	}
	u.budgets[class].Charge(now, cost)
	isLimiting := u.getDelay(class) > 0 || nodeBudget.GetDelay(now, u.ctx.Slot/2) > 0
	if isLimiting && !u.isMeasuring {
		u.isMeasuring = true
		maxQueueing := u.tuning.MaxLinkQueueing
		if !u.peers.IsQuorumVoting() {
			maxQueueing = u.tuning.MaxStalledLinkQueueing
		}
		u.peers.MeasureLinkQueueing(maxQueueing+u.tuning.MaxLinkQueueing, func(queueing time.Duration) {
			u.adjustRate(queueing > maxQueueing)
		})
	}
}

func (u *uplink) adjustRate(isLinkFull bool) {
	factor := 1.5
	if isLinkFull || u.isSaturated() {
		factor = 0.5
	}
	u.bytesPerSecond = min(factor*u.getRate(), float64(u.tuning.MaxServedBytesPerSecond))
	u.isMeasuring, u.measuredAt = false, u.ctx.Elapsed()
}
