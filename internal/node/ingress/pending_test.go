package ingress

import (
	"strconv"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/types"
)

// BenchmarkApplyBlock measures the delay between finality and waking the
// waiters, for one of 16 nodes at 200,000 transfers/s.
func BenchmarkApplyBlock(b *testing.B) {
	const itemCount, nodeCount = 400_000, 16
	finalized := &ledger.Finalized{Block: &types.Block{Results: types.Results{Outcomes: make([]types.Outcome, itemCount)}}, Result: new(ledger.Result)}
	for index := range itemCount {
		finalized.Result.IDs = append(finalized.Result.IDs, types.NewIDDigest("acme", strconv.Itoa(index)))
	}
	for b.Loop() {
		b.StopTimer()
		table := newPendingTable(client.AtBlock{})
		for index := 0; index < itemCount; index += nodeCount {
			table.ids[finalized.Result.IDs[index]] = new(pendingID)
		}
		b.StartTimer()
		table.applyBlock(finalized, client.AtBlock{Height: 1})
		if len(table.ids) > 0 {
			b.Fatalf("%d IDs are unresolved", len(table.ids))
		}
	}
}
