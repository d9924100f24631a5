package client

import (
	"context"
	"crypto"
	"slices"
	"time"

	"marlowe.example/marrow/types"
)

// PayInOrder is Pay with which the transfers of each account arrive in the given order, as its queue then has them.
// Blocks keep no order between transactions, so an account sends one per block: at most 1,024 transfers.
// An account stops after a transaction that has expired or exceeded a limit, and before one that could arrive after
// a deadline in it. Its later transfers then stay unknown.
func (c *Client) PayInOrder(ctx context.Context, key crypto.Signer, transfers []types.Transfer, onProgress func(finishedCount int)) ([]Outcome, error) {
	return c.paySequences(ctx, key, transfers, onProgress, func(limits chunkLimits) [][][]int {
		return limits.splitByAccount(transfers)
	})
}

// CountBlocksInOrder returns the least number of blocks that PayInOrder needs for transfers.
func (c *Client) CountBlocksInOrder(ctx context.Context, transfers []types.Transfer) (blockCount int, _ error) {
	limits, err := c.fetchChunkLimits(ctx, len(transfers))
	for _, chunks := range limits.splitByAccount(transfers) {
		blockCount = max(blockCount, len(chunks))
	}
	return blockCount, err
}

// splitByAccount returns sequences of chunks that share no paying account.
func (l chunkLimits) splitByAccount(transfers []types.Transfer) (sequences [][][]int) {
	for _, indexes := range groupByAccount(transfers) {
		sequences = append(sequences, l.splitTransfers(transfers, indexes))
	}
	return sequences
}

// groupByAccount returns the indexes of transfers in groups that share no paying account. Accounts
// with few transfers share a group, so that they share a transaction.
func groupByAccount(transfers []types.Transfer) (groups [][]int) {
	var numbers []uint32
	indexesByNumber := map[uint32][]int{}
	for index := range transfers {
		number := transfers[index].From.Number
		if indexesByNumber[number] == nil {
			numbers = append(numbers, number)
		}
		indexesByNumber[number] = append(indexesByNumber[number], index)
	}
	for _, number := range numbers {
		indexes, last := indexesByNumber[number], len(groups)-1
		if last < 0 || len(groups[last])+len(indexes) > types.MaxTransfersPerTransaction {
			groups = append(groups, indexes)
		} else {
			groups[last] = append(groups[last], indexes...)
		}
	}
	return groups
}

// endsSequence reports whether the transfers at next must not follow those at previous, which have their outcomes.
// They would overtake a transfer that its sender will repeat, or a late arrival could use up their IDs.
func (c *Client) endsSequence(transfers []types.Transfer, outcomes []Outcome, previous, next []int) bool {
	// The next transaction is in the next block, or in the one after it.
	const maxArrivalSlots = 2
	var arrivalTime time.Time
	if receipt := outcomes[previous[0]].Receipt(); receipt != nil {
		arrivalTime = receipt.BlockTime.Add(maxArrivalSlots * c.config.Genesis.SlotDuration())
	}
	return slices.ContainsFunc(previous, func(index int) bool {
		return isExpired(outcomes[index]) || outcomes[index].Reason == types.OutcomeLimitExceeded.String()
	}) || slices.ContainsFunc(next, func(index int) bool {
		return transfers[index].Kind.HasDeadline() && !transfers[index].Deadline.Time().After(arrivalTime)
	})
}
