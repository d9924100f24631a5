// Package throttle keeps a sender's rate near the rate that an overloaded receiver admits. A refusal
// costs the receiver almost as much as a small request that it serves, so the excess must end at the sender.
package throttle

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// headroomFactor is the sent rate over the admitted one, while the receiver refuses at least minRefusedRatio of what it
	// admits. With fewer refusals the factor grows in proportion, and below minRefusedCost there is no limit.
	headroomFactor, minRefusedRatio, minRefusedCost = 1.5, 1.0 / 8, 1.0 / 8
	// With Config.HasSlowStart, the rate doubles in each period but the first after the last refusal, up to maxDoublings times.
	maxDoublings = 16
	// The costs are moving averages with a time constant of averagedPeriods.
	averagedPeriods = 2
	// A success after outagePeriods without one ends the limit, because an outage says nothing about capacity.
	outagePeriods = 2
	// pollsPerPeriod bounds the sleep of the waiters, since the rate can rise meanwhile.
	pollsPerPeriod = 100
)

// Config has the limits of a Throttle. The caller chooses the unit of cost. All values are positive.
type Config struct {
	// Period is the interval at which the receiver frees capacity.
	Period time.Duration
	// Burst is the cost that passes after the first refusal, and FloorPerSecond what passes without any admission.
	Burst, FloorPerSecond float64
	// HasSlowStart raises the rate faster once refusals end. It suits retries, of which the receiver has a limit of its own.
	HasSlowStart bool
}

// Throttle is a token bucket whose rate follows the cost that was sent and not refused. It limits
// nothing before the first refusal. It is safe for concurrent use.
type Throttle struct {
	config Config

	mutex sync.Mutex
	// waiters ascend by startedAt. timer passes the last ones, and is nil without any.
	waiters []*waiter
	timer   *time.Timer
	// admittedCost includes the requests that have no answer yet. It was nearly 0 at startedAt.
	balance, admittedCost, refusedCost           float64
	updatedAt, startedAt, refusedAt, succeededAt time.Time
}

// New returns a throttle without a limit.
func New(config Config) *Throttle {
	now := time.Now()
	return &Throttle{config: config, updatedAt: now, succeededAt: now}
}

// TryAcquire reports whether a request of cost may be sent now, and then counts it as admitted.
func (t *Throttle) TryAcquire(cost float64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.tryAcquireLocked(cost)
}

func (t *Throttle) tryAcquireLocked(cost float64) bool {
	if t.updateBalance(); t.balance <= 0 {
		return false
	}
	if t.admittedCost < 1 && t.refusedCost < minRefusedCost {
		t.startedAt = t.updatedAt
	}
	t.balance, t.admittedCost = t.balance-cost, t.admittedCost+cost
	return true
}

type waiter struct {
	cost      float64
	startedAt time.Time
	// passed is closed once cost has been acquired.
	passed     chan struct{}
	isCanceled bool
}

// Wait returns once cost has been acquired or ctx has ended. The waiter whose call has the latest startedAt passes
// first, so that the backlog of a burst, which is late anyway, does not delay the calls after it.
func (t *Throttle) Wait(ctx context.Context, cost float64, startedAt time.Time) {
	added := &waiter{cost: cost, startedAt: startedAt, passed: make(chan struct{})}
	t.mutex.Lock()
	index, _ := slices.BinarySearchFunc(t.waiters, startedAt, func(other *waiter, target time.Time) int { return other.startedAt.Compare(target) })
	t.waiters = slices.Insert(t.waiters, index, added)
	t.passWaiters()
	t.mutex.Unlock()
	select {
	case <-added.passed:
	case <-ctx.Done():
		t.mutex.Lock()
		defer t.mutex.Unlock()
		added.isCanceled = true
	}
}

// passWaiters requires mutex.
func (t *Throttle) passWaiters() {
	for ; len(t.waiters) > 0; t.waiters = slices.Delete(t.waiters, len(t.waiters)-1, len(t.waiters)) {
		newest := t.waiters[len(t.waiters)-1]
		if !newest.isCanceled && !t.tryAcquireLocked(newest.cost) {
			break
		}
		close(newest.passed)
	}
	if len(t.waiters) > 0 && t.timer == nil {
		t.timer = time.AfterFunc(t.config.Period/pollsPerPeriod, func() {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			t.timer = nil
			t.passWaiters()
		})
	}
}

// RecordRefusal records that the receiver has refused refusedCost of what was acquired at sentAt.
func (t *Throttle) RecordRefusal(refusedCost float64, sentAt time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.updateBalance()
	t.refusedCost, t.refusedAt = t.refusedCost+refusedCost, t.updatedAt
	// Requests whose refusal the receiver delays have long counted as admitted, which their full cost offsets.
	if age := t.updatedAt.Sub(sentAt); age <= t.config.Period {
		refusedCost *= t.computeDecay(age)
	}
	t.admittedCost = max(t.admittedCost-refusedCost, 0)
}

// RecordSuccess records that the receiver has completed a request.
func (t *Throttle) RecordSuccess() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	if now.Sub(t.succeededAt) >= outagePeriods*t.config.Period {
		t.refusedCost = 0
	}
	t.succeededAt = now
}

// RecordService records that the receiver works, although it has refused the sender. The time until now is then no outage.
func (t *Throttle) RecordService() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.succeededAt = time.Now()
}

// computeDecay returns the weight of a cost of that age.
func (t *Throttle) computeDecay(age time.Duration) float64 {
	return math.Exp(-age.Seconds() / (averagedPeriods * t.config.Period.Seconds()))
}

// updateBalance requires mutex.
func (t *Throttle) updateBalance() {
	now, period := time.Now(), t.config.Period
	elapsed := now.Sub(t.updatedAt)
	decay := t.computeDecay(elapsed)
	t.admittedCost, t.refusedCost, t.updatedAt = t.admittedCost*decay, t.refusedCost*decay, now
	if t.refusedCost < minRefusedCost {
		t.balance = t.config.Burst
		return
	}
	// The average of a recent start covers less time.
	averagedSeconds := averagedPeriods * period.Seconds() * (1 - t.computeDecay(max(now.Sub(t.startedAt), period/2)))
	factor := headroomFactor * max(minRefusedRatio*t.admittedCost/t.refusedCost, 1)
	costPerSecond := factor*t.admittedCost/averagedSeconds + t.config.FloorPerSecond
	if t.config.HasSlowStart {
		costPerSecond *= math.Exp2(min(max(now.Sub(t.refusedAt).Seconds()/period.Seconds()-1, 0), maxDoublings))
	}
	t.balance = min(t.balance+costPerSecond*elapsed.Seconds(), max(t.config.Burst, costPerSecond*period.Seconds()/4))
}
