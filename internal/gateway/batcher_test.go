package gateway

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

type timedInput struct {
	key string
	// processDuration is that of the batch that the input opens, and turnDuration the time until it ends its turn.
	processDuration, turnDuration time.Duration
}

// runBatcher submits inputs a millisecond apart, and returns each one's batch size and the millisecond at which it is resumed.
func runBatcher(t *testing.T, delay time.Duration, inputs ...timedInput) string {
	results := make([]string, len(inputs))
	synctest.Test(t, func(t *testing.T) {
		b := &batcher[timedInput, int]{
			getDelay: func() time.Duration { return delay }, maxOrderDelay: 100 * time.Millisecond,
			listKeys: func(input timedInput) []string { return []string{input.key} },
			process: func(inputs []timedInput) (sizes []int, _ error) {
				time.Sleep(inputs[0].processDuration)
				return slices.Repeat([]int{len(inputs)}, len(inputs)), nil
			},
		}
		var group sync.WaitGroup
		startTime := time.Now()
		for index, input := range inputs {
			group.Go(func() {
				size, endTurn, _ := b.submitWithTurn(t.Context(), input)
				results[index] = fmt.Sprintf("%d@%d", size, time.Since(startTime).Milliseconds())
				time.Sleep(input.turnDuration)
				endTurn()
			})
			time.Sleep(time.Millisecond)
		}
		group.Wait()
	})
	return fmt.Sprint(results)
}

func TestBatchesResumeOldestFirstWithinBounds(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct{ name, actual, expected string }{
		{"a repeated key opens a batch", runBatcher(t, 10*ms, timedInput{key: "a"}, timedInput{key: "b"}, timedInput{key: "a"}), "[2@10 2@10 1@12]"},
		{"a batch waits for an older one and its turn", runBatcher(t, 0, timedInput{"a", 50 * ms, 2 * ms}, timedInput{key: "b"}), "[1@50 1@52]"},
		{"a stuck batch delays others briefly", runBatcher(t, 0, timedInput{"a", 900 * ms, 0}, timedInput{key: "b"}), "[1@900 1@101]"},
		{"a stuck client delays others briefly", runBatcher(t, 0, timedInput{"a", 0, 900 * ms}, timedInput{key: "b"}), "[1@0 1@5]"},
	} {
		if c.actual != c.expected {
			t.Errorf("%s: the results are %s, expected %s", c.name, c.actual, c.expected)
		}
	}
}
