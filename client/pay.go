package client

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/types"
)

// minLifetime is the shortest lifetime of a transaction that ExecuteUntil signs.
const minLifetime = time.Minute

// ErrMaxExpiry reports that a transaction was not signed, because maxExpiry was too close.
var ErrMaxExpiry = errors.New("a transaction would expire too soon")

// Execute signs transaction, submits it and waits for its outcomes. A zero Expiry
// becomes DefaultLifetime from now, or from the latest block time if that is ahead
// of the local clock. The outcomes are nil only if nothing was sent, or no block can
// include the transaction. Otherwise see SubmitAndWait.
//
// The format is that of SelectFormat. A transaction that is pending when the network
// changes its format is signed again, with the same IDs.
func (c *Client) Execute(ctx context.Context, key crypto.Signer, transaction *types.Transaction) ([]Outcome, error) {
	if c.config.Genesis == nil {
		return nil, ErrNoGenesis
	}
	signed := *transaction
	if signed.Expiry.IsZero() {
		var err error
		if signed.Expiry, err = c.selectExpiry(ctx); err != nil {
			return nil, err
		}
	}
	return c.executeInNetworkFormat(ctx, key, &signed)
}

// ExecuteUntil is Execute with the default expiry or maxExpiry, whichever is earlier. A zero maxExpiry has no effect.
func (c *Client) ExecuteUntil(ctx context.Context, key crypto.Signer, transaction *types.Transaction, maxExpiry time.Time) ([]Outcome, error) {
	limited := *transaction
	if !maxExpiry.IsZero() {
		var err error
		if limited.Expiry, err = c.selectExpiryUntil(ctx, maxExpiry); err != nil {
			return nil, err
		}
	}
	return c.Execute(ctx, key, &limited)
}

// selectExpiryUntil is selectExpiry with a result no later than maxExpiry, unless that is zero.
func (c *Client) selectExpiryUntil(ctx context.Context, maxExpiry time.Time) (time.Time, error) {
	expiry, err := c.selectExpiry(ctx)
	if err != nil || maxExpiry.IsZero() {
		return expiry, err
	}
	excess := max(expiry.Sub(maxExpiry), 0)
	if excess > DefaultLifetime-minLifetime {
		return time.Time{}, fmt.Errorf("%w: maxExpiry is %s", ErrMaxExpiry, maxExpiry.UTC().Format(time.RFC3339))
	}
	return expiry.Add(-excess), nil
}

// ExecuteSigned is Execute for a transaction that is already signed.
func (c *Client) ExecuteSigned(ctx context.Context, transaction []byte) ([]Outcome, error) {
	switch results, err := c.SubmitAndWait(ctx, transaction); {
	case results == nil:
		return nil, err
	case results[0].Error != nil:
		return nil, results[0].Error
	default:
		return results[0].Outcomes, err
	}
}

// Pay settles any number of one member's independent transfers, in no particular
// order, and returns one outcome for each. Calling it again with some or all of
// the same transfers pays nothing twice. It validates all transfers before it
// sends any; after that the outcomes are valid even with an error, as in
// SubmitAndWait. onProgress, unless nil, gets the count of finished transfers,
// one call at a time. key must be safe for concurrent use.
func (c *Client) Pay(ctx context.Context, key crypto.Signer, transfers []types.Transfer, onProgress func(finishedCount int)) ([]Outcome, error) {
	return c.PayUntil(ctx, key, transfers, time.Time{}, onProgress)
}

// PayUntil is Pay with transactions that expire no later than maxExpiry, unless that is zero.
// It returns ErrMaxExpiry only if every transfer that it has signed is final.
func (c *Client) PayUntil(
	ctx context.Context, key crypto.Signer, transfers []types.Transfer, maxExpiry time.Time, onProgress func(finishedCount int),
) ([]Outcome, error) {
	outcomes := make([]Outcome, len(transfers))
	for index := range transfers {
		transfer := &transfers[index]
		if err := transfer.Validate(); err != nil {
			return nil, fmt.Errorf("transfer %d: %w", index, err)
		}
		if member := transfers[0].From.Member; transfer.From.Member != member {
			return nil, fmt.Errorf("transfer %d: account %v does not belong to member %q", index, transfer.From, member)
		}
		outcomes[index] = Outcome{ID: transfer.ID, Status: types.StatusUnknown}
	}
	chunks, err := c.splitTransfers(ctx, transfers)
	if err != nil {
		return outcomes, err
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentChunks * maxChunkTransfers / types.MaxTransfersPerTransaction)
	var progressMutex sync.Mutex
	var expiryErr atomic.Pointer[error]
	finishedCount := 0
	for _, chunk := range chunks {
		group.Go(func() error {
			err := c.payChunk(ctx, key, transfers, maxExpiry, outcomes, chunk)
			if errors.Is(err, ErrMaxExpiry) && !slices.ContainsFunc(chunk, func(index int) bool { return outcomes[index].IsPartialRepeat }) {
				expiryErr.Store(&err)
				return nil
			} else if errors.Is(err, ErrMaxExpiry) {
				return errPartialRepeat
			}
			if err == nil && onProgress != nil {
				progressMutex.Lock()
				defer progressMutex.Unlock()
				finishedCount += len(chunk)
				onProgress(finishedCount)
			}
			return err
		})
	}
	if err = group.Wait(); err == nil && expiryErr.Load() != nil {
		err = *expiryErr.Load()
	}
	return outcomes, err
}

// payChunk sets the outcomes at indexes. When only some of the IDs have
// outcomes, it signs the others again as a new transaction.
func (c *Client) payChunk(ctx context.Context, key crypto.Signer, transfers []types.Transfer, maxExpiry time.Time, outcomes []Outcome, indexes []int) error {
	for len(indexes) > 0 {
		transaction := types.Transaction{Member: transfers[0].From.Member, Transfers: make([]types.Transfer, len(indexes))}
		for position, index := range indexes {
			transaction.Transfers[position] = transfers[index]
		}
		answers, err := c.ExecuteUntil(ctx, key, &transaction, maxExpiry)
		var remaining []int
		for position, answer := range answers {
			if answer.NeedsNewTransaction() {
				remaining, outcomes[indexes[position]].IsPartialRepeat = append(remaining, indexes[position]), true
			} else {
				outcomes[indexes[position]] = answer
			}
		}
		if err != nil && !errors.Is(err, errPartialRepeat) {
			return err
		}
		if len(remaining) == len(indexes) {
			return fmt.Errorf("%w: %s for a transaction without a known ID", ErrInvalidResponse, CodePartialRepeat)
		}
		indexes = remaining
	}
	return nil
}
