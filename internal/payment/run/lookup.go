package run

import (
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/types"
)

const maxConcurrentLookups = 8

// statusPruned is that of a lookup of an ID that is used, and whose receipt no node has.
const statusPruned types.Status = "pruned"

func isPruned(lookup *client.Lookup) bool { return lookup.Status == statusPruned }

// lookUpRows passes to visit, concurrently, the verified lookups of listIDs for each of indexes that has any.
// A pruned or inherited ID is an error unless acceptsPruned is set.
func (c *Config) lookUpRows(
	ctx context.Context, indexes []int, listIDs func(index int) []string, acceptsPruned bool,
	visit func(index int, lookups []client.Lookup) error,
) error {
	// A false claim that an ID is inherited can only withhold a payment, so one node's suffices.
	group, ctx := errgroup.WithContext(client.WithSingleInheritedAnswer(ctx))
	group.SetLimit(maxConcurrentLookups)
	var finishedCount atomic.Int64
	for remaining := indexes; len(remaining) > 0; {
		ids, idCounts := takeIDs(remaining, listIDs)
		batch := remaining[:len(idCounts)]
		remaining = remaining[len(idCounts):]
		group.Go(func() error {
			lookups, err := c.lookUpIDs(ctx, ids, acceptsPruned, func() {
				if c.OnLookup != nil {
					c.OnLookup(int(finishedCount.Load()), len(indexes))
				}
			})
			for position := 0; position < len(batch) && err == nil; position++ {
				if count := idCounts[position]; count > 0 {
					err, lookups = visit(batch[position], lookups[:count]), lookups[count:]
				}
			}
			finishedCount.Add(int64(len(batch)))
			return err
		})
	}
	return group.Wait()
}

// takeIDs returns the IDs of as many leading indexes as fit in one request, and their number for each of those.
func takeIDs(indexes []int, listIDs func(index int) []string) (ids []string, idCounts []int) {
	for _, index := range indexes {
		rowIDs := listIDs(index)
		if len(ids) > 0 && len(ids)+len(rowIDs) > client.MaxIDsPerLookup {
			break
		}
		ids, idCounts = append(ids, rowIDs...), append(idCounts, len(rowIDs))
	}
	return ids, idCounts
}

// lookUpIDs bisects ids to find the pruned ones, because a node refuses a whole lookup for one of them.
func (c *Config) lookUpIDs(
	ctx context.Context, ids []string, acceptsPruned bool, onAnswer func(),
) ([]client.Lookup, error) {
	lookups, err := c.Client.LookupOutcomes(ctx, client.LookupRequest{Member: c.Member, IDs: ids})
	if err != nil && (!acceptsPruned || client.GetCode(err) != client.CodePruned) {
		return nil, err
	}
	if onAnswer(); err == nil {
		return lookups, nil
	}
	if len(ids) == 1 {
		lookups = make([]client.Lookup, 1)
		lookups[0].ID, lookups[0].Status = ids[0], statusPruned
		return lookups, nil
	}
	first, err := c.lookUpIDs(ctx, ids[:len(ids)/2], true, onAnswer)
	if err != nil {
		return nil, err
	}
	second, err := c.lookUpIDs(ctx, ids[len(ids)/2:], true, onAnswer)
	return slices.Concat(first, second), err
}
