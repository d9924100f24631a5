package report

import (
	"encoding/json"
	"maps"
	"math"
	"slices"
	"time"
)

// Histogram counts durations by whole milliseconds, rounded up.
type Histogram map[int64]uint64

// Milliseconds is a duration that may be infinite, which JSON shows as "Infinity".
type Milliseconds float64

// MarshalJSON implements json.Marshaler.
func (m Milliseconds) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(m), 1) {
		return []byte(`"Infinity"`), nil
	}
	return json.Marshal(float64(m))
}

func (h Histogram) addSamples(duration time.Duration, count uint64) {
	h[(max(0, duration) + time.Millisecond - 1).Milliseconds()] += count
}

func (h Histogram) addHistogram(other Histogram) {
	for milliseconds, count := range other {
		h[milliseconds] += count
	}
}

func (h Histogram) countSamples() (totalCount uint64) {
	for _, count := range h {
		totalCount += count
	}
	return totalCount
}

// findQuantile returns the nearest-rank quantile of totalCount samples, of
// which those that the histogram lacks are infinite.
func (h Histogram) findQuantile(permille, totalCount uint64) Milliseconds {
	if totalCount == 0 {
		return 0
	}
	var count uint64
	for _, milliseconds := range slices.Sorted(maps.Keys(h)) {
		if count += h[milliseconds]; count*1000 >= permille*totalCount {
			return Milliseconds(milliseconds)
		}
	}
	return Milliseconds(math.Inf(1))
}
