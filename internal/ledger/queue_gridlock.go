package ledger

import (
	"slices"

	"marlowe.example/marrow/internal/base/assert"
	"marlowe.example/marrow/internal/ledger/gridlock"
	"marlowe.example/marrow/types"
)

// queuePrefix is the start of one account's queue.
type queuePrefix struct {
	account accountKey
	slots   []uint32
}

// resolveGridlock settles at once the largest set of queued payments that the balances and those payments cover.
// It considers a bounded prefix of each queue. Any prefixes give a valid result, so the bound costs only liquidity.
func (e *Execution) resolveGridlock() {
	registry, prefixes := e.state.registry, e.selectPrefixes()
	positions := make(map[accountKey]uint32, len(prefixes))
	for position, prefix := range prefixes {
		positions[prefix.account] = uint32(position + 1)
	}
	// The account at position 0 stands for all payees without a prefix.
	accounts := make([]gridlock.Account, len(prefixes)+1)
	payments := make([]gridlock.Payment, 0, min(e.rules.MaxGridlockPayments, e.state.open.countRecords()))
	for position, prefix := range prefixes {
		start := len(payments)
		for _, slot := range prefix.slots {
			record := e.view.readRecord(slot)
			if e.isExpired(record.deadline) {
				break
			}
			payments = append(payments, gridlock.Payment{Payee: positions[record.payee], Amount: record.amount})
		}
		accounts[position+1] = gridlock.Account{Balance: e.view.getValue(registry.getBalanceIndex(prefix.account)), Queue: payments[start:]}
	}
	var changedIndexes []uint32
	for position, settledCount := range gridlock.Resolve(accounts)[1:] {
		for _, slot := range prefixes[position].slots[:settledCount] {
			record := e.view.readRecord(slot)
			e.settleQueuedPayment(&record, true)
			changedIndexes = append(changedIndexes, registry.getBalanceIndex(record.payer), registry.getBalanceIndex(record.payee))
		}
	}
	for _, index := range changedIndexes {
		assert.That(e.view.getValue(index) <= e.ledger.supply, "gridlock resolution in block %d overdraws balance %d", e.state.height, index)
		e.markCredited(index)
	}
}

// selectPrefixes divides Rules.MaxGridlockPayments among the members that have queues and are not suspended.
func (e *Execution) selectPrefixes() (prefixes []queuePrefix) {
	x := e.state.open
	demands := make([]int, len(x.usage))
	for memberIndex, usage := range x.usage {
		if usage.queuedCount > 0 && !e.state.registry.Members[memberIndex].IsSuspended {
			demands[memberIndex] = int(usage.queuedCount)
		}
	}
	share, firstRank := computeEqualShare(demands, e.rules.MaxGridlockPayments), 0
	slots := make([]uint32, 0, min(e.rules.MaxGridlockPayments, x.countRecords()))
	for memberIndex, demand := range demands {
		queueCount := int(x.usage[memberIndex].queueCount)
		// A member whose payments exceed its share divides it among its queues. If there are more queues than that, they take turns.
		selectedCount, maxLength, firstOffset := min(queueCount, demand, share), demand, 0
		if demand > share {
			maxLength, firstOffset = share/selectedCount, int(e.state.height*uint64(selectedCount)%uint64(queueCount))
		}
		for offset := range selectedCount {
			entry, _ := x.trees[queueAccounts].GetAt(firstRank + (firstOffset+offset)%queueCount)
			start := len(slots)
			slots = x.appendQueueSlots(slots, accountKey(entry.high), maxLength)
			prefixes = append(prefixes, queuePrefix{account: accountKey(entry.high), slots: slots[start:]})
		}
		firstRank += queueCount
	}
	return prefixes
}

// appendQueueSlots appends the slots of the first maxLength payments in the queue of account.
func (x *openIndex) appendQueueSlots(slots []uint32, account accountKey, maxLength int) []uint32 {
	start, end := newListStart(types.ItemQueued, account), len(slots)+maxLength
	x.trees[byPayer].Ascend(start, func(entry indexEntry) bool {
		if entry.isInList(start) {
			slots = append(slots, entry.slot)
		}
		return entry.isInList(start) && len(slots) < end
	})
	return slots
}

// computeEqualShare returns the largest share, up to capacity, for which the demands that are cut to it sum to at most capacity.
func computeEqualShare(demands []int, capacity int) int {
	remaining := capacity
	for position, demand := range slices.Sorted(slices.Values(demands)) {
		if share := remaining / (len(demands) - position); demand > share {
			return share
		}
		remaining -= demand
	}
	return capacity
}
