package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/format/itemproof"
	"marlowe.example/marrow/types"
)

// maxCommittingBlockLead is below the bound of a proof step (rule 27). A false block that commits to false entries
// then soon conflicts with a real one.
const maxCommittingBlockLead = time.Hour

// locateByItemProofs proves the unproven transfers among entries against the header of the last one, with one
// finality proof. It leaves to locateByReceipts those that the node or the protocol version cannot prove like that.
func (c *entryVerifier) locateByItemProofs(ctx context.Context, entries []Entry, positions []itemPosition) error {
	var unproven []int
	for index := range entries {
		if entries[index].HasItem() && positions[index].height == 0 {
			unproven = append(unproven, index)
		}
	}
	if len(unproven) == 0 {
		return nil
	}
	var hasUnprovenChunk atomic.Bool
	historyHeight := entries[unproven[len(unproven)-1]].Height
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(maxConcurrentEntryLookups)
	for indexes := range slices.Chunk(unproven, itemproof.MaxItems) {
		requests.Go(func() error {
			return c.retry(ctx, func(current *attempt) error {
				proof, err := c.fetchItemProof(ctx, current, entries, indexes, historyHeight)
				if code := GetCode(err); code == CodeNotFound || code == CodeHistoryIncomplete || code == CodePruned {
					err = nil
				}
				if err == nil && proof == nil {
					hasUnprovenChunk.Store(true)
				}
				c.matchItemProof(ctx, proof, entries, indexes, positions)
				return err
			})
		})
	}
	err := requests.Wait()
	c.hasItemProofs.Store(!hasUnprovenChunk.Load())
	return err
}

// fetchItemProof returns the verified proof of the entries at indexes, or nil if the block at historyHeight
// cannot prove them.
func (c *entryVerifier) fetchItemProof(
	ctx context.Context, current *attempt, entries []Entry, indexes []int, historyHeight uint64,
) (proof itemproof.Proof, _ error) {
	later, err := c.fetchSharedHeader(ctx, current, historyHeight)
	if err != nil || !later.Rules().HasHistoryRoot {
		return nil, err
	} else if time.Until(c.config.Genesis.SlotEnd(later.Slot)) > maxCommittingBlockLead {
		return nil, nil
	}
	var heights, itemIndexes []string
	for _, index := range indexes {
		heights = append(heights, strconv.FormatUint(entries[index].Height, 10))
		itemIndexes = append(itemIndexes, strconv.FormatUint(uint64(entries[index].Index), 10))
	}
	path := fmt.Sprintf("/v1/blocks/%d/item-proof?heights=%s&indexes=%s",
		historyHeight, strings.Join(heights, ","), strings.Join(itemIndexes, ","))
	data, err := c.fetchBytes(ctx, current, request{path: path})
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(c.checkDispute(current), markInvalid(codec.Decode(data, &proof))); err != nil {
		return nil, err
	}
	if err := proof.Verify(later, len(indexes), func(offset int) (uint64, uint32) {
		return entries[indexes[offset]].Height, entries[indexes[offset]].Index
	}); err != nil {
		return nil, markInvalid(err)
	}
	return proof, nil
}

// matchItemProof sets the positions of the entries at indexes that have the leaves of a verified proof.
func (c *entryVerifier) matchItemProof(
	ctx context.Context, proof itemproof.Proof, entries []Entry, indexes []int, positions []itemPosition,
) {
	for _, block := range proof {
		// An excerpt of the block then needs no finality proof.
		_, _ = computeShared(ctx, c.finalHeaders, block.Header.Height, func() (*types.Header, error) {
			return new(block.Header), nil
		})
		for _, item := range block.Items {
			if isLeafOfEntry(c.config.Genesis, &block.Header, item.Leaf, &entries[indexes[0]]) {
				positions[indexes[0]] = itemPosition{block.Header.Height, item.Index}
			}
			indexes = indexes[1:]
		}
	}
}

// isLeafOfEntry ignores the key in a block whose protocol version does not prove it.
func isLeafOfEntry(genesis *types.Genesis, header *types.Header, leaf types.Hash, entry *Entry) bool {
	outcome := convertEventStatus(entry.Status)
	receipt := types.Receipt{
		Status: outcome.Status(), Reason: outcome.Reason(), Member: entry.From.Member, ID: entry.ID,
		From: entry.From, To: entry.To, Amount: entry.Amount, Memo: entry.Memo,
		Kind: entry.ItemKind, Terms: entry.Terms, FirstHeight: entry.FirstHeight, FirstIndex: entry.FirstIndex,
	}
	if header.Rules().HasOutcomeKeys {
		receipt.Key = entry.Key
	}
	expected, err := receipt.HashOutcome(genesis.Decimals)
	return err == nil && expected == leaf && entry.BlockTime.Equal(genesis.SlotEnd(header.Slot))
}
