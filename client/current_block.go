package client

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	// blockPollsPerSlot is the frequency with which waitForBlockTime reads the status.
	blockPollsPerSlot = 20
	// maxBlockWaitSlots bounds the wait of one attempt of waitForBlockTime for each block that it needs.
	maxBlockWaitSlots = 3
	// minAdvanceCount advances show that a node follows the network. The first can be a part of its catch-up.
	minAdvanceCount = 2
)

// WaitForCurrentBlock waits until a block of the present slot, by a node's clock, is final. Later reads
// then include every transfer that was final before the call, also on a node that was cut off from its peers.
// If that clock may be behind block time, it also waits for two new blocks.
func (c *Client) WaitForCurrentBlock(ctx context.Context) error {
	_, err := c.WaitForCurrentBlockTime(ctx)
	return err
}

// WaitForCurrentBlockTime is WaitForCurrentBlock, and returns the verified time of a block that later reads include.
func (c *Client) WaitForCurrentBlockTime(ctx context.Context) (time.Time, error) {
	if c.config.Genesis == nil {
		return time.Time{}, ErrNoGenesis
	}
	return c.waitForBlockTime(ctx, time.Time{})
}

// advanceCounter counts the increases of a node's height that are at least half a slot apart.
type advanceCounter struct {
	count int
	// highest is the status with the highest block. Behind a load balancer, a later one can have a lower block.
	highest   *Status
	countedAt time.Time
}

// addStatus reports whether status has raised the count, which stops at minAdvanceCount.
func (a *advanceCounter) addStatus(status *Status, slot time.Duration) bool {
	hasAdvanced := a.highest != nil && status.Finalized.Height > a.highest.Finalized.Height
	if hasAdvanced || a.highest == nil {
		a.highest = status
	}
	if !hasAdvanced || status.IsBehind || a.count == minAdvanceCount || time.Since(a.countedAt) < slot/2 {
		return false
	}
	a.count, a.countedAt = a.count+1, time.Now()
	return true
}

// isTimeInconclusive reports whether a block that the node's clock calls current can be old. That is so if block time leads
// the clock. An old last block can hide such a lead.
func isTimeInconclusive(status *Status, slot time.Duration) bool {
	age := status.Time.Sub(status.Finalized.BlockTime)
	return age < 0 || age > 2*slot || status.ClockOffsetSeconds < -slot.Seconds()/4
}

// waitForBlockTime raises verifiedHeight to a current block whose time is at least minTime, and returns that time.
// If the node's clock agrees with block time, it replaces an earlier minTime. Otherwise a zero minTime means the earlier of the two clocks.
func (c *Client) waitForBlockTime(ctx context.Context, minTime time.Time) (blockTime time.Time, err error) {
	firstStatus, err := c.GetStatus(ctx)
	if err != nil {
		return time.Time{}, err
	}
	genesis, slot := c.config.Genesis, c.config.Genesis.SlotDuration()
	needsAdvances := isTimeInconclusive(firstStatus, slot)
	if now := time.Now(); minTime.IsZero() && needsAdvances && firstStatus.Time.After(now) {
		minTime = now
	} else if minTime.IsZero() || (!needsAdvances && firstStatus.Time.After(minTime)) {
		minTime = firstStatus.Time
	}
	// The counts outlast an attempt, which can be shorter than the interval of two blocks.
	advancesByNode := make([]advanceCounter, len(c.endpoints))
	err = c.retry(ctx, func(current *attempt) error {
		advances := &advancesByNode[current.index]
		// The attempt fails after a few slots, so that the next node is tried.
		for deadline := time.Now().Add(maxBlockWaitSlots * slot); ; {
			status, err := fetchJSON[Status](ctx, c.nodePool, current, request{path: statusPath})
			if err != nil {
				return err
			}
			if status.DisputedHeight != 0 {
				return permanentError{NewProblem(CodeHalted, "the node has halted on a fork at height %d", status.DisputedHeight)}
			}
			needsAdvances = needsAdvances || isTimeInconclusive(status, slot)
			if advances.addStatus(status, slot) && needsAdvances {
				deadline = time.Now().Add(maxBlockWaitSlots * slot)
			}
			latest := status.Finalized
			if !latest.BlockTime.Before(minTime) && (!needsAdvances || advances.count == minAdvanceCount) {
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
				return fmt.Errorf("the latest final block, %d, has the time %s, expected new blocks at or after %s",
					latest.Height, latest.BlockTime.UTC().Format(time.RFC3339), minTime.UTC().Format(time.RFC3339))
			}
			if len(c.endpoints) > 1 {
				if behind, isBehind := errors.AsType[*behindError](c.checkNode(current.endpoint)); isBehind {
					return behind
				}
			}
			waitBackoff(ctx, slot/blockPollsPerSlot)
		}
	})
	return blockTime, err
}

// ListEntriesBackward is ListEntries with the newest entry first. query.Cursor selects the entries before it.
// The page is at least as recent as every block that the client has verified.
// It returns CodeHistoryIncomplete after one such answer per node.
func (c *Client) ListEntriesBackward(ctx context.Context, query EntryQuery) (*EntryList, error) {
	return c.listEntriesBackward(ctx, query.encode())
}

func (c *Client) listEntriesBackward(ctx context.Context, encodedQuery string) (page *EntryList, err error) {
	minHeight, incompleteCount := c.verifiedHeight.Load(), 0
	r := request{path: "/v1/entries?order=descending&" + encodedQuery, isUnproven: true}
	err = c.retry(ctx, func(current *attempt) (err error) {
		if page, err = fetchJSON[EntryList](ctx, c.nodePool, current, r); GetCode(err) == CodeHistoryIncomplete {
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
