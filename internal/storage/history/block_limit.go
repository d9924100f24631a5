package history

import (
	"cmp"
	"context"
	"slices"

	"marlowe.example/marrow/types"
)

type blockLimitKey struct{}

// WithBlockLimit returns a context in which FindOutcomesWithArchive answers for only the leading IDs whose outcomes can be
// in at most maxBlockCount blocks, and for at least one ID. Each block can cost reads from an object store.
func WithBlockLimit(ctx context.Context, maxBlockCount int) context.Context {
	return context.WithValue(ctx, blockLimitKey{}, maxBlockCount)
}

// applyBlockLimit returns the leading ids that the limit of ctx allows, and their candidates.
func applyBlockLimit(ctx context.Context, ids []types.IDDigest, candidates []candidate) ([]types.IDDigest, []candidate) {
	maxBlockCount, hasLimit := ctx.Value(blockLimitKey{}).(int)
	if !hasLimit {
		return ids, candidates
	}
	slices.SortFunc(candidates, func(left, right candidate) int { return cmp.Compare(left.idIndex, right.idIndex) })
	hasHeight := map[uint64]bool{}
	for _, next := range candidates {
		if hasHeight[next.position.Height] = true; len(hasHeight) > maxBlockCount && next.idIndex > candidates[0].idIndex {
			return ids[:next.idIndex], slices.DeleteFunc(candidates, func(other candidate) bool { return other.idIndex >= next.idIndex })
		}
	}
	return ids, candidates
}
