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
	checkLimits(minBytes, p.GetMaxOrderedBytes())

	batch := newTestBatch(sender)
	batch.Bytes = make([]byte, 10*minBytes)
	p.AdmitBatch(batch, false)
	for index, blockBytes := range []int{p.GetMaxOrderedBytes(), WindowBytes, WindowBytes / 2, WindowBytes / 4} {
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
	checkLimits(len(batch.Bytes)/2, p.GetMaxOrderedBytes())

	// A block skips repeated transactions, which earn no allowance.
	batch.Key[1]++
	p.AdmitBatch(batch, false)
	finalizeBatch(len(batch.Bytes))
	checkLimits(minBytes, p.GetMaxOrderedBytes())
}

func TestWindowGrowsWithTheSendersFinalizedBytes(t *testing.T) {
	p := newTestPool()
	sender, other := p.ListDisseminatorsAt(0)[0], p.ListDisseminatorsAt(0)[1]
	batch := newTestBatch(sender)
	batch.Bytes = make([]byte, 8*WindowBytes)
	p.AdmitBatch(batch, false)
	p.MarkOrdered(p.batches)
	result := &ledger.Result{Registry: p.tip, BatchHashes: []types.Hash{batch.Hash()}}
	p.HandleFinalized(&ledger.Finalized{Block: &types.Block{Batches: [][]byte{batch.Bytes}}, Result: result})
	for node, expectedBytes := range map[types.NodeID]int{sender: 2 * WindowBytes, other: WindowBytes} {
		if actualBytes := p.GetWindowBytes(node); actualBytes != expectedBytes {
			t.Errorf("the window of node %d is %d bytes, expected %d", node, actualBytes, expectedBytes)
		}
	}
}
