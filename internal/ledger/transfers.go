package ledger

import (
	"slices"

	"marlowe.example/marrow/types"
)

// executeTransaction executes a transaction that checkAdmission has accepted.
func (e *Execution) executeTransaction(transaction preparedTransaction) {
	raw, items, firstIndex := transaction.raw, transaction.items, len(e.results.Outcomes)
	e.usage.addTransaction(raw, transaction.member)
	var allowance *allowance
	if transaction.member.isRestricted {
		allowance = e.findAllowance(transaction.member, raw.GetMemberKey())
	}
	for index := range items {
		var outcome types.Outcome
		// A duplicate is recorded again, which restarts its retention. Otherwise the
		// ID could be forgotten while these signed bytes are still valid.
		switch item := &items[index]; {
		case e.overlay.appendID(item) || item.hasEarlierID:
			outcome = types.OutcomeDuplicate
		case raw.IsOperation:
			outcome = e.executeOperation(transaction.member, decodeOperation(raw))
		case allowance != nil:
			outcome = e.executeRestrictedTransfer(item, allowance)
		default:
			outcome = e.executeTransfer(item)
		}
		e.results.Outcomes = append(e.results.Outcomes, outcome)
	}
	outcomes, scratch := e.results.Outcomes[firstIndex:], &e.ledger.scratch
	if raw.IsAtomic && slices.ContainsFunc(outcomes, func(outcome types.Outcome) bool { return outcome != types.OutcomeSettled }) {
		e.revertTransfers(items, outcomes, allowance)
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
	leafItem := types.RawItem{Member: raw.Member, Key: raw.GetMemberKey()}
	for index, outcome := range outcomes {
		leafItem.Kind, leafItem.Bytes = items[index].kind, items[index].bytes
		scratch.leafHasher.Add(func(buffer []byte) []byte { return leafItem.AppendOutcomeMessage(buffer, e.rules, outcome) })
	}
}

// executeTransfer needs no overflow check: the whole supply fits in 64 bits.
func (e *Execution) executeTransfer(item *preparedItem) types.Outcome {
	if !item.hasAccounts {
		return types.OutcomeUnknownAccount
	}
	if e.getBalance(item.fromIndex) < item.amount {
		return types.OutcomeInsufficientFunds
	}
	e.overlay.addDelta(item.fromIndex, -item.amount)
	e.overlay.addDelta(item.toIndex, item.amount)
	return types.OutcomeSettled
}

// revertTransfers rejects the settled transfers of a failed atomic transaction.
// Their IDs stay consumed.
func (e *Execution) revertTransfers(items []preparedItem, outcomes []types.Outcome, allowance *allowance) {
	for index, item := range items {
		if outcomes[index] == types.OutcomeSettled {
			outcomes[index] = types.OutcomeAtomicFailure
			e.overlay.addDelta(item.fromIndex, item.amount)
			e.overlay.addDelta(item.toIndex, -item.amount)
			allowance.addPayment(-item.amount)
		}
	}
}

func (e *Execution) getBalance(index uint32) uint64 {
	balance := e.ledger.balances.getBalance(index) + e.overlay.getDelta(index)
	for _, layer := range e.layers {
		balance += layer.getDelta(index)
	}
	return balance
}

// creditMember adds amount to a member's account 0 and returns the posting.
func (e *Execution) creditMember(name string, validator types.NodeID, amount uint64) types.Posting {
	index, _ := e.state.registry.FindMember(name).findBalanceIndex(0)
	e.overlay.addDelta(index, amount)
	return types.Posting{Validator: validator, Account: types.Account{Member: name}, Amount: amount}
}
