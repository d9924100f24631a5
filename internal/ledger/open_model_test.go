package ledger_test

import (
	"cmp"
	"slices"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// modelPayment is an open payment of an openModel.
type modelPayment struct {
	types.Transfer
	firstHeight uint64
	firstIndex  uint32
	isOverdue   bool
}

// modelOutcome is the part of a types.LaterOutcome that an openModel predicts.
type modelOutcome struct {
	digest      types.IDDigest
	firstHeight uint64
	firstIndex  uint32
	outcome     types.Outcome
	reason      types.ReasonCode
	isGrouped   bool
}

// openModel is a plain reference for holds and queues. It has one list of payments in order of arrival, and
// searches it for every question. It has all bounds except Rules.MaxGridlockPayments.
type openModel struct {
	genesis *types.Genesis
	// balances include the reserved amounts.
	balances    balanceMap
	payments    []*modelPayment
	usedIDs     map[types.IDDigest]bool
	eventCounts map[string]uint64

	// The remaining fields belong to the current block.
	height   uint64
	now      types.Deadline
	later    []modelOutcome
	accepted balanceMap
}

func newOpenModel(genesis *types.Genesis) *openModel {
	return &openModel{genesis: genesis, balances: listGenesisBalances(genesis), usedIDs: map[types.IDDigest]bool{}, eventCounts: map[string]uint64{}}
}

func (m *openModel) selectPayments(isSelected func(*modelPayment) bool) []*modelPayment {
	return slices.DeleteFunc(slices.Clone(m.payments), func(p *modelPayment) bool { return !isSelected(p) })
}

func (m *openModel) sumReserved(account types.Account) (sum uint64) {
	for _, p := range m.selectPayments(func(p *modelPayment) bool { return p.Kind == types.ItemHold && p.From == account }) {
		sum += p.Amount
	}
	return sum
}

func (m *openModel) getAvailable(account types.Account) uint64 {
	return m.balances[account] - m.sumReserved(account)
}

func (m *openModel) listQueue(account types.Account) []*modelPayment {
	queue := m.selectPayments(func(p *modelPayment) bool { return p.Kind == types.ItemQueued && p.From == account })
	slices.SortStableFunc(queue, func(left, right *modelPayment) int { return cmp.Compare(right.Priority, left.Priority) })
	return queue
}

func (m *openModel) countEvent(transfer *types.Transfer) {
	m.eventCounts[transfer.From.Member]++
	m.eventCounts[transfer.To.Member]++
}

// closePayment credits a settled payment to credits.
func (m *openModel) closePayment(p *modelPayment, result modelOutcome, credits balanceMap) {
	result.digest, result.firstHeight, result.firstIndex = types.NewIDDigest(p.From.Member, p.ID), p.firstHeight, p.firstIndex
	m.later, m.payments = append(m.later, result), m.selectPayments(func(other *modelPayment) bool { return other != p })
	if m.countEvent(&p.Transfer); result.outcome == settled {
		m.balances[p.From] -= p.Amount
		credits[p.To] += p.Amount
	}
}

// applyBlock returns the expected outcomes of the items, and the later ones.
func (m *openModel) applyBlock(block *types.Block) (outcomes []types.Outcome, later []modelOutcome) {
	m.height, m.now, m.later, m.accepted = block.Header.Height, types.NewDeadline(m.genesis.SlotEnd(block.Header.Slot)), nil, balanceMap{}
	overdue := m.selectPayments(func(p *modelPayment) bool { p.isOverdue = p.Deadline < m.now; return p.isOverdue })
	slices.SortStableFunc(overdue, func(left, right *modelPayment) int { return cmp.Compare(left.Deadline, right.Deadline) })
	for _, p := range overdue[:min(len(overdue), rules.MaxTimeoutsPerBlock)] {
		m.closePayment(p, modelOutcome{outcome: types.OutcomeTimedOut}, nil)
	}
	for rest := slices.Concat(block.Batches...); len(rest) > 0; {
		var raw types.RawTransaction
		raw, rest, _ = types.ParseRawTransaction(rest)
		for _, transfer := range raw.DecodeTransfers() {
			outcomes = append(outcomes, m.applyItem(transfer, uint32(len(outcomes))))
		}
	}
	for account, amount := range m.accepted {
		m.balances[account] += amount
	}
	m.releaseQueues()
	m.resolveGridlock()
	for _, reward := range block.Results.Rewards {
		m.balances[treasury] -= reward.Amount
		m.balances[reward.Account] += reward.Amount
	}
	return outcomes, m.later
}

func (m *openModel) applyItem(item types.Transfer, index uint32) types.Outcome {
	digest := types.NewIDDigest(item.From.Member, item.ID)
	if m.usedIDs[digest] {
		return duplicate
	}
	m.usedIDs[digest] = true
	_, hasFrom := m.balances[item.From]
	_, hasTo := m.balances[item.To]
	queue, isFunded := m.listQueue(item.From), m.getAvailable(item.From) >= item.Amount
	switch {
	case item.Kind.IsResolution():
		return m.applyResolution(item)
	case !hasFrom || !hasTo:
		return types.OutcomeUnknownAccount
	case item.Kind.IsMessage():
		m.countEvent(&item)
		return settled
	case item.Kind != 0 && item.Deadline < m.now:
		return types.OutcomeTimedOut
	case !isFunded && item.Kind != types.ItemQueued:
		return types.OutcomeInsufficientFunds
	case item.Kind == 0, item.Kind == types.ItemQueued && isFunded && (len(queue) == 0 || queue[0].Priority < item.Priority):
		m.balances[item.From] -= item.Amount
		m.balances[item.To] += item.Amount
		return settled
	case len(m.selectPayments(func(p *modelPayment) bool { return p.From.Member == item.From.Member })) >= rules.MaxMemberOpenPayments:
		return types.OutcomeLimitExceeded
	}
	m.countEvent(&item)
	m.payments = append(m.payments, &modelPayment{Transfer: item, firstHeight: m.height, firstIndex: index})
	return item.Kind.GetOpenOutcome()
}

func (m *openModel) applyResolution(item types.Transfer) types.Outcome {
	found := m.selectPayments(func(p *modelPayment) bool {
		return p.From.Member == item.To.Member && p.ID == item.Memo && !p.isOverdue
	})
	if len(found) == 0 {
		return types.OutcomeUnknownPayment
	}
	switch p, signer := found[0], item.From.Member; {
	case item.Kind == types.ItemAccept && p.Kind == types.ItemHold && signer == p.To.Member:
		m.closePayment(p, modelOutcome{outcome: settled}, m.accepted)
	case item.Kind == types.ItemReject && p.Kind == types.ItemHold && signer == p.To.Member:
		m.closePayment(p, modelOutcome{outcome: types.OutcomeRejectedByPayee, reason: item.ReasonCode}, nil)
	case item.Kind == types.ItemCancel && p.Kind == types.ItemQueued && signer == p.From.Member:
		m.closePayment(p, modelOutcome{outcome: types.OutcomeCanceled}, nil)
	default:
		return types.OutcomeNotAuthorized
	}
	return settled
}

// listAccounts returns those of the member at memberIndex in the registry, where the treasury is first and has no payments.
func (m *openModel) listAccounts(memberIndex int) (accounts []types.Account) {
	if memberIndex > 0 {
		for number := range m.genesis.Members[memberIndex-1].AccountCount {
			accounts = append(accounts, testnet.NewAccount(memberIndex-1, number))
		}
	}
	return accounts
}

func (m *openModel) releaseQueues() {
	memberCount, idleCount, releasedCount := len(m.genesis.Members)+1, 0, 0
	for turn := int(m.height); idleCount < memberCount && releasedCount < rules.MaxReleasesPerBlock; turn++ {
		idleCount++
		for _, account := range m.listAccounts(turn % memberCount) {
			if queue := m.listQueue(account); len(queue) > 0 && queue[0].Amount <= m.getAvailable(account) {
				result := modelOutcome{outcome: settled}
				if queue[0].isOverdue {
					result.outcome = types.OutcomeTimedOut
				}
				m.closePayment(queue[0], result, m.balances)
				idleCount, releasedCount = 0, releasedCount+1
				break
			}
		}
	}
}

// resolveGridlock starts with all payments, and removes the last one of an account in deficit until there is none.
func (m *openModel) resolveGridlock() {
	var selected []*modelPayment
	for memberIndex := range len(m.genesis.Members) + 1 {
		for _, account := range m.listAccounts(memberIndex) {
			queue := append(m.listQueue(account), &modelPayment{isOverdue: true})
			selected = append(selected, queue[:slices.IndexFunc(queue, func(p *modelPayment) bool { return p.isOverdue })]...)
		}
	}
	for index := len(selected) - 1; index >= 0; index-- {
		payer, isInDeficit := selected[index].From, false
		funds := m.balances[payer] - m.sumReserved(payer)
		for _, p := range selected {
			if p.To == payer && p.From != payer {
				funds += p.Amount
			}
		}
		for _, p := range selected {
			if isInDeficit = isInDeficit || (p.From == payer && p.Amount > funds); p.From == payer && p.To != payer {
				funds -= p.Amount
			}
		}
		if isInDeficit {
			selected = slices.Delete(selected, index, index+1)
			index = len(selected)
		}
	}
	for _, p := range selected {
		m.closePayment(p, modelOutcome{outcome: settled, isGrouped: true}, m.balances)
	}
}
