package client

import (
	"context"
	"fmt"
	"time"
)

const (
	// blockPollsPerSlot is the frequency with which waitForBlockTime reads the status.
	blockPollsPerSlot = 20
	// maxBlockWaitSlots bounds one attempt of waitForBlockTime.
	maxBlockWaitSlots = 3
)

// WaitForCurrentBlock waits until a block of the present slot, by a node's clock, is final. Later reads
// then include every transfer that was final before the call, also on a node that was cut off from its peers.
func (c *Client) WaitForCurrentBlock(ctx context.Context) error {
	_, err := c.WaitForCurrentBlockTime(ctx)
	return err
}

// WaitForCurrentBlockTime is WaitForCurrentBlock, and returns the verified time of a block that later reads include.
func (c *Client) WaitForCurrentBlockTime(ctx context.Context) (time.Time, error) {
	if c.config.Genesis == nil {
		return time.Time{}, ErrNoGenesis
	}
	status, err := c.GetStatus(ctx)
	if err != nil {
		return time.Time{}, err
	}
	return c.waitForBlockTime(ctx, status.Time)
}

// waitForBlockTime raises verifiedHeight to a block whose time is at least minTime, and returns that time.
func (c *Client) waitForBlockTime(ctx context.Context, minTime time.Time) (blockTime time.Time, err error) {
	genesis := c.config.Genesis
	err = c.retry(ctx, func(current *attempt) error {
		// The attempt fails after a few slots, so that the next node is tried.
		for deadline := time.Now().Add(maxBlockWaitSlots * genesis.SlotDuration()); ; {
			status, err := fetchJSON[Status](ctx, c, current, request{path: statusPath})
			if err != nil {
				return err
			}
			if status.DisputedHeight != 0 {
				return permanentError{NewProblem(CodeHalted, "the node has halted on a fork at height %d", status.DisputedHeight)}
			}
			latest := status.Finalized
			if !latest.BlockTime.Before(minTime) {
				header, err := c.fetchFinalHeader(ctx, current, latest.Height)
				if err != nil {
					return err
				}
				if blockTime = genesis.SlotEnd(header.Slot); blockTime.Before(minTime) {
					err = fmt.Errorf("%w: block %d is older than the status reports", ErrInvalidResponse, latest.Height)
				}
				return err
			}
			if time.Now().After(deadline) {
				return fmt.Errorf("the latest final block, %d, has the time %s, expected a block at or after %s",
					latest.Height, latest.BlockTime.UTC().Format(time.RFC3339), minTime.UTC().Format(time.RFC3339))
			}
			waitBackoff(ctx, genesis.SlotDuration()/blockPollsPerSlot)
		}
	})
	return blockTime, err
}

// ListEntriesBackward is ListEntries with the newest entry first. query.Cursor selects the entries before it.
// The page is at least as recent as every block that the client has verified.
// It returns CodeHistoryIncomplete after one such answer per node.
func (c *Client) ListEntriesBackward(ctx context.Context, query EntryQuery) (page *EntryList, err error) {
	minHeight, incompleteCount := c.verifiedHeight.Load(), 0
	r := request{path: "/v1/entries?order=descending&" + query.encode(), isUnproven: true}
	err = c.retry(ctx, func(current *attempt) (err error) {
		if page, err = fetchJSON[EntryList](ctx, c, current, r); GetCode(err) == CodeHistoryIncomplete {
			if incompleteCount++; incompleteCount == len(c.endpoints) {
				return permanentError{err}
			}
		}
		if err == nil {
			err = c.checkDispute(current)
		}
		if err == nil && page.Height < minHeight {
			err = fmt.Errorf("the entries end at height %d, expected at least %d", page.Height, minHeight)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return page, nil
}
