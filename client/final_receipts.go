package client

import (
	"context"
	"errors"
	"fmt"

	"marlowe.example/marrow/types"
)

var errClientClosed = errors.New("the client is closed")

// finalWaiter waits for the final receipt of one open payment.
type finalWaiter struct {
	first     *types.Receipt
	firstLeaf types.Hash
	// index is that among the receipts of the call, whose results has the capacity for all of them.
	index   int
	results chan<- finalResult
	watcher *finalWatcher
}

type finalResult struct {
	index int
	// Exactly one of these is set.
	proven  *provenFinal
	receipt *types.Receipt
	err     error
}

// WaitForFinalReceipt is WaitForFinalReceipts for one receipt.
func (c *Client) WaitForFinalReceipt(ctx context.Context, receipt *types.Receipt) (final *types.Receipt, err error) {
	err = c.WaitForFinalReceipts(ctx, []*types.Receipt{receipt}, func(_ int, received *types.Receipt) { final = received })
	return final, err
}

// WaitForFinalReceipts calls handle once for each of receipts, with its index and the verified final receipt of
// its payment, as those arrive. receipts are results of Outcome.Receipt or of a lookup, and one that is final is
// passed on at once. A new receipt has no steps, which AttachEras adds.
//
// All calls of a client share one stream for each payer, so a wait costs no request of its own.
func (c *Client) WaitForFinalReceipts(
	ctx context.Context, receipts []*types.Receipt, handle func(index int, final *types.Receipt),
) (err error) {
	if c.config.Genesis == nil {
		return ErrNoGenesis
	}
	results, waiters := make(chan finalResult, len(receipts)), make([]*finalWaiter, 0, len(receipts))
	for index, receipt := range receipts {
		if receipt == nil || !receipt.Status.HasReceipt() {
			return fmt.Errorf("receipt %d is nil or has no valid status", index)
		} else if receipt.Status.IsFinal() {
			results <- finalResult{index: index, receipt: receipt}
			continue
		}
		waiter := &finalWaiter{first: receipt, index: index, results: results}
		if waiter.firstLeaf, err = receipt.HashFirstLeaf(c.config.Genesis.Decimals); err != nil {
			return fmt.Errorf("receipt %d: %w", index, err)
		}
		waiters = append(waiters, waiter)
	}
	c.finalWatchers.addWaiters(c, waiters)
	defer func() {
		if err != nil {
			c.finalWatchers.removeWaiters(waiters)
		}
	}()
	for range receipts {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case result := <-results:
			if result.err != nil {
				return result.err
			} else if result.proven != nil {
				result.receipt = result.proven.buildReceipt(receipts[result.index])
			}
			handle(result.index, result.receipt)
		}
	}
	return nil
}
