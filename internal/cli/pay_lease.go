package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"marlowe.example/marrow/client"
	payfile "marlowe.example/marrow/internal/payment/table"
	"marlowe.example/marrow/types"
)

// maxCheckAttempts bounds how often a run repeats its check for earlier payments without a new outcome.
const maxCheckAttempts = 8

// waitForCurrentState waits for a current block, and sets checkTime. A run without a key may get no lease, so it also waits for those of other runs.
func (r *paymentRun) waitForCurrentState(ctx context.Context, indexes []int) (err error) {
	if r.checkTime, err = r.connection.WaitForCurrentBlockTime(ctx); err != nil {
		return WithExitCode(ExitUnknownOutcome, fmt.Errorf("the check for earlier payments needs a current block: %w", err))
	}
	if r.key != nil {
		return nil
	}
	return r.leases.waitForLeases(ctx, r.checkTime, r.ComputeDigest(), r.NewKeyFilterTest(indexes))
}

// selectUnderLease is selectRemaining with a result that no other run with a lease can outdate. It acquires
// a lease only if the remaining rows need one, and if checkRows returns no refusal for the selection.
func (r *paymentRun) selectUnderLease(ctx context.Context, checkRows func() error) (refusal, err error) {
	for range maxCheckAttempts {
		if err := r.selectRemaining(ctx); err != nil {
			return nil, err
		}
		if len(r.remaining) == 0 && !r.isDryRun && r.leases.canWriteLease() {
			r.leases.findSameFileLeases(ctx, r.ComputeDigest())
		}
		if refusal := checkRows(); refusal != nil || r.isDryRun || !r.leases.canWriteLease() || len(r.remaining) == 0 || r.isPartialRepeat() {
			return refusal, nil
		}
		if err := r.acquireLease(ctx); err != nil || r.checkTime.IsZero() {
			return nil, err
		}
		if isOutdated, err := r.isCheckOutdated(ctx); err != nil || !isOutdated {
			return nil, err
		}
		r.unblockOtherRuns(ctx)
	}
	return nil, WithExitCode(ExitUnknownOutcome, fmt.Errorf("similar payments have settled during each of %d checks: run the file again", maxCheckAttempts))
}

// acquireLease writes the lease of the remaining rows. If the network accepts no signed lease, the run continues without one.
func (r *paymentRun) acquireLease(ctx context.Context) (err error) {
	var scope leaseScope
	r.connection.runUntimed(func() { scope = r.buildLeaseScope() })
	if r.checkTime.IsZero() {
		if len(r.Transfers) > maxListedLeaseIDs { // The lease of a smaller file's earlier run ends with the receipts of its IDs.
			r.leases.findSameFileLeases(ctx, scope.fileDigest)
		}
		err = r.leases.announceTransfers(ctx, scope)
		r.lacksOnlyLease = err != nil
	} else {
		err = r.leases.acquireLease(ctx, scope, r.NewKeyFilterTest(r.remainingIndexes))
	}
	if errors.Is(err, errNoSignedLease) {
		r.app.printNote("Runs on other machines will not wait for this one: %v", errNoSignedLease)
		return nil
	}
	return err
}

func (r *paymentRun) buildLeaseScope() leaseScope {
	scope := leaseScope{fileDigest: r.ComputeDigest(), filter: r.BuildKeyFilter(r.remainingIndexes)}
	for _, index := range r.remainingIndexes {
		if !r.isDeferred[index] {
			scope.pendingIDs = append(scope.pendingIDs, r.Transfers[index].ID)
		}
	}
	return scope
}

// isCheckOutdated reports whether a remaining row may repeat a transfer that has settled since checkTime.
func (r *paymentRun) isCheckOutdated(ctx context.Context) (bool, error) {
	mayRepeat := r.newRepeatTest(r.remainingIndexes)
	isLaterMatch := func(entry client.Entry) bool {
		if entry.Kind != types.EntryTransfer || entry.From.Member != r.member || !entry.BlockTime.After(r.checkTime) {
			return false
		}
		paid, err := parseEntryTransfer(&entry)
		return err != nil || mayRepeat(new(payfile.NewInFlightTransfer(paid)))
	}
	for query := (client.EntryQuery{Member: r.member, From: r.checkTime, Limit: entriesPerPage}); ; {
		page, err := r.connection.ListEntriesBackward(ctx, query)
		if err != nil {
			return false, fmt.Errorf("the check for concurrent payments needs the latest entries: %w", err)
		}
		var isOutdated bool
		r.connection.runUntimed(func() { isOutdated = slices.ContainsFunc(page.Entries, isLaterMatch) })
		if query.Cursor = page.NextCursor; query.Cursor == "" || isOutdated {
			return isOutdated, nil
		}
	}
}

// newRepeatTest returns a function that reports whether a row at indexes may repeat a transfer of another run.
func (r *paymentRun) newRepeatTest(indexes []int) func(*payfile.InFlightTransfer) bool {
	getSearch := sync.OnceValue(func() (search *payfile.InFlightSearch) {
		if slices.ContainsFunc(indexes, r.MayHaveOtherID) {
			search = r.NewInFlightSearch(indexes)
		}
		return search
	})
	return func(transfer *payfile.InFlightTransfer) bool {
		return !r.HasInFlightTransfer(transfer) && getSearch() != nil && getSearch().MatchesInFlight(transfer)
	}
}

// unblockOtherRuns releases the lease and removes the in-flight lists. It must not be called while a transfer
// of this run can still settle. It precedes each new selection, which may wait for a run that waits for this one.
func (r *paymentRun) unblockOtherRuns(ctx context.Context) {
	r.leases.releaseLease(ctx, !slices.ContainsFunc(r.outcomes, func(outcome client.Outcome) bool { return outcome.Error != nil || !outcome.HasReceipt() }))
	r.app.inFlight.removeLists()
}
