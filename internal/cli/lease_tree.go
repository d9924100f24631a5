package cli

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/types"
)

// Readers can only look up IDs, and any key of the member can use any ID. So the IDs of a window form a tree. A writer takes
// the first unused ID on a random path, and readers descend below each used ID. Writers rarely collide, the cost of
// a reader is linear in the used IDs, and the tree is too large to exhaust.

const (
	leaseRootCount = 256
	// approvalRootCount roots are in use in a window of leases with approvals, because each reader looks up 9 of those.
	approvalRootCount = 32
	leaseChildCount   = 4
	leaseTreeDepth    = 16
	// leasePathCount is the number of paths from which a writer selects an ID.
	leasePathCount = 8
	// maxConcurrentLeaseLookups bounds the requests of one bisection.
	maxConcurrentLeaseLookups = 32
	// firstLeaseLeaf is the count of the IDs that have children.
	firstLeaseLeaf     = leaseRootCount * (1<<(2*(leaseTreeDepth-1)) - 1) / (leaseChildCount - 1)
	leavesPerLeaseRoot = 1 << (2 * (leaseTreeDepth - 1))
)

// countLeaseRoots returns how many of the first roots are in use in window.
func countLeaseRoots(window int64) uint64 {
	const maxApprovalWindow = 1_000_000 // This day is in the year 4707, and this result of computeLeaseWindow in 1979.
	if window <= maxApprovalWindow {
		return approvalRootCount
	}
	return leaseRootCount
}

// formatLeaseIDs covers genesisHash, because a successor network inherits the IDs of its predecessor.
func formatLeaseIDs(genesisHash types.Hash, window int64, numbers ...uint64) []string {
	ids, prefix := make([]string, len(numbers)), fmt.Sprintf("#lease-%x-%d-", genesisHash[:4], window)
	for index, number := range numbers {
		ids[index] = fmt.Sprint(prefix, number)
	}
	return ids
}

// appendSequence appends count consecutive numbers, starting with first.
func appendSequence(numbers []uint64, first, count uint64) []uint64 {
	for offset := range count {
		numbers = append(numbers, first+offset)
	}
	return numbers
}

// listLeasePath returns the ancestors of number, starting with its root, and number itself.
func listLeasePath(number uint64) []uint64 {
	if number < leaseRootCount {
		return []uint64{number}
	}
	return append(listLeasePath((number-leaseRootCount)/leaseChildCount), number)
}

// generateLeaseLeaves returns the ends of leasePathCount paths in window. getRandom returns uniformly distributed values.
func generateLeaseLeaves(window int64, getRandom func() uint64) (leaves []uint64) {
	for range leasePathCount {
		leaves = append(leaves, firstLeaseLeaf+getRandom()%(countLeaseRoots(window)*leavesPerLeaseRoot))
	}
	return leaves
}

// readWindow returns the leases of window.
func (l *leaseClient) readWindow(ctx context.Context, window int64) (leases []*lease, _ error) {
	for queue := appendSequence(nil, 0, countLeaseRoots(window)); len(queue) > 0; {
		numbers := queue[:min(len(queue), client.MaxIDsPerLookup)]
		queue = queue[len(numbers):]
		lookups, err := l.lookUpUnprunedIDs(ctx, formatLeaseIDs(l.connection.config.Genesis.Hash(), window, numbers...))
		if err != nil {
			return nil, err
		}
		l.connection.resetTimeout()
		for index, lookup := range lookups {
			if !isLeaseIDUnused(lookup) && numbers[index] < firstLeaseLeaf {
				queue = appendSequence(queue, leaseRootCount+numbers[index]*leaseChildCount, leaseChildCount)
			}
			if lookup != nil && lookup.Receipt != nil {
				if parsed := parseLease(lookup.Receipt, window); parsed != nil {
					leases = append(leases, parsed)
				}
			}
		}
	}
	return leases, nil
}

// selectLeaseID returns the first unused ID on the path to one of leaves, or "" if there is none. It prefers an ID that is not pending.
func (l *leaseClient) selectLeaseID(ctx context.Context, window int64, leaves []uint64) (pendingID string, _ error) {
	for _, leafIndex := range rand.Perm(len(leaves)) {
		lookups, err := l.lookUpUnprunedIDs(ctx, formatLeaseIDs(l.connection.config.Genesis.Hash(), window, listLeasePath(leaves[leafIndex])...))
		if err != nil {
			return "", err
		}
		switch index := slices.IndexFunc(lookups, isLeaseIDUnused); {
		case index < 0:
		case lookups[index].Status == types.StatusPending:
			pendingID = cmp.Or(pendingID, lookups[index].ID)
		default:
			return lookups[index].ID, nil
		}
	}
	return pendingID, nil
}

// isLeaseIDUnused takes an element of the result of lookUpUnprunedIDs.
func isLeaseIDUnused(lookup *client.Lookup) bool { return lookup != nil && lookup.Receipt == nil }

// lookUpUnprunedIDs returns one element per ID, which is nil for a pruned one. A pruned lease has expired.
func (l *leaseClient) lookUpUnprunedIDs(ctx context.Context, ids []string) ([]*client.Lookup, error) {
	results := make([]*client.Lookup, len(ids))
	return results, l.bisectLookup(ctx, semaphore.NewWeighted(maxConcurrentLeaseLookups), ids, results)
}

// bisectLookup sets the results of the unpruned ids. A node refuses a whole lookup for one pruned ID. limiter bounds the concurrent requests.
func (l *leaseClient) bisectLookup(ctx context.Context, limiter *semaphore.Weighted, ids []string, results []*client.Lookup) error {
	if err := limiter.Acquire(ctx, 1); err != nil {
		return err
	}
	lookups, err := l.connection.LookupOutcomes(ctx, client.LookupRequest{Member: l.member, IDs: ids})
	limiter.Release(1)
	if client.GetCode(err) != client.CodePruned || len(ids) == 1 {
		for index := range lookups {
			results[index] = &lookups[index]
		}
		return ignorePruned(err)
	}
	l.connection.resetTimeout()
	group, ctx := errgroup.WithContext(ctx)
	middle := len(ids) / 2
	group.Go(func() error { return l.bisectLookup(ctx, limiter, ids[:middle], results[:middle]) })
	group.Go(func() error { return l.bisectLookup(ctx, limiter, ids[middle:], results[middle:]) })
	return group.Wait()
}
