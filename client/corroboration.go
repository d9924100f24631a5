package client

import (
	"context"
	"errors"
	"slices"
	"time"
)

// A denial or a refusal has no proof, so a dishonest node can invent it. Other nodes can replace it, but only by a
// receipt. So they cannot falsify an honest node's answer, and their failure leaves it as it is.

// maxCorroboratingNodes lets one of the other nodes be unavailable.
const maxCorroboratingNodes = 2

// askOtherNodes calls try on the nodes after firstIndex, until it reports that nothing is left to ask.
// It skips the nodes that have just failed. wait is how long a node may hold the request on purpose.
func (c *nodePool) askOtherNodes(
	ctx context.Context, firstIndex int, wait time.Duration, try func(context.Context, *attempt) (isDone bool, _ error),
) {
	askedCount := 0
	for offset := 1; offset < len(c.endpoints) && askedCount < maxCorroboratingNodes && ctx.Err() == nil; offset++ {
		other := c.endpoints[(firstIndex+offset)%len(c.endpoints)]
		if hasHappenedWithin(&other.silentAt, failbackInterval) {
			continue
		}
		askedCount++
		attemptCtx, cancel := context.WithTimeout(ctx, c.config.AttemptTimeout+wait)
		startedAt := time.Now()
		isDone, err := try(attemptCtx, &attempt{endpoint: other, startedAt: startedAt, isCorroboration: true})
		if cancel(); isDone {
			return
		} else if err != nil && ctx.Err() == nil && time.Since(startedAt) > probeTimeout/2 {
			other.silentAt.Store(new(time.Now()))
		}
	}
}

// LookupCorroboratedOutcomes is LookupOutcomes, but asks up to two other nodes for the receipts that the first does not
// show. Use it for a few IDs that are expected to have final outcomes.
func (c *Client) LookupCorroboratedOutcomes(ctx context.Context, query LookupRequest) ([]Lookup, error) {
	firstIndex := int(c.preferredIndex.Load())
	lookups, firstErr := c.LookupOutcomes(ctx, query)
	problem, isProblem := errors.AsType[*Problem](firstErr)
	if isProblem && problem.IsRemote && len(query.IDs) <= MaxIDsPerLookup {
		lookups = make([]Lookup, len(query.IDs))
	} else if firstErr != nil || len(query.IDs) > MaxIDsPerLookup {
		return lookups, firstErr
	}
	canChange := func(lookup Lookup) bool { return !lookup.Status.IsFinal() && !lookup.IsDisputed }
	if !slices.ContainsFunc(lookups, canChange) {
		return lookups, firstErr
	}
	c.askOtherNodes(ctx, firstIndex, 0, func(ctx context.Context, current *attempt) (bool, error) {
		others, err := c.fetchLookups(ctx, current, query)
		for index, other := range others {
			if canChange(lookups[index]) && other.Receipt != nil && !other.IsDisputed && (other.Status.IsFinal() || lookups[index].Receipt == nil) {
				lookups[index] = other
			}
		}
		return !slices.ContainsFunc(lookups, canChange), err
	})
	if firstErr != nil && slices.ContainsFunc(lookups, func(lookup Lookup) bool { return lookup.Receipt == nil }) {
		return nil, firstErr
	}
	return lookups, nil
}

// resubmitRefused sends the transactions that the node at firstIndex has refused to other nodes. It replaces the
// result of each that gets receipts for all its IDs.
func (c *Client) resubmitRefused(ctx context.Context, firstIndex int, refused []*outgoing, wait time.Duration) {
	c.askOtherNodes(ctx, firstIndex, wait, func(ctx context.Context, current *attempt) (bool, error) {
		response, err := c.sendTransactions(ctx, current, refused, wait)
		if err != nil {
			return false, err
		}
		var remaining []*outgoing
		for index, result := range response.Results {
			if result.Error == nil && !slices.ContainsFunc(result.Outcomes, func(outcome Outcome) bool { return !outcome.HasReceipt() }) {
				*refused[index].result = result
			} else {
				remaining = append(remaining, refused[index])
			}
		}
		refused = remaining
		return len(refused) == 0, nil
	})
}
