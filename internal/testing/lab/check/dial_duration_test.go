package check

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/testing/lab/record"
)

func TestDialingExcusesAtMostHalfOfThePromisedDeadline(t *testing.T) {
	const halfDeadline = 4 * 2 * time.Second
	h, cursor := &history{hasFaultTimeline: true}, &nodeCursor{isDialing: true}
	for elapsed, expected := range map[time.Duration]bool{halfDeadline: false, halfDeadline + time.Millisecond: true} {
		if isUp := h.isNodeUp(cursor, record.Time(0).Add(elapsed)); isUp != expected {
			t.Errorf("a node that has dialed for %v counts as connected: %t, expected %t", elapsed, isUp, expected)
		}
	}
}
