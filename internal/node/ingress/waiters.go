package ingress

import (
	"runtime"
	"sync"
)

// waitersPerCohort is well below the 256 goroutines of a processor's run queue, beyond
// which Go's scheduler runs them out of order.
const waitersPerCohort = 32

// waiterQueue holds, in order of arrival, the requests that wait for the next block.
// The waiters of one cohort share a channel.
type waiterQueue struct {
	mutex       sync.Mutex
	cohorts     []chan struct{}
	waiterCount int
}

// addWaiter returns a channel that is closed after the next block.
func (q *waiterQueue) addWaiter() <-chan struct{} {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.waiterCount%waitersPerCohort == 0 {
		q.cohorts = append(q.cohorts, make(chan struct{}))
	}
	q.waiterCount++
	return q.cohorts[len(q.cohorts)-1]
}

func (q *waiterQueue) takeCohorts() (cohorts []chan struct{}) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	cohorts, q.cohorts, q.waiterCount = q.cohorts, nil, 0
	return cohorts
}

// wakeCohorts wakes the oldest requests first, so the time to write a block's responses
// adds to the shortest waits. It yields, so consensus never queues behind all of them.
func wakeCohorts(cohorts []chan struct{}) {
	for _, cohort := range cohorts {
		close(cohort)
		runtime.Gosched()
	}
}
