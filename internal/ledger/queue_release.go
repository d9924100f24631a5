package ledger

import (
	"slices"

	"marlowe.example/marrow/internal/base/cacheline"
	"marlowe.example/marrow/types"
)

// appendQueuedPayees appends the balance indexes of the payees of items that had a queue before the block.
// An account with a newer queue is a candidate for release anyway.
func (p *preparedBatch) appendQueuedPayees(x *openIndex, items []preparedItem) {
	if x.trees[queueAccounts].Len() == 0 {
		return
	}
	for index := range items {
		if amount := x.headAmounts.locateValue(items[index].toIndex); amount != nil {
			p.addresses = cacheline.Append(p.addresses, amount)
		}
	}
	p.addresses = p.addresses.Prefetch()
	for index := range items {
		if toIndex := items[index].toIndex; x.headAmounts.getValue(toIndex) != 0 {
			p.queuedPayees = append(p.queuedPayees, toIndex)
		}
	}
}

// markQueuedPayees calls markCredited for each account with a queue that the block's items may have paid.
func (e *Execution) markQueuedPayees() {
	var addresses cacheline.Addresses
	slices.Sort(e.queuedPayees)
	for indexes := range slices.Chunk(slices.Compact(e.queuedPayees), prefetchItems) {
		for _, index := range indexes {
			addresses = cacheline.Append(e.view.appendAddresses(addresses, index), e.state.open.headAmounts.locateValue(index))
		}
		addresses = addresses.Prefetch()
		for _, index := range indexes {
			e.markCredited(index)
		}
	}
}

// markCredited must follow each rise of the balance at balanceIndex. It makes the account a candidate for
// release if it can pay the head of its queue.
func (e *Execution) markCredited(balanceIndex uint32) {
	if amount := e.state.open.headAmounts.getValue(balanceIndex); amount != 0 && amount <= e.view.getValue(balanceIndex) {
		owner, _ := e.state.open.findFirst(queueOwners, indexEntry{high: uint64(balanceIndex)})
		e.editOpenIndex().trees[releaseCandidates].Set(indexEntry{high: owner.low})
	}
}

// markResumedMembers restores the candidates that releaseQueues has dropped during a suspension that this block ends.
func (e *Execution) markResumedMembers() {
	if e.state.registry.Revision != e.state.height {
		return
	}
	for memberIndex := range uint32(len(e.base.registry.Members)) {
		if !e.base.registry.Members[memberIndex].IsSuspended || e.state.registry.Members[memberIndex].IsSuspended {
			continue
		}
		x := e.editOpenIndex()
		x.trees[queueAccounts].Ascend(indexEntry{high: uint64(newAccountKey(memberIndex, 0))}, func(entry indexEntry) bool {
			isOwn := accountKey(entry.high).getMemberIndex() == memberIndex
			if isOwn {
				x.trees[releaseCandidates].Set(entry)
			}
			return isOwn
		})
	}
}

// releaseQueues settles the heads of queues for which funds suffice. The members take turns, each with its lowest
// such account, so they share the bound equally. A candidate that cannot pay uses neither a turn nor the bound.
func (e *Execution) releaseQueues() {
	registry := e.state.registry
	nextMember := uint32(e.state.height % uint64(len(registry.Members)))
	for releasedCount := 0; releasedCount < e.rules.MaxReleasesPerBlock && e.state.open.trees[releaseCandidates].Len() > 0; {
		x := e.editOpenIndex()
		candidate, exists := x.findFirst(releaseCandidates, indexEntry{high: uint64(newAccountKey(nextMember, 0))})
		if !exists {
			candidate, _ = x.trees[releaseCandidates].Min()
		}
		account := accountKey(candidate.high)
		head, isReleasable := e.findReleasableHead(account)
		if !isReleasable {
			x.trees[releaseCandidates].Delete(candidate)
			continue
		}
		if e.isExpired(head.deadline) {
			e.closePayment(&head, types.LaterOutcome{Outcome: types.OutcomeTimedOut})
		} else {
			e.settleQueuedPayment(&head, false)
		}
		nextMember, releasedCount = account.getMemberIndex()+1, releasedCount+1
	}
}

// findReleasableHead returns the first payment in the queue of account, if the account can pay it and may.
func (e *Execution) findReleasableHead(account accountKey) (openRecord, bool) {
	entry, exists := e.state.open.findHead(account)
	if !exists || e.state.registry.Members[account.getMemberIndex()].IsSuspended {
		return openRecord{}, false
	}
	head := e.view.readRecord(entry.slot)
	return head, head.amount <= e.view.getValue(e.state.registry.getBalanceIndex(account))
}

func (e *Execution) settleQueuedPayment(record *openRecord, isGrouped bool) {
	e.closePayment(record, types.LaterOutcome{Outcome: types.OutcomeSettled, IsGrouped: isGrouped})
	e.creditPayee(e.describeCredit(record))
}
