package history

import (
	"bytes"

	"marlowe.example/marrow/internal/base/cacheline"
	"marlowe.example/marrow/internal/base/crypto/merkle"
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/history/table"
	"marlowe.example/marrow/types"
)

// A posting says that an account has entries in a chunk of a block, and has the change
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
	_ = uint(1<<positionChunkBits - (types.MaxBatchesPerBlock + 2))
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
	// senders has the ordinal of each item's member.
	senders []uint16
}

// buildBlockIndex indexes a valid block. It calls yield before each batch.
func buildBlockIndex(block *types.Block, outcomes *merkle.Tree, members *memberTable, yield func() error) (*blockIndex, error) {
	results := &block.Results
	protocolEntries, penaltyCount := results.ListProtocolEntries(block.Header.Height, len(results.Outcomes)), len(results.Penalties)
	postingCount := 2 * (len(results.Outcomes) + len(protocolEntries))
	postingCount += min(postingCount, members.countOrdinals()*((len(block.Batches)+1)/chunksPerBitmap+1)) + 1
	b := blockIndexer{members: members, bitmaps: make([]uint64, members.countOrdinals()), blockIndex: &blockIndex{
		blockLayout: blockLayout{header: block.Header, results: *results},
		postings:    make([]table.Record, 0, postingCount),
		senders:     make([]uint16, len(results.Outcomes)),
	}}
	b.results.Outcomes = nil
	b.groups, b.groupRoots = buildGroups(results.Outcomes, outcomes)
	for _, group := range b.groups {
		b.settledCount += uint32(bytes.Count(group.outcomes, []byte{byte(types.OutcomeSettled)}))
		b.duplicateCount += uint32(bytes.Count(group.outcomes, []byte{byte(types.OutcomeDuplicate)}))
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
		} else if outcome == types.OutcomeSettled {
			recipient := b.members.findOrdinal(item.ToMember)
			b.addMovement(buildAccountKey(sender, item.FromNumber), buildAccountKey(recipient, item.ToNumber), item.Amount)
		}
		b.senders[itemIndex] = uint16(sender)
		itemIndex++
	}
	b.batchEnds, b.transactionBytes = append(b.batchEnds, uint32(itemIndex)), b.transactionBytes+uint32(len(batch))
}

func (b *blockIndexer) addEntries(entries ...types.Entry) {
	for _, entry := range entries {
		b.addMovement(b.members.findAccountKey(entry.From), b.members.findAccountKey(entry.To), entry.Amount)
	}
}

func (b *blockIndexer) addMovement(fromKey, toKey, amount uint64) {
	b.entryCount++
	b.addPosting(fromKey, b.chunk, -amount)
	b.addPosting(toKey, b.chunk, amount)
	bit := uint64(1) << (uint(b.chunk) % chunksPerBitmap)
	b.bitmaps[fromKey>>numberBits] |= bit
	b.bitmaps[toKey>>numberBits] |= bit
}

func (b *blockIndexer) addPosting(accountKey uint64, chunk int, value uint64) {
	b.postings = append(b.postings, table.Record{Key: accountKey<<chunkBits | uint64(chunk), Value: value})
}
