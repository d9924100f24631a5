package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/payfile"
	"marlowe.example/marrow/types"
)

// aliasBatchRows bounds the rows whose aliases are in memory together.
const aliasBatchRows = 4096

// checkAliases refuses a row without an outcome that may have been paid under another ID.
// If the row provably was, it records that outcome. It defers a row whose prerequisite ID has no receipt.
func (r *paymentRun) checkAliases(ctx context.Context) error {
	problems, isClaimed := r.NewRowErrors(), map[string]bool{}
	for batch := range slices.Chunk(r.listUnpaidIndexes(), aliasBatchRows) {
		var aliases []payfile.Alias
		var ids []string
		var rowIndexes []int
		for _, rowIndex := range batch {
			for _, alias := range r.ListAliases(rowIndex) {
				aliases, ids, rowIndexes = append(aliases, alias), append(ids, alias.ID), append(rowIndexes, rowIndex)
			}
		}
		lookups := make([]*client.Lookup, len(ids))
		err := r.lookUpIDs(ctx, ids, func(index int, lookup *client.Lookup) error {
			lookups[index] = lookup
			return nil
		})
		if err != nil {
			return err
		}
		causes := map[int]error{}
		for index, lookup := range lookups {
			if rowIndex := rowIndexes[index]; lookup.Receipt == nil && lookup.ID == r.GetPrerequisiteID(rowIndex) {
				r.isDeferred[rowIndex] = true
			} else if isIDUsed(lookup) {
				isSamePayment, cause := r.MatchAlias(rowIndex, aliases[index], lookup.Receipt)
				if isSamePayment && (isClaimed[lookup.ID] || r.HasID(lookup.ID)) {
					isSamePayment, cause = false, fmt.Errorf("another payment of the message has the reference %q too, and "+
						"the one transfer under it cannot be both: put each in its own message", lookup.ID)
				}
				if causes[rowIndex] = cmp.Or(causes[rowIndex], cause); isSamePayment {
					r.outcomes[rowIndex], isClaimed[lookup.ID] = newReceiptOutcome(lookup.Receipt), true
				}
			}
		}
		for _, rowIndex := range batch {
			if !r.outcomes[rowIndex].HasReceipt() {
				problems.Add(r.RowNumbers[rowIndex], cmp.Or(causes[rowIndex], r.CheckNewID(rowIndex)))
			}
		}
	}
	return problems.Err()
}

// checkSignedAliases is checkAliases for a transaction that was signed offline. Its errors number the transfers from 1.
func (a *app) checkSignedAliases(ctx context.Context, c *connection, document *transactionDocument) error {
	transaction, err := types.DecodeTransaction(document.Signed)
	if err != nil {
		return err
	}
	file := payfile.NewSignedFile(transaction.Transfers, document.Aliases, c.config.Genesis.Decimals)
	for index := range file.Transfers {
		if len(file.ListAliases(index)) > 0 {
			run := &paymentRun{File: file, app: a, connection: c, member: transaction.Member}
			return run.selectRemaining(ctx)
		}
	}
	return nil
}

func isIDUsed(lookup *client.Lookup) bool {
	return lookup.Receipt != nil || lookup.Status == types.StatusPending
}

func newReceiptOutcome(receipt *types.Receipt) client.Outcome {
	return client.Outcome{Status: receipt.Status, Reason: receipt.Reason, Height: receipt.Height}
}
