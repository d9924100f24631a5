package cli

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/payfile"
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
	key        *types.PrivateKey
	// outcomes has one element per transfer.
	outcomes []client.Outcome
	// remaining are the transfers that had no outcome at the start, and remainingIndexes their indexes.
	remaining        []types.Transfer
	remainingIndexes []int
}

// preparePayments makes every check that precedes sending.
func (a *app) preparePayments(ctx context.Context, c *connection, input paymentFile, key *types.PrivateKey) (*paymentRun, error) {
	member, members, err := c.identifyMember(ctx, key.PublicKey())
	if err != nil {
		return nil, err
	}
	c.timer.Stop()
	file, err := a.readPayments(input, c.config.Genesis, member.Name)
	if err != nil {
		return nil, err
	}
	c.resetTimeout()
	r := &paymentRun{File: file, app: a, connection: c, key: key, outcomes: make([]client.Outcome, len(file.Transfers))}
	if err := r.lookUpOutcomes(ctx); err != nil {
		return nil, err
	}
	if err := r.checkRows(members.Members); err != nil {
		return nil, fmt.Errorf("%s: %w", input.path, err)
	}
	for index := range r.outcomes {
		if !r.outcomes[index].HasReceipt() {
			r.remaining, r.remainingIndexes = append(r.remaining, r.Transfers[index]), append(r.remainingIndexes, index)
		}
	}
	return r, nil
}

// lookUpOutcomes records the verified outcomes of earlier runs, so that those rows are not signed again.
func (r *paymentRun) lookUpOutcomes(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLookups)
	progress := newThrottle(payProgressInterval)
	for start := 0; start < len(r.Transfers); start += client.MaxIDsPerLookup {
		end := min(start+client.MaxIDsPerLookup, len(r.Transfers))
		group.Go(func() error { return r.lookUpChunk(ctx, r.Transfers[start:end], r.outcomes[start:end]) })
		progress.Do(func() { r.app.printNote("Checking for earlier payments: %d of %d rows", start, len(r.Transfers)) })
	}
	return group.Wait()
}

func (r *paymentRun) lookUpChunk(ctx context.Context, transfers []types.Transfer, outcomes []client.Outcome) error {
	query := client.LookupRequest{Member: transfers[0].From.Member, IDs: make([]string, len(transfers))}
	for index := range transfers {
		query.IDs[index] = transfers[index].ID
	}
	lookups, err := r.connection.LookupOutcomes(ctx, query)
	if err != nil {
		return err
	}
	r.connection.resetTimeout()
	for index, lookup := range lookups {
		outcomes[index] = client.Outcome{Status: types.StatusUnknown}
		if receipt := lookup.Receipt; receipt != nil {
			conflict := findConflict(r.connection.config.Genesis, receipt, &types.Transaction{Transfers: transfers[index:]})
			outcomes[index] = client.Outcome{Status: receipt.Status, Reason: receipt.Reason, Height: receipt.Height, Error: conflict}
		}
	}
	return nil
}

// checkRows finds the rows that a node would refuse.
func (r *paymentRun) checkRows(members []client.Member) error {
	accountCounts := make(map[string]uint32, len(members))
	for _, member := range members {
		accountCounts[member.Name] = member.AccountCount
	}
	var problems payfile.RowErrors
	for index, transfer := range r.Transfers {
		problem := r.outcomes[index].Error
		for _, account := range []types.Account{transfer.From, transfer.To} {
			if account.Number >= accountCounts[account.Member] {
				problem = client.NewProblem(client.CodeUnknownAccount, "account %v does not exist", account)
			}
		}
		if problem != nil {
			problems.Add(r.RowNumbers[index], problem)
		}
	}
	return problems.Err()
}

func (r *paymentRun) sendRemaining(ctx context.Context) error {
	rowCount, repeatedCount := len(r.Transfers), len(r.Transfers)-len(r.remaining)
	r.app.printNote("%d rows are valid, and %d of them were final before. Sending %d, in total %s.", rowCount, repeatedCount, len(r.remaining), r.formatRemainingAmount())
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
