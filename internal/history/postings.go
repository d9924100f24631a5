package history

import (
	"bytes"
	"sync"

	"marlowe.example/marrow/internal/codec"
	"marlowe.example/marrow/internal/crypto/merkle"
	"marlowe.example/marrow/internal/history/table"
	"marlowe.example/marrow/types"
)

// A posting is a record that says that an account has entries in a chunk. Its key
// is the member's ordinal, the account's number and the chunk. Its value is the
// change of the balance, modulo 2^64.
const (
	chunkBits   = 19
	chunkMask   = 1<<chunkBits - 1
	memberShift = chunkBits + 32
	// penaltyKey stands for a pseudo-account that has a posting for each penalty.
	// Member ordinals start at 1.
	penaltyKey = 0
	// unusedKey has no postings.
	unusedKey = 1 << chunkBits
)

func buildAccountKey(memberOrdinal uint64, number uint32) uint64 {
	return memberOrdinal<<memberShift | uint64(number)<<chunkBits
}

// memberTable numbers the members in the order of their first entries.
type memberTable struct {
	mutex    sync.Mutex
	names    []string
	ordinals map[string]uint64
}

// Code defines the binary layout.
func (m *memberTable) Code(c *codec.Coder) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	names := m.names
	// The additional name is types.DepositMember.
	codec.SliceFunc(c, &names, types.MaxMembers+1, func(name *string) { c.String(name, types.MaxMemberNameBytes) })
	if c.IsDecoding() {
		for _, name := range names {
			m.assignOrdinal([]byte(name))
		}
	}
}

// assignOrdinal requires mutex.
func (m *memberTable) assignOrdinal(name []byte) uint64 {
	if ordinal, isKnown := m.ordinals[string(name)]; isKnown {
		return ordinal
	}
	if m.ordinals == nil {
		m.ordinals = make(map[string]uint64)
	}
	m.names = append(m.names, string(name))
	m.ordinals[m.names[len(m.names)-1]] = uint64(len(m.names))
	return uint64(len(m.names))
}

func (m *memberTable) findAccountKey(account types.Account) uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if ordinal, isKnown := m.ordinals[account.Member]; isKnown {
		return buildAccountKey(ordinal, account.Number)
	}
	return unusedKey
}

// blockIndex is a block in a memtable. It is immutable once built.
type blockIndex struct {
	blockLayout
	groups []itemGroup
	// postings are in chunk order.
	postings []table.Record
}

// buildBlockIndex indexes a valid block. It calls yield before each batch.
func buildBlockIndex(block *types.Block, outcomes *merkle.Tree, members *memberTable, yield func() error) (*blockIndex, error) {
	results := &block.Results
	protocolEntries, penaltyCount := results.ListProtocolEntries(block.Header.Height, len(results.Outcomes)), len(results.Penalties)
	b := &blockIndex{
		blockLayout: blockLayout{header: block.Header, results: *results},
		postings:    make([]table.Record, 0, 2*(len(results.Outcomes)+len(protocolEntries))+penaltyCount),
	}
	b.results.Outcomes = nil
	b.groups, b.groupRoots = buildGroups(results.Outcomes, outcomes)
	for _, group := range b.groups {
		b.settledCount += uint32(bytes.Count(group.outcomes, []byte{byte(types.OutcomeSettled)}))
		b.duplicateCount += uint32(bytes.Count(group.outcomes, []byte{byte(types.OutcomeDuplicate)}))
	}
	b.addProtocolEntries(members, protocolEntries[:penaltyCount], 0)
	for _, batch := range block.Batches {
		if err := yield(); err != nil {
			return nil, err
		}
		b.addBatch(members, batch)
	}
	b.addProtocolEntries(members, protocolEntries[penaltyCount:], b.countChunks()-1)
	return b, nil
}

func (b *blockIndex) getOutcome(itemIndex int) types.Outcome {
	return types.Outcome(b.groups[itemIndex/groupItems].outcomes[itemIndex%groupItems])
}

func (b *blockIndex) addProtocolEntries(members *memberTable, entries []types.Entry, chunk int) {
	members.mutex.Lock()
	defer members.mutex.Unlock()
	for index := range entries {
		b.addEntry(members, &entries[index], chunk)
	}
}

func (b *blockIndex) addBatch(members *memberTable, batch []byte) {
	members.mutex.Lock()
	defer members.mutex.Unlock()
	itemIndex, chunk := b.getFirstItem(len(b.batchEnds)), len(b.batchEnds)+1
	// The items of one transaction share the bytes of the sender's name.
	var senderName *byte
	var sender uint64
	for _, item := range types.BatchItems(batch) {
		if senderName != &item.Member[0] {
			senderName, sender = &item.Member[0], members.assignOrdinal(item.Member)
			b.transactionCount++
		}
		if outcome := b.getOutcome(itemIndex); item.IsOperation {
			b.operationCount++
			if entry, hasEntry := b.results.BuildItemEntry(b.header.Height, &types.BlockItem{RawItem: item, Index: itemIndex, Outcome: outcome}); hasEntry {
				b.addEntry(members, &entry, chunk)
			}
		} else if outcome == types.OutcomeSettled {
			recipient := members.assignOrdinal(item.ToMember)
			b.addPostings(buildAccountKey(sender, item.FromNumber), buildAccountKey(recipient, item.ToNumber), item.Amount, chunk)
		}
		itemIndex++
	}
	b.batchEnds, b.transactionBytes = append(b.batchEnds, uint32(itemIndex)), b.transactionBytes+uint32(len(batch))
}

func (b *blockIndex) addEntry(members *memberTable, entry *types.Entry, chunk int) {
	sender, recipient := members.assignOrdinal([]byte(entry.From.Member)), members.assignOrdinal([]byte(entry.To.Member))
	b.addPostings(buildAccountKey(sender, entry.From.Number), buildAccountKey(recipient, entry.To.Number), entry.Amount, chunk)
	if entry.Kind == types.EntryPenalty {
		b.postings = append(b.postings, table.Record{Key: penaltyKey | uint64(chunk)})
	}
}

func (b *blockIndex) addPostings(fromKey, toKey, amount uint64, chunk int) {
	b.entryCount++
	b.postings = append(b.postings, table.Record{Key: fromKey | uint64(chunk), Value: -amount}, table.Record{Key: toKey | uint64(chunk), Value: amount})
}
