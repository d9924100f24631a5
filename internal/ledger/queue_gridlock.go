package ledger

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"marlowe.example/marrow/internal/base/assert"
	"marlowe.example/marrow/internal/base/cacheline"
	"marlowe.example/marrow/internal/format/stateproof"
	"marlowe.example/marrow/internal/ledger/gridlock"
	"marlowe.example/marrow/types"
)

const (
	// prefetchPrefixes is the number of prefixes whose cache misses are overlapped.
	prefetchPrefixes = 16
	// maxScannedEntries is the number of a queue's further payments from which a search for the next queue is faster than a scan.
	maxScannedEntries = 2 * treeDegree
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
	// Queued amounts are not backed by the supply. This bound keeps a balance plus all credits of the group within 64 bits.
	maxAmount := (math.MaxUint64 - e.ledger.supply) / uint64(e.rules.MaxGridlockPayments)
	var addresses cacheline.Addresses
	for position, prefix := range prefixes {
		if position%prefetchPrefixes == 0 {
			addresses = e.prefetchPrefixes(addresses, prefixes[position:min(position+prefetchPrefixes, len(prefixes))])
		}
		// A payment to its own account is debited like any other. Its credit covers only the payments behind it.
		start, ownCredit := len(payments), uint64(0)
		for _, slot := range prefix.slots {
			record := e.view.readRecord(slot)
			if e.isExpired(record.deadline) || record.amount > maxAmount {
				break
			}
			payment := gridlock.Payment{Payee: positions[record.payee], Amount: record.amount, Covered: min(record.amount, ownCredit)}
			if ownCredit -= payment.Covered; record.payee == record.payer && e.rules.RequiresFundsForOwnAccount {
				payment.Payee, ownCredit = 0, ownCredit+record.amount
			}
			payments = append(payments, payment)
		}
		accounts[position+1] = gridlock.Account{Balance: e.view.getValue(registry.getBalanceIndex(prefix.account)), Queue: payments[start:]}
	}
	var payerIndexes []uint32
	for position, settledCount := range gridlock.Resolve(accounts)[1:] {
		for _, slot := range prefixes[position].slots[:settledCount] {
			record := e.view.readRecord(slot)
			e.settleQueuedPayment(&record, true)
			payerIndexes = append(payerIndexes, registry.getBalanceIndex(record.payer))
		}
	}
	for _, index := range payerIndexes {
		assert.That(e.view.getValue(index) <= e.ledger.supply, "gridlock resolution in block %d overdraws balance %d", e.state.height, index)
	}
}

// prefetchPrefixes loads the balances and records of prefixes, and returns the buffer addresses.
func (e *Execution) prefetchPrefixes(addresses cacheline.Addresses, prefixes []queuePrefix) cacheline.Addresses {
	for _, prefix := range prefixes {
		addresses = e.view.appendAddresses(addresses, e.state.registry.getBalanceIndex(prefix.account))
		for _, slot := range prefix.slots {
			index := getRecordIndex(slot)
			addresses = cacheline.Append(e.view.appendAddresses(addresses, index), e.view.table.locateBalance(index+stateproof.ValuesPerRecord-1))
		}
	}
	return addresses.Prefetch()
}

// selectPrefixes divides Rules.MaxGridlockPayments among the members that have queues and are not suspended.
func (e *Execution) selectPrefixes() []queuePrefix {
	x := e.state.open
	demands := make([]int, len(x.usage))
	for memberIndex, usage := range x.usage {
		if usage.queuedCount > 0 && !e.state.registry.Members[memberIndex].IsSuspended {
			demands[memberIndex] = int(usage.queuedCount)
		}
	}
	share, firstRank, hasTurns := computeEqualShare(demands, e.rules.MaxGridlockPayments), 0, false
	for memberIndex, demand := range demands {
		hasTurns = hasTurns || min(demand, int(x.usage[memberIndex].queueCount)) > share
	}
	// The turns of a payer and its payee may never coincide, so half of the bound is left for the payees' queues.
	addsPayees := hasTurns && e.rules.MaxGridlockChainLength > 0
	if addsPayees {
		share = max(computeEqualShare(demands, e.rules.MaxGridlockPayments/2), 1)
	}
	selection := prefixSelection{slots: make([]uint32, 0, min(e.rules.MaxGridlockPayments, x.countRecords()))}
	for memberIndex, demand := range demands {
		queueCount := int(x.usage[memberIndex].queueCount)
		// A member whose payments exceed its share divides it among its queues. If there are more queues than that, they take turns.
		selectedCount, maxLength, firstOffset := min(queueCount, demand, share), demand, 0
		if demand > share {
			maxLength, firstOffset = share/selectedCount, int(e.state.height*uint64(selectedCount)%uint64(queueCount))
		}
		wrappedCount := max(firstOffset+selectedCount-queueCount, 0)
		selection.addQueues(x, firstRank, wrappedCount, maxLength)
		selection.addQueues(x, firstRank+firstOffset, selectedCount-wrappedCount, maxLength)
		firstRank += queueCount
	}
	if addsPayees {
		e.addPayeeHeads(&selection)
	}
	return selection.prefixes
}

// addPayeeHeads follows the first payment of each prefix from payee to payee, and adds the heads of their queues
// up to Rules.MaxGridlockPayments.
func (e *Execution) addPayeeHeads(s *prefixSelection) {
	prefixCount := uint64(len(s.prefixes))
	isSelected := make(map[accountKey]bool, cap(s.slots))
	for _, prefix := range s.prefixes {
		isSelected[prefix.account] = true
	}
	// The capacity may not suffice for all chains. Fibonacci hashing gives a start that has no period in common with the turns.
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	firstPosition, _ := bits.Mul64(e.state.height*fibonacciMultiplier, prefixCount)
	for offset := range prefixCount {
		slot := s.prefixes[(firstPosition+offset)%prefixCount].slots[0]
		for range min(e.rules.MaxGridlockChainLength, e.rules.MaxGridlockPayments-len(s.slots)) {
			payee := e.view.readRecord(slot).payee
			if isSelected[payee] || e.state.registry.Members[payee.getMemberIndex()].IsSuspended {
				break
			}
			head, hasQueue := e.state.open.findHead(payee)
			if !hasQueue {
				break
			}
			slot, isSelected[payee], s.slots = head.slot, true, append(s.slots, head.slot)
			s.prefixes = append(s.prefixes, queuePrefix{account: payee, slots: s.slots[len(s.slots)-1:]})
		}
	}
	slices.SortFunc(s.prefixes, func(left, right queuePrefix) int { return cmp.Compare(left.account, right.account) })
}

// prefixSelection has prefixes by ascending account. Their slots are parts of slots, which never grows beyond its capacity.
type prefixSelection struct {
	prefixes []queuePrefix
	slots    []uint32
}

// addQueues adds the first maxLength payments of each of queueCount queues, from that at firstRank in queueAccounts on.
func (s *prefixSelection) addQueues(x *openIndex, firstRank, queueCount, maxLength int) {
	first, _ := x.trees[queueAccounts].GetAt(firstRank)
	account, endCount := accountKey(first.high), len(s.prefixes)+queueCount
	for ; len(s.prefixes) < endCount; account++ {
		scannedCount := 0
		x.trees[byPayer].Ascend(newListStart(types.ItemQueued, account), func(entry indexEntry) bool {
			if scannedCount == 0 || entry.getAccount() != account {
				if len(s.prefixes) == endCount {
					return false
				}
				account, scannedCount = entry.getAccount(), 0
				s.prefixes = append(s.prefixes, queuePrefix{account: account})
			}
			if scannedCount++; scannedCount <= maxLength {
				s.slots = append(s.slots, entry.slot)
				s.prefixes[len(s.prefixes)-1].slots = s.slots[len(s.slots)-scannedCount:]
			}
			return scannedCount < maxLength+maxScannedEntries
		})
	}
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
