package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"marlowe.example/marrow/client"
	payfile "marlowe.example/marrow/internal/payment/table"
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
	// inputComment ends a status report, and identifies the answered file.
	inputComment string
	isDryRun     bool
	paidDetails  *paidDetails
	leases       *leaseClient
	// checkTime is the time of a block that the latest check for payments under other IDs has included. It is zero if no row needed one.
	checkTime time.Time
	// outcomes has one element per transfer.
	outcomes []client.Outcome
	// remaining are the transfers that had no outcome at the start, and remainingIndexes their indexes.
	remaining        []types.Transfer
	remainingIndexes []int
	// isDeferred has the indexes of the remaining rows whose prerequisite ID has no receipt yet.
	isDeferred map[int]bool
	// isRefused is set if every sent row is final, and a later pass has refused the others.
	isRefused bool
	// lacksOnlyLease is set if the rows have passed every check, and the write of their lease has failed.
	lacksOnlyLease bool
}

// newPaymentRun returns a run of file for member. key is nil if the transfers are already signed.
func (a *app) newPaymentRun(c *connection, file *payfile.File, member string, key *types.PrivateKey) *paymentRun {
	return &paymentRun{
		File: file, app: a, connection: c, member: member, key: key,
		paidDetails: newPaidDetails(c, member), leases: &leaseClient{app: a, connection: c, member: member, key: key},
	}
}

// selectRemaining finds the rows that no earlier run has paid.
func (r *paymentRun) selectRemaining(ctx context.Context) error {
	r.outcomes, r.isDeferred = make([]client.Outcome, len(r.Transfers)), map[int]bool{}
	if err := r.skipInheritedIDs(ctx); err != nil {
		return err
	}
	if err := r.lookUpOutcomes(ctx, r.listUnpaidIndexes()); err != nil {
		return err
	}
	displacedIndexes := r.listDisplacedIndexes()
	for _, index := range displacedIndexes {
		r.SwitchID(index)
	}
	if err := r.lookUpOutcomes(ctx, displacedIndexes); err != nil {
		return err
	}
	if err := r.waitForOtherRuns(ctx); err != nil {
		return err
	}
	if err := r.checkAliases(ctx); err != nil {
		// The IDs of a message's payments depend on the receipts, so a new one can remove the cause.
		if r.Message != nil && getExitCode(err) == ExitFailure && r.hasNewReceipt(ctx) {
			return r.selectRemaining(ctx)
		}
		return err
	}
	if r.remainingIndexes = r.listUnpaidIndexes(); len(r.isDeferred) > 0 {
		r.assignUnusedPrerequisiteIDs()
	}
	if r.remaining = r.Transfers; len(r.remainingIndexes) < len(r.Transfers) {
		r.remaining = make([]types.Transfer, len(r.remainingIndexes))
		for position, index := range r.remainingIndexes {
			r.remaining[position] = r.Transfers[index]
		}
	}
	return nil
}

// hasNewReceipt reports whether the ID of a row that was unpaid has a receipt now.
func (r *paymentRun) hasNewReceipt(ctx context.Context) bool {
	indexes := r.listUnpaidIndexes()
	return r.lookUpOutcomes(ctx, indexes) == nil && len(r.listUnpaidIndexes()) < len(indexes)
}

func (r *paymentRun) listUnpaidIndexes() (indexes []int) {
	for index := range r.outcomes {
		if !r.outcomes[index].HasReceipt() {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (r *paymentRun) listAllIndexes() []int {
	indexes := make([]int, len(r.Transfers))
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

// listDisplacedIndexes returns the rows that have a fallback ID, and whose ID is used for other content.
func (r *paymentRun) listDisplacedIndexes() (indexes []int) {
	for index := range r.outcomes {
		if problem := r.outcomes[index].Error; problem != nil && problem.Code == client.CodeIDConflict &&
			r.HasFallbackID(index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// assignUnusedPrerequisiteIDs gives a deferred row its prerequisite ID if no earlier remaining row has that ID.
func (r *paymentRun) assignUnusedPrerequisiteIDs() {
	isAssigned := map[string]bool{}
	for _, index := range r.remainingIndexes {
		if r.isDeferred[index] && !isAssigned[r.GetPrerequisiteID(index)] {
			r.SwitchID(index)
			delete(r.isDeferred, index)
		}
		isAssigned[r.Transfers[index].ID] = true
	}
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
func (r *paymentRun) lookUpOutcomes(ctx context.Context, indexes []int) error {
	ids := make([]string, len(indexes))
	for position, index := range indexes {
		ids[position] = r.Transfers[index].ID
	}
	return r.lookUpIDs(ctx, ids, func(position int, lookup *client.Lookup) error {
		index := indexes[position]
		r.outcomes[index] = client.Outcome{Status: types.StatusUnknown}
		if receipt := lookup.Receipt; receipt != nil {
			if r.outcomes[index] = newReceiptOutcome(receipt); r.key == nil { // Only "tx submit" prints receipts, and it has few rows.
				r.outcomes[index].Proof = receiptProof{receipt}
			}
			paidDetails, err := r.readPaidDetails(ctx, index, receipt)
			if err != nil {
				return err
			}
			if err = r.MatchReceipt(index, receipt, paidDetails); err != nil {
				r.outcomes[index].Error = newConflictProblem(receipt, err)
			}
			if errors.Is(err, payfile.ErrUnconfirmed) { // A node would answer the submission with this receipt.
				return r.outcomes[index].Error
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

// sendRemaining sends the remaining rows. Those that need their fallback ID follow in a second pass,
// and those that the lease leaves no time for in further ones.
func (r *paymentRun) sendRemaining(ctx context.Context) error {
	r.app.printNote("%d rows are valid, and %d of them were final before. Sending %d, in total %s.", len(r.Transfers),
		len(r.Transfers)-len(r.remaining), len(r.remaining), r.formatSum(payfile.SumAmounts(r.remaining)))
	pass, hasSecondPass, stalledPassCount := r, false, 0
	for err := r.sendUndeferred(ctx); ; {
		switch {
		case errors.Is(err, client.ErrMaxExpiry):
			if len(pass.listUnpaidIndexes()) == len(pass.remaining) {
				stalledPassCount++
			}
			if stalledPassCount == maxCheckAttempts {
				return fmt.Errorf("%d leases have expired unused: check this machine's clock: %w", maxCheckAttempts, err)
			}
		case err == nil && !hasSecondPass && len(pass.isDeferred)+len(pass.listDisplacedIndexes()) > 0:
			hasSecondPass = true
		case err == nil && len(pass.isDeferred) > 0:
			return fmt.Errorf("%d payments wait for the outcome of another with the same EndToEndId", len(pass.isDeferred))
		default:
			return err
		}
		pass, err = r.sendNextPass(ctx)
	}
}

// sendNextPass selects and sends the remaining rows again, and adds their outcomes to those of r.
func (r *paymentRun) sendNextPass(ctx context.Context) (*paymentRun, error) {
	next := *r
	_, err := next.selectUnderLease(ctx, func() error { return nil })
	if err == nil {
		err = next.encryptRemaining(ctx)
	}
	if err != nil {
		r.unblockOtherRuns(ctx)
		r.isRefused = ctx.Err() == nil && getExitCode(r.app.markUnknownOutcome(err)) == ExitFailure
		return &next, err
	}
	err = next.sendUndeferred(ctx)
	for index := range r.outcomes {
		if first := &r.outcomes[index]; first.Error != nil || !first.HasReceipt() {
			*first = next.outcomes[index]
		}
	}
	return &next, err
}

func (r *paymentRun) sendUndeferred(ctx context.Context) error {
	transfers, indexes := r.remaining, r.remainingIndexes
	if len(r.isDeferred) > 0 {
		transfers, indexes = nil, nil
		for position, index := range r.remainingIndexes {
			if !r.isDeferred[index] {
				transfers, indexes = append(transfers, r.remaining[position]), append(indexes, index)
			}
		}
	}
	rowCount, repeatedCount := len(r.Transfers), len(r.Transfers)-len(r.remaining)
	progress := rate.Sometimes{Interval: payProgressInterval}
	outcomes, err := r.connection.PayUntil(ctx, r.key, transfers, r.leases.getMaxExpiry(), func(finishedCount int) {
		r.connection.resetTimeout()
		printProgress := func() { r.app.printNote("%d of %d rows are final", repeatedCount+finishedCount, rowCount) }
		if finishedCount == len(transfers) {
			printProgress()
		} else {
			progress.Do(printProgress)
		}
	})
	err = cmp.Or(r.confirmOutcomes(ctx, indexes, outcomes), err)
	for position, outcome := range outcomes {
		r.outcomes[indexes[position]] = outcome
	}
	if areAllFinal(outcomes) || errors.Is(err, client.ErrMaxExpiry) {
		r.unblockOtherRuns(ctx)
	}
	r.leases.held = nil // A lease with a transfer in flight must expire.
	return err
}
