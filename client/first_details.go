package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

// maxRememberedDetails bounds entryScope.openDetails to about 10 MB.
const maxRememberedDetails = 1 << 17

// detailsByItem has the claimed details of items in one block, by their indexes.
type detailsByItem map[uint32]types.Ciphertext

// verifyFirstDetails proves the details of the later outcomes among entries, which are in their payments' first blocks.
// All other fields of entries are proven, and positions has their leaves.
func (c *entryVerifier) verifyFirstDetails(ctx context.Context, entries []Entry, positions []itemPosition, scope *entryScope) error {
	claimsByHeight := map[uint64]detailsByItem{}
	for index := range entries {
		entry := &entries[index]
		if entry.ItemKind == 0 || scope.openDetails == nil || (entry.Details == "" && !scope.provesAbsentDetails) {
			continue
		}
		first, hash := itemPosition{entry.FirstHeight, entry.FirstIndex}, types.HashDetails([]byte(entry.Details))
		if entry.Status.IsOpen() {
			if len(scope.openDetails) == maxRememberedDetails {
				clear(scope.openDetails)
			}
			scope.openDetails[positions[index]] = hash
		} else if proven, isKnown := scope.openDetails[first]; isKnown && proven == hash {
			delete(scope.openDetails, first)
		} else if first.height != 0 {
			if claimsByHeight[first.height] == nil {
				claimsByHeight[first.height] = detailsByItem{}
			}
			claimsByHeight[first.height][first.index] = entry.Details
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentEntryLookups)
	for height, claims := range claimsByHeight {
		group.Go(func() error {
			return c.retry(ctx, func(current *attempt) error {
				err := c.matchDetailsProofs(ctx, current, height, claims)
				if errors.Is(err, errNeedsBlock) {
					return c.matchBlockDetails(ctx, current, height, claims)
				}
				return err
			})
		})
	}
	return group.Wait()
}

func (c *entryVerifier) matchDetailsProofs(ctx context.Context, current *attempt, height uint64, claims detailsByItem) error {
	for indexes := range slices.Chunk(slices.Sorted(maps.Keys(claims)), apitypes.MaxExcerptEntries) {
		header, excerpt, err := c.fetchExcerpt(ctx, current, height, indexes)
		if err != nil {
			return err
		}
		// Penalties shift the entry indexes, which the request has taken for item indexes.
		if len(excerpt.Batches) > 0 || len(excerpt.Results.Penalties) > 0 || isDense(header, len(claims)) {
			return errNeedsBlock
		}
		requested := detailsByItem{}
		for _, index := range indexes {
			requested[index] = claims[index]
		}
		if !excerpt.HasDetails(requested) {
			return newUnprovenDetailsError(height)
		}
	}
	return nil
}

func (c *entryVerifier) matchBlockDetails(ctx context.Context, current *attempt, height uint64, claims detailsByItem) error {
	block, err := c.fetchProvenBlock(ctx, current, height)
	if err != nil {
		return err
	}
	for item := range block.Items() {
		if claimed, isClaimed := claims[uint32(item.Index)]; isClaimed && string(claimed) != string(item.Details()) {
			return newUnprovenDetailsError(height)
		}
	}
	return nil
}

func newUnprovenDetailsError(height uint64) error {
	return fmt.Errorf("%w: the details of an entry in block %d have no matching receipt or block", ErrInvalidResponse, height)
}
