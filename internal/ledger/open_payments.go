package ledger

import (
	"encoding/binary"
	"slices"

	"marlowe.example/marrow/internal/format/stateproof"
	"marlowe.example/marrow/types"
)

// An open payment is a hold or a queued payment between its first outcome and its later one. A balance in the
// state is the available part of an account's funds, so a plain transfer reads nothing that belongs to them.

// editOpenIndex unshares the index from the parent's, at most once per block.
func (e *Execution) editOpenIndex() *openIndex {
	if e.state.open == e.base.open {
		e.state.open = e.base.open.clone()
	}
	return e.state.open
}

func (e *Execution) isExpired(deadline types.Deadline) bool {
	return deadline < types.NewDeadline(e.blockTime)
}

// isEndedBySuspension reports whether the open payments of the member at memberIndex must time out.
func (e *Execution) isEndedBySuspension(memberIndex uint32) bool {
	return e.rules.SuspensionEndsOpenPayments && e.state.registry.Members[memberIndex].IsSuspended
}

// extendedItem is an item of an extended kind, with what only its bytes have.
type extendedItem struct {
	*preparedItem
	raw *types.RawItem
	// index is that in the block.
	index  int
	signer *Member
	// from is the signer's account. to is valid only if hasAccounts is set.
	from, to accountKey
}

// executeExtendedItem returns the outcome of the item at position in transaction, and at index in the block.
func (e *Execution) executeExtendedItem(transaction preparedTransaction, position, index int, a *allowance) types.Outcome {
	item := extendedItem{preparedItem: &transaction.items[position], raw: &e.rawItems[position], index: index, signer: transaction.member}
	signerIndex, _ := e.state.registry.findNamedIndex(item.raw.Member)
	recipientIndex, _ := e.state.registry.findNamedIndex(item.raw.ToMember)
	item.from, item.to = newAccountKey(signerIndex, item.fromNumber), newAccountKey(recipientIndex, item.toNumber)
	switch {
	case item.kind.IsResolution():
		return e.executeResolution(&item, a)
	case item.kind.IsMessage():
		return e.executeMessage(&item)
	}
	return e.executeOpeningItem(&item, a)
}

// mayActFor reports whether the limits of the item's key allow the signer's account with number.
func (i *extendedItem) mayActFor(number uint32) bool {
	limit := findKeyLimit(i.signer.KeyLimits, i.raw.Key)
	return limit == nil || limit.AllowsTransfer(number, 0)
}

func (e *Execution) executeMessage(item *extendedItem) types.Outcome {
	switch {
	case !item.mayActFor(item.fromNumber):
		return types.OutcomeKeyLimitExceeded
	case !item.hasAccounts:
		return types.OutcomeUnknownAccount
	}
	e.countEvent(item.from, item.to)
	return types.OutcomeSettled
}

// executeOpeningItem executes a hold or a queued payment. a may be nil.
func (e *Execution) executeOpeningItem(item *extendedItem, a *allowance) types.Outcome {
	// Only a keeper's false attestation lets an ID return after execution has forgotten it.
	if _, isOpen := e.state.open.findSlot(&item.digest); isOpen {
		return types.OutcomeDuplicate
	}
	if rejection, isRejected := a.checkPayment(item.preparedItem); isRejected {
		return rejection
	}
	switch {
	case !item.hasAccounts:
		return types.OutcomeUnknownAccount
	case e.isExpired(item.raw.Terms.Deadline):
		return types.OutcomeTimedOut
	}
	isFunded := item.parentBalance+e.overlay.getDelta(item.fromIndex) >= item.amount
	_, canReserve := stateproof.FindReservedIndex(item.fromIndex)
	switch {
	case item.kind == types.ItemQueued && isFunded && !e.hasPrecedingPayment(item):
		a.addPayment(item.amount)
		return e.executeTransfer(item.preparedItem)
	case item.kind == types.ItemHold && !isFunded:
		return types.OutcomeInsufficientFunds
	case item.kind == types.ItemHold && !canReserve,
		int(e.state.open.getUsage(item.from.getMemberIndex()).openCount) >= e.rules.MaxMemberOpenPayments,
		e.state.open.countRecords() >= stateproof.MaxRecords:
		return types.OutcomeLimitExceeded
	}
	e.openPayment(item, a)
	return item.kind.GetOpenOutcome()
}

// hasPrecedingPayment reports whether the queue of the item's account has a payment with at least its priority.
func (e *Execution) hasPrecedingPayment(item *extendedItem) bool {
	if e.state.open.headAmounts.getValue(item.fromIndex) == 0 {
		return false
	}
	head, _ := e.state.open.findHead(item.from)
	return head.high <= newListEntry(types.ItemQueued, item.from, item.raw.Terms.Priority, 0).high
}

func (e *Execution) openPayment(item *extendedItem, a *allowance) {
	record := openRecord{
		digest: item.digest, leaf: item.leaf, arrival: encodeArrival(e.state.height, uint32(item.index)), amount: item.amount,
		payer: item.from, payee: item.to, deadline: item.raw.Terms.Deadline, priority: item.raw.Terms.Priority, kind: item.kind,
	}
	if a.addPayment(item.amount); a != nil && a.spending != nil {
		record.keyPrefix = getKeyPrefix(item.raw.Key)
		record.hourCount = uint8(countHours(record.deadline.Time()) - countHours(e.blockTime))
	}
	e.editOpenIndex().addRecord(&record)
	if e.applyRecord(&record, 1); item.kind == types.ItemHold {
		e.reservedAmount += item.amount
	}
}

func getKeyPrefix(key *types.PublicKey) uint64 { return binary.BigEndian.Uint64(key[:]) }

// applyRecord writes record and reserves the amount of a hold if sign is 1, and undoes both if it is -1. It follows the change of the index.
func (e *Execution) applyRecord(record *openRecord, sign int64) {
	e.overlay.addRecordDelta(record, sign)
	e.countEvent(record.payer, record.payee)
	balanceIndex := e.state.registry.getBalanceIndex(record.payer)
	if record.kind == types.ItemQueued {
		e.state.open.updateQueue(record.payer, balanceIndex, &e.view)
		return
	}
	reservedIndex, _ := stateproof.FindReservedIndex(balanceIndex)
	e.overlay.addDelta(balanceIndex, -record.amount*uint64(sign))
	e.overlay.addDelta(reservedIndex, record.amount*uint64(sign))
}

// countEvent counts a first outcome of an open payment, a later outcome or a message, once for each side.
func (e *Execution) countEvent(from, to accountKey) {
	e.overlay.addDelta(stateproof.GetEventCountIndex(from.getMemberIndex()), 1)
	e.overlay.addDelta(stateproof.GetEventCountIndex(to.getMemberIndex()), 1)
}

// closePayment gives record its later outcome. A settlement only debits the payer: creditPayee must follow.
func (e *Execution) closePayment(record *openRecord, later types.LaterOutcome) {
	registry := e.state.registry
	e.editOpenIndex().removeRecord(record)
	e.applyRecord(record, -1)
	later.OpenPayment = record.describePayment(registry)
	e.results.Later = append(e.results.Later, later)
	payerIndex := registry.getBalanceIndex(record.payer)
	if later.Outcome != types.OutcomeSettled {
		e.refundSpending(record)
		e.markCredited(payerIndex)
		return
	}
	if e.rules.CountsSpendingAtSettlement {
		// Otherwise the amount would leave the limit's window soon after a late settlement.
		if counted := e.refundSpending(record); counted != nil {
			counted.amounts[0] += record.amount
		}
	}
	e.overlay.addDelta(payerIndex, -record.amount)
	e.overlay.countEntry(payerIndex)
}

// credit is the payee's side of a later settlement.
type credit struct {
	balanceIndex uint32
	amount       uint64
}

func (e *Execution) describeCredit(record *openRecord) credit {
	return credit{balanceIndex: e.state.registry.getBalanceIndex(record.payee), amount: record.amount}
}

func (e *Execution) creditPayee(c credit) {
	e.overlay.addDelta(c.balanceIndex, c.amount)
	e.overlay.countEntry(c.balanceIndex)
	e.markCredited(c.balanceIndex)
}

// refundSpending subtracts the amount of record from the spending that has counted it, and returns that spending or nil.
func (e *Execution) refundSpending(record *openRecord) *spending {
	age := countHours(e.blockTime) - (countHours(record.deadline.Time()) - uint64(record.hourCount))
	if record.keyPrefix == 0 || age >= spendingHours {
		return nil
	}
	member := &e.state.registry.Members[record.payer.getMemberIndex()]
	for _, key := range slices.Concat(member.PaymentKeys, member.removedKeys) {
		if getKeyPrefix(&key) == record.keyPrefix && e.state.registry.spending.keys[key] != nil {
			counted := e.editKeySpending(&key)
			counted.amounts[age] -= min(counted.amounts[age], record.amount)
			return counted
		}
	}
	return nil
}

// executeResolution executes an accept, a reject or a cancel. a may be nil.
func (e *Execution) executeResolution(item *extendedItem, a *allowance) types.Outcome {
	slot, isOpen := e.state.open.findSlot(new(types.NewIDDigest(item.raw.ToMember, item.raw.Memo())))
	if !isOpen {
		return types.OutcomeUnknownPayment
	}
	record := e.view.readRecord(slot)
	if e.isExpired(record.deadline) || e.isEndedBySuspension(record.payer.getMemberIndex()) {
		// The bound on a block's timeouts has left it for a later block.
		return types.OutcomeUnknownPayment
	}
	kind, party, outcome := types.ItemHold, record.payee, types.OutcomeSettled
	switch item.kind {
	case types.ItemReject:
		outcome = types.OutcomeRejectedByPayee
	case types.ItemCancel:
		kind, party, outcome = types.ItemQueued, record.payer, types.OutcomeCanceled
	}
	switch {
	case record.kind != kind:
		return types.OutcomeNotAuthorized
	case party.getMemberIndex() != item.from.getMemberIndex():
		return types.OutcomeNotAuthorized
	case !item.mayActFor(party.getNumber()):
		return types.OutcomeKeyLimitExceeded
	}
	e.closePayment(&record, types.LaterOutcome{Outcome: outcome, ReasonCode: item.raw.Terms.ReasonCode})
	if a.updateRemaining(); outcome == types.OutcomeSettled {
		// The entry follows those of all items, so no item may spend this amount.
		e.acceptedCredits = append(e.acceptedCredits, e.describeCredit(&record))
	}
	return types.OutcomeSettled
}

// closeExpiredPayments times out the payments with the earliest deadlines before the block's time, and then those
// of suspended payers.
func (e *Execution) closeExpiredPayments() {
	remainingCount := e.rules.MaxTimeoutsPerBlock
	closeEntry := func(entry indexEntry) {
		e.closePayment(new(e.view.readRecord(entry.slot)), types.LaterOutcome{Outcome: types.OutcomeTimedOut})
		remainingCount--
	}
	for remainingCount > 0 {
		first, exists := e.state.open.trees[byDeadline].Min()
		if !exists || !e.isExpired(types.Deadline(first.high)) {
			break
		}
		closeEntry(first)
	}
	for memberIndex := range uint32(len(e.state.open.usage)) {
		for remainingCount > 0 && e.state.open.usage[memberIndex].openCount > 0 && e.isEndedBySuspension(memberIndex) {
			usage, kind := e.state.open.usage[memberIndex], types.ItemHold
			if usage.openCount == usage.queuedCount {
				kind = types.ItemQueued
			}
			first, _ := e.state.open.findFirst(byPayer, newListStart(kind, newAccountKey(memberIndex, 0)))
			closeEntry(first)
		}
	}
}

// finishOpenPayments settles what the block's items have made possible, and appends the leaves of all later outcomes.
func (e *Execution) finishOpenPayments() {
	for _, accepted := range e.acceptedCredits {
		e.creditPayee(accepted)
	}
	if e.state.open.trees[queueAccounts].Len() > 0 {
		e.markQueuedPayees()
		if !e.lacksStake {
			e.releaseQueues()
			e.resolveGridlock()
		}
	}
	for position := range e.results.Later {
		e.leaves = append(e.leaves, e.results.Later[position].HashOutcome())
	}
	e.flushLeaves()
}

// listLeafDigests returns Result.IDs.
func (e *Execution) listLeafDigests() []types.IDDigest {
	digests := slices.Grow(slices.Clip(e.overlay.ids), len(e.results.Later))
	for position := range e.results.Later {
		digests = append(digests, e.results.Later[position].Digest.DeriveLaterDigest())
	}
	return digests
}
