package cli

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/payfile"
	"marlowe.example/marrow/types"
)

const (
	maxConcurrentLookups = 8
	payProgressInterval  = time.Second
)

// paymentRun is one run over a valid payment file. It keeps no state between
// runs: the ledger's outcomes for the rows' IDs say what is left to pay.
type paymentRun struct {
	*payfile.File
	app        *app
	connection *connection
	member     string
	key        *types.PrivateKey
	results    outputFile
	// outcomes has one element per transfer.
	outcomes []client.Outcome
	// remaining are the transfers that had no outcome at the start, and remainingIndexes their indexes.
	remaining        []types.Transfer
	remainingIndexes []int
}

// selectRemaining finds the rows that no earlier run has paid.
func (r *paymentRun) selectRemaining(ctx context.Context) error {
	if err := r.lookUpOutcomes(ctx); err != nil {
		return err
	}
	if err := r.checkAliases(ctx); err != nil {
		return err
	}
	r.remainingIndexes = r.listUnpaidIndexes()
	if r.remaining = r.Transfers; len(r.remainingIndexes) < len(r.Transfers) {
		r.remaining = make([]types.Transfer, len(r.remainingIndexes))
		for position, index := range r.remainingIndexes {
			r.remaining[position] = r.Transfers[index]
		}
	}
	return nil
}

func (r *paymentRun) listUnpaidIndexes() (indexes []int) {
	for index := range r.outcomes {
		if !r.outcomes[index].HasReceipt() {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// lookUpIDs calls visit, concurrently, with the verified status of each of the paying member's ids.
func (r *paymentRun) lookUpIDs(ctx context.Context, ids []string, visit func(index int, lookup *client.Lookup) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLookups)
	progress := newThrottle(payProgressInterval)
	for start := 0; start < len(ids); start += client.MaxIDsPerLookup {
		group.Go(func() error {
			query := client.LookupRequest{Member: r.member, IDs: ids[start:min(start+client.MaxIDsPerLookup, len(ids))]}
			lookups, err := r.connection.LookupOutcomes(ctx, query)
			for offset := 0; offset < len(lookups) && err == nil; offset++ {
				err = visit(start+offset, &lookups[offset])
			}
			r.connection.resetTimeout()
			return err
		})
		progress.Do(func() { r.app.printNote("Checking for earlier payments: %d of %d IDs", start, len(ids)) })
	}
	return group.Wait()
}

// lookUpOutcomes records the verified outcomes of earlier runs, so that those rows are not signed again.
func (r *paymentRun) lookUpOutcomes(ctx context.Context) error {
	r.outcomes = make([]client.Outcome, len(r.Transfers))
	ids := make([]string, len(r.Transfers))
	for index := range ids {
		ids[index] = r.Transfers[index].ID
	}
	return r.lookUpIDs(ctx, ids, func(index int, lookup *client.Lookup) error {
		r.outcomes[index] = client.Outcome{Status: types.StatusUnknown}
		if receipt := lookup.Receipt; receipt != nil {
			r.outcomes[index] = newReceiptOutcome(receipt)
			if err := r.MatchReceipt(index, receipt); err != nil {
				r.outcomes[index].Error = client.NewProblem(client.CodeIDConflict, "ID %q was used at height %d for %v: %s",
					receipt.ID, receipt.Height, err, describeContent(receipt))
			}
		}
		return nil
	})
}

// checkRows finds the rows that a node would refuse.
func (r *paymentRun) checkRows(members []client.Member) error {
	counts, problems := countAccounts(members), r.NewRowErrors()
	for index, transfer := range r.Transfers {
		if problem := cmp.Or(counts.findUnknownAccount(transfer.From, transfer.To), r.outcomes[index].Error); problem != nil {
			problems.Add(r.RowNumbers[index], problem)
		}
	}
	return problems.Err()
}

func (r *paymentRun) sendRemaining(ctx context.Context) error {
	rowCount, repeatedCount := len(r.Transfers), len(r.Transfers)-len(r.remaining)
	r.app.printNote("%d rows are valid, and %d of them were final before. Sending %d, in total %s.",
		rowCount, repeatedCount, len(r.remaining), r.formatSum(payfile.SumAmounts(r.remaining)))
	progress := rate.Sometimes{Interval: payProgressInterval}
	outcomes, err := r.connection.Pay(ctx, r.key, r.remaining, func(finishedCount int) {
		r.connection.resetTimeout()
		printProgress := func() { r.app.printNote("%d of %d rows are final", repeatedCount+finishedCount, rowCount) }
		if finishedCount == len(r.remaining) {
			printProgress()
		} else {
			progress.Do(printProgress)
		}
	})
	for position, outcome := range outcomes {
		r.outcomes[r.remainingIndexes[position]] = outcome
	}
	return err
}
