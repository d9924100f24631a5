package ledger

import (
	"fmt"
	"slices"
	"sync"

	"marlowe.example/marrow/internal/base/cacheline"
	"marlowe.example/marrow/internal/ledger/batchsha"
	"marlowe.example/marrow/types"
)

// prefetchItems is the number of items whose cache misses are overlapped. Their
// cache lines and TLB entries must stay resident until the items execute.
const prefetchItems = 128

// unknownMember is the member index of a name that the registry lacks.
const unknownMember = -1

// preparedItem has all that follows from an item and the block's ancestors.
type preparedItem struct {
	digest types.IDDigest
	// leaf is that of the outcome tree, if the item has the outcome of getExpectedOutcome.
	leaf   [32]byte
	amount uint64
	// parentBalance is that of fromIndex before the block.
	parentBalance        uint64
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

func (i *preparedItem) getExpectedOutcome() types.Outcome {
	switch {
	case i.kind == types.ItemTransfer:
	case i.kind == types.ItemSecondaryID:
		return types.OutcomeSecondaryIDUsed
	case i.kind.HasDeadline():
		// openPayment relies on this leaf.
		return i.kind.GetOpenOutcome()
	}
	return types.OutcomeSettled
}

// ancestry is what a block's ancestors have left. Nothing changes it during one step of an Execution,
// so other goroutines can read it meanwhile.
type ancestry struct {
	rules    *types.Rules
	registry *Registry
	// The view has the values before the block.
	stateView
	ids             *idIndex
	open            *openIndex
	forgottenHeight uint64
}

// preparedBatch is a batch with the work that does not depend on the block's earlier transactions.
type preparedBatch struct {
	*Batch
	// err is set if a transaction is malformed.
	err          error
	transactions []types.RawTransaction
	// memberIndexes has the signing member of each transaction in the parent's registry, or unknownMember.
	memberIndexes []int32
	items         []preparedItem
	queuedPayees  []uint32

	// The remaining fields are buffers.
	lookups              []memberLookup
	idHasher, leafHasher batchsha.Hasher
	digests              [][32]byte
	addresses            cacheline.Addresses
}

var preparedBatchPool = sync.Pool{New: func() any { return new(preparedBatch) }}

// prepareBatch is safe on any goroutine. The caller releases the result.
func (a *ancestry) prepareBatch(batch *Batch) *preparedBatch {
	p := preparedBatchPool.Get().(*preparedBatch)
	p.Batch, p.transactions, p.memberIndexes, p.items = batch, p.transactions[:0], p.memberIndexes[:0], p.items[:0]
	p.queuedPayees = p.queuedPayees[:0]
	summary := batch.summary.Load()
	batch.Hash()
	if p.err = p.parseTransactions(summary != nil); p.err != nil {
		return p
	}
	for len(p.memberIndexes) < len(p.transactions) {
		firstTransaction, firstItem := len(p.memberIndexes), len(p.items)
		p.appendGroup(a.rules, summary == nil)
		p.setDigests(firstItem, summary)
		p.resolveAccounts(a.registry, firstTransaction, firstItem)
		p.readAncestors(a, p.items[firstItem:])
		p.appendQueuedPayees(a.open, p.items[firstItem:])
	}
	return p
}

// release drops the references to the batch's bytes.
func (p *preparedBatch) release() {
	clear(p.transactions)
	clear(p.lookups[:cap(p.lookups)])
	p.Batch = nil
	preparedBatchPool.Put(p)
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

func (p *preparedBatch) parseTransactions(isValidated bool) (err error) {
	cacheline.PrefetchSlice(p.Bytes)
	parse := (*types.RawTransaction).Parse
	if isValidated {
		parse = (*types.RawTransaction).ParseValidated
	}
	for rest := p.Bytes; len(rest) > 0; {
		if rest, err = parse(appendElement(&p.transactions), rest); err != nil {
			return fmt.Errorf("transaction %d: %w", len(p.transactions)-1, err)
		}
	}
	return nil
}

// appendGroup appends about prefetchItems items of the next transactions, and queues their messages in the
// hashers. lookups then names each transaction's member, followed by its recipients.
func (p *preparedBatch) appendGroup(rules *types.Rules, hashesIDs bool) {
	p.lookups = p.lookups[:0]
	for len(p.memberIndexes) < len(p.transactions) && p.leafHasher.Len() < prefetchItems {
		raw := &p.transactions[len(p.memberIndexes)]
		p.memberIndexes = append(p.memberIndexes, unknownMember)
		appendElement(&p.lookups).name = raw.Member
		for _, item := range raw.Items() {
			appendElement(&p.lookups).name = item.ToMember
			prepared := appendElement(&p.items)
			prepared.kind, prepared.amount = item.Kind, item.Amount
			prepared.fromNumber, prepared.toNumber = item.FromNumber, item.ToNumber
			outcome := prepared.getExpectedOutcome()
			p.leafHasher.Add(func(buffer []byte) []byte { return item.AppendOutcomeMessage(buffer, rules, outcome) })
			if hashesIDs {
				p.idHasher.Add(func(buffer []byte) []byte { return types.AppendIDMessage(buffer, item.Member, item.ID) })
			}
		}
	}
}

// setDigests empties the hashers into the items from firstItem on. summary, unless nil, has the IDs' digests.
func (p *preparedBatch) setDigests(firstItem int, summary *batchSummary) {
	items := p.items[firstItem:]
	p.digests = p.idHasher.AppendDigests(p.leafHasher.AppendDigests(p.digests[:0]))
	for index := range items {
		item := &items[index]
		if item.leaf = p.digests[index]; summary != nil {
			item.digest = summary.ids[firstItem+index]
		} else {
			item.digest = types.IDDigest(p.digests[len(items)+index][:])
		}
		item.idKey, item.idShard = hashID(&item.digest)
	}
}

// resolveAccounts consumes lookups.
func (p *preparedBatch) resolveAccounts(registry *Registry, firstTransaction, firstItem int) {
	p.addresses = registry.resolveMembers(p.lookups, p.addresses)
	lookups, items := p.lookups, p.items[firstItem:]
	for index := firstTransaction; index < len(p.memberIndexes); index++ {
		sender, itemCount := &lookups[0], p.transactions[index].ItemCount
		for position := range itemCount {
			items[position].setAccounts(sender.member, lookups[1+position].member)
		}
		p.memberIndexes[index], lookups, items = sender.index, lookups[1+itemCount:], items[itemCount:]
	}
}

// setAccounts takes nil for an unknown member.
func (i *preparedItem) setAccounts(sender, recipient *Member) {
	fromIndex, hasFrom := sender.findBalanceIndex(i.fromNumber)
	toIndex, hasTo := recipient.findBalanceIndex(i.toNumber)
	i.fromIndex, i.toIndex, i.hasAccounts = fromIndex, toIndex, hasFrom && hasTo
}

// readAncestors sets parentBalance and hasEarlierID, which do not depend on which ancestors are committed.
func (p *preparedBatch) readAncestors(a *ancestry, items []preparedItem) {
	p.prefetchAncestors(a, items)
	for index := range items {
		item := &items[index]
		item.parentBalance = a.getValue(item.fromIndex)
		item.hasEarlierID = a.ids.findHeight(&item.digest, item.idKey, item.idShard) > a.forgottenHeight
		for _, layer := range a.layers {
			item.hasEarlierID = item.hasEarlierID || (layer.height > a.forgottenHeight && layer.hasID(item))
		}
	}
}

func (p *preparedBatch) prefetchAncestors(a *ancestry, items []preparedItem) {
	addresses := p.addresses
	for index := range items {
		item := &items[index]
		addresses = cacheline.Append(addresses, a.table.locateBalance(item.fromIndex))
		addresses = a.ids.shards[item.idShard].appendAddresses(addresses, item.idKey)
		for _, layer := range a.layers {
			addresses = layer.idPositions.appendSlotAddresses(addresses, item.idKey)
			addresses = layer.deltaOffsets.appendSlotAddresses(addresses, hashBalanceIndex(item.fromIndex))
		}
	}
	addresses = addresses.Prefetch()
	for _, layer := range a.layers {
		for index := range items {
			addresses = layer.appendDeltaAddress(addresses, items[index].fromIndex)
		}
	}
	p.addresses = addresses.Prefetch()
}
