package pipeline

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/blockstream/batchpool"
	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const (
	testBatchBytes     = 10 << 10
	allowedBatchCount  = 6
	maxBlockBatchCount = 20
)

type fixedLimits struct{}

func (fixedLimits) GetAllowanceBytes(types.NodeID) int { return allowedBatchCount * testBatchBytes }
func (fixedLimits) GetBlockLimitBytes() int            { return maxBlockBatchCount * testBatchBytes }

// newTestAvailability returns that of leader 0.
func newTestAvailability(stakes ...uint64) *availability {
	return newAvailability(testnet.New(testnet.Config{Stakes: stakes}).Genesis.ValidatorSet(), 0, fixedLimits{})
}

// orderBatches offers the batches first to last-1 of sender, and returns those that are ordered.
func (a *availability) orderBatches(sender types.NodeID, first, last byte) (ordered []byte) {
	for index := first; index < last; index++ {
		content := &ledger.Batch{Bytes: make([]byte, testBatchBytes), Sender: sender}
		if a.TryOrder(&batchpool.PooledBatch{SignedBatch: broadcast.SignedBatch{Batch: content, Key: broadcast.Key{byte(sender), index}}}) {
			ordered = append(ordered, index)
		}
	}
	return ordered
}

func checkOrdered(t *testing.T, actual []byte, expected ...byte) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Fatalf("the ordered batches are %v, expected %v", actual, expected)
	}
}

func TestLowLoadNeedsNoReports(t *testing.T) {
	a := newTestAvailability(1, 1, 1, 1)
	checkOrdered(t, a.orderBatches(1, 0, 2), 0, 1)
	if announced, needsReport := a.BuildRequest(); len(announced) > 0 || needsReport {
		t.Errorf("BuildRequest returned %v and %t, expected no request", announced, needsReport)
	}
}

func TestBatchBeyondTheAllowanceWaitsForAQuorum(t *testing.T) {
	a := newTestAvailability(1, 1, 1, 1)
	checkOrdered(t, a.orderBatches(1, 0, 8), 0, 1, 2, 3, 4, 5)
	checkOrdered(t, a.orderBatches(2, 0, 1), 0)
	if announced, needsReport := a.BuildRequest(); len(announced) != 2 || !needsReport || !a.IsAwaitingReports() {
		t.Fatalf("BuildRequest returned %v and %t, expected a request for two batches", announced, needsReport)
	}
	// A repeat, the leader's other instance and an observer add no stake.
	for _, node := range []types.NodeID{1, 1, 0, types.FirstObserverID} {
		a.HandleReport(node, &report{announced: types.NewBitmap(0, 1)})
	}
	checkOrdered(t, a.orderBatches(1, 6, 8))
	if !a.HandleReport(2, &report{announced: types.NewBitmap(1)}) {
		t.Error("the report that completes a quorum unblocks nothing")
	}
	checkOrdered(t, a.orderBatches(1, 6, 8), 7)
}

func TestOneLateBatchUsesOnlyItsOwnPartOfTheAllowance(t *testing.T) {
	a := newTestAvailability(1, 1, 1, 1)
	a.orderBatches(1, 0, allowedBatchCount)
	for _, node := range []types.NodeID{1, 2, 3} {
		a.HandleReport(node, &report{ordered: types.NewBitmap(1, 2, 3, 4, 5)})
	}
	checkOrdered(t, a.orderBatches(1, 6, 12), 6, 7, 8, 9, 10)
}

func TestReportOfUnpublishedPositionsCountsForNothing(t *testing.T) {
	a := newTestAvailability(1, 1, 1, 1)
	a.orderBatches(1, 0, 7)
	for _, node := range []types.NodeID{1, 2, 3} {
		a.HandleReport(node, &report{ordered: types.NewBitmap(6, 4000), announced: types.NewBitmap(0, 4000)})
	}
	checkOrdered(t, a.orderBatches(1, 6, 7))
}

func TestLeaderThatIsAQuorumOrdersUpToTheBlockLimit(t *testing.T) {
	if count := len(newTestAvailability(9, 1).orderBatches(1, 0, 100)); count != maxBlockBatchCount {
		t.Errorf("%d batches were ordered, expected %d", count, maxBlockBatchCount)
	}
}
