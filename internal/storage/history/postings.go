package history

import (
	"bytes"

	"marlowe.example/marrow/internal/base/cacheline"
	"marlowe.example/marrow/internal/base/crypto/merkle"
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/history/table"
	"marlowe.example/marrow/types"
)

// A posting says that an account has entries or notices in a chunk of a block, and has the change
// of its balance there, modulo 2^64. In a segment it is a table.Row with the account's
// key and the chunk's position. In a memtable it is a table.Record whose key is the
// account's key followed by chunkBits with the chunk.
//
// Member ordinal 0 has pseudo-accounts. Number 0 has a posting for each block with a
// penalty. Number n stands for the whole member with ordinal n: its postings are
// bitmaps of the member's chunks, for chunksPerBitmap chunks each.
const (
	chunkBits       = 19
	chunkMask       = 1<<chunkBits - 1
	numberBits      = 32
	ordinalCount    = 1 << (64 - numberBits - chunkBits)
	chunksPerBitmap = 64
	penaltyKey      = 0
	// positionChunkBits is the size of a chunk in a position.
	positionChunkBits = 16
)

// These fail to compile if a limit of package types outgrows its field.
const (
	_ = uint(1<<positionChunkBits - (types.MaxBatchesPerBlock + maxLaterPages + 2))
	_ = uint(ordinalCount - (types.MaxMembers + 3))
)

func buildAccountKey(memberOrdinal uint64, number uint32) uint64 {
	return memberOrdinal<<numberBits | uint64(number)
}

func packChunk(height uint64, chunk int) uint64 { return height<<positionChunkBits | uint64(chunk) }

func unpackChunk(position uint64) (height uint64, chunk int) {
	return position >> positionChunkBits, int(position % (1 << positionChunkBits))
}

// listChunks returns the positions of all chunks of heights.
func listChunks(heights interval.Range) interval.Range {
	return interval.New(packChunk(heights.First, 0), packChunk(heights.Last+1, 0)-1)
}

// blockIndex is a block in a memtable. It is immutable once built.
type blockIndex struct {
	blockLayout
	groups []itemGroup
	// postings are in chunk order.
	postings []table.Record
	later    []types.LaterOutcome
	// senders has the ordinal of each leaf's member. That of a later outcome is the payer.
	senders []uint16
}

// buildBlockIndex indexes a valid block. It calls yield before each batch.
func buildBlockIndex(block *types.Block, outcomes *merkle.Tree, members *memberTable, yield func() error) (*blockIndex, error) {
	results := &block.Results
	protocolEntries, penaltyCount := results.ListProtocolEntries(block.Header.Height, len(results.Outcomes)), len(results.Penalties)
	postingCount := 2 * (results.CountLeaves() + len(protocolEntries))
	postingCount += min(postingCount, members.countOrdinals()*((len(block.Batches)+len(results.Later)/outcomesPerLaterPage+2)/chunksPerBitmap+1)) + 1
	b := blockIndexer{members: members, bitmaps: make([]uint64, members.countOrdinals()), blockIndex: &blockIndex{
		blockLayout: blockLayout{header: block.Header},
		later:       results.Later,
		postings:    make([]table.Record, 0, postingCount),
		senders:     make([]uint16, results.CountLeaves()),
	}}
	b.results, b.laterHash = results.SplitLater()
	b.results.Outcomes = nil
	b.groups, b.groupRoots = buildGroups(results, outcomes)
	for groupIndex, group := range b.groups {
		codes := group.outcomes[:min(len(group.outcomes), max(0, len(results.Outcomes)-groupIndex*groupItems))]
		b.settledCount += uint32(bytes.Count(codes, []byte{byte(types.OutcomeSettled)}))
		b.duplicateCount += uint32(bytes.Count(codes, []byte{byte(types.OutcomeDuplicate)}))
	}
	if penaltyCount > 0 {
		b.addPosting(penaltyKey, 0, 0)
	}
	b.addEntries(protocolEntries[:penaltyCount]...)
	for _, batch := range block.Batches {
		if err := yield(); err != nil {
			return nil, err
		}
		b.advanceChunk()
		b.addBatch(batch, results.Outcomes)
	}
	for pageIndex := range b.countLaterPages() {
		b.advanceChunk()
		b.addLaterPage(pageIndex)
	}
	b.advanceChunk()
	b.addEntries(protocolEntries[penaltyCount:]...)
	b.flushBitmaps()
	return b.blockIndex, nil
}

func (b *blockIndex) getOutcome(itemIndex int) types.Outcome {
	return types.Outcome(b.groups[itemIndex/groupItems].outcomes[itemIndex%groupItems])
}

// blockIndexer fills a blockIndex chunk by chunk.
type blockIndexer struct {
	*blockIndex
	members *memberTable
	chunk   int
	// bitmaps is indexed by member ordinal.
	bitmaps []uint64
}

func (b *blockIndexer) advanceChunk() {
	if (b.chunk+1)%chunksPerBitmap == 0 {
		b.flushBitmaps()
	}
	b.chunk++
}

func (b *blockIndexer) flushBitmaps() {
	for ordinal, bitmap := range b.bitmaps {
		if bitmap != 0 {
			b.addPosting(uint64(ordinal), b.chunk-b.chunk%chunksPerBitmap, bitmap)
		}
	}
	clear(b.bitmaps)
}

func (b *blockIndexer) addBatch(batch []byte, outcomes []types.Outcome) {
	cacheline.PrefetchSlice(batch)
	itemIndex := b.countItems()
	// The items of one transaction share the bytes of the sender's name.
	var senderName *byte
	var sender uint64
	for _, item := range types.BatchItems(batch) {
		if senderName != &item.Member[0] {
			senderName, sender = &item.Member[0], b.members.findOrdinal(item.Member)
			b.transactionCount++
		}
		if outcome := outcomes[itemIndex]; item.Kind == types.ItemOperation {
			b.operationCount++
			if entry, hasEntry := b.results.BuildItemEntry(b.header.Height, &types.BlockItem{RawItem: item, Index: itemIndex, Outcome: outcome}); hasEntry {
				b.addEntries(entry)
			}
		} else if item.Kind == types.ItemSecondaryID {
			b.secondaryIDCount++
		} else if outcome.IsApplied() && !item.Kind.IsResolution() {
			fromKey, toKey := buildAccountKey(sender, item.FromNumber), buildAccountKey(b.members.findOrdinal(item.ToMember), item.ToNumber)
			if item.Kind.MovesMoney(outcome) {
				b.addMovement(fromKey, toKey, item.Amount)
			} else if b.addEvent(fromKey, toKey, 0); outcome.IsOpen() {
				b.openedCount++
			}
		}
		b.senders[itemIndex] = uint16(sender)
		itemIndex++
	}
	b.batchEnds, b.transactionBytes = append(b.batchEnds, uint32(itemIndex)), b.transactionBytes+uint32(len(batch))
}

func (b *blockIndexer) addLaterPage(pageIndex int) {
	page, senders := b.getLaterPage(pageIndex), b.senders[b.countItems()+pageIndex*outcomesPerLaterPage:]
	for offset := range page {
		later := &page[offset]
		fromKey, toKey := b.members.findAccountKey(later.From), b.members.findAccountKey(later.To)
		if senders[offset] = uint16(fromKey >> numberBits); later.Outcome == types.OutcomeSettled {
			b.addMovement(fromKey, toKey, later.Amount)
		} else {
			b.addEvent(fromKey, toKey, 0)
		}
	}
}

func (b *blockIndexer) addEntries(entries ...types.Entry) {
	for _, entry := range entries {
		b.addMovement(b.members.findAccountKey(entry.From), b.members.findAccountKey(entry.To), entry.Amount)
	}
}

func (b *blockIndexer) addMovement(fromKey, toKey, amount uint64) {
	b.entryCount++
	b.addEvent(fromKey, toKey, amount)
}

// addEvent takes the amount 0 for a notice.
func (b *blockIndexer) addEvent(fromKey, toKey, amount uint64) {
	b.addPosting(fromKey, b.chunk, -amount)
	b.addPosting(toKey, b.chunk, amount)
	bit := uint64(1) << (uint(b.chunk) % chunksPerBitmap)
	b.bitmaps[fromKey>>numberBits] |= bit
	b.bitmaps[toKey>>numberBits] |= bit
}

func (b *blockIndexer) addPosting(accountKey uint64, chunk int, value uint64) {
	b.postings = append(b.postings, table.Record{Key: accountKey<<chunkBits | uint64(chunk), Value: value})
}
