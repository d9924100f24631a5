package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/client"
	payfile "marlowe.example/marrow/internal/payment/table"
	"marlowe.example/marrow/types"
)

// The ledger excludes only equal IDs, and no read excludes a transfer that is in flight. So a run writes a lease to the ledger,
// waits until the member's earlier leases that it may conflict with are released or have expired, and only then makes its last
// check for earlier payments. Its signatures expire with its lease.

const (
	// maxLeaseAttempts bounds the IDs that a run can lose to other runs.
	maxLeaseAttempts = 32
	// releaseTimeout bounds the submission of a release. Without one, the lease expires.
	releaseTimeout = 5 * time.Second
)

// leaseClient has the lease of one run.
type leaseClient struct {
	app        *app
	connection *connection
	member     string
	key        *types.PrivateKey
	// signed, unless nil, replaces key.
	signed *signedLeases
	// held is nil unless the run has a lease that it may release.
	held *lease
	// sameFileIDs are the leases of other runs of the same file.
	sameFileIDs []string
	// latestHeight is that of the latest lookup of releases.
	latestHeight uint64
}

// getMaxExpiry returns the latest expiry that the run may sign. It is zero without a lease.
func (l *leaseClient) getMaxExpiry() time.Time {
	if l.held == nil {
		return time.Time{}
	}
	return l.held.getExpiry()
}

// acquireLease returns once no other run with a lease can settle a transfer of a filter for which mayConflict is true.
func (l *leaseClient) acquireLease(ctx context.Context, scope leaseScope, mayConflict func(*payfile.KeyFilter) bool) error {
	if err := l.announceTransfers(ctx, scope); err != nil {
		return err
	}
	return l.waitForLeases(ctx, l.held.receipt.BlockTime, scope.fileDigest, mayConflict)
}

// announceTransfers writes a lease, for which later runs wait. It waits for no earlier run.
func (l *leaseClient) announceTransfers(ctx context.Context, scope leaseScope) (err error) {
	l.connection.resetTimeout()
	for attempt := 0; l.held == nil && err == nil; attempt++ {
		switch {
		case attempt == maxLeaseAttempts:
			err = fmt.Errorf("other runs have used each of %d IDs", maxLeaseAttempts)
		case l.signed != nil:
			l.held, err = l.writeSignedLease(ctx)
		default:
			l.held, err = l.writeLease(ctx, scope)
		}
	}
	if err != nil {
		return WithExitCode(ExitUnknownOutcome, fmt.Errorf("the check for concurrent runs needs a lease: %w", err))
	}
	return nil
}

// writeLease returns nil if another run has used the selected ID first, or if the lease has missed its window.
func (l *leaseClient) writeLease(ctx context.Context, scope leaseScope) (*lease, error) {
	status, err := l.connection.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	window := computeLeaseWindow(status.Finalized.BlockTime)
	id, err := l.selectLeaseID(ctx, window, generateLeaseLeaves(window, rand.Uint64))
	if id == "" {
		return nil, err
	}
	transaction := newLeaseTransaction(l.member, id, scope.formatMemo())
	if hasDetails, err := l.acceptsDetails(ctx); err != nil {
		return nil, err
	} else if hasDetails {
		transaction.Transfers[0].Details = scope.formatDetails()
	}
	outcomes, err := l.connection.Execute(ctx, l.key, transaction)
	return l.parseLeaseOutcome(ctx, transaction, window, outcomes, err)
}

// acceptsDetails reports whether the network's protocol version allows a transfer with details.
func (l *leaseClient) acceptsDetails(ctx context.Context) (bool, error) {
	protocol, err := l.connection.GetProtocol(ctx)
	return err == nil && protocol.Version.Rules().HasDetails, err
}

// writeSignedLease is writeLease with one of the signed leases. It returns errNoSignedLease if the network accepts none.
func (l *leaseClient) writeSignedLease(ctx context.Context) (*lease, error) {
	if hasDetails, err := l.acceptsDetails(ctx); !hasDetails {
		return nil, cmp.Or(err, errNoSignedLease)
	}
	if isExpired, err := l.connection.isExpired(ctx, l.signed.payment.Expiry); isExpired || err != nil {
		return nil, cmp.Or(err, errNoSignedLease)
	}
	window := computeSignedLeaseWindow(l.signed.payment)
	id, err := l.selectLeaseID(ctx, window, l.signed.leaves)
	transaction := l.signed.transactionsByID[id]
	if transaction == nil {
		return nil, cmp.Or(err, errLeaseIDsUsed)
	}
	outcomes, err := l.connection.executeOffline(ctx, transaction, time.Time{})
	if err == nil && outcomes[0].Status == types.StatusExpired {
		return nil, errNoSignedLease
	}
	return l.parseLeaseOutcome(ctx, transaction, window, outcomes, err)
}

// parseLeaseOutcome returns the result of writeLease for a submission of transaction that has returned outcomes and err.
func (l *leaseClient) parseLeaseOutcome(ctx context.Context, transaction *types.Transaction, window int64, outcomes []client.Outcome, err error) (*lease, error) {
	if err != nil && errors.Is(context.Cause(ctx), context.Canceled) {
		return l.waitForInterruptedLease(ctx, &transaction.Transfers[0], window), err
	}
	if err == nil && outcomes[0].Status != types.StatusExpired { // The ID has a receipt, of this run or of another.
		l.connection.resetTimeout()
	}
	if err != nil || outcomes[0].Error != nil || !outcomes[0].HasReceipt() {
		return nil, err
	}
	return parseLease(outcomes[0].Receipt(), window), nil
}

// waitForInterruptedLease returns the lease that transfer writes within releaseTimeout, or nil, so that a canceled run can release it.
func (l *leaseClient) waitForInterruptedLease(ctx context.Context, transfer *types.Transfer, window int64) *lease {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
	defer cancel()
	for waitForDelay(ctx, inFlightPollInterval) {
		lookups, err := l.connection.LookupOutcomes(ctx, client.LookupRequest{Member: l.member, IDs: []string{transfer.ID}})
		switch {
		case err != nil:
			return nil
		case lookups[0].Receipt == nil:
		case lookups[0].Receipt.Memo != transfer.Memo: // Another run has used the ID.
			return nil
		default:
			return parseLease(lookups[0].Receipt, window)
		}
	}
	return nil
}

// listEarlierLeases returns the leases of other files that have not ended at blockTime, and that precede the held one, if any.
// It sets sameFileIDs to those with fileDigest.
func (l *leaseClient) listEarlierLeases(ctx context.Context, blockTime time.Time, fileDigest uint64) (others []*lease, _ error) {
	windows := listLeaseWindows(blockTime.Add(-leaseDuration), blockTime)
	leasesByWindow := make([][]*lease, len(windows))
	var group errgroup.Group
	for index, window := range windows {
		group.Go(func() (err error) {
			leasesByWindow[index], err = l.readWindow(ctx, window)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	valid, err := l.removeEnded(ctx, slices.DeleteFunc(slices.Concat(leasesByWindow...), func(other *lease) bool {
		return other.getExpiry().Before(blockTime) || (l.held != nil && !other.isBefore(l.held))
	}))
	l.sameFileIDs = nil
	for _, other := range valid {
		if other.fileDigest == fileDigest {
			l.sameFileIDs = append(l.sameFileIDs, other.receipt.ID)
		} else {
			others = append(others, other)
		}
	}
	return others, err
}

// findSameFileLeases sets sameFileIDs for a run that has nothing left to send. After an error, those leases expire.
func (l *leaseClient) findSameFileLeases(ctx context.Context, fileDigest uint64) {
	ctx, cancel := context.WithTimeout(ctx, releaseTimeout)
	defer cancel()
	_, _ = l.listEarlierLeases(ctx, l.connection.status.Finalized.BlockTime, fileDigest)
}

// waitForLeases waits for the results of listEarlierLeases for whose filter mayConflict is true.
func (l *leaseClient) waitForLeases(ctx context.Context, blockTime time.Time, fileDigest uint64, mayConflict func(*payfile.KeyFilter) bool) error {
	others, err := l.listEarlierLeases(ctx, blockTime, fileDigest)
	l.connection.runUntimed(func() {
		others = slices.DeleteFunc(others, func(other *lease) bool { return !mayConflict(&other.filter) })
	})
	if err == nil {
		err = l.readPendingIDs(ctx, others)
	}
	for progress := newThrottle(payProgressInterval); err == nil && len(others) > 0; {
		state := fmt.Sprintf("another run has the lease %q until it ends, or until the block time %s", others[0].receipt.ID, formatTime(others[0].getExpiry()))
		progress.Do(func() { l.app.printNote("Waiting: %s", state) })
		waitForDelay(ctx, inFlightPollInterval)
		if others, err = l.removeEnded(ctx, others); err != nil {
			err = WithExitCode(ExitUnknownOutcome, fmt.Errorf("%w; %s, and may pay a row under another ID", err, state))
		}
	}
	return err
}

// readPendingIDs sets the pendingIDs of leases, and downloads each of their blocks once.
func (l *leaseClient) readPendingIDs(ctx context.Context, leases []*lease) error {
	leasesByHeight := map[uint64][]*lease{}
	for _, other := range leases {
		leasesByHeight[other.receipt.Height] = append(leasesByHeight[other.receipt.Height], other)
	}
	for _, blockLeases := range leasesByHeight {
		block, err := l.connection.readVerifiedBlock(ctx, blockLeases[0].receipt.Finality.ProvenHeader())
		if err != nil {
			return err
		}
		for item := range block.Items() {
			index := slices.IndexFunc(blockLeases, func(other *lease) bool { return uint32(item.Index) == other.receipt.Index })
			if index >= 0 && len(item.Details()) > 0 {
				blockLeases[index].pendingIDs = strings.Split(string(item.Details()), "\n")
			}
		}
	}
	return nil
}

// isLeaseComplete reports whether each ID that the holder of other may sign has a receipt, as after a run that was killed before its release.
func (l *leaseClient) isLeaseComplete(ctx context.Context, other *lease) (bool, error) {
	for len(other.pendingIDs) > 0 {
		batch := other.pendingIDs[:min(len(other.pendingIDs), client.MaxIDsPerLookup)]
		lookups, err := l.connection.LookupOutcomes(ctx, client.LookupRequest{Member: l.member, IDs: batch})
		if err != nil || slices.ContainsFunc(lookups, func(lookup client.Lookup) bool { return lookup.Receipt == nil }) {
			return false, err
		}
		other.pendingIDs = other.pendingIDs[len(batch):]
	}
	return other.pendingIDs != nil, nil
}

// removeEnded removes the leases that are released, expired or complete. Later reads include the transfers of those.
func (l *leaseClient) removeEnded(ctx context.Context, leases []*lease) (remaining []*lease, _ error) {
	query, hasExpiredLease := client.LookupRequest{Member: l.member}, false
	for _, other := range leases {
		query.IDs = append(query.IDs, other.receipt.ID+releaseSuffix)
	}
	lookups, err := l.connection.LookupOutcomes(ctx, query)
	for index, lookup := range lookups {
		// A lease expires after a bounded number of blocks, so each block is progress, unless --timeout bounds the wait.
		if lookup.Height > l.latestHeight && l.app.timeout == 0 {
			l.latestHeight = lookup.Height
			l.connection.resetTimeout()
		}
		switch {
		case lookup.Receipt != nil:
		case lookup.BlockTime.After(leases[index].getExpiry()):
			hasExpiredLease = true
		default:
			if isComplete, err := l.isLeaseComplete(ctx, leases[index]); err != nil {
				return nil, err
			} else if !isComplete {
				remaining = append(remaining, leases[index])
			}
		}
	}
	if hasExpiredLease {
		err = cmp.Or(err, l.connection.WaitForCurrentBlock(ctx))
	}
	return remaining, err
}

// releaseLease must not be called while a transfer of this run can still settle. If isFileFinal
// says that every payment has a receipt, it also releases the leases of the file's other runs.
func (l *leaseClient) releaseLease(ctx context.Context, isFileFinal bool) {
	var ids []string
	if l.held != nil {
		ids, l.held = append(ids, l.held.receipt.ID), nil
	}
	if isFileFinal {
		ids, l.sameFileIDs = append(ids, l.sameFileIDs...), nil
	}
	// A lease without a signed release ends with the receipts of its IDs.
	ids = slices.DeleteFunc(ids, func(id string) bool { return l.signed != nil && l.signed.transactionsByID[id] == nil })
	if len(ids) == 0 || !l.canWriteLease() {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
	defer cancel()
	status, err := l.connection.GetStatus(ctx)
	releases := make([][]byte, len(ids))
	for index := 0; index < len(ids) && err == nil; index++ {
		releases[index], err = l.encodeRelease(ids[index], status.Finalized.BlockTime)
	}
	if err == nil {
		_, _ = l.connection.Submit(ctx, releases...) // A lease without a release expires.
	}
}

func (l *leaseClient) canWriteLease() bool { return l.key != nil || l.signed != nil }

func (l *leaseClient) encodeRelease(leaseID string, blockTime time.Time) ([]byte, error) {
	transaction, key := newLeaseTransaction(l.member, leaseID+releaseSuffix, ""), l.key
	transaction.Expiry = blockTime.Add(client.DefaultLifetime)
	if l.signed != nil {
		release := l.signed.transactionsByID[leaseID+releaseSuffix]
		if transaction.Approvals = release.Approvals; release.Approvals == nil {
			return release.Encode()
		}
		transaction.Expiry = slices.MinFunc([]time.Time{transaction.Expiry, release.Approvals.Deadline}, time.Time.Compare)
		key = types.NewKeyFromSeed([32]byte{}) // The signature of a transaction with approvals carries no authority.
	}
	return transaction.Sign(l.connection.config.Genesis.Hash(), key)
}
