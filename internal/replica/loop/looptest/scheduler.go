package looptest

import (
	"container/heap"
	"time"
)

type event struct {
	deadline time.Duration
	sequence uint64
	callback func()
}

// eventHeap orders events by deadline, then by insertion.
type eventHeap []event

func (h eventHeap) Len() int { return len(h) }

func (h eventHeap) Less(left, right int) bool {
	first, second := &h[left], &h[right]
	return first.deadline < second.deadline || (first.deadline == second.deadline && first.sequence < second.sequence)
}

func (h eventHeap) Swap(left, right int) { h[left], h[right] = h[right], h[left] }

func (h *eventHeap) Push(value any) { *h = append(*h, value.(event)) }

func (h *eventHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex], *h = event{}, (*h)[:lastIndex]
	return last
}

// Scheduler runs callbacks in virtual time. The zero value is ready to use.
type Scheduler struct {
	elapsed    time.Duration
	events     eventHeap
	eventCount uint64
}

// Schedule runs callback after delay, and after earlier calls with the same deadline.
func (s *Scheduler) Schedule(delay time.Duration, callback func()) {
	s.eventCount++
	heap.Push(&s.events, event{deadline: s.elapsed + max(delay, 0), sequence: s.eventCount, callback: callback})
}

// Elapsed returns the virtual time.
func (s *Scheduler) Elapsed() time.Duration { return s.elapsed }

// RunFor runs all events of the next duration.
func (s *Scheduler) RunFor(duration time.Duration) {
	s.RunUntil(duration, func() bool { return false })
}

// RunUntil runs events until condition holds or timeout has elapsed, and reports
// whether condition holds.
func (s *Scheduler) RunUntil(timeout time.Duration, condition func() bool) bool {
	deadline := s.elapsed + timeout
	for !condition() {
		if len(s.events) == 0 || s.events[0].deadline > deadline {
			s.elapsed = deadline
			return condition()
		}
		next := heap.Pop(&s.events).(event)
		s.elapsed = next.deadline
		next.callback()
	}
	return true
}
