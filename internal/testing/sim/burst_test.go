package sim

import (
	"testing"
	"time"
)

// The links carry about 7,500 transfers per second, and clients retry until their transfers settle.
func TestBacklogOfATenfoldBurstDelaysNoLaterTransfer(t *testing.T) {
	const rate, burstDuration, maxP99 = 2000, 4 * Slot, 3 * time.Second
	const from, until = burstDuration + 5*Slot, burstDuration + 9*Slot
	t.Parallel()
	result := RunPeakLoad(PeakConfig{
		ValidatorCount: 12, TransfersPerSecond: rate, BurstTransfersPerSecond: 9 * rate, UsesLargeTransactions: true,
		Hardware: Hardware{SiteRoundTrip: 80 * time.Millisecond, LossRatio: 0.005, Directory: t.TempDir()},
		Limits:   Limits{LinkBitsPerSecond: 12e6}, Fault: "none", RetryTimeout: time.Hour,
		FaultDuration: burstDuration, RecoveryDuration: until - burstDuration,
	})
	window, goodput := result.SummarizeWindow(from, until), result.MeasureGoodput(from, until)
	t.Logf("%.0f settled per second; the later transfers have %v", goodput, window)
	if window.FindQuantile(0.99) > maxP99 || goodput < 2*rate {
		t.Errorf("expected a p99 up to %v, while the backlog settles at %d per second or more", maxP99, rate)
	}
	for _, violation := range result.Violations {
		t.Error(violation)
	}
}

func TestBlocksAtTheLimitOfTheRulesAreFinalBesideSmallBatches(t *testing.T) {
	const blockTransfers, blockCount = 2000, 5
	t.Parallel()
	s := NewScript(t, Config{MaxBlockTransfers: blockTransfers})
	s.WaitForBlocks(2, s.Hosts...)
	for range blockCount * blockTransfers / 100 {
		s.Hosts[0].addTransaction(parseRequest(s.signMemberTransfers(0, 100, true)))
	}
	for range blockCount {
		for _, h := range s.Hosts[1:] {
			h.addTransaction(parseRequest(s.signMemberTransfers(int(h.Node), 1, false)))
		}
		height := s.Height()
		s.WaitWithin(2*Slot, "further block", func() bool { return s.Height() > height })
	}
	if !s.Hosts[0].Replica().Batches.AreBlocksFull() {
		t.Fatal("no block was near the limit")
	}
}
