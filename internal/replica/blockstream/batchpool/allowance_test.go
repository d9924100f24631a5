package batchpool

import (
	"testing"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/types"
)

func TestAbandonedBlocksShrinkTheOrderUntilOneIsFinal(t *testing.T) {
	p := newTestPool()
	sender, minBytes := p.ListDisseminatorsAt(0)[0], p.tuning.MinAllowanceBytes
	checkLimits := func(expectedAllowanceBytes, expectedBlockBytes int) {
		t.Helper()
		allowanceBytes, blockBytes := p.GetAllowanceBytes(sender), p.GetBlockLimitBytes()
		if allowanceBytes != expectedAllowanceBytes || blockBytes != expectedBlockBytes {
			t.Fatalf("the limits are %d and %d, expected %d and %d", allowanceBytes, blockBytes, expectedAllowanceBytes, expectedBlockBytes)
		}
	}
	p.OpenBlock(nil)
	p.OpenBlock(nil) // An empty block says nothing about capacity.
	checkLimits(minBytes, MaxOrderedBytes)

	batch := newTestBatch(sender)
	batch.Bytes = make([]byte, 10*minBytes)
	p.AdmitBatch(batch, false)
	for index, blockBytes := range []int{MaxOrderedBytes, WindowBytes, WindowBytes / 2, WindowBytes / 4} {
		p.MarkOrdered(p.batches)
		p.OpenBlock(nil)
		checkLimits(minBytes>>(2*index+2), blockBytes)
	}

	finalizeBatch := func(skippedBytes int) {
		p.MarkOrdered(p.batches[len(p.batches)-1:])
		result := &ledger.Result{Registry: p.tip, BatchHashes: []types.Hash{batch.Hash()}}
		result.SkippedBytes = map[types.Hash]int{batch.Hash(): skippedBytes}
		p.HandleFinalized(&ledger.Finalized{Block: &types.Block{Batches: [][]byte{make([]byte, 20*minBytes)}}, Result: result})
		p.OpenBlock(nil)
	}
	finalizeBatch(0)
	checkLimits(len(batch.Bytes)/2, MaxOrderedBytes)

	// A block skips repeated transactions, which earn no allowance.
	batch.Key[1]++
	p.AdmitBatch(batch, false)
	finalizeBatch(len(batch.Bytes))
	checkLimits(minBytes, MaxOrderedBytes)
}
