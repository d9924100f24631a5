package blocksync

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

func TestSourcesWriteTheStateBeforeTheTipOnlyForAPeerThatAQuorumNeeds(t *testing.T) {
	t.Parallel()
	const scheduledHeight = 64
	for name, test := range map[string]struct {
		tipHeight, incrementItemCount uint64
		lacksQuorum                   bool
		expectedHeight                uint64
	}{
		"stalled":                          {94, 3, true, 93},
		"stalled at a scheduled snapshot":  {snapshotHeight, 3, true, snapshotHeight - 1},
		"with a quorum":                    {94, 3, false, scheduledHeight},
		"few items since the last written": {94, 1000, true, scheduledHeight},
	} {
		t.Run(name, func(t *testing.T) {
			c := newSlowCluster(t, 1, getTestChain())
			sources := c.startNodes(2, test.tipHeight)
			for _, source := range sources {
				source.IncrementItemCount, source.table.LacksQuorum = test.incrementItemCount, test.lacksQuorum
			}
			before := sources[0].store.ListSnapshots()
			if c.RunUntil(4*c.source.Genesis.SlotDuration(), func() bool { return !slices.Equal(sources[0].store.ListSnapshots(), before) }) {
				t.Fatal("a source has written a snapshot before any probe")
			}
			for _, erased := range c.startNodes(2, 0) {
				c.requireHeight(erased, test.tipHeight, 20)
				if heights := erased.store.ListSnapshots(); !slices.Contains(heights, test.expectedHeight) {
					t.Errorf("the erased node has the snapshots %v, expected one of height %d", heights, test.expectedHeight)
				}
			}
		})
	}
}

func TestProbeWaitsForTheScheduledSnapshotWithoutItsPacing(t *testing.T) {
	t.Parallel()
	c := newSlowCluster(t, 1, getTestChain())
	source := c.startNodes(1, 94)[0]
	source.table.LacksQuorum, source.yield = true, func() { t.Error("a write was paced while a probe waited for it") }
	source.snapshots.isWriting, source.snapshots.delayed = true, source.ledger.SnapshotParent()
	erased := c.startNodes(1, 0)[0]
	c.requireHeight(erased, 94, 20)
	if heights := erased.store.ListSnapshots(); !slices.Contains(heights, 93) {
		t.Errorf("the erased node has the snapshots %v, expected one of height 93", heights)
	}
}

func TestLargeBlocksAreNotReplayedWhileNoQuorumVotes(t *testing.T) {
	t.Parallel()
	const tipHeight, gapBlocks = 94, 3
	for name, test := range map[string]struct {
		itemCount, itemBytes       int
		lacksQuorum, takesSnapshot bool
	}{
		"many plain transfers":  {40_000, 200, true, true},
		"few large details":     {100, 32 << 10, true, true},
		"few plain transfers":   {100, 200, true, false},
		"details with a quorum": {100, 32 << 10, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, getTestChain())
			source, client := c.startNodes(1, tipHeight)[0], c.startNodes(1, tipHeight-gapBlocks)[0]
			// The blocks of the test chain have one item each.
			source.IncrementItemCount = defaultIncrementItemCount / uint64(test.itemCount)
			block := &types.Block{Header: types.Header{OutcomeCount: uint32(test.itemCount)}, Batches: [][]byte{make([]byte, test.itemCount*test.itemBytes)}}
			for _, node := range []*testNode{source, client} {
				node.table.LacksQuorum = test.lacksQuorum
				for range 100 {
					node.stateSync.observeBlock(block)
				}
			}
			c.Filter = func(message *looptest.Message) bool { return message.Kind != wire.KindSyncResponse }
			if c.RunFor(2 * client.Context.Slot); (client.Height == tipHeight-1) != test.takesSnapshot {
				t.Errorf("the height is %d, expected that of the stall snapshot: %t", client.Height, test.takesSnapshot)
			}
		})
	}
}
