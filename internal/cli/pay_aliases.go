package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"marlowe.example/marrow/client"
	payfile "marlowe.example/marrow/internal/payment/table"
	"marlowe.example/marrow/types"
)

// aliasBatchRows bounds the rows whose aliases are in memory together.
const aliasBatchRows = 4096

// checkAliases refuses a row without an outcome that may have been paid under another ID.
// If the row provably was, it records that outcome. It defers a row whose prerequisite ID has no receipt.
func (r *paymentRun) checkAliases(ctx context.Context) error {
	indexes := r.listUnpaidIndexes()
	if r.checkTime = (time.Time{}); !slices.ContainsFunc(indexes, r.NeedsLease) {
		return r.reportCauses(indexes, nil)
	}
	// The ledger refuses only an equal ID, so nothing corrects an outdated answer about another one.
	if !r.isDryRun {
		if err := r.waitForCurrentState(ctx, indexes); err != nil {
			return err
		}
	}
	// These answers select no ID, so a false one cannot make a repeat of the same file pay twice.
	ctx = client.WithSingleInheritedAnswer(ctx)
	causes, err := r.lookUpAliases(ctx, indexes)
	if err == nil {
		err = r.searchEntries(ctx, causes)
	}
	return cmp.Or(err, r.reportCauses(indexes, causes))
}

// reportCauses fails if one of the unpaid rows at indexes has a cause, or an ID that must not be signed.
func (r *paymentRun) reportCauses(indexes []int, causes map[int]error) error {
	problems := r.NewRowErrors()
	for _, index := range indexes {
		if !r.outcomes[index].HasReceipt() {
			problems.Add(r.RowNumbers[index], cmp.Or(causes[index], r.CheckNewID(index)))
		}
	}
	return problems.Err()
}

// lookUpAliases returns, by index, why a row at indexes may have been paid under one of its aliases.
func (r *paymentRun) lookUpAliases(ctx context.Context, indexes []int) (map[int]error, error) {
	causes, isClaimed := map[int]error{}, map[string]bool{}
	for batch := range slices.Chunk(indexes, aliasBatchRows) {
		var aliases []rowAlias
		for _, rowIndex := range batch {
			for _, alias := range r.ListAliases(rowIndex) {
				aliases = append(aliases, rowAlias{alias, rowIndex})
			}
		}
		lookups, err := r.fetchAliasLookups(ctx, aliases)
		if isInheritedProblem(err) {
			if aliases, err = r.removeInheritedAliases(ctx, aliases, causes); err == nil {
				lookups, err = r.fetchAliasLookups(ctx, aliases)
			}
		}
		if err != nil {
			return nil, err
		}
		for index, lookup := range lookups {
			rowIndex := aliases[index].index
			isPrerequisite := lookup.ID == r.GetPrerequisiteID(rowIndex)
			// On a successor network, a marker or a repayment can use a fallback ID before the EndToEndId has a receipt.
			if isPrerequisite && r.connection.config.Genesis.Predecessor == nil {
				r.SetPrerequisiteReceipt(rowIndex, lookup.Receipt)
			}
			if lookup.Receipt == nil && isPrerequisite {
				r.isDeferred[rowIndex] = true
			} else if isIDUsed(lookup) {
				paidDetails, err := r.readPaidDetails(ctx, rowIndex, lookup.Receipt)
				if err != nil {
					return nil, err
				}
				isSamePayment, cause := r.MatchAlias(rowIndex, aliases[index].Alias, lookup.Receipt, paidDetails)
				if isSamePayment && (isClaimed[lookup.ID] || r.HasID(lookup.ID)) {
					isSamePayment, cause = false, fmt.Errorf("another payment of the message has the reference %q too, and "+
						"the one transfer under it cannot be both: put each in its own message", lookup.ID)
				}
				if causes[rowIndex] = cmp.Or(causes[rowIndex], cause); isSamePayment {
					r.outcomes[rowIndex], isClaimed[lookup.ID] = newReceiptOutcome(lookup.Receipt), true
				}
			}
		}
	}
	return causes, nil
}

func listAliasIDs(aliases []rowAlias) []string {
	ids := make([]string, len(aliases))
	for index, alias := range aliases {
		ids[index] = alias.ID
	}
	return ids
}

func (r *paymentRun) fetchAliasLookups(ctx context.Context, aliases []rowAlias) ([]*client.Lookup, error) {
	lookups := make([]*client.Lookup, len(aliases))
	return lookups, r.lookUpIDs(ctx, listAliasIDs(aliases), func(index int, lookup *client.Lookup) error {
		lookups[index] = lookup
		return nil
	})
}

// newSignedRun returns the run of a transaction that was signed offline. Its errors number the transfers from 1.
func (a *app) newSignedRun(c *connection, document *transactionDocument, leases *leaseSignatures) (*paymentRun, error) {
	transaction, err := types.DecodeTransaction(document.Signed)
	if err != nil {
		return nil, err
	}
	file := payfile.NewSignedFile(transaction.Transfers, document.Aliases, c.config.Genesis.Decimals)
	run := a.newPaymentRun(c, file, transaction.Member, nil)
	run.leases.signed, err = leases.decodeTransactions(c.config.Genesis.Hash(), transaction)
	return run, err
}

func isIDUsed(lookup *client.Lookup) bool {
	return lookup.Receipt != nil || lookup.Status == types.StatusPending
}

func newReceiptOutcome(receipt *types.Receipt) client.Outcome {
	return client.Outcome{Status: receipt.Status, Reason: receipt.Reason, Height: receipt.Height}
}
