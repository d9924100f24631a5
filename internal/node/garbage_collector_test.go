package node

import "testing"

func TestGCPercentFallsOnlyForLargeHeaps(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: 100, 128 << 20: 100, 256 << 20: 50, 4 << 30: 33} {
		if percent := selectGCPercent(liveBytes); percent != expected {
			t.Errorf("percent for %d live bytes is %d, expected %d", liveBytes, percent, expected)
		}
	}
}
