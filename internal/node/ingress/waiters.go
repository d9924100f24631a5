package ingress

import (
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	// waitersPerCohort is well below the 256 goroutines of a processor's run queue, beyond
	// which Go's scheduler runs them out of order.
	waitersPerCohort = 32
	// maxDeadlineDelay is how long after its deadline the first waiter of a cohort wakes.
	maxDeadlineDelay = 5 * time.Millisecond
	// maxWakeDuration bounds the yields for one block, and with them the delay of the next.
	maxWakeDuration = 400 * time.Millisecond
)

// cohort is consecutive waiters with nearly the same deadline. They share a channel and a timer.
type cohort struct {
	woken       chan struct{}
	timer       *time.Timer
	wakeTime    time.Time
	waiterCount int
}

// waiterQueue holds, in order of arrival, the requests that wait for the next block.
type waiterQueue struct {
	mutex   sync.Mutex
	cohorts []*cohort
}

// addWaiter returns a channel that is closed after the next block, or after deadline.
func (q *waiterQueue) addWaiter(deadline time.Time) <-chan struct{} {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if count := len(q.cohorts); count > 0 {
		last := q.cohorts[count-1]
		delay := last.wakeTime.Sub(deadline)
		if last.waiterCount < waitersPerCohort && 0 <= delay && delay <= maxDeadlineDelay*2 {
			last.waiterCount++
			return last.woken
		}
	}
	if len(q.cohorts) == cap(q.cohorts) {
		now := time.Now() // Without blocks, nothing else removes cohorts.
		q.cohorts = slices.DeleteFunc(q.cohorts, func(other *cohort) bool { return other.wakeTime.Before(now) })
		q.cohorts = slices.Grow(q.cohorts, len(q.cohorts))
	}
	added := &cohort{woken: make(chan struct{}), wakeTime: deadline.Add(maxDeadlineDelay), waiterCount: 1}
	added.timer = time.AfterFunc(time.Until(added.wakeTime), func() { close(added.woken) })
	q.cohorts = append(q.cohorts, added)
	return added.woken
}

func (q *waiterQueue) takeCohorts() (cohorts []*cohort) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	cohorts, q.cohorts = q.cohorts, nil
	return cohorts
}

// wakeCohorts wakes the oldest requests first, so the time to write a block's responses
// adds to the shortest waits. It yields, so consensus never queues behind all of them.
func wakeCohorts(cohorts []*cohort) {
	start := time.Now()
	for index, next := range cohorts {
		if !next.timer.Stop() {
			continue
		}
		// On a saturated core, each yield lasts for the time slices of all other goroutines.
		if close(next.woken); time.Since(start) < maxWakeDuration*time.Duration(index+1)/time.Duration(len(cohorts)) {
			runtime.Gosched()
		}
	}
}
