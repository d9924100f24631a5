package history

import (
	"bytes"
	"slices"
	"testing"

	"marlowe.example/marrow/types"
)

func TestExcerptsMatchStoredAndArchivedBlocks(t *testing.T) {
	t.Parallel()
	n := newPrunedNode(t, newBucket())
	n.advanceTo(chainLength)
	n.requirePrunedHeight(expectedPrunedHeight)
	for _, finalized := range n.store.chain {
		block := finalized.Block
		var entryIndexes []uint32
		var expectedBatches [][]byte
		for item := range block.Items() {
			entryIndexes, expectedBatches = append(entryIndexes, block.Results.GetEntryIndex(item.Index)), append(expectedBatches, block.Batches[item.BatchIndex])
		}
		entryIndexes = append(entryIndexes, block.Results.GetEntryIndex(len(block.Results.Outcomes)))
		expectedBatches = slices.CompactFunc(expectedBatches, bytes.Equal)
		for maxBytes, expected := range map[int][][]byte{types.MaxBatchBytes: expectedBatches, 1: expectedBatches[:min(1, len(expectedBatches))]} {
			excerpt, err := n.ReadExcerpt(block.Header.Height, entryIndexes, maxBytes)
			requireNoError(t, err)
			requireNoError(t, excerpt.CheckParts(&block.Header))
			if excerpt.Results == nil || !slices.EqualFunc(excerpt.Batches, expected, bytes.Equal) {
				t.Fatalf("block %d: the excerpt has %d batches, expected the results and %d batches", block.Header.Height, len(excerpt.Batches), len(expected))
			}
		}
	}
}
