package sim

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/ledger"
)

// countSlowHostsBlocks gives slowCount of seven hosts a disk that delays each block by over SlowHostDelay, but no
// signature by SlowDiskDelay. It returns how many of the next blocks those have led, and how many views have failed.
func countSlowHostsBlocks(t *testing.T, slowCount int) (ledCount, failedViewCount int) {
	const blockCount = 24
	c := NewCluster(Config{
		Stakes: []uint64{28, 12, 12, 12, 12, 12, 12}, Latency: time.Millisecond, Hardware: &Hardware{Directory: t.TempDir()},
	})
	for _, h := range c.Hosts[:slowCount] {
		h.Limits.DiskOperationsPerSecond = 60
	}
	c.RunFor(10 * Slot)
	observer := c.Hosts[len(c.Hosts)-1]
	firstView, firstHeight := observer.process.turn.View, observer.Replica().Chain.Finality().Header.Height
	observer.Replica().Chain.Subscribe(func(finalized *ledger.Finalized) {
		header := &finalized.Block.Header
		if int(observer.process.turn.FindLeader(header.View)) < slowCount {
			ledCount++
		}
		failedViewCount = int(header.View-firstView) + 1 - int(header.Height-firstHeight)
	})
	c.RunFor(blockCount * Slot)
	if height := c.Height(); height < firstHeight+blockCount-1 || len(c.Violations) > 0 {
		t.Errorf("%d slots finalized %d blocks, with the violations %v", blockCount, height-firstHeight, c.Violations)
	}
	for _, h := range c.Hosts {
		if err := h.Replica().Close(); err != nil {
			t.Error(err)
		}
	}
	return ledCount, failedViewCount
}

func TestSlowHostLeadsNoBlock(t *testing.T) {
	t.Parallel()
	if ledCount, failedViewCount := countSlowHostsBlocks(t, 1); ledCount > 0 || failedViewCount == 0 {
		t.Errorf("the slow host led %d blocks and lost %d views, expected it to lose all", ledCount, failedViewCount)
	}
}

func TestEquallySlowHostsLoseNoView(t *testing.T) {
	t.Parallel()
	if _, failedViewCount := countSlowHostsBlocks(t, 7); failedViewCount > 0 {
		t.Errorf("%d views failed, expected none", failedViewCount)
	}
}
