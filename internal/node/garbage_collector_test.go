package node

import "testing"

func TestGCPercentFallsOnlyForLargeHeaps(t *testing.T) {
	expectedByLiveBytes := map[uint64]int{0: 100, 128 << 20: 100, 256 << 20: 50, 1 << 30: 33, 2 << 30: 18, 8 << 30: 10}
	for liveBytes, expected := range expectedByLiveBytes {
		if percent := selectGCPercent(liveBytes, 0, 0); percent != expected {
			t.Errorf("percent for %d live bytes is %d, expected %d", liveBytes, percent, expected)
		}
	}
}

func TestGCPercentRisesWithWaitingRequests(t *testing.T) {
	for stackBytes, expected := range map[uint64]int{2 << 20: 100, 16 << 20: 150, 64 << 20: 250} {
		if percent := selectGCPercent(128<<20, stackBytes, 0); percent != expected {
			t.Errorf("percent for %d stack bytes is %d, expected %d", stackBytes, percent, expected)
		}
	}
}

func TestWaitingRequestsAddBoundedHeadroom(t *testing.T) {
	if percent := selectGCPercent(512<<20, 512<<20, 0); percent != 50 {
		t.Errorf("percent is %d, expected 50, which is 512 MiB", percent)
	}
}

func TestGCPercentRisesWithPendingTransfers(t *testing.T) {
	for scannedBytes, expected := range map[uint64]int{16 << 20: 50, 96 << 20: 100, 256 << 20: 200} {
		if percent := selectGCPercent(256<<20, 0, scannedBytes); percent != expected {
			t.Errorf("percent for %d scanned bytes is %d, expected %d", scannedBytes, percent, expected)
		}
	}
}
