package history

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/history/table"
	"marlowe.example/marrow/types"
)

const (
	// idsPerLookupStep is the number of keys of one search of an archived segment.
	idsPerLookupStep = 128
	// maxArchiveSearches bounds the concurrent requests of one search of the archive.
	maxArchiveSearches = 32
	// prunedIndex marks a Position whose block is not available.
	prunedIndex = math.MaxUint32
)

// outcomeQueries finds the outcomes of IDs, and proves them.
type outcomeQueries struct {
	*blockQueries
	ids *idSearcher
}

// NewPrunedPosition returns the position at height for which IsPruned holds.
func NewPrunedPosition(height uint64) Position { return Position{height, prunedIndex} }

// HasOutcome reports whether a result of FindOutcomes is that of a used ID.
func (p Position) HasOutcome() bool { return p != Position{} }

// IsPruned reports whether a result of FindOutcomes is that of a used ID whose outcome
// cannot be read. Its Height is that of a pruned block, or 0 for an inherited ID.
func (p Position) IsPruned() bool { return p.Index == prunedIndex }

// FindOutcomes returns the item position of each ID's first outcome among the IDs on
// the local disk, or the zero Position. Only if coverage.HasLocalIDs holds for an ID's
// member is that the answer for all heights through coverage.Height. The result of
// types.IDDigest.DeriveLaterDigest finds the later outcome of a payment, and belongs to the payer.
func (x *outcomeQueries) FindOutcomes(ctx context.Context, ids []types.IDDigest) (positions []Position, coverage Coverage, err error) {
	return x.FindMemberOutcomes(ctx, "", ids)
}

// FindMemberOutcomes is FindOutcomes for the IDs of member, or of any members if that is empty.
// For the node's own member it searches no ID runs of the others.
func (x *outcomeQueries) FindMemberOutcomes(
	ctx context.Context, member string, ids []types.IDDigest,
) (positions []Position, _ Coverage, _ error) {
	matches, err := x.ids.searchDisk(idQuery{ids: ids, member: member})
	if err == nil {
		positions, err = x.verifyCandidates(ctx, ids, matches.candidates)
	}
	// A block that the store has begun to fetch again since the search is missing, and no longer pruned.
	matches.coverage.PrunedHeight = min(matches.coverage.PrunedHeight, x.source.PrunedHeight())
	return positions, matches.coverage, err
}

// FindOutcomesWithArchive is FindOutcomes with the archived IDs too. It answers for all
// heights through coverage.Height if coverage.IsRestArchived is set. It obeys WithBlockLimit.
func (x *outcomeQueries) FindOutcomesWithArchive(ctx context.Context, ids []types.IDDigest) (positions []Position, coverage Coverage, err error) {
	matches, err := x.ids.searchDisk(idQuery{ids: ids})
	if err != nil {
		return nil, matches.coverage, err
	}
	archivedCandidates, err := x.ids.findArchivedCandidates(ctx, matches.archived, ids)
	if err == nil {
		leadingIDs, candidates := applyBlockLimit(ctx, ids, append(matches.candidates, archivedCandidates...))
		positions, err = x.verifyCandidates(ctx, leadingIDs, candidates)
	}
	return positions, matches.coverage, err
}

// MatchArchivedIDs returns the ascending indexes of the IDs for which FindOutcomes would read
// the archive or the archive nodes. It reads only the local disk.
func (x *idSearcher) MatchArchivedIDs(ids []types.IDDigest) (indexes []int) {
	if x.options.Archive == nil && x.getRemoteHeights().IsEmpty() {
		return nil
	}
	missing, _ := x.source.ListMissing()
	absent := interval.Set(missing).Add(interval.New(1, x.source.PrunedHeight()))
	if len(absent) == 0 {
		return nil
	}
	matches, _ := x.searchDisk(idQuery{ids: ids}) // FindOutcomes reports the error.
	for _, found := range matches.candidates {
		if absent.Contains(found.position.Height) {
			indexes = append(indexes, found.idIndex)
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

func wrapLookupError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("look up IDs: %w: %w", ErrUnavailable, err)
}

func (x *idSearcher) findArchivedCandidates(ctx context.Context, segments []*run, ids []types.IDDigest) (candidates []candidate, _ error) {
	// In key order, neighboring IDs share the nodes of a tree.
	keys := make([]table.Record, len(ids))
	for index := range ids {
		keys[index] = table.Record{Key: truncateID(&ids[index]), Value: uint64(index)}
	}
	keys = new(table.Sorter).SortStable(keys, 0)
	var mutex sync.Mutex
	searches, ctx := errgroup.WithContext(ctx)
	searches.SetLimit(maxArchiveSearches)
	for part := range slices.Chunk(keys, idsPerLookupStep) {
		for _, segment := range segments {
			searches.Go(func() error {
				found, err := x.searchArchivedSegment(ctx, segment, part)
				mutex.Lock()
				defer mutex.Unlock()
				candidates = append(candidates, found...)
				return err
			})
		}
	}
	err := searches.Wait()
	return candidates, wrapLookupError(err)
}

// searchArchivedSegment takes keys whose values are the indexes of their IDs.
func (x *idSearcher) searchArchivedSegment(ctx context.Context, segment *run, keys []table.Record) (candidates []candidate, _ error) {
	cursor := x.newReader(ctx, segment).NewTreeCursor(segment.sortedIDs)
	for _, key := range keys {
		for hasRow := cursor.Seek(key.Key, 0); hasRow && cursor.Row().Key == key.Key; hasRow = cursor.Step(table.Forward) {
			candidates = append(candidates, candidate{int(key.Value), unpackPosition(cursor.Row().Position)})
		}
	}
	return candidates, x.checkDamage(cursor.Err(), segment)
}

// verifyCandidates compares the candidates with the items in the blocks, so that
// neither a hash collision nor a stale record gives a wrong outcome. A candidate in a
// block that is pruned, or has only its IDs, counts as a use of the ID.
func (x *outcomeQueries) verifyCandidates(ctx context.Context, ids []types.IDDigest, candidates []candidate) ([]Position, error) {
	positions, reader := make([]Position, len(ids)), blockReader{index: x.blockQueries, remote: x.newCandidateFetcher(ctx, candidates)}
	defer reader.releaseBuffers()
	if inherited := x.options.InheritedIDs; inherited != nil {
		indexes, err := inherited.FindUsed(ids)
		if err != nil {
			return nil, wrapLookupError(err)
		}
		for _, index := range indexes {
			positions[index] = NewPrunedPosition(0)
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return a.position.Compare(b.position) })
	for _, next := range candidates {
		if positions[next.idIndex].HasOutcome() {
			continue
		}
		if err := ctx.Err(); err != nil {
			return nil, wrapLookupError(err)
		}
		digest, err := reader.readDigest(next.position)
		switch {
		case errors.Is(err, ErrPruned), errors.Is(err, ErrBodyMissing):
			positions[next.idIndex] = NewPrunedPosition(next.position.Height)
		case errors.Is(err, ErrNotFound):
		case err != nil:
			return nil, err
		case !digest.IsZero() && digest == ids[next.idIndex]:
			positions[next.idIndex] = next.position
		}
	}
	return positions, nil
}
