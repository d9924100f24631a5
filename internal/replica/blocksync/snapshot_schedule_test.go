package blocksync

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOnlyOverloadedHostsSpreadTheirSnapshots(t *testing.T) {
	t.Parallel()
	for threadsPerCore, isSpread := range map[float64]bool{1: false, 1000: true} {
		var durations []time.Duration
		slot := getTestChain().Genesis.SlotDuration()
		for seed := range uint64(8) {
			c := newCluster(t, seed, getTestChain())
			node := c.startNode(vfs.NewMem(), testDirectory)
			node.Context.MonitorLag(func() float64 { return threadsPerCore })
			c.RunFor(slot)
			startedAt := node.Context.Elapsed()
			if c.finalizeBlocks(node, c.source, maxSnapshotIntervals*testSnapshotIntervalBlocks+8); len(node.store.ListSnapshots()) != 1 {
				t.Fatalf("snapshot heights are %v, expected one", node.store.ListSnapshots())
			}
			durations = append(durations, node.Context.Elapsed()-startedAt)
		}
		if spread := slices.Max(durations) - slices.Min(durations); (spread > slot/4) != isSpread || spread > slot {
			t.Errorf("with %v threads per core, the snapshots were written after %v, expected a spread: %t", threadsPerCore, durations, isSpread)
		}
	}
}

func TestChainThatBecomesBusyTakesItsFirstSnapshotAtTheNextInterval(t *testing.T) {
	const accountCount, intervalBlocks, firstBusyHeight = 10_000_000, defaultSnapshotIntervalBlocks, 20
	schedule := &snapshotSchedule{Syncer: new(Syncer)}
	schedule.SnapshotIntervalBlocks = intervalBlocks
	var heights []uint64
	for height := uint64(1); height <= 3*intervalBlocks; height++ {
		if schedule.isSnapshotHeight(height, uint32(min(height/firstBusyHeight, 1))*24_000, accountCount) {
			heights = append(heights, height)
		}
	}
	if !slices.Equal(heights, []uint64{2 * intervalBlocks}) {
		t.Errorf("snapshot heights are %v, expected only %d", heights, 2*intervalBlocks)
	}
}
