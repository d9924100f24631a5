package client

import (
	"context"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

const (
	// DefaultLifetime is the lifetime of the transactions that the client signs. It
	// tolerates a local clock that is ahead by up to two minutes.
	DefaultLifetime = types.MaxTransactionLifetime / 2
	// maxBlockTimeError bounds both the age of a blockTimeCheck and the lead of block
	// time that it ignores. Each shortens a transaction's lifetime.
	maxBlockTimeError = DefaultLifetime / 5
)

// blockTimeCheck is one comparison of the latest block time with the local clock.
type blockTimeCheck struct {
	checkedAt time.Time
	// blockTime is zero unless it was ahead of the local clock.
	blockTime time.Time
}

// selectExpiry returns DefaultLifetime after the local time, or after the latest
// block time if that is ahead. It fails only if the client is too old to sign.
func (c *Client) selectExpiry(ctx context.Context) (time.Time, error) {
	check, err := c.checkBlockTime(ctx)
	if err != nil {
		return time.Time{}, err
	}
	now := time.Now()
	return now.Add(max(check.blockTime.Sub(now), 0) + DefaultLifetime), nil
}

// checkBlockTime returns a recent check. It fails only if the client is too old to sign.
func (c *Client) checkBlockTime(ctx context.Context) (*blockTimeCheck, error) {
	check := c.blockTimeCheck.Load()
	if check == nil || time.Since(check.checkedAt) > maxBlockTimeError {
		blockTime, err := c.fetchLeadingBlockTime(ctx)
		if GetCode(err) == CodeClientTooOld {
			return nil, err
		}
		// After an error the local clock applies, and the submission reports a node that is still unavailable.
		if check = (&blockTimeCheck{checkedAt: time.Now(), blockTime: blockTime}); err == nil {
			c.blockTimeCheck.Store(check)
		}
	}
	return check, nil
}

// fetchLeadingBlockTime returns the latest block time if it is ahead of the local
// clock, or else zero. The time is verified: a false one would obtain a signature
// that becomes valid only after execution has forgotten the transfer's ID.
// It also updates hasItemKinds.
func (c *Client) fetchLeadingBlockTime(ctx context.Context) (blockTime time.Time, err error) {
	err = c.retry(ctx, func(current *attempt) error {
		status, err := fetchJSON[Status](ctx, c.nodePool, current, request{path: statusPath})
		if err == nil {
			if status.MinClientVersion.Rules().HasItemKinds {
				c.hasItemKinds.Store(true)
			}
			err = apitypes.CheckClientVersion(types.MaxProtocolVersion(), status.MinClientVersion)
		}
		if err == nil {
			blockTime, err = c.verifyLeadingBlockTime(ctx, current, status, maxBlockTimeError)
		}
		return err
	})
	return blockTime, err
}

// verifyLeadingBlockTime returns the proven time of the block in status, or zero if its claimed time is at most maxLead ahead.
func (c *Client) verifyLeadingBlockTime(
	ctx context.Context, current *attempt, status *Status, maxLead time.Duration,
) (time.Time, error) {
	if time.Until(status.Finalized.BlockTime) <= maxLead {
		return time.Time{}, nil
	}
	header, err := c.fetchFinalHeader(ctx, current, status.Finalized.Height)
	if err != nil {
		return time.Time{}, err
	}
	return c.config.Genesis.SlotEnd(header.Slot), nil
}
