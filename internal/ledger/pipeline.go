package ledger

import (
	"iter"
	"runtime"
	"slices"

	"marlowe.example/marrow/internal/base/cacheline"
	"marlowe.example/marrow/internal/base/parallel"
	"marlowe.example/marrow/types"
)

const (
	// While one stage of batches executes, up to maxPreparingCores prepare the next.
	maxPreparingCores = 3
	// A stage ends with the batch that reaches stageBytes, or with maxStageBatches.
	stageBytes      = 512 << 10
	maxStageBatches = 64
	// minParallelBytes keeps a light load on one goroutine.
	minParallelBytes = 128 << 10
)

func (e *Execution) describeAncestry() ancestry {
	return ancestry{
		rules: e.rules, registry: e.base.registry, balances: e.ledger.balances, ids: e.ledger.ids,
		layers: e.layers, forgottenHeight: e.state.ids.forgottenHeight,
	}
}

// executeInOrder calls execute for each of batches, one call at a time, until one fails. The calls may be on
// another goroutine. Their arguments do not depend on the number of cores.
func (e *Execution) executeInOrder(batches []*Batch, execute func(*preparedBatch) error) (err error) {
	ancestors, workerCount := e.describeAncestry(), countWorkers(batches)
	var current []*preparedBatch
	for err == nil && len(current)+len(batches) > 0 {
		next := make([]*preparedBatch, measureStage(batches, workerCount))
		parallel.RunTasks(workerCount, 1+len(next), func(_, taskIndex int) {
			if taskIndex > 0 {
				next[taskIndex-1] = ancestors.prepareBatch(batches[taskIndex-1])
				return
			}
			for index := 0; index < len(current) && err == nil; index++ {
				err = execute(current[index])
				current[index].release()
			}
		})
		current, batches = next, batches[len(next):]
	}
	return err
}

func countWorkers(batches []*Batch) int {
	if sumBatchBytes(batches) < minParallelBytes {
		return 1
	}
	return min(runtime.GOMAXPROCS(0), 1+maxPreparingCores)
}

// measureStage returns the number of batches in the next stage. One worker executes each batch while it is in the cache.
func measureStage(batches []*Batch, workerCount int) (count int) {
	if workerCount == 1 {
		return min(len(batches), 1)
	}
	for sizeBytes := 0; count < min(len(batches), maxStageBatches) && sizeBytes < stageBytes; count++ {
		sizeBytes += len(batches[count].Bytes)
	}
	return count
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
	lacksAccount := func(item preparedItem) bool { return item.kind == types.ItemTransfer && !item.hasAccounts }
	if transaction.member != nil && !slices.ContainsFunc(transaction.items, lacksAccount) {
		return
	}
	ancestors := e.describeAncestry()
	transaction.member = registry.FindMember(string(transaction.raw.Member))
	for index, item := range transaction.raw.Items() {
		prepared := &transaction.items[index]
		prepared.setAccounts(transaction.member, registry.FindMember(string(item.ToMember)))
		prepared.parentBalance = ancestors.getBalance(prepared.fromIndex)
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
