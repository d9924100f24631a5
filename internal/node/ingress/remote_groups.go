package ingress

import (
	"sync"
	"time"
)

// groupMerger passes groups to admit, and merges those that arrive within an interval after the previous call. One round of
// requests to the archive nodes costs the CPU time of 30 transfers. journal/bounded-history-runs.md has the profile.
type groupMerger struct {
	selectInterval func() time.Duration
	admit          func(group)
	// workers runs the calls of admit, and the timer.
	workers *sync.WaitGroup

	mutex     sync.Mutex
	waiting   group
	itemCount int
	hasTimer  bool
}

func (g group) sumWeights() (weight int) {
	for _, s := range g {
		weight += s.getWeight()
	}
	return weight
}

// addGroup does not wait for the admission. Its caller must be one of m.workers.
func (m *groupMerger) addGroup(submissions group) {
	itemCount := submissions.sumWeights()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// More IDs would need a second round trip.
	if m.itemCount+itemCount > maxIDsPerPeerLookup {
		m.admitWaiting()
	}
	m.waiting, m.itemCount = append(m.waiting, submissions...), m.itemCount+itemCount
	if !m.hasTimer {
		m.hasTimer = m.admitWaiting()
		m.workers.Go(m.runTimer)
	}
}

func (m *groupMerger) runTimer() {
	for hasTimer := true; hasTimer; {
		time.Sleep(m.selectInterval())
		m.mutex.Lock()
		hasTimer = m.admitWaiting()
		m.hasTimer = hasTimer
		m.mutex.Unlock()
	}
}

// admitWaiting reports whether any submission was waiting. It requires mutex.
func (m *groupMerger) admitWaiting() bool {
	submissions := m.waiting
	if m.waiting, m.itemCount = nil, 0; len(submissions) > 0 {
		m.workers.Go(func() { m.admit(submissions) })
	}
	return len(submissions) > 0
}

// selectLookupInterval is long early in a slot, where a wait and a round trip make no transfer miss its block.
func (in *Ingress) selectLookupInterval() time.Duration {
	const minLookupsPerSlot = 20
	slot := in.config.Genesis.SlotDuration()
	remaining := slot - in.config.Now().Sub(in.config.Genesis.SlotEnd(0))%slot
	if remaining < slot/4 {
		return busyGroupInterval
	}
	return max(slot/minLookupsPerSlot, busyGroupInterval)
}
