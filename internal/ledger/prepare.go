package ledger

import (
	"fmt"
	"iter"
	"slices"

	"marlowe.example/marrow/internal/ledger/batchsha"
	"marlowe.example/marrow/types"
)

// prefetchItems is the number of items whose cache misses are overlapped. Their
// cache lines and TLB entries must stay resident until the items execute.
const prefetchItems = 128

// preparedItem is an item with its ID hashed and its accounts resolved.
type preparedItem struct {
	bytes                []byte
	digest               types.IDDigest
	amount               uint64
	fromNumber, toNumber uint32
	fromIndex, toIndex   uint32
	hasAccounts          bool
}

type preparedTransaction struct {
	raw *types.RawTransaction
	// member is nil if the signing member is unknown.
	member *Member
	items  []preparedItem
}

// scratch holds the buffers that every call on any Execution reuses.
type scratch struct {
	transactions []types.RawTransaction
	lookups      []memberLookup
	members      []*Member
	items        []preparedItem
	idHasher     batchsha.Hasher
	leafHasher   batchsha.Hasher
	digests      [][32]byte
	prefetchSink uint64
}

// releaseInput drops the references to the caller's bytes.
func (s *scratch) releaseInput() {
	clear(s.transactions)
	clear(s.items[:cap(s.items)])
	clear(s.lookups[:cap(s.lookups)])
	clear(s.members[:cap(s.members)])
	s.transactions = s.transactions[:0]
}

func (s *scratch) parseBatch(batch []byte) ([]types.RawTransaction, error) {
	for len(batch) > 0 {
		index := len(s.transactions)
		s.transactions = slices.Grow(s.transactions, 1)[:index+1]
		rest, err := s.transactions[index].Parse(batch)
		if err != nil {
			return nil, fmt.Errorf("transaction %d: %w", index, err)
		}
		batch = rest
	}
	return s.transactions, nil
}

// prepareTransactions yields the transactions in order, ready to execute. It adds
// the leaves of those that the loop body executes to the outcome tree.
func (e *Execution) prepareTransactions(transactions []types.RawTransaction) iter.Seq[preparedTransaction] {
	return func(yield func(preparedTransaction) bool) {
		scratch := &e.ledger.scratch
		defer e.flushLeaves()
		for remaining := transactions; len(remaining) > 0; remaining = remaining[len(scratch.members):] {
			e.prepareGroup(remaining)
			e.prefetchState(scratch.items)
			items := scratch.items
			for index, member := range scratch.members {
				raw := &remaining[index]
				if !yield(preparedTransaction{raw: raw, member: member, items: items[:raw.ItemCount]}) {
					return
				}
				items = items[raw.ItemCount:]
			}
			if scratch.leafHasher.Len() >= prefetchItems {
				e.flushLeaves()
			}
		}
	}
}

func (e *Execution) flushLeaves() {
	scratch := &e.ledger.scratch
	scratch.digests = scratch.leafHasher.AppendDigests(scratch.digests[:0])
	e.outcomes.Append(scratch.digests...)
}

// prepareGroup fills scratch.members and scratch.items for the first transactions.
// A group ends after a transaction that may change the registry.
func (e *Execution) prepareGroup(transactions []types.RawTransaction) {
	scratch := &e.ledger.scratch
	scratch.lookups, scratch.members, scratch.items = scratch.lookups[:0], scratch.members[:0], scratch.items[:0]
	for index := range transactions {
		raw := &transactions[index]
		scratch.lookups, scratch.members = append(scratch.lookups, memberLookup{raw.Member, hashMemberName(raw.Member)}), append(scratch.members, nil)
		for _, item := range raw.Items() {
			scratch.lookups = append(scratch.lookups, memberLookup{item.ToMember, hashMemberName(item.ToMember)})
			scratch.items = append(scratch.items, preparedItem{bytes: item.Bytes, amount: item.Amount, fromNumber: item.FromNumber, toNumber: item.ToNumber})
			scratch.idHasher.Add(func(buffer []byte) []byte { return types.AppendIDMessage(buffer, item.Member, item.ID) })
		}
		if editsRegistry(raw) || len(scratch.items) >= prefetchItems {
			break
		}
	}
	scratch.digests = scratch.idHasher.AppendDigests(scratch.digests[:0])
	for index := range scratch.items {
		scratch.items[index].digest = types.IDDigest(scratch.digests[index][:])
	}
	scratch.resolveAccounts(e.state.registry, transactions)
}

// resolveAccounts consumes lookups, which names each transaction's member and then its recipients.
func (s *scratch) resolveAccounts(registry *Registry, transactions []types.RawTransaction) {
	s.prefetchSink = registry.prefetchMembers(s.lookups)
	lookups, items := s.lookups, s.items
	for index := range s.members {
		member, itemCount := registry.findHashedMember(lookups[0].name, lookups[0].key), transactions[index].ItemCount
		for position, recipient := range lookups[1:][:itemCount] {
			item := &items[position]
			fromIndex, hasFrom := member.findBalanceIndex(item.fromNumber)
			toIndex, hasTo := registry.findHashedMember(recipient.name, recipient.key).findBalanceIndex(item.toNumber)
			item.fromIndex, item.toIndex, item.hasAccounts = fromIndex, toIndex, hasFrom && hasTo
		}
		s.members[index], lookups, items = member, lookups[1+itemCount:], items[itemCount:]
	}
}

// prefetchState loads the memory that items will use. The loads are independent,
// so the processor overlaps their cache misses, which execution would take in turn.
func (e *Execution) prefetchState(items []preparedItem) {
	var sink uint64
	ids, balances, overlay := e.ledger.ids, e.ledger.balances, e.overlay
	for index := range items {
		key, shard := hashID(&items[index].digest)
		sink += ids.shards[shard].prefetchSlots(key) + overlay.idPositions.prefetchSlots(key)
	}
	for index := range items {
		sink += balances.getBalance(items[index].fromIndex)
	}
	for index := range items {
		sink += overlay.deltaOffsets.prefetchSlots(hashBalanceIndex(items[index].fromIndex)) + overlay.deltaOffsets.prefetchSlots(hashBalanceIndex(items[index].toIndex))
	}
	for index := range items {
		sink += overlay.prefetchDelta(items[index].fromIndex) + overlay.prefetchDelta(items[index].toIndex)
	}
	e.ledger.scratch.prefetchSink = sink
}
