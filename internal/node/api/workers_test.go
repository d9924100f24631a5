package api

import (
	"context"
	"testing"
)

func TestBulkReadsGetHalfOfTheCoresOnlyAtALowTransferRate(t *testing.T) {
	const coreCount = 8
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	workers := newReadWorkers(coreCount)
	for _, test := range []struct {
		transferRate  float64
		expectedCount int
	}{{coreCount * minBusyRatePerCore, 2}, {coreCount*minBusyRatePerCore - 1, 4}, {coreCount * minBusyRatePerCore, 2}} {
		var releases []func()
		for len(releases) <= coreCount {
			release, err := workers.acquirePermit(canceled, test.transferRate)
			if err != nil {
				break
			}
			releases = append(releases, release)
		}
		if len(releases) != test.expectedCount {
			t.Errorf("%d readers run at %v transfers/s, expected %d", len(releases), test.transferRate, test.expectedCount)
		}
		for _, release := range releases {
			release()
		}
	}
}
