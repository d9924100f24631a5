package client

import (
	"testing"
	"time"
)

func TestBackoffIsASmallPartOfAnOutage(t *testing.T) {
	for _, test := range []struct {
		previous, elapsed time.Duration
		isOverloaded      bool
		expected          time.Duration
	}{
		{0, 0, false, 20 * time.Millisecond},
		{160 * time.Millisecond, 3 * time.Second, false, 200 * time.Millisecond},
		{400 * time.Millisecond, 8 * time.Second, false, 500 * time.Millisecond},
		{time.Second, time.Hour, false, time.Second},
		{0, 0, true, 250 * time.Millisecond},
		{time.Second, 2 * time.Second, true, time.Second},
	} {
		if actual := computeBackoff(test.previous, test.elapsed, test.isOverloaded); actual != test.expected {
			t.Errorf("backoff is %v for %+v", actual, test)
		}
	}
}
