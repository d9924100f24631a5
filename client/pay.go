package client

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/types"
)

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
	return c.paySequences(ctx, key, transfers, onProgress, func(limits chunkLimits) (sequences [][][]int) {
		indexes := make([]int, len(transfers))
		for index := range indexes {
			indexes[index] = index
		}
		return slices.Collect(slices.Chunk(limits.splitTransfers(transfers, indexes), 1))
	})
}

// paySequences sends the results of buildSequences concurrently, and the chunks of each one after another.
func (c *Client) paySequences(
	ctx context.Context, key crypto.Signer, transfers []types.Transfer, onProgress func(finishedCount int),
	buildSequences func(chunkLimits) [][][]int,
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
	if err := c.checkDeadlines(ctx, transfers); err != nil {
		return nil, err
	}
	limits, err := c.fetchChunkLimits(ctx, len(transfers))
	if err != nil {
		return outcomes, err
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentChunks * maxChunkTransfers / types.MaxTransfersPerTransaction)
	var progressMutex sync.Mutex
	finishedCount := 0
	reportProgress := func(chunk []int) {
		progressMutex.Lock()
		defer progressMutex.Unlock()
		if finishedCount += len(chunk); onProgress != nil {
			onProgress(finishedCount)
		}
	}
	for _, chunks := range buildSequences(limits) {
		group.Go(func() error {
			for position, chunk := range chunks {
				if position > 0 && c.endsSequence(transfers, outcomes, chunks[position-1], chunk) {
					break
				}
				if err := c.payChunk(ctx, key, transfers, outcomes, chunk); err != nil {
					return err
				}
				reportProgress(chunk)
			}
			return nil
		})
	}
	return outcomes, group.Wait()
}

// checkDeadlines makes the check of transfers that depends on the expiry of their transactions.
func (c *Client) checkDeadlines(ctx context.Context, transfers []types.Transfer) error {
	if !slices.ContainsFunc(transfers, func(transfer types.Transfer) bool { return transfer.Kind.HasDeadline() }) {
		return nil
	} else if c.config.Genesis == nil {
		return ErrNoGenesis
	}
	expiry, err := c.selectExpiry(ctx)
	if err != nil {
		return err
	}
	for index := range transfers {
		if err := transfers[index].CheckDeadline(expiry); err != nil {
			return fmt.Errorf("transfer %d: %w", index, err)
		}
	}
	return nil
}

// payChunk sets the outcomes at indexes. When only some of the IDs have
// outcomes, it signs the others again as a new transaction.
func (c *Client) payChunk(ctx context.Context, key crypto.Signer, transfers []types.Transfer, outcomes []Outcome, indexes []int) error {
	for len(indexes) > 0 {
		transaction := types.Transaction{Member: transfers[0].From.Member, Transfers: make([]types.Transfer, len(indexes))}
		for position, index := range indexes {
			transaction.Transfers[position] = transfers[index]
		}
		answers, err := c.Execute(ctx, key, &transaction)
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
