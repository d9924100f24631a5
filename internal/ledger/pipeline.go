package ledger

import (
	"iter"
	"runtime"
	"slices"
	"sync"

	"marlowe.example/marrow/internal/base/cacheline"
	"marlowe.example/marrow/types"
)

const (
	// Up to maxPreparingCores run up to maxLookaheadBatches ahead of execution.
	maxPreparingCores   = 2
	maxLookaheadBatches = 24
	// minParallelBytes keeps a light load on one goroutine.
	minParallelBytes = 128 << 10
)

func (e *Execution) describeAncestry() ancestry {
	return ancestry{
		rules: e.rules, registry: e.base.registry, ids: e.ledger.ids, open: e.base.open,
		stateView: stateView{table: e.ledger.balances, layers: e.layers}, forgottenHeight: e.state.ids.forgottenHeight,
	}
}

// executeInOrder calls execute for each of batches, until one call fails. Its arguments do not depend on the number
// of cores. The calling goroutine prepares each batch that no other has started, so it waits for no idle core.
func (e *Execution) executeInOrder(batches []*Batch, execute func(*preparedBatch) error) error {
	ancestors, preparations := e.describeAncestry(), make([]func() *preparedBatch, len(batches))
	for index, batch := range batches {
		preparations[index] = sync.OnceValue(func() *preparedBatch { return ancestors.prepareBatch(batch) })
	}
	// lookahead has the batches that other goroutines may prepare, of which queuedCount were sent.
	lookahead, queuedCount := make(chan func() *preparedBatch, len(batches)), 1
	var helpers sync.WaitGroup
	defer helpers.Wait()
	defer close(lookahead)
	for range countHelpers(batches) {
		helpers.Go(func() {
			for prepare := range lookahead {
				prepare()
			}
		})
	}
	for index, prepare := range preparations {
		// Refilling at half saves most wake-ups.
		if queuedCount-index <= maxLookaheadBatches/2 {
			for ; queuedCount < min(index+maxLookaheadBatches, len(batches)); queuedCount++ {
				lookahead <- preparations[queuedCount]
			}
		}
		prepared := prepare()
		if err := execute(prepared); err != nil {
			return err
		}
		prepared.release()
	}
	return nil
}

func countHelpers(batches []*Batch) int {
	if sumBatchBytes(batches) < minParallelBytes {
		return 0
	}
	return min(runtime.GOMAXPROCS(0)-1, maxPreparingCores, len(batches)-1)
}

type preparedTransaction struct {
	raw *types.RawTransaction
	// member is nil if the signing member is unknown.
	member *Member
	items  []preparedItem
}

// iterateTransactions yields the transactions of p in order, ready to execute. It adds
// the leaves of those that the loop body executes to the outcome tree.
func (e *Execution) iterateTransactions(p *preparedBatch) iter.Seq[preparedTransaction] {
	return func(yield func(preparedTransaction) bool) {
		defer e.flushLeaves()
		e.queuedPayees = append(e.queuedPayees, p.queuedPayees...)
		items, prefetchedCount := p.items, 0
		for index := range p.transactions {
			transaction := preparedTransaction{raw: &p.transactions[index]}
			if prefetchedCount <= 0 {
				prefetchedCount = min(max(transaction.raw.ItemCount, prefetchItems), len(items))
				p.prefetchOverlay(e.overlay, index, items[:prefetchedCount])
			}
			transaction.items, items = items[:transaction.raw.ItemCount], items[transaction.raw.ItemCount:]
			e.setMember(&transaction, p.memberIndexes[index])
			if prefetchedCount -= len(transaction.items); !yield(transaction) {
				return
			}
		}
	}
}

func (e *Execution) flushLeaves() {
	e.outcomes.Append(e.leaves...)
	e.leaves = e.leaves[:0]
}

// setMember also finds the members and accounts that this block has added. Those of the parent keep their indexes.
func (e *Execution) setMember(transaction *preparedTransaction, memberIndex int32) {
	registry := e.state.registry
	if memberIndex != unknownMember {
		transaction.member = &registry.Members[memberIndex]
	}
	if registry.Revision != registry.Height {
		return
	}
	lacksAccount := func(item preparedItem) bool { return item.kind.HasTransferFields() && !item.hasAccounts }
	if transaction.member != nil && !slices.ContainsFunc(transaction.items, lacksAccount) {
		return
	}
	ancestors := e.describeAncestry()
	transaction.member = registry.FindMember(string(transaction.raw.Member))
	for index, item := range transaction.raw.Items() {
		prepared := &transaction.items[index]
		prepared.setAccounts(transaction.member, registry.FindMember(string(item.ToMember)))
		prepared.parentBalance = ancestors.getValue(prepared.fromIndex)
	}
}

// prefetchOverlay loads the memory that items will use, whose cache misses execution would take in turn.
// They start with the transaction at transactionIndex.
func (p *preparedBatch) prefetchOverlay(o *overlay, transactionIndex int, items []preparedItem) {
	addresses := p.addresses
	transactions := p.transactions[transactionIndex:min(transactionIndex+len(items), len(p.transactions))]
	for index := range transactions {
		key := transactions[index].Key
		addresses = cacheline.Append(cacheline.Append(addresses, &key[0]), &key[len(key)-1])
	}
	for index := range items {
		item := &items[index]
		addresses = o.idPositions.appendSlotAddresses(addresses, item.idKey)
		addresses = o.deltaOffsets.appendSlotAddresses(addresses, hashBalanceIndex(item.fromIndex))
		addresses = o.deltaOffsets.appendSlotAddresses(addresses, hashBalanceIndex(item.toIndex))
	}
	addresses = addresses.Prefetch()
	for index := range items {
		addresses = o.appendDeltaAddress(o.appendDeltaAddress(addresses, items[index].fromIndex), items[index].toIndex)
	}
	p.addresses = addresses.Prefetch()
}
