package report

import (
	"math"
	"testing"
)

func TestWorstIntervalSlidesOverMergedShards(t *testing.T) {
	buildShard := func(slowSecond int) Seconds {
		seconds := Seconds{}
		for index := range 60 {
			seconds[index] = &Second{ScheduledCount: 100, Latency: Histogram{2000: 100}}
		}
		seconds[slowSecond].Latency = Histogram{2000: 85, 4000: 15}
		return seconds
	}
	// Each shard's slow transfers are 0.75% of an interval, and only the one from second 15 has both.
	merged := buildShard(15)
	merged.addSeconds(buildShard(24))
	if p99, firstSecond := merged.findWorstInterval(); p99 != 4000 || firstSecond != 15 {
		t.Errorf("p99 is %v from second %d, expected 4000 from second 15", p99, firstSecond)
	}
	merged[59].ScheduledCount += 30
	if p99, firstSecond := merged.findWorstInterval(); !math.IsInf(float64(p99), 1) || firstSecond != 50 {
		t.Errorf("p99 is %v from second %d, expected infinity from second 50", p99, firstSecond)
	}
}
