package check

import (
	"crypto/sha256"

	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

// matchLaterOutcome follows matchTransfer for the payment's item. The replay reports a second later outcome.
func (k *idChecker) matchLaterOutcome(later *includedTransfer) {
	if state := k.ids[getMemberID(&later.Transfer)]; state != nil && state.paid != nil {
		state.later = later
	}
}

// checkLostRace takes a resolution of the shard that found no open payment.
func (k *idChecker) checkLostRace(resolution *includedTransfer) {
	if k.openPayments.addCount("late_resolution_count", 1); resolution.code != codeUnknownPayment {
		k.openPayments.addViolation("the %v of ID %q of %s has outcome code %d at %v, but that payment is not open",
			resolution.Kind, resolution.Memo, resolution.To.Member, resolution.code, resolution.at)
	}
}

// checkFinalReceipt requires the later outcome of the final ledger.
func (k *idChecker) checkFinalReceipt(receipt *record.FinalReceipt) {
	state, outcome := k.ids[memberID{receipt.Member, receipt.ID}], &receipt.Outcome
	at, code := position{outcome.Height, outcome.Index}, getOutcomeCode(outcome)
	if state == nil || state.later == nil || state.later.at != at || state.later.code != code ||
		state.later.ReasonCode != receipt.ReasonCode || k.claims[at.height].hash != receipt.BlockHash {
		k.agreement.addViolation("lost receipt: the final ledger does not end ID %q of %s with outcome code %d at %v", receipt.ID, receipt.Member, code, at)
	}
	if state != nil {
		state.hasFinalReceipt = true
	}
}

// checkNotice requires that a payee learns of a hold once, and as it is in the final ledger.
func (k *idChecker) checkNotice(notice *record.Notice) {
	state := k.ids[getMemberID(&notice.Transfer)]
	switch {
	case state == nil || state.paid == nil || state.entryCode != codeReserved || state.entry.height != notice.Height || state.paid.Transfer != notice.Transfer:
		k.openPayments.addViolation("the payee's event for %s at height %d matches no hold of the final ledger", formatID(&notice.Transfer), notice.Height)
	case state.hasNotice:
		k.openPayments.addViolation("the payee's stream has repeated %s", formatID(&notice.Transfer))
	}
	if state != nil {
		state.hasNotice = true
	}
}

// checkDelivery requires a final receipt for each receipt of an open payment, and the payee's event for that of a hold.
func (k *idChecker) checkDelivery() {
	if k.shard.ExpectsOverload || k.shard.MaxAttempts > 0 {
		return // A first receipt can then arrive just before the load ends, or only for a repeat.
	}
	for _, state := range k.orderedIDs {
		if state.proven == nil || !isOpenCode(state.code) {
			continue
		}
		if !state.hasFinalReceipt {
			k.openPayments.addViolation("the payer got no final receipt for %s", formatID(&state.proven.Transfer))
		}
		if state.code == codeReserved && !state.hasNotice {
			k.openPayments.addViolation("the payee's stream has omitted %s", formatID(&state.proven.Transfer))
		}
	}
}

// hashLaterLeaf returns the leaf of the later outcome of the payment that has firstLeaf at first.
func hashLaterLeaf(code byte, reason types.ReasonCode, first position, firstLeaf types.Hash) types.Hash {
	const itemType = 0x8c
	return sha256.Sum256(layout{itemType, code}.addBytes(reason[:]...).addUint64(first.height).addUint32(first.index).addHashes(firstLeaf))
}
