package prefetch

import (
	"slices"
	"testing"
	"testing/synctest"
)

func TestPullKeepsEveryValueInOrder(t *testing.T) {
	expected := []int{1, 2, 3, 4}
	for batchSize := 1; batchSize <= len(expected)+1; batchSize++ {
		next, stop := Pull(slices.Values(expected), batchSize)
		var actual []int
		for value, isValid := next(); isValid; value, isValid = next() {
			actual = append(actual, value)
		}
		if stop(); !slices.Equal(actual, expected) {
			t.Errorf("batch size %d: got %v, expected %v", batchSize, actual, expected)
		}
	}
}

func TestStopEndsTheIterator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hasEnded := false
		_, stop := Pull(func(yield func(int) bool) {
			for yield(0) {
			}
			hasEnded = true
		}, 2)
		stop()
		if synctest.Wait(); !hasEnded {
			t.Error("the iterator still runs")
		}
	})
}
