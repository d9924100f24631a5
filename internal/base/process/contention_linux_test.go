package process

import "testing"

func TestCallerCountsAsARunnableThread(t *testing.T) {
	if threadCount := CountThreadsPerCore() * float64(countHostCores()); threadCount < 0.99 {
		t.Errorf("counted %v runnable threads, expected at least 1", threadCount)
	}
}
