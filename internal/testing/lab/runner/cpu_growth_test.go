package runner

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/testing/lab/record"
)

func TestCPUGrowthComparesEachMinuteWithTheFirst(t *testing.T) {
	var samples []record.ResourceSample
	var start record.Time
	var cpuTime time.Duration
	// The first minute precedes the window, and the process restarts in the last.
	for minute, percent := range []time.Duration{90, 20, 25, 22} {
		for second := range 60 {
			if cpuTime += percent * time.Second / 100; minute == 3 && second == 30 {
				cpuTime = 0
			}
			elapsed := time.Duration(60*minute+second) * time.Second
			samples = append(samples, record.ResourceSample{Time: start.Add(elapsed), CPUTime: cpuTime})
		}
	}
	from := start.Add(time.Minute)
	if percent, isMeasured := measureCPUGrowth(samples, from, start.Add(4*time.Minute)); !isMeasured || percent != 25 {
		t.Errorf("growth is %v%% (measured: %t), expected 25%%", percent, isMeasured)
	}
	if _, isMeasured := measureCPUGrowth(samples, from, start.Add(150*time.Second)); isMeasured {
		t.Error("growth is measured in a window with one whole minute")
	}
}
