package p2p

import (
	"testing"
	"time"
)

func TestDialIntervalFollowsQueueDelay(t *testing.T) {
	now, spacing := time.Now(), dialSpacing{minQueueDelay: initialQueueDelay}
	expectSpacing := func(description string, delay time.Duration, sampleCount int, expected bool) {
		t.Helper()
		for range sampleCount {
			spacing.addSample(now, delay)
		}
		if interval := spacing.getInterval(now); (expected && interval < 90*time.Millisecond) || (!expected && interval != 0) {
			t.Errorf("interval %s is %v", description, interval)
		}
	}
	spacing.isEnabled.Store(true)
	expectSpacing("after a start on a busy host", time.Second, 30, true)
	expectSpacing("behind a proxy", 40*time.Millisecond, 30, false)
	expectSpacing("on idle hosts", 0, 30, false)
	expectSpacing("on busy hosts", time.Second, 30, true)
	now = now.Add(5 * queueDelayHalfLife)
	expectSpacing("without recent samples", 0, 0, false)
	spacing.startSlowly(now)
	expectSpacing("after a partition", 0, 0, true)
	spacing.isEnabled.Store(false)
	expectSpacing("while consensus waits", time.Second, 30, false)
}
