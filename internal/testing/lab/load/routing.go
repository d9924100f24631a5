package load

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"marlowe.example/marrow/internal/testing/lab/record"
)

// mapOwnSubmitters returns the index of each member's first submitter.
func mapOwnSubmitters(submitters []Submitter) map[string]int {
	positions := map[string]int{}
	for position, submitter := range slices.Backward(submitters) {
		positions[submitter.member] = position
	}
	return positions
}

// listPayingMembers divides the payers among several shards, so that each member submits to its own node. The shard gets the members
// of its nodes, and its part of those without a validator. The result is empty if all members pay.
func (g *Generator) listPayingMembers() (indexes []uint32) {
	if g.Shard.Count == 1 || len(g.ownPositions) == 0 {
		return nil
	}
	hasValidator := map[string]bool{}
	for _, validator := range g.Genesis.Validators {
		hasValidator[validator.Member] = true
	}
	for index, member := range g.Genesis.Members {
		_, hasOwnNode := g.ownPositions[member.Name]
		if hasOwnNode || (!hasValidator[member.Name] && index%g.Shard.Count == g.Shard.Index) {
			indexes = append(indexes, uint32(index))
		}
	}
	return indexes
}

// groupByOwnNode returns the payments by the index of their member's submitter, and those that have none.
func (g *Generator) groupByOwnNode(payments []*transaction) (byPosition map[int][]*transaction, others []*transaction) {
	if len(g.ownPositions) == 0 || g.ownNodeRequestCount.Load() >= maxOwnNodeRequests {
		return nil, payments
	}
	byPosition = map[int][]*transaction{}
	for _, payment := range payments {
		if position, hasNode := g.ownPositions[payment.Member]; hasNode {
			byPosition[position] = append(byPosition[position], payment)
		} else {
			others = append(others, payment)
		}
	}
	return byPosition, others
}

// startRequests sends payments to their members' nodes, the other payments to the next node in
// turn, and consecutive extras to different nodes.
func (g *Generator) startRequests(ctx context.Context, scheduled record.Time, payments, extras []*transaction) {
	requestSize := cmp.Or(g.Profile.TransactionsPerRequest, max(1, len(payments)))
	byPosition, others := g.groupByOwnNode(payments)
	for position, ownPayments := range byPosition {
		for transactions := range slices.Chunk(ownPayments, requestSize) {
			g.registerTransactions(transactions)
			g.ownNodeRequestCount.Add(1)
			g.senders.Go(func() error {
				defer g.ownNodeRequestCount.Add(-1)
				g.sendUntilFinal(ctx, scheduled, position, transactions, false)
				return nil
			})
		}
	}
	var extraRequests [overdraftWidth][]*transaction
	for index, extra := range extras {
		extraRequests[index%overdraftWidth] = append(extraRequests[index%overdraftWidth], extra)
	}
	for _, transactions := range append(slices.Collect(slices.Chunk(others, requestSize)), extraRequests[:]...) {
		if len(transactions) == 0 {
			continue
		}
		g.registerTransactions(transactions)
		position := g.selectNextPosition()
		g.senders.Go(func() error {
			defer g.openRequestCount.Add(-1)
			g.sendUntilFinal(ctx, scheduled, position, transactions, g.openRequestCount.Add(1) > maxOpenRequests)
			return nil
		})
	}
}

// selectNextPosition returns the indexes in Submitters in turn.
func (g *Generator) selectNextPosition() int {
	g.requestCount++
	return (g.requestCount - 1) % len(g.Shard.LoadNodes)
}

// findMemberPosition returns the index in Submitters of the client that reads the streams of member.
func (g *Generator) findMemberPosition(member string) int {
	if position, hasNode := g.ownPositions[member]; hasNode {
		return position
	}
	return g.accounts.memberIndexes[member] % len(g.Submitters)
}

func (g *Generator) numberTransactions(transactions []*transaction) {
	firstSequence := g.sequenceCount.Add(uint64(len(transactions))) - uint64(len(transactions))
	for index, t := range transactions {
		t.sequence = firstSequence + uint64(index)
	}
}

// registerTransactions numbers the transactions of one request, registers their holds, and adds an ID to the sample for lookups.
func (g *Generator) registerTransactions(transactions []*transaction) {
	g.numberTransactions(transactions)
	for _, t := range transactions {
		if t.plan != nil {
			g.registerHolds(t)
		}
	}
	// Random replacement keeps both recent and old IDs in the sample.
	if len(g.polledIDs) < maxPolledIDs {
		g.polledIDs = append(g.polledIDs, transactions[0].Transfers[0])
	} else {
		g.polledIDs[rand.IntN(maxPolledIDs)] = transactions[0].Transfers[0]
	}
}
