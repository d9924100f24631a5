package ledger

import (
	"marlowe.example/marrow/types"
)

// executeTransaction executes a transaction that checkAdmission has accepted.
func (e *Execution) executeTransaction(transaction preparedTransaction) {
	raw, items, firstIndex := transaction.raw, transaction.items, len(e.results.Outcomes)
	e.usage.addTransaction(raw, transaction.member)
	e.recordPrimaryIDs(items)
	outcomes := e.results.Outcomes[firstIndex:]
	if !raw.IsOperation {
		e.executeTransfers(transaction, firstIndex)
	} else if outcomes[0] != types.OutcomeDuplicate {
		outcomes[0] = e.executeOperation(transaction.member, decodeOperation(raw))
	}
	if e.rules.CountsEntries && !raw.IsOperation {
		e.countTransfers(items, outcomes)
	}
	if e.rules.HasDetailsRoot && raw.HasDetails {
		for index, item := range raw.Items() {
			e.details.AddItem(firstIndex+index, &item, outcomes[index])
		}
	}
	if raw.HasApprovals() {
		e.recordApprovals(transaction.member.Name, raw)
	}
	e.appendLeaves(transaction, outcomes)
}

// appendLeaves hashes only the leaves whose outcomes are not the expected ones.
func (e *Execution) appendLeaves(transaction preparedTransaction, outcomes []types.Outcome) {
	firstLeaf, hasOtherOutcome := len(e.leaves), false
	for index, outcome := range outcomes {
		item := &transaction.items[index]
		e.leaves, hasOtherOutcome = append(e.leaves, item.leaf), hasOtherOutcome || outcome != item.getExpectedOutcome()
	}
	if !hasOtherOutcome {
		return
	}
	for index, item := range transaction.raw.Items() {
		if outcomes[index] != transaction.items[index].getExpectedOutcome() {
			e.leaves[firstLeaf+index] = item.HashOutcome(e.rules, outcomes[index])
		}
	}
}

// recordPrimaryIDs appends the digests and preliminary outcomes of a transaction's items. Its primary IDs are
// used whatever its verdict, so they precede its secondary IDs, which a failed atomic transaction releases.
func (e *Execution) recordPrimaryIDs(items []preparedItem) {
	for index := range items {
		outcome := types.OutcomeSettled
		e.overlay.ids = append(e.overlay.ids, types.IDDigest{})
		// A duplicate is recorded again, which restarts its retention. Otherwise the
		// ID could be forgotten while these signed bytes are still valid.
		if item := &items[index]; item.kind == types.ItemSecondaryID {
			outcome = types.OutcomeSecondaryIDUnused
		} else if e.overlay.setID(len(e.results.Outcomes), item) || item.hasEarlierID {
			outcome = types.OutcomeDuplicate
		}
		e.results.Outcomes = append(e.results.Outcomes, outcome)
	}
}

// executeTransfers decides the outcomes of transaction, whose items start at the block's item firstIndex.
func (e *Execution) executeTransfers(transaction preparedTransaction, firstIndex int) {
	items, outcomes, hasFailure := transaction.items, e.results.Outcomes[firstIndex:], false
	var allowance *allowance
	if transaction.member.isRestricted {
		allowance = e.findAllowance(transaction.member, transaction.raw.GetMemberKey())
	}
	if e.rawItems = e.rawItems[:0]; transaction.raw.ExtendedCount > 0 {
		for _, item := range transaction.raw.Items() {
			e.rawItems = append(e.rawItems, item)
		}
	}
	for index := 0; index < len(items); {
		item, secondaryIDs := &items[index], listSecondaryIDs(items[index+1:])
		switch {
		case outcomes[index] == types.OutcomeDuplicate:
		case e.hasRememberedID(secondaryIDs):
			outcomes[index] = types.OutcomeDuplicatePayment
		case item.kind != types.ItemTransfer:
			outcomes[index] = e.executeExtendedItem(transaction, index, firstIndex+index, allowance)
		case allowance != nil:
			outcomes[index] = e.executeRestrictedTransfer(item, allowance)
		default:
			outcomes[index] = e.executeTransfer(item)
		}
		if outcomes[index].IsApplied() {
			e.useSecondaryIDs(secondaryIDs, firstIndex+index+1, outcomes[index])
		} else {
			hasFailure = true
		}
		index += 1 + len(secondaryIDs)
	}
	if transaction.raw.IsAtomic && hasFailure {
		e.revertTransfers(items, firstIndex, allowance)
	}
}

// executeTransfer needs no overflow check: the whole supply fits in 64 bits.
func (e *Execution) executeTransfer(item *preparedItem) types.Outcome {
	if !item.hasAccounts {
		return types.OutcomeUnknownAccount
	}
	if item.parentBalance+e.overlay.getDelta(item.fromIndex) < item.amount {
		return types.OutcomeInsufficientFunds
	}
	e.overlay.addDelta(item.fromIndex, -item.amount)
	e.overlay.addDelta(item.toIndex, item.amount)
	return types.OutcomeSettled
}

// revertTransfers rejects the settled transfers of a failed atomic transaction.
// Their IDs stay consumed, and their secondary IDs are released.
func (e *Execution) revertTransfers(items []preparedItem, firstIndex int, allowance *allowance) {
	outcomes := e.results.Outcomes[firstIndex:]
	for index, item := range items {
		switch outcomes[index] {
		case types.OutcomeSecondaryIDUsed:
			outcomes[index], e.overlay.ids[firstIndex+index] = types.OutcomeSecondaryIDUnused, types.IDDigest{}
		case types.OutcomeSettled:
			outcomes[index] = types.OutcomeAtomicFailure
			e.overlay.addDelta(item.fromIndex, item.amount)
			e.overlay.addDelta(item.toIndex, -item.amount)
			allowance.addPayment(-item.amount)
		}
	}
}

// creditMember adds amount to a member's account 0 and returns the posting.
func (e *Execution) creditMember(name string, validator types.NodeID, amount uint64) types.Posting {
	index, _ := e.state.registry.FindMember(name).findBalanceIndex(0)
	e.overlay.addDelta(index, amount)
	e.markCredited(index)
	return types.Posting{Validator: validator, Account: types.Account{Member: name}, Amount: amount}
}
