package blocksync

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/replica/chain"
)

func TestRestartWritesTheStateBeforeTheTipIfItsSnapshotIsFarBehind(t *testing.T) {
	t.Parallel()
	const tipHeight, baseHeight = 94, 64
	for incrementItemCount, expectedHeight := range map[uint64]uint64{3: tipHeight - 1, 1000: baseHeight} {
		c := newCluster(t, 1, getTestChain())
		source := c.startNodes(1, tipHeight)[0]
		source.IncrementItemCount = incrementItemCount
		source.WriteRestartSnapshot(source.chain.(*chain.Chain).TakeStateBeforeTip())
		erased := c.startNodes(1, 0)[0]
		c.requireHeight(erased, tipHeight, 20)
		if heights := erased.store.ListSnapshots(); !slices.Contains(heights, expectedHeight) {
			t.Errorf("the erased node has the snapshots %v, expected one of height %d", heights, expectedHeight)
		}
	}
}
