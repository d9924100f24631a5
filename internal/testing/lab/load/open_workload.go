package load

import (
	"time"

	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

const (
	// A queued payment has 5 to 80% of an account's initial balance, so that few payments exhaust an account.
	minQueuedPercent, maxQueuedPercent = 5, 80
	// Each payment of a cycle has cyclePercent of the initial balance, which few accounts can pay alone.
	cyclePercent   = 300
	maxCycleLength = 4
	// A cycle can have a priority above the priorityCount that other payments have.
	priorityCount = 3
	// queueHoldRatio of the payments between queue accounts are holds, if the profile has any.
	queueHoldRatio = 0.1
)

// payeeBehavior is what the payee does once its event stream has delivered a hold.
type payeeBehavior uint8

const (
	behaviorAccept payeeBehavior = iota
	behaviorReject
	behaviorSilence
	// The races follow. The first two send both answers at once, to different nodes.
	behaviorAcceptAndReject
	behaviorAcceptTwice
	// behaviorAcceptAtDeadline answers within a slot of the deadline, before or after it.
	behaviorAcceptAtDeadline
	// behaviorAcceptAfterPayer first lets the payer try to accept and to cancel the hold.
	behaviorAcceptAfterPayer
	behaviorCount
)

// payeePlan applies to all holds of one transaction.
type payeePlan struct {
	behavior payeeBehavior
	// deadlineOffset is the time from the deadline to the answer of behaviorAcceptAtDeadline.
	deadlineOffset time.Duration
}

// delayedTransaction is sent delay after the scheduled time of its tick.
type delayedTransaction struct {
	*transaction
	delay time.Duration
}

// drawDuration returns 0 to limit.
func (w *workload) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit) + 1))
}

// convertToHolds makes each transfer of t a hold, and draws its payee's plan.
func (w *workload) convertToHolds(t *transaction) {
	for index := range t.Transfers {
		transfer := &t.Transfers[index]
		transfer.Kind, transfer.Deadline = types.ItemHold, types.NewDeadline(w.scheduled.Add(w.profile.HoldDuration.Duration))
		// So one shard reads a member's events, at that member's node.
		transfer.To = w.accounts.getAccount(w.mapToPayer(uint32(w.accounts.getIndex(transfer.To))))
	}
	t.plan = new(payeePlan)
	switch draw := w.random.Float64(); {
	case draw < w.profile.RejectRatio:
		t.plan.behavior = behaviorReject
	case draw < w.profile.RejectRatio+w.profile.SilenceRatio:
		t.plan.behavior = behaviorSilence
	case draw < w.profile.RejectRatio+w.profile.SilenceRatio+w.profile.RaceRatio:
		t.plan.behavior = behaviorAcceptAndReject + payeeBehavior(w.random.IntN(int(behaviorCount-behaviorAcceptAndReject)))
		t.plan.deadlineOffset = w.drawDuration(2*w.accounts.slot) - w.accounts.slot
	}
}

// drawQueueAccounts returns count different ones of the Profile.QueueAccountCount accounts that have queues, or all of them.
// They are the last accounts of the paying members.
func (w *workload) drawQueueAccounts(count int) (accounts []types.Account) {
	accountCount, memberCount := int(w.accounts.shard.AccountCount), len(w.payingMembers)
	if memberCount == 0 {
		memberCount = len(w.accounts.members)
	}
	ranks := w.random.Perm(min(w.profile.QueueAccountCount, memberCount*accountCount))
	for _, rank := range ranks[:min(count, len(ranks))] {
		index := rank%memberCount*accountCount + accountCount - 1 - rank/memberCount
		accounts = append(accounts, w.accounts.getAccount(w.mapToPayer(uint32(index))))
	}
	return accounts
}

// newLargePayment returns a plain transfer of percent of the initial balance.
func (w *workload) newLargePayment(from, to types.Account, percent uint64) *transaction {
	amount := max(1, w.accounts.members[0].OtherBalance/100*percent)
	return w.newTransaction(record.KindLargePayment, types.Transfer{ID: w.ids.drawID(), From: from, To: to, Amount: amount})
}

func (w *workload) convertToQueued(t *transaction, priority int) {
	t.Transfers[0].Kind = types.ItemQueued
	t.Transfers[0].Terms = types.Terms{Deadline: types.NewDeadline(w.scheduled.Add(w.profile.QueueDuration.Duration)), Priority: uint8(priority)}
}

// drawQueueTraffic returns a cycle, a hold or a queued payment between queue accounts. It adds a cancel to w.delayed.
func (w *workload) drawQueueTraffic() []*transaction {
	if w.drawChance(w.profile.CycleRatio) {
		return w.drawCycle()
	}
	accounts, percent := w.drawQueueAccounts(3), minQueuedPercent+w.random.Uint64N(maxQueuedPercent-minQueuedPercent+1)
	payment := w.newLargePayment(accounts[0], accounts[1%len(accounts)], percent)
	if w.profile.HoldRatio > 0 && w.drawChance(queueHoldRatio) {
		w.convertToHolds(payment)
		return []*transaction{payment}
	}
	w.convertToQueued(payment, w.random.IntN(priorityCount))
	isRace := w.drawChance(w.profile.RaceRatio)
	if !isRace && !w.drawChance(w.profile.CancelRatio) {
		return []*transaction{payment}
	}
	delay := w.drawDuration(w.profile.QueueDuration.Duration)
	if isRace {
		// The funds arrive up to a slot before the cancel, so in the same block or in the one before.
		w.delayed = append(w.delayed, delayedTransaction{w.newLargePayment(accounts[len(accounts)-1], accounts[0], percent), delay})
		delay += w.drawDuration(w.accounts.slot)
	}
	cancel := w.newTransaction(record.KindResolution, types.NewCancel(payment.Member, payment.Transfers[0].ID, 1))
	w.delayed = append(w.delayed, delayedTransaction{cancel, delay})
	return []*transaction{payment}
}

func (w *workload) drawCycle() (payments []*transaction) {
	accounts, priority := w.drawQueueAccounts(2+w.random.IntN(maxCycleLength-1)), w.random.IntN(priorityCount+1)
	for index, from := range accounts {
		payments = append(payments, w.newLargePayment(from, accounts[(index+1)%len(accounts)], cyclePercent))
		w.convertToQueued(payments[index], priority)
	}
	return payments
}
