package client

import (
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/types"
)

const (
	// maxUnverifiedEntries bounds the entries that a stream reads ahead of their verification.
	maxUnverifiedEntries      = 8192
	maxConcurrentEntryLookups = 8
	// A block of an earlier era needs its own request, so these bound the sequential
	// round trips of one lookup, and those between two entries of a stream.
	maxBlocksPerLookup = 16
	maxBlocksPerBatch  = maxBlocksPerLookup * maxConcurrentEntryLookups
	// downloadWeight is the number of a batch's blocks for which an entry counts if its block must be downloaded.
	downloadWeight = 16
)

func (c *entryVerifier) verifiesEntries() bool {
	return c.config.Genesis != nil && !c.config.SkipsEntryProofs
}

// followVerified passes to handle, in order, the entries that follow produces, once they are verified.
// It verifies those that have arrived in batches, and returns the error of follow after the last one.
func (c *entryVerifier) followVerified(ctx context.Context, scope *entryScope, handle func(*Entry) error, follow func(context.Context, func(*Entry) error) error) error {
	if !c.verifiesEntries() {
		return follow(ctx, handle)
	}
	ctx, cancel := context.WithCancel(ctx)
	unverified := make(chan Entry, maxUnverifiedEntries)
	var producer errgroup.Group
	producer.Go(func() error {
		defer close(unverified)
		return follow(ctx, func(entry *Entry) error {
			select {
			case unverified <- *entry:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	})
	err := c.handleVerified(ctx, scope, unverified, handle)
	cancel()
	return cmp.Or(err, producer.Wait())
}

func (c *entryVerifier) handleVerified(ctx context.Context, scope *entryScope, unverified <-chan Entry, handle func(*Entry) error) error {
	for first := range unverified {
		entries, hasItemProofs := []Entry{first}, c.hasItemProofs.Load()
		for remainingCount, blockCount := len(unverified), 1; remainingCount > 0 && blockCount < maxBlocksPerBatch; remainingCount-- {
			entry := <-unverified
			if isNewBlock := entry.Height != entries[len(entries)-1].Height; isNewBlock && needsBlock(&entry) {
				blockCount += downloadWeight
			} else if isNewBlock && (!hasItemProofs || needsExcerpt(&entry, scope)) {
				blockCount++
			}
			entries = append(entries, entry)
		}
		if err := c.verifyEntries(ctx, entries, scope); err != nil {
			return err
		}
		for index := range entries {
			if err := handle(&entries[index]); err != nil {
				return err
			}
		}
	}
	return nil
}

// itemPosition locates an item in the outcome tree of a block, or an entry.
type itemPosition struct {
	height uint64
	index  uint32
}

// verifyEntries proves each of entries, and that they continue scope, which it advances.
func (c *entryVerifier) verifyEntries(ctx context.Context, entries []Entry, scope *entryScope) error {
	for index := range entries {
		if err := scope.acceptEntry(&entries[index]); err != nil {
			return markInvalid(err)
		}
	}
	for len(entries) > 0 {
		count := 1
		for count < len(entries) && compareArrivals(entries[count-1], entries[count]) < 0 {
			count++
		}
		if err := c.verifyAscendingEntries(ctx, entries[:count], scope); err != nil {
			return err
		}
		entries = entries[count:]
	}
	return nil
}

func (c *entryVerifier) verifyAscendingEntries(ctx context.Context, entries []Entry, scope *entryScope) error {
	// The height of a position is 0 until its entry is proven.
	positions := make([]itemPosition, len(entries))
	if err := c.locateInDenseBlocks(ctx, entries, positions, scope); err != nil {
		return err
	}
	excerptIndexes := groupExcerptEntries(entries, positions, scope)
	if err := c.locateByItemProofs(ctx, entries, positions); err != nil {
		return err
	}
	if err := c.locateByReceipts(ctx, entries, positions); err != nil {
		return err
	}
	for _, indexes := range groupUnprovenByHeight(entries, positions) {
		if err := c.retry(ctx, func(current *attempt) error { return c.locateInBlock(ctx, current, entries, indexes, positions) }); err != nil {
			return err
		}
	}
	for index, position := range positions {
		if entries[index].HasItem() && !scope.advanceOrder(&scope.leafOrder, &entries[index], position) {
			return fmt.Errorf("%w: entry %.48q with ID %q is repeated or out of order", ErrInvalidResponse, entries[index].Cursor, entries[index].ID)
		}
	}
	if err := c.verifyByExcerpts(ctx, entries, excerptIndexes, positions); err != nil {
		return err
	}
	return c.verifyFirstDetails(ctx, entries, positions, scope)
}

// locateByReceipts applies locateTransfers to the unproven plain transfers among entries.
func (c *entryVerifier) locateByReceipts(ctx context.Context, entries []Entry, positions []itemPosition) error {
	indexesByPayer := map[string][]int{}
	for index := range entries {
		if entry := &entries[index]; entry.Kind == types.EntryTransfer && entry.ItemKind == 0 && positions[index].height == 0 {
			indexesByPayer[entry.From.Member] = append(indexesByPayer[entry.From.Member], index)
		}
	}
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(maxConcurrentEntryLookups)
	for _, payerIndexes := range indexesByPayer {
		for _, indexes := range splitIntoLookups(entries, payerIndexes) {
			lookups.Go(func() error {
				return c.retry(ctx, func(current *attempt) error { return c.locateTransfers(ctx, current, entries, indexes, positions) })
			})
		}
	}
	return lookups.Wait()
}

// splitIntoLookups splits indexes into chunks of at most MaxIDsPerLookup entries and maxBlocksPerLookup blocks.
func splitIntoLookups(entries []Entry, indexes []int) (chunks [][]int) {
	start, blockCount := 0, 1
	for end := 1; end < len(indexes); end++ {
		if entries[indexes[end]].Height != entries[indexes[end-1]].Height {
			blockCount++
		}
		if blockCount > maxBlocksPerLookup || end-start == MaxIDsPerLookup {
			chunks, start, blockCount = append(chunks, indexes[start:end]), end, 1
		}
	}
	return append(chunks, indexes[start:])
}

// locateTransfers sets the proven positions of the entries at indexes, which have one payer. It leaves to
// locateInBlock an ID that a block has repeated after execution forgot it, and an index that penalties have shifted.
func (c *entryVerifier) locateTransfers(ctx context.Context, current *attempt, entries []Entry, indexes []int, positions []itemPosition) error {
	query := LookupRequest{Member: entries[indexes[0]].From.Member}
	for _, index := range indexes {
		query.IDs = append(query.IDs, entries[index].ID)
		// A node below the entry's block may not know its payer.
		current.requireHeight(entries[index].Height)
	}
	lookups, err := c.fetchLookups(ctx, current, query)
	if code := GetCode(err); code == CodeInvalidRequest || code == CodeUnknownMember {
		// The query has only what a node has claimed, so the caller's request is not the cause.
		return newUnprovenEntryError(&entries[indexes[0]])
	} else if err != nil {
		return err
	}
	for offset, index := range indexes {
		entry, receipt := &entries[index], lookups[offset].Receipt
		switch {
		case receipt == nil && lookups[offset].Height < entry.Height:
			return NewProblem(CodeNotReady, "the node has not finalized height %d yet", entry.Height)
		case receipt != nil && receipt.Height < entry.Height:
		case receipt == nil || !isReceiptOfEntry(receipt, entry):
			return newUnprovenEntryError(entry)
		case receipt.Index == entry.Index:
			positions[index] = itemPosition{receipt.Height, receipt.Index}
		}
	}
	return nil
}

// isReceiptOfEntry ignores the key of a receipt whose protocol version does not prove it.
func isReceiptOfEntry(receipt *types.Receipt, entry *Entry) bool {
	return receipt.Status == types.StatusSettled && receipt.Kind == 0 && receipt.Height == entry.Height && receipt.BlockTime.Equal(entry.BlockTime) &&
		receipt.From == entry.From && receipt.To == entry.To && receipt.Amount == entry.Amount && receipt.Memo == entry.Memo &&
		(receipt.Key == types.PublicKey{} || receipt.Key == entry.Key)
}

func newUnprovenEntryError(entry *Entry) error {
	return fmt.Errorf("%w: entry %.48q with ID %.140q has no matching receipt or block", ErrInvalidResponse, entry.Cursor, entry.ID)
}

// readEntryList returns the page at path, with its entries verified.
func (c *entryVerifier) readEntryList(ctx context.Context, path string, scope *entryScope) (*EntryList, error) {
	list, err := callChecked[EntryList](ctx, c.nodePool, path, nil, nil)
	if err == nil && c.verifiesEntries() {
		err = c.verifyEntries(ctx, list.Entries, scope)
	}
	if err != nil {
		return nil, err
	}
	return list, nil
}
