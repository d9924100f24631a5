package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

var errNeedsBlock = errors.New("an excerpt does not prove the entries")

// needsExcerpt reports whether entry has fields that no receipt covers: it is a reward, or its details count.
// Those of a later outcome are left to verifyFirstDetails.
func needsExcerpt(entry *Entry, scope *entryScope) bool {
	needsDetails := entry.FirstHeight == 0 && (entry.Details != "" || scope.provesAbsentDetails)
	return entry.Kind == types.EntryReward || (entry.HasItem() && (needsDetails || entry.Height == scope.resumedHeight))
}

// groupExcerptEntries returns, by height, the indexes of the entries that need an excerpt, except the transfers
// that a whole block has proven.
func groupExcerptEntries(entries []Entry, positions []itemPosition, scope *entryScope) map[uint64][]int {
	indexesByHeight := map[uint64][]int{}
	for index := range entries {
		entry := &entries[index]
		if needsExcerpt(entry, scope) && (positions[index].height == 0 || entry.Kind == types.EntryReward) {
			indexesByHeight[entry.Height] = append(indexesByHeight[entry.Height], index)
		}
	}
	return indexesByHeight
}

// verifyByExcerpts proves the entries of groupExcerptEntries.
func (c *entryVerifier) verifyByExcerpts(ctx context.Context, entries []Entry, indexesByHeight map[uint64][]int, positions []itemPosition) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentEntryLookups)
	for _, indexes := range indexesByHeight {
		group.Go(func() error {
			return c.retry(ctx, func(current *attempt) error {
				for len(indexes) > 0 {
					provenCount, err := c.matchExcerpt(ctx, current, entries, indexes, positions)
					if errors.Is(err, errNeedsBlock) {
						return c.locateInBlock(ctx, current, entries, indexes, positions)
					} else if err != nil {
						return err
					}
					indexes = indexes[provenCount:]
				}
				return nil
			})
		})
	}
	return group.Wait()
}

// fetchExcerpt returns the verified header of the block at height, and an excerpt whose parts belong to it.
func (c *entryVerifier) fetchExcerpt(
	ctx context.Context, current *attempt, height uint64, entryIndexes []uint32,
) (*types.Header, *types.BlockExcerpt, error) {
	header, err := c.fetchSharedHeader(ctx, current, height)
	if err != nil {
		return nil, nil, err
	}
	var requested []string
	for _, index := range entryIndexes {
		requested = append(requested, strconv.FormatUint(uint64(index), 10))
	}
	data, err := c.fetchBytes(ctx, current, request{path: fmt.Sprintf("/v1/blocks/%d/excerpt?indexes=%s", height, strings.Join(requested, ",")), isDownload: true})
	if err != nil {
		return nil, nil, err
	}
	excerpt := new(types.BlockExcerpt)
	if err := cmp.Or(c.checkDispute(current), markInvalid(codec.Decode(data, excerpt))); err != nil {
		return nil, nil, err
	}
	return header, excerpt, markInvalid(excerpt.CheckParts(header))
}

// matchExcerpt proves the entries at the first provenCount of indexes, at least one, with one excerpt of their block.
func (c *entryVerifier) matchExcerpt(ctx context.Context, current *attempt, entries []Entry, indexes []int, positions []itemPosition) (provenCount int, err error) {
	var entryIndexes []uint32
	height, hasExtendedKind := entries[indexes[0]].Height, false
	indexes = indexes[:min(len(indexes), apitypes.MaxExcerptEntries)]
	for _, index := range indexes {
		entryIndexes, hasExtendedKind = append(entryIndexes, entries[index].Index), hasExtendedKind || entries[index].ItemKind != 0
	}
	header, excerpt, err := c.fetchExcerpt(ctx, current, height, entryIndexes)
	if err != nil {
		return 0, err
	}
	// A batch does not show the outcomes of its items, or which of two equal transfers has settled.
	if len(excerpt.Batches) > 0 && (hasExtendedKind || slices.Contains(excerpt.Results.Outcomes, types.OutcomeDuplicate)) {
		return 0, errNeedsBlock
	}
	genesis, isInExcerpt := c.config.Genesis, collectExcerptEntries(excerpt, header)
	hasDetailsProof, claims := header.Rules().HasDetailsRoot && len(excerpt.Batches) == 0, detailsByItem{}
	for _, index := range indexes {
		claimed, err := parseEntry(&entries[index], genesis.Decimals)
		isProven := isInExcerpt[claimed]
		if itemIndex := positions[index].index; entries[index].HasItem() {
			isProven = claimed.Index == excerpt.Results.GetEntryIndex(int(itemIndex)) && claimed.Validator == 0 && claimed.EvidenceIndex == 0
			if claimed.Index = 0; !hasDetailsProof {
				isProven = isProven && isInExcerpt[claimed]
			} else if !claimed.IsLater() {
				claims[itemIndex] = claimed.Details
			}
		}
		if err != nil || !isProven || !entries[index].BlockTime.Equal(genesis.SlotEnd(header.Slot)) {
			break
		}
		provenCount++
	}
	if provenCount == 0 || (hasDetailsProof && provenCount < len(indexes)) {
		return 0, newUnprovenEntryError(&entries[indexes[provenCount]])
	}
	if !excerpt.HasDetails(claims) {
		return 0, newUnprovenDetailsError(height)
	}
	return provenCount, nil
}

// collectExcerptEntries gives each transfer the index 0. Its receipt proves its index and its outcome.
func collectExcerptEntries(excerpt *types.BlockExcerpt, header *types.Header) map[types.Entry]bool {
	height, entries := header.Height, map[types.Entry]bool{}
	for _, entry := range excerpt.Results.ListProtocolEntries(height, int(header.OutcomeCount)) {
		entries[entry] = true
	}
	for _, batch := range excerpt.Batches {
		for _, item := range types.BatchItems(batch) {
			if entry, isTransfer := new(types.Results).BuildItemEntry(height, &types.BlockItem{RawItem: item, Outcome: types.OutcomeSettled}); isTransfer {
				entries[entry] = true
			}
		}
	}
	return entries
}
