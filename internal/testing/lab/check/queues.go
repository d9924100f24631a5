package check

import (
	"maps"
	"slices"

	"marlowe.example/marrow/types"
)

func (r *replay) enqueuePayment(payment *openPayment) {
	queue := r.queues[payment.From]
	index := slices.IndexFunc(queue, func(other *openPayment) bool { return other.Priority < payment.Priority })
	if index < 0 {
		index = len(queue)
	}
	r.queues[payment.From] = slices.Insert(queue, index, payment)
}

// checkGridlock runs after a block's releases. It requires that none is left, and sets expectedGroupSize.
// It skips what the bounds on the block's work may have postponed.
func (r *replay) checkGridlock() {
	if r.expectedGroupSize = -1; r.closedCount >= maxReleases {
		return
	}
	queues, paymentCount := maps.Clone(r.queues), 0
	for account, queue := range queues {
		if r.shard.isSuspended(account.Member, r.height) {
			delete(queues, account)
		} else if paymentCount += len(queue); queue[0].Amount <= r.getAvailable(account) {
			r.openPayments.addViolation("%s stays queued, although it is first and has funds", formatID(&queue[0].Transfer))
		}
	}
	// The other shards' queues share the bound, and may be longer.
	if paymentCount*(2*r.shard.Shard.Count-1) <= maxGridlockPayments {
		r.expectedGroupSize = r.countSettleable(queues)
	}
}

// countSettleable returns the size of the largest prefixes of queues that leave no account negative. It shortens queues to those.
func (r *replay) countSettleable(queues map[types.Account][]*openPayment) (count int) {
	// requiredFunds has what each prefix of a queue needs, by its length. The load's amounts sum to far less than 2^63.
	funds, requiredFunds := map[types.Account]int64{}, map[types.Account][]int64{}
	for account, queue := range queues {
		funds[account] += int64(r.getAvailable(account))
		required, paidAmount := []int64{0}, int64(0)
		for index, payment := range queue {
			required = append(required, max(required[index], paidAmount+int64(payment.Amount)))
			paidAmount += r.getGroupCredit(payment)
			funds[payment.To] += r.getGroupCredit(payment)
		}
		requiredFunds[account] = required
		count += len(queue)
	}
	for previousCount := -1; count != previousCount; {
		previousCount = count
		for account, queue := range queues {
			for ; len(queue) > 0 && funds[account] < requiredFunds[account][len(queue)]; queue, count = queue[:len(queue)-1], count-1 {
				last := queue[len(queue)-1]
				funds[last.To] -= r.getGroupCredit(last)
			}
			queues[account] = queue
		}
	}
	return count
}

// getGroupCredit returns what payment adds to its payee's funds in a group. From protocol version 6, it cannot cover itself.
func (r *replay) getGroupCredit(payment *openPayment) int64 {
	if r.version >= 6 && payment.From == payment.To {
		return 0
	}
	return int64(payment.Amount)
}

// applyGroup applies the entries of gridlock resolution at once: all credits, and then all debits.
func (r *replay) applyGroup() {
	for _, entry := range r.group {
		r.creditPayee(entry)
	}
	for _, entry := range r.group {
		r.debitPayer(entry)
	}
}

// checkGroupSize follows checkGridlock. A group without an overdraft that has the largest size is the only such group.
func (r *replay) checkGroupSize() {
	ownCount := 0
	for _, entry := range r.group {
		if r.shard.Shard.OwnsAccount(entry.From) {
			ownCount++
		}
	}
	if ownCount < r.expectedGroupSize {
		r.openPayments.addViolation("gridlock resolution settles %d payments in block %d, expected %d", ownCount, r.height, r.expectedGroupSize)
	}
}
