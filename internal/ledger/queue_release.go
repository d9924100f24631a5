package ledger

import "marlowe.example/marrow/types"

// markCreditedAccounts calls markCredited for each balance that the block may have raised so far.
func (e *Execution) markCreditedAccounts() {
	deltas, hasQueue := e.overlay.deltas, e.state.open.hasQueue
	for position := range deltas.countRecords() {
		// A difference above the supply is a debit.
		if index, delta := deltas.getRecord(position); hasQueue.hasBit(index) && delta-1 < e.ledger.supply {
			e.markCredited(index)
		}
	}
}

// markCredited makes the account at balanceIndex a candidate for release if it can pay the head of its queue.
func (e *Execution) markCredited(balanceIndex uint32) {
	if !e.state.open.hasQueue.hasBit(balanceIndex) {
		return
	}
	entry, _ := e.state.open.trees[queueHeads].Get(indexEntry{high: uint64(balanceIndex)})
	if head := e.view.readRecord(entry.slot); head.amount <= e.view.getValue(balanceIndex) {
		e.editOpenIndex().trees[releaseCandidates].Set(indexEntry{high: uint64(head.payer)})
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
			e.markCredited(registry.getBalanceIndex(head.payee))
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
