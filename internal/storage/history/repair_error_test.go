package history

import (
	"testing"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestBlockThatAwaitsItsRepairIsNotReportedAsPruned(t *testing.T) {
	t.Parallel()
	const damagedHeight = 5
	n := newPrunedNode(t, nil)
	n.store.tipHeight = 10
	n.reopenIndex()
	n.runUntilIdle()
	n.requirePrunedHeight(0)
	block := testnet.Must(n.ReadBlock(damagedHeight))
	requireNoError(t, n.writeIDLists(damagedHeight, idLists{listIDs(block)}))
	n.store.missing = interval.New(damagedHeight, damagedHeight)
	_, err := n.ReadBlock(damagedHeight)
	requireError(t, err, ErrUnavailable)
}
