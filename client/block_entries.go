package client

import (
	"context"
	"fmt"

	"marlowe.example/marrow/types"
)

const (
	// A block is dense if at least minDenseEntries of its entries need a proof, and one in itemsPerReceipt
	// of its items. A receipt has about the size of that many items.
	minDenseEntries = 512
	itemsPerReceipt = 16
)

// needsBlock reports whether entry has a kind that only its block proves.
func needsBlock(entry *Entry) bool {
	return !entry.HasItem() && entry.Kind != types.EntryReward
}

// isDense reports whether the block with header is a smaller proof of entryCount entries than their own proofs.
func isDense(header *types.Header, entryCount int) bool {
	return entryCount >= minDenseEntries && int(header.OutcomeCount) <= itemsPerReceipt*entryCount
}

// groupUnprovenByHeight returns the indexes of the entries that still need a proof.
func groupUnprovenByHeight(entries []Entry, positions []itemPosition) map[uint64][]int {
	indexesByHeight := map[uint64][]int{}
	for index := range entries {
		if entry := &entries[index]; entry.Kind != types.EntryReward && positions[index].height == 0 {
			indexesByHeight[entry.Height] = append(indexesByHeight[entry.Height], index)
		}
	}
	return indexesByHeight
}

// locateInDenseBlocks applies locateInBlock to each dense block, which saves one lookup per payer.
// A node serves few block downloads at once, so they are sequential.
func (c *entryVerifier) locateInDenseBlocks(ctx context.Context, entries []Entry, positions []itemPosition, scope *entryScope) error {
	for height, indexes := range groupUnprovenByHeight(entries, positions) {
		// Every node that has extended kinds serves item proofs, which are smaller unless details need a proof too.
		entryCount := 0
		for _, index := range indexes {
			if entries[index].ItemKind == 0 || needsExcerpt(&entries[index], scope) {
				entryCount++
			}
		}
		if entryCount < minDenseEntries {
			continue
		}
		err := c.retry(ctx, func(current *attempt) error {
			header, err := c.fetchSharedHeader(ctx, current, height)
			if err != nil || !isDense(header, entryCount) {
				return err
			}
			return c.locateInBlock(ctx, current, entries, indexes, positions)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *entryVerifier) fetchProvenBlock(ctx context.Context, current *attempt, height uint64) (*types.Block, error) {
	header, err := c.fetchSharedHeader(ctx, current, height)
	if err != nil {
		return nil, err
	}
	block, err := c.fetchRawBlock(ctx, current, height)
	if err != nil {
		return nil, err
	}
	if block.Header != *header || block.CheckBody() != nil {
		return nil, fmt.Errorf("%w: block %d does not match its finality proof", ErrInvalidResponse, height)
	}
	return block, nil
}

// locateInBlock compares the entries at indexes, which ascend within one block, with that block, and sets their positions.
func (c *entryVerifier) locateInBlock(ctx context.Context, current *attempt, entries []Entry, indexes []int, positions []itemPosition) error {
	height := entries[indexes[0]].Height
	block, err := c.fetchProvenBlock(ctx, current, height)
	if err != nil {
		return err
	}
	genesis, header := c.config.Genesis, &block.Header
	for proven := range block.Events() {
		entry := &entries[indexes[0]]
		if proven.Index != entry.Index {
			continue
		}
		var isProven bool
		leafIndex := proven.Index - block.Results.GetEntryIndex(0)
		if proven.IsLater() {
			later := &block.Results.Later[int(leafIndex)-len(block.Results.Outcomes)]
			isProven = entry.IsGrouped == later.IsGrouped && isLeafOfEntry(genesis, header, later.HashOutcome(), entry)
		} else {
			isProven = entry.BlockTime.Equal(genesis.SlotEnd(header.Slot)) && isSameEntry(entry, &proven, genesis.Decimals)
		}
		if !isProven {
			break
		}
		positions[indexes[0]] = itemPosition{height, leafIndex}
		if indexes = indexes[1:]; len(indexes) == 0 {
			return nil
		}
	}
	return newUnprovenEntryError(&entries[indexes[0]])
}

func isSameEntry(entry *Entry, proven *types.Entry, decimals uint8) bool {
	claimed, err := parseEntry(entry, decimals)
	return err == nil && claimed == *proven
}

func parseEntry(entry *Entry, decimals uint8) (types.Entry, error) {
	amount, err := types.ParseAmount(entry.Amount, decimals)
	claimed := types.Entry{
		Height: entry.Height, Index: entry.Index, Kind: entry.Kind, From: entry.From, To: entry.To, Amount: amount,
		ID: entry.ID, Memo: entry.Memo, Details: entry.Details, Key: entry.Key,
		ItemKind: entry.ItemKind, Outcome: convertEventStatus(entry.Status), Terms: entry.Terms,
		FirstHeight: entry.FirstHeight, FirstIndex: entry.FirstIndex, IsGrouped: entry.IsGrouped,
	}
	if entry.Validator != nil {
		claimed.Validator = *entry.Validator
	}
	if entry.EvidenceIndex != nil {
		claimed.EvidenceIndex = *entry.EvidenceIndex
	}
	return claimed, err
}
