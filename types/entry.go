package types

import "iter"

// BlockItem is an item with its position and outcome in a block.
type BlockItem struct {
	RawItem
	// Index is the item's index in Results.Outcomes and in the outcome tree.
	Index int
	// BatchIndex is the index in Block.Batches of the batch that holds the item.
	BatchIndex int
	Outcome    Outcome
}

// BatchItems yields the items of a valid block's batch with their indexes in it. It
// checks only bounds, and stops where the batch is truncated.
func BatchItems(batch []byte) iter.Seq2[int, RawItem] {
	return func(yield func(int, RawItem) bool) {
		var envelope RawTransaction
		for index, rest := 0, batch; envelope.parseEnvelope(rest); rest = rest[min(len(rest), len(Signature{})):] {
			var isComplete bool
			item := envelope.newItemParser()
			rest = rest[envelope.getItemsOffset():]
			for range envelope.ItemCount {
				if rest, isComplete = item.parseNext(rest); !isComplete || !yield(index, item) {
					return
				}
				index++
			}
		}
	}
}

// Items yields the items of a valid block in order, duplicates included. It does
// not allocate for transfers.
func (b *Block) Items() iter.Seq[BlockItem] {
	return func(yield func(BlockItem) bool) {
		index, outcomes := 0, b.Results.Outcomes
		for batchIndex, batch := range b.Batches {
			for _, item := range BatchItems(batch) {
				if index == len(outcomes) || !yield(BlockItem{RawItem: item, Index: index, BatchIndex: batchIndex, Outcome: outcomes[index]}) {
					return
				}
				index++
			}
		}
	}
}

// EntryKind names the cause of an entry.
type EntryKind string

// The kinds of entries.
const (
	EntryTransfer EntryKind = "transfer"
	EntryDeposit  EntryKind = "deposit"
	EntryPayout   EntryKind = "payout"
	EntryReward   EntryKind = "reward"
	EntryPenalty  EntryKind = "penalty"
	// EntryNotice moves no money. Only lists of events have it.
	EntryNotice EntryKind = "notice"
)

// Entry is one double-entry movement of money.
type Entry struct {
	Height uint64
	// Index orders a block's entries: penalties, then one index per item, then one per later outcome, then
	// payouts, then rewards. An item that moves no money leaves its index unused.
	Index  uint32
	Kind   EntryKind
	From   Account
	To     Account
	Amount uint64
	// ID is that of the transfer, or of the operation that made the deposit.
	ID      string
	Memo    string
	Details Ciphertext
	// Key signed the transfer or operation. It is zero if ID is empty.
	Key PublicKey
	// Validator is set for every kind except EntryTransfer and EntryNotice.
	Validator NodeID
	// EvidenceIndex is a penalty's index in the block's Votes.Evidence.
	EvidenceIndex uint32
	// FirstHeight and FirstIndex are set for the entry of a LaterOutcome, and locate the item with its ID and memo.
	FirstHeight uint64
	FirstIndex  uint32
	// IsGrouped is that of the LaterOutcome.
	IsGrouped bool
	// ItemKind and Terms are those of Receipt. Outcome is OutcomeSettled, except in a notice about a payment.
	ItemKind ItemKind
	Outcome  Outcome
	Terms    Terms
}

// GetEntryIndex returns the entry index that belongs to the item or later outcome whose leaf has itemIndex.
func (r *Results) GetEntryIndex(itemIndex int) uint32 { return uint32(len(r.Penalties) + itemIndex) }

func (p *Posting) buildEntry(kind EntryKind, height uint64, index uint32) Entry {
	entry := Entry{Height: height, Index: index, Kind: kind, From: NewDepositAccount(p.Validator), To: p.Account, Amount: p.Amount, Validator: p.Validator}
	switch kind {
	case EntryDeposit:
		entry.From, entry.To = entry.To, entry.From
	case EntryReward:
		entry.From = Account{Member: TreasuryMember}
	case EntryPenalty:
		entry.EvidenceIndex = p.Reference
	}
	return entry
}

// BuildItemEntry returns the entry of item, which is in the block at height.
// It returns false if the item moved no money. It does not read r.Outcomes.
func (r *Results) BuildItemEntry(height uint64, item *BlockItem) (Entry, bool) {
	if item.Outcome != OutcomeSettled {
		return Entry{}, false
	}
	if item.Kind.IsPayment() {
		return r.buildTransferEntry(height, item), true
	}
	for _, deposit := range r.Deposits {
		if int(deposit.Reference) == item.Index {
			entry := deposit.buildEntry(EntryDeposit, height, r.GetEntryIndex(item.Index))
			entry.ID, entry.Key = string(item.ID), *item.Key
			return entry, true
		}
	}
	return Entry{}, false
}

func (r *Results) buildTransferEntry(height uint64, item *BlockItem) Entry {
	t := item.Transfer()
	return Entry{
		Height: height, Index: r.GetEntryIndex(item.Index), Kind: EntryTransfer, From: t.From, To: t.To, Amount: t.Amount,
		ID: t.ID, Memo: t.Memo, Details: t.Details, Key: *item.Key, ItemKind: t.Kind, Terms: t.Terms,
	}
}

// ListProtocolEntries returns the entries that belong to no leaf: the penalties,
// payouts and rewards of the block at height, by ascending index. The block has
// itemCount items; r.Outcomes is not read.
func (r *Results) ListProtocolEntries(height uint64, itemCount int) []Entry {
	entries := make([]Entry, 0, len(r.Penalties)+len(r.Payouts)+len(r.Rewards))
	appendEntries := func(kind EntryKind, postings []Posting, precedingItems int) {
		for _, posting := range postings {
			entries = append(entries, posting.buildEntry(kind, height, uint32(len(entries)+precedingItems)))
		}
	}
	appendEntries(EntryPenalty, r.Penalties, 0)
	appendEntries(EntryPayout, r.Payouts, itemCount+len(r.Later))
	appendEntries(EntryReward, r.Rewards, itemCount+len(r.Later))
	return entries
}

// Entries yields the entries of a valid block by ascending index, which is the
// order in which they were applied. Those of later outcomes lack the fields that only their items have.
func (b *Block) Entries() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for event := range b.Events() {
			if event.Kind != EntryNotice && !yield(event) {
				return
			}
		}
	}
}
