package ingress

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestRemoteGroupsShareOneAdmissionPerInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		type admission struct {
			delay           time.Duration
			submissionCount int
		}
		admissions, startTime := make(chan admission, 10), time.Now()
		selectInterval := func() time.Duration { return time.Second }
		merger := groupMerger{selectInterval: selectInterval, workers: new(sync.WaitGroup), admit: func(submissions group) {
			admissions <- admission{time.Since(startTime), len(submissions)}
		}}
		for _, step := range []struct {
			delay     time.Duration
			itemCount int
		}{{0, 1}, {100, 1}, {100, 1}, {1000, 1}, {100, maxIDsPerPeerLookup}, {5000, 1}} {
			time.Sleep(step.delay * time.Millisecond)
			merger.addGroup(group{newQueuedSubmission("acme", step.itemCount)})
		}
		merger.workers.Wait()
		close(admissions)
		var actual []admission
		for next := range admissions {
			actual = append(actual, next)
		}
		const millisecond = time.Millisecond
		expected := []admission{{0, 1}, {1000 * millisecond, 2}, {1300 * millisecond, 1}, {2000 * millisecond, 1}, {6300 * millisecond, 1}}
		if !slices.Equal(actual, expected) {
			t.Errorf("admissions are %v, expected %v", actual, expected)
		}
	})
}
