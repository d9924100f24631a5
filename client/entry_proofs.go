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
)

func (c *Client) verifiesEntries() bool { return c.config.Genesis != nil && !c.config.SkipsEntryProofs }

// followVerified passes to handle, in order, the entries that follow produces, once they are verified.
// It verifies those that have arrived in batches, and returns the error of follow after the last one.
func (c *Client) followVerified(ctx context.Context, handle func(*Entry) error, follow func(context.Context, func(*Entry) error) error) error {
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
	err := c.handleVerified(ctx, unverified, handle)
	cancel()
	return cmp.Or(err, producer.Wait())
}

func (c *Client) handleVerified(ctx context.Context, unverified <-chan Entry, handle func(*Entry) error) error {
	var previous itemPosition
	for first := range unverified {
		entries := []Entry{first}
		for remainingCount, blockCount := len(unverified), 1; remainingCount > 0 && blockCount < maxBlocksPerBatch; remainingCount-- {
			entry := <-unverified
			if entry.Height != entries[len(entries)-1].Height {
				blockCount++
			}
			entries = append(entries, entry)
		}
		if err := c.verifyEntries(ctx, entries, &previous); err != nil {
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

// itemPosition locates an item in the outcome tree of a block.
type itemPosition struct {
	height uint64
	index  uint32
}

// verifyEntries proves that each transfer among entries has settled, and that none is repeated.
// previous is the position of the last verified transfer, which it advances.
func (c *Client) verifyEntries(ctx context.Context, entries []Entry, previous *itemPosition) error {
	indexesByPayer := map[string][]int{}
	for index := range entries {
		if entry := &entries[index]; entry.Kind == types.EntryTransfer {
			indexesByPayer[entry.From.Member] = append(indexesByPayer[entry.From.Member], index)
		} else if !hasPostingAccounts(entry) {
			return fmt.Errorf("%w: entry %.48q has kind %.16q, which cannot move money from %v to %v", ErrInvalidResponse, entry.Cursor, entry.Kind, entry.From, entry.To)
		}
	}
	positions := make([]itemPosition, len(entries))
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(maxConcurrentEntryLookups)
	for _, payerIndexes := range indexesByPayer {
		for _, indexes := range splitIntoLookups(entries, payerIndexes) {
			lookups.Go(func() error {
				return c.retry(ctx, func(current *attempt) error { return c.locateTransfers(ctx, current, entries, indexes, positions) })
			})
		}
	}
	if err := lookups.Wait(); err != nil {
		return err
	}
	for index, position := range positions {
		if entries[index].Kind != types.EntryTransfer {
			continue
		}
		if cmp.Or(cmp.Compare(position.height, previous.height), cmp.Compare(position.index, previous.index)) <= 0 {
			return fmt.Errorf("%w: entry %.48q with ID %q is repeated or out of order", ErrInvalidResponse, entries[index].Cursor, entries[index].ID)
		}
		*previous = position
	}
	return nil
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

// hasPostingAccounts reports whether an entry that is no transfer has the accounts of its kind.
func hasPostingAccounts(entry *Entry) bool {
	switch entry.Kind {
	case types.EntryDeposit:
		return entry.To.Member == types.DepositMember
	case types.EntryReward:
		return entry.From.Member == types.TreasuryMember
	default:
		return entry.From.Member == types.DepositMember
	}
}

// locateTransfers sets the proven positions of the entries at indexes, which have one payer.
func (c *Client) locateTransfers(ctx context.Context, current *attempt, entries []Entry, indexes []int, positions []itemPosition) error {
	query := LookupRequest{Member: entries[indexes[0]].From.Member}
	for _, index := range indexes {
		query.IDs = append(query.IDs, entries[index].ID)
		// A node below the entry's block may not know its payer.
		current.minHeight = max(current.minHeight, entries[index].Height)
	}
	lookups, err := c.fetchLookups(ctx, current, query)
	if err != nil {
		return err
	}
	for offset, index := range indexes {
		entry, receipt := &entries[index], lookups[offset].Receipt
		switch {
		case receipt == nil && lookups[offset].Height < entry.Height:
			return NewProblem(CodeNotReady, "the node has not finalized height %d yet", entry.Height)
		case receipt != nil && receipt.Height < entry.Height:
			positions[index], err = c.locateRepeatedID(ctx, current, entry)
		case receipt == nil || !isReceiptOfEntry(receipt, entry):
			err = newUnprovenEntryError(entry)
		default:
			positions[index] = itemPosition{receipt.Height, receipt.Index}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isReceiptOfEntry ignores the key of a receipt whose protocol version does not prove it.
func isReceiptOfEntry(receipt *types.Receipt, entry *Entry) bool {
	return receipt.Status == types.StatusSettled && receipt.Height == entry.Height && receipt.BlockTime.Equal(entry.BlockTime) &&
		receipt.From == entry.From && receipt.To == entry.To && receipt.Amount == entry.Amount && receipt.Memo == entry.Memo &&
		(receipt.Key == types.PublicKey{} || receipt.Key == entry.Key)
}

// locateRepeatedID finds entry in its block. A lookup proves only the first outcome of an ID,
// and a block can repeat an ID that execution has forgotten.
func (c *Client) locateRepeatedID(ctx context.Context, current *attempt, entry *Entry) (itemPosition, error) {
	header, err := c.fetchSharedHeader(ctx, current, entry.Height)
	if err != nil {
		return itemPosition{}, err
	}
	block, err := c.fetchRawBlock(ctx, current, entry.Height)
	if err != nil {
		return itemPosition{}, err
	}
	if block.Header != *header || block.CheckBody() != nil {
		return itemPosition{}, fmt.Errorf("%w: block %d does not match its finality proof", ErrInvalidResponse, entry.Height)
	}
	genesis := c.config.Genesis
	for item := range block.Items() {
		if item.IsOperation || item.Outcome != types.OutcomeSettled || string(item.ID) != entry.ID {
			continue
		}
		transfer := item.Transfer()
		receipt := types.Receipt{
			Status: types.StatusSettled, Height: header.Height, BlockTime: genesis.SlotEnd(header.Slot), Key: *item.Key,
			From: transfer.From, To: transfer.To, Amount: types.FormatAmount(transfer.Amount, genesis.Decimals), Memo: transfer.Memo,
		}
		if isReceiptOfEntry(&receipt, entry) {
			return itemPosition{header.Height, uint32(item.Index)}, nil
		}
	}
	return itemPosition{}, newUnprovenEntryError(entry)
}

func newUnprovenEntryError(entry *Entry) error {
	return fmt.Errorf("%w: entry %.48q with ID %.140q has no matching receipt", ErrInvalidResponse, entry.Cursor, entry.ID)
}

// readEntryList returns the page at path, with its transfers verified.
func (c *Client) readEntryList(ctx context.Context, path string) (*EntryList, error) {
	list, err := callChecked[EntryList](ctx, c, path, nil, nil)
	if err == nil && c.verifiesEntries() {
		err = c.verifyEntries(ctx, list.Entries, new(itemPosition))
	}
	if err != nil {
		return nil, err
	}
	return list, nil
}
