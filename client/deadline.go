package client

import (
	"context"
	"time"

	"marlowe.example/marrow/types"
)

// SelectDeadline returns the deadline of a hold or a queued payment that lasts duration: from now, or from the latest
// block time if that is ahead of the local clock. That time is verified, so a node cannot prolong a hold.
func (c *Client) SelectDeadline(ctx context.Context, duration time.Duration) (types.Deadline, error) {
	if c.config.Genesis == nil {
		return 0, ErrNoGenesis
	}
	var blockTime time.Time
	err := c.retry(ctx, func(current *attempt) error {
		status, err := fetchJSON[Status](ctx, c.nodePool, current, request{path: statusPath})
		if err == nil {
			blockTime, err = c.verifyLeadingBlockTime(ctx, current, status, 0)
		}
		return err
	})
	now := time.Now()
	return types.NewDeadline(now.Add(max(blockTime.Sub(now), 0) + duration)), err
}
