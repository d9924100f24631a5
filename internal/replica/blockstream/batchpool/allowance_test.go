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

	p.MarkOrdered(p.batches)
	p.HandleFinalized(&ledger.Finalized{Block: new(types.Block), Result: &ledger.Result{Registry: p.tip, BatchHashes: []types.Hash{batch.Hash()}}})
	p.OpenBlock(nil)
	checkLimits(len(batch.Bytes)/2, MaxOrderedBytes)
}
