package report

import (
	"maps"
	"slices"
	"sort"

	"marlowe.example/marrow/internal/testing/lab/record"
)

// heightStep is a status sample that raised the highest finalized height.
type heightStep struct {
	time   record.Time
	height uint64
}

// readHeightSteps returns the steps of the history in directory, which ascend in time and height.
func readHeightSteps(directory string) (steps []heightStep, err error) {
	firstTimes := map[uint64]record.Time{}
	err = visitHeights(directory, func(_ int, sample heightStep) { keepEarliest(firstTimes, sample.height, sample.time) })
	for _, height := range slices.Backward(slices.Sorted(maps.Keys(firstTimes))) {
		if len(steps) == 0 || firstTimes[height] < steps[len(steps)-1].time {
			steps = append(steps, heightStep{firstTimes[height], height})
		}
	}
	slices.Reverse(steps)
	return steps, err
}

// visitHeights calls visit for each answered status request of the history in directory.
func visitHeights(directory string, visit func(node int, sample heightStep)) error {
	for sample, err := range record.Statuses.Read(directory) {
		if err != nil {
			return err
		}
		if sample.Status != nil {
			visit(sample.Node, heightStep{sample.Answered, sample.Status.Finalized.Height})
		}
	}
	return nil
}

func keepEarliest[K comparable](times map[K]record.Time, key K, instant record.Time) {
	if known, exists := times[key]; !exists || instant < known {
		times[key] = instant
	}
}

// findMaxHeight returns the highest height that steps has reached at instant, or 0.
func findMaxHeight(steps []heightStep, instant record.Time) uint64 {
	if count := sort.Search(len(steps), func(index int) bool { return steps[index].time > instant }); count > 0 {
		return steps[count-1].height
	}
	return 0
}
