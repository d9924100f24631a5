package history

import (
	"time"

	"marlowe.example/marrow/types"
)

// Summary is a block's header with the counts of its content.
type Summary struct {
	Header           types.Header
	TransactionCount int
	TransactionBytes int
	// TransferCount, OperationCount and SecondaryIDCount divide the items by kind.
	TransferCount, OperationCount, SecondaryIDCount int
	// SettledCount is the number of payments that have moved money, at once or as later outcomes.
	SettledCount int
	// These count transfers and operations by their first outcome. RejectedCount includes those that have timed out at once.
	RejectedCount, DuplicateCount, OpenedCount int
	// ClosedCount is the number of later outcomes.
	ClosedCount int
	// EntryCount includes the entries of every kind.
	EntryCount, PenaltyCount int
}

// ReadSummary returns the summary of the block at height, without reading the block.
func (x *blockQueries) ReadSummary(height uint64) (Summary, error) {
	if height == 0 {
		return Summary{Header: x.genesis.Header()}, nil
	}
	if x.getRemoteHeights().Contains(height) {
		return x.fetchRemoteSummary(height)
	}
	layout, err := x.readLayout(height)
	if err != nil {
		return Summary{}, err
	}
	primaryCount := layout.countItems() - int(layout.secondaryIDCount)
	return Summary{
		Header: layout.header, TransactionCount: int(layout.transactionCount), TransactionBytes: int(layout.transactionBytes),
		TransferCount: primaryCount - int(layout.operationCount), OperationCount: int(layout.operationCount),
		EntryCount: int(layout.entryCount), PenaltyCount: len(layout.results.Penalties),
		SettledCount: countSettledPayments(int(layout.entryCount), &layout.results), DuplicateCount: int(layout.duplicateCount),
		RejectedCount: primaryCount - int(layout.settledCount+layout.duplicateCount+layout.openedCount),
		OpenedCount:   int(layout.openedCount), ClosedCount: layout.countLeaves() - layout.countItems(),
		SecondaryIDCount: int(layout.secondaryIDCount),
	}, nil
}

// countSettledPayments subtracts the entries of every other kind from entryCount.
func countSettledPayments(entryCount int, results *types.Results) int {
	return entryCount - len(results.Penalties) - len(results.Deposits) - len(results.Payouts) - len(results.Rewards)
}

// FindHeight returns the first height, at least 1, whose block time is not before
// t. It returns the finalized height plus 1 if there is no such block yet.
func (x *blockQueries) FindHeight(t time.Time) (uint64, error) {
	coverage := x.Coverage()
	low, high := uint64(1), coverage.Height+1
	for low < high {
		middle := low + (high-low)/2
		// Headers below FirstHeight can be missing, so read them only if necessary.
		if middle < coverage.FirstHeight && coverage.FirstHeight <= high {
			middle = min(coverage.FirstHeight, high-1)
		}
		header, err := x.allHeaders.ReadHeader(middle)
		if err != nil {
			return 0, x.explainFailure(middle, err)
		}
		if x.genesis.SlotEnd(header.Slot).Before(t) {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, nil
}

// ListRejected returns the positions of at most limit rejected or timed-out items of the block
// at height, from the item at fromIndex on.
func (x *blockQueries) ListRejected(height uint64, fromIndex uint32, limit int) (positions []Position, err error) {
	reader := blockReader{index: x}
	if err := reader.seekBlock(height); err != nil {
		return nil, err
	}
	for index := int(fromIndex); index < reader.layout.countItems() && len(positions) < limit; index++ {
		if err := reader.loadGroup(index / groupItems); err != nil {
			return nil, err
		}
		if outcome := types.Outcome(reader.group.outcomes[index%groupItems]); outcome.IsRejection() || outcome == types.OutcomeTimedOut {
			positions = append(positions, Position{height, uint32(index)})
		}
	}
	return positions, nil
}
