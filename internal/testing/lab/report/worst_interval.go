package report

import (
	"maps"
	"slices"
	"time"
)

const (
	// intervalSeconds is the length of the intervals that are judged separately.
	intervalSeconds = 10
	// intervalResolution keeps a summary small, although it has a histogram for each second.
	intervalResolution = 10 * time.Millisecond
)

// Second has the transfers that were scheduled in one second. Latency is rounded up to intervalResolution.
type Second struct {
	ScheduledCount uint64    `json:"scheduled_count"`
	Latency        Histogram `json:"latency_ms"`
}

// Seconds is keyed by the seconds since the start of the run.
type Seconds map[int]*Second

func newSecond(summary *Summary) *Second {
	second := &Second{ScheduledCount: summary.ScheduledCount, Latency: Histogram{}}
	step := intervalResolution.Milliseconds()
	for milliseconds, count := range summary.Latency {
		second.Latency[(milliseconds+step-1)/step*step] += count
	}
	return second
}

func (s *Second) addSecond(other *Second) {
	if other != nil {
		s.ScheduledCount += other.ScheduledCount
		s.Latency.addHistogram(other.Latency)
	}
}

func (s Seconds) addSeconds(other Seconds) {
	for index, second := range other {
		if s[index] == nil {
			s[index] = &Second{Latency: Histogram{}}
		}
		s[index].addSecond(second)
	}
}

// findWorstInterval returns the highest p99 of any intervalSeconds consecutive seconds, and the first
// of those. A shorter load is one interval.
func (s Seconds) findWorstInterval() (p99 Milliseconds, firstSecond int) {
	indexes := slices.Sorted(maps.Keys(s))
	if len(indexes) == 0 {
		return 0, 0
	}
	for first := indexes[0]; first <= max(indexes[0], indexes[len(indexes)-1]+1-intervalSeconds); first++ {
		interval := Second{Latency: Histogram{}}
		for offset := range intervalSeconds {
			interval.addSecond(s[first+offset])
		}
		if quantile := interval.Latency.findQuantile(990, interval.ScheduledCount); quantile > p99 {
			p99, firstSecond = quantile, first
		}
	}
	return p99, firstSecond
}
