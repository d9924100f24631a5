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

var errAmbiguousExcerpt = errors.New("a batch does not show which of two equal transfers has settled")

// needsExcerpt reports whether entry has fields that no receipt covers: it is a reward, or its details count.
func needsExcerpt(entry *Entry, scope *entryScope) bool {
	needsDetails := entry.Details != "" || scope.provesAbsentDetails || entry.Height == scope.resumedHeight
	return entry.Kind == types.EntryReward || (entry.Kind == types.EntryTransfer && needsDetails)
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
func (c *Client) verifyByExcerpts(ctx context.Context, entries []Entry, indexesByHeight map[uint64][]int, positions []itemPosition) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentEntryLookups)
	for _, indexes := range indexesByHeight {
		group.Go(func() error {
			return c.retry(ctx, func(current *attempt) error {
				for len(indexes) > 0 {
					provenCount, err := c.matchExcerpt(ctx, current, entries, indexes, positions)
					// A node of an earlier release serves only whole blocks.
					if GetCode(err) == CodeNotFound || errors.Is(err, errAmbiguousExcerpt) {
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

// matchExcerpt proves the entries at the first provenCount of indexes, at least one, with one excerpt of their block.
func (c *Client) matchExcerpt(ctx context.Context, current *attempt, entries []Entry, indexes []int, positions []itemPosition) (provenCount int, err error) {
	height := entries[indexes[0]].Height
	current.minHeight = height
	header, err := c.fetchSharedHeader(ctx, current, height)
	if err != nil {
		return 0, err
	}
	var requested []string
	indexes = indexes[:min(len(indexes), apitypes.MaxExcerptEntries)]
	for _, index := range indexes {
		requested = append(requested, strconv.FormatUint(uint64(entries[index].Index), 10))
	}
	data, err := c.fetchBytes(ctx, current, request{path: fmt.Sprintf("/v1/blocks/%d/excerpt?indexes=%s", height, strings.Join(requested, ",")), isDownload: true})
	if err != nil {
		return 0, err
	}
	var excerpt types.BlockExcerpt
	if err := cmp.Or(c.checkDispute(current), markInvalid(codec.Decode(data, &excerpt))); err != nil {
		return 0, err
	}
	if err := excerpt.CheckParts(header); err != nil {
		return 0, markInvalid(err)
	}
	if len(excerpt.Batches) > 0 && slices.Contains(excerpt.Results.Outcomes, types.OutcomeDuplicate) {
		return 0, errAmbiguousExcerpt
	}
	genesis, isInExcerpt := c.config.Genesis, collectExcerptEntries(&excerpt, height)
	hasDetailsProof, detailsByItem := header.Rules().HasDetailsRoot && len(excerpt.Batches) == 0, map[uint32]types.Ciphertext{}
	for _, index := range indexes {
		claimed, err := parseEntry(&entries[index], genesis.Decimals)
		isProven := isInExcerpt[claimed]
		if itemIndex := positions[index].index; claimed.Kind == types.EntryTransfer {
			isProven = claimed.Index == excerpt.Results.GetEntryIndex(int(itemIndex)) && claimed.Validator == 0 && claimed.EvidenceIndex == 0
			if claimed.Index = 0; hasDetailsProof {
				detailsByItem[itemIndex] = claimed.Details
			} else {
				isProven = isProven && isInExcerpt[claimed]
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
	if !excerpt.HasDetails(detailsByItem) {
		return 0, fmt.Errorf("%w: the details of an entry in block %d have no matching receipt or block", ErrInvalidResponse, height)
	}
	return provenCount, nil
}

// collectExcerptEntries gives each transfer the index 0. Its receipt proves its index and its outcome.
func collectExcerptEntries(excerpt *types.BlockExcerpt, height uint64) map[types.Entry]bool {
	entries := map[types.Entry]bool{}
	for _, entry := range excerpt.Results.ListProtocolEntries(height, len(excerpt.Results.Outcomes)) {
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
