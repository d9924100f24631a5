package looptest

import "time"

type event struct {
	deadline time.Duration
	sequence uint64
	callback func()
}

func (e *event) precedes(other *event) bool {
	return e.deadline < other.deadline || (e.deadline == other.deadline && e.sequence < other.sequence)
}

// eventHeap orders events by deadline, then by insertion. container/heap would allocate twice per event.
type eventHeap []event

func (h *eventHeap) push(added event) {
	events, index := append(*h, added), len(*h)
	for ; index > 0 && added.precedes(&events[(index-1)/2]); index = (index - 1) / 2 {
		events[index] = events[(index-1)/2]
	}
	events[index], *h = added, events
}

func (h *eventHeap) pop() event {
	events, lastIndex := *h, len(*h)-1
	first, moved, index := events[0], events[lastIndex], 0
	for child := 1; child < lastIndex; child = 2*index + 1 {
		if child+1 < lastIndex && events[child+1].precedes(&events[child]) {
			child++
		}
		if !events[child].precedes(&moved) {
			break
		}
		events[index], index = events[child], child
	}
	events[index] = moved
	events[lastIndex], *h = event{}, events[:lastIndex]
	return first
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
	s.events.push(event{deadline: s.elapsed + max(delay, 0), sequence: s.eventCount, callback: callback})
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
		next := s.events.pop()
		s.elapsed = next.deadline
		next.callback()
	}
	return true
}
