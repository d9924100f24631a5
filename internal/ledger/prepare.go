package ledger

import (
	"fmt"
	"iter"
	"slices"

	"marlowe.example/marrow/internal/base/cacheline"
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
	// idKey and idShard are the hashID of digest.
	idKey       uint32
	idShard     uint8
	kind        types.ItemKind
	hasAccounts bool
	// hasEarlierID is set if the block remembers digest from an ancestor.
	hasEarlierID bool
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
	addresses    cacheline.Addresses
	// knownIDs, unless empty, has the digests of the batch's items that are not prepared yet.
	knownIDs []types.IDDigest
}

// releaseInput drops the references to the caller's bytes.
func (s *scratch) releaseInput() {
	clear(s.transactions)
	clear(s.items[:cap(s.items)])
	clear(s.lookups[:cap(s.lookups)])
	clear(s.members[:cap(s.members)])
	s.transactions, s.knownIDs = s.transactions[:0], nil
}

// appendElement extends list by one element with unspecified content. Setting its fields
// in place avoids a copy whose wide loads would stall on the stores of those fields.
func appendElement[T any](list *[]T) *T {
	index := len(*list)
	if index == cap(*list) {
		*list = slices.Grow(*list, 1)
	}
	*list = (*list)[:index+1]
	return &(*list)[index]
}

// parseBatch leaves the validation and the ID digests to summary, unless that is nil.
func (s *scratch) parseBatch(batch []byte, summary *batchSummary) ([]types.RawTransaction, error) {
	cacheline.PrefetchSlice(batch)
	parse := (*types.RawTransaction).Parse
	if s.knownIDs = nil; summary != nil {
		parse, s.knownIDs = (*types.RawTransaction).ParseValidated, summary.ids
	}
	for len(batch) > 0 {
		rest, err := parse(appendElement(&s.transactions), batch)
		if err != nil {
			return nil, fmt.Errorf("transaction %d: %w", len(s.transactions)-1, err)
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
			e.findEarlierIDs(scratch.items)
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
		scratch.members = append(scratch.members, nil)
		appendElement(&scratch.lookups).name = raw.Member
		for _, item := range raw.Items() {
			appendElement(&scratch.lookups).name = item.ToMember
			prepared := appendElement(&scratch.items)
			prepared.bytes, prepared.amount, prepared.fromNumber, prepared.toNumber = item.Bytes, item.Amount, item.FromNumber, item.ToNumber
			if prepared.kind = item.Kind; len(scratch.knownIDs) > 0 {
				continue
			}
			scratch.idHasher.Add(func(buffer []byte) []byte { return types.AppendIDMessage(buffer, item.Member, item.ID) })
		}
		if CountsAsOperation(raw) || len(scratch.items) >= prefetchItems {
			break
		}
	}
	scratch.setDigests()
	scratch.resolveAccounts(e.state.registry, transactions)
}

// setDigests consumes knownIDs, or else the messages in idHasher.
func (s *scratch) setDigests() {
	s.digests = s.idHasher.AppendDigests(s.digests[:0])
	for index := range s.items {
		item := &s.items[index]
		if len(s.knownIDs) > 0 {
			item.digest = s.knownIDs[index]
		} else {
			item.digest = types.IDDigest(s.digests[index][:])
		}
		item.idKey, item.idShard = hashID(&item.digest)
	}
	s.knownIDs = s.knownIDs[min(len(s.items), len(s.knownIDs)):]
}

// resolveAccounts consumes lookups, which names each transaction's member and then its recipients.
func (s *scratch) resolveAccounts(registry *Registry, transactions []types.RawTransaction) {
	s.resolveMembers(registry)
	lookups, items := s.lookups, s.items
	for index := range s.members {
		member, itemCount := lookups[0].member, transactions[index].ItemCount
		for position := range itemCount {
			item := &items[position]
			fromIndex, hasFrom := member.findBalanceIndex(item.fromNumber)
			toIndex, hasTo := lookups[1+position].member.findBalanceIndex(item.toNumber)
			item.fromIndex, item.toIndex, item.hasAccounts = fromIndex, toIndex, hasFrom && hasTo
		}
		s.members[index], lookups, items = member, lookups[1+itemCount:], items[itemCount:]
	}
}

// findEarlierIDs sets hasEarlierID, which does not depend on which ancestors are committed.
func (e *Execution) findEarlierIDs(items []preparedItem) {
	forgottenHeight := e.state.ids.forgottenHeight
	for index := range items {
		item := &items[index]
		item.hasEarlierID = e.ledger.ids.findHeight(&item.digest, item.idKey, item.idShard) > forgottenHeight
		for _, layer := range e.layers {
			item.hasEarlierID = item.hasEarlierID || (layer.height > forgottenHeight && layer.hasID(item))
		}
	}
}

// prefetchState loads the memory that items will use, whose cache misses execution would take in turn.
func (e *Execution) prefetchState(items []preparedItem) {
	addresses, overlay := e.ledger.scratch.addresses, e.overlay
	for index := range items {
		addresses = cacheline.Append(addresses, e.ledger.balances.locateBalance(items[index].fromIndex))
	}
	for index := range items {
		item := &items[index]
		fromKey := hashBalanceIndex(item.fromIndex)
		addresses = e.ledger.ids.shards[item.idShard].appendAddresses(addresses, item.idKey)
		addresses = overlay.idPositions.appendSlotAddresses(addresses, item.idKey)
		addresses = overlay.deltaOffsets.appendSlotAddresses(addresses, fromKey)
		addresses = overlay.deltaOffsets.appendSlotAddresses(addresses, hashBalanceIndex(item.toIndex))
		for _, layer := range e.layers {
			addresses = layer.deltaOffsets.appendSlotAddresses(layer.idPositions.appendSlotAddresses(addresses, item.idKey), fromKey)
		}
	}
	addresses = addresses.Prefetch()
	for index := range items {
		addresses = overlay.appendDeltaAddress(overlay.appendDeltaAddress(addresses, items[index].fromIndex), items[index].toIndex)
		for _, layer := range e.layers {
			addresses = layer.appendDeltaAddress(addresses, items[index].fromIndex)
		}
	}
	e.ledger.scratch.addresses = addresses.Prefetch()
}
