package sim

import (
	"testing"
	"time"
)

// The payments make a queue of many slots, behind which each validator takes the other to be down. Repeated
// timeouts and their answers must not keep the link full afterwards. The link buffers
// one packet, so TCP can also spend minutes in retransmission timeouts.
func TestBurstOnAVeryNarrowLinkSettles(t *testing.T) {
	const linkBitsPerSecond, burstBytes, runCount, minSettledCount = 100_000, 160 << 10, 12, 8
	t.Parallel()
	settledCount := 0
	for seed := range uint64(runCount) {
		s := NewScript(t, Config{Seed: seed, Stakes: EqualStakes(2), Exempt: BeyondExemptions, Trace: getTrace()})
		for _, h := range s.Hosts {
			h.Limits.LinkBitsPerSecond = linkBitsPerSecond
		}
		var last *request
		for sizeBytes := 0; sizeBytes < burstBytes; sizeBytes += len(last.transaction.Bytes) {
			last = parseRequest(s.signMemberTransfers(0, 60, true))
			s.Hosts[0].addTransaction(last)
		}
		if s.RunUntil(400*time.Second, func() bool { return s.history.outcomeHeights[last.id] > 0 }) {
			settledCount++
		}
	}
	if settledCount < minSettledCount {
		t.Errorf("the burst settled in %d of %d runs, expected at least %d", settledCount, runCount, minSettledCount)
	}
}
