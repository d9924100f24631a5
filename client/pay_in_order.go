package client

import (
	"context"
	"crypto"
	"slices"

	"marlowe.example/marrow/types"
)

// PayInOrder is Pay with which the transfers of each account arrive in the given order, as its queue then has them.
// Blocks keep no order between transactions, so an account sends one per block: at most 1,024 transfers.
// An account stops after a transaction that has expired or exceeded a limit, and its later transfers stay unknown.
func (c *Client) PayInOrder(ctx context.Context, key crypto.Signer, transfers []types.Transfer, onProgress func(finishedCount int)) ([]Outcome, error) {
	return c.paySequences(ctx, key, transfers, onProgress, func(limits chunkLimits) (sequences [][][]int) {
		for _, indexes := range groupByAccount(transfers) {
			sequences = append(sequences, limits.splitTransfers(transfers, indexes))
		}
		return sequences
	})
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

// endsSequence reports whether a later transaction would overtake a transfer at indexes that its sender will repeat.
func endsSequence(outcomes []Outcome, indexes []int) bool {
	return slices.ContainsFunc(indexes, func(index int) bool {
		return isExpired(outcomes[index]) || outcomes[index].Reason == types.OutcomeLimitExceeded.String()
	})
}
