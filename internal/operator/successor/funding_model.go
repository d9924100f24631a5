package successor

import (
	"math/big"

	"marlowe.example/marrow/types"
)

// fundingModel settles repayments as "marrow genesis repay" does: those of each account in
// their order, and a return after its payment. Its indexes are those of transactions.
type fundingModel struct {
	transactions         [][]repaymentLine
	balances, shortfalls accountAmounts
	isSettled            []bool
	// queues has the unsettled transactions that debit each account.
	queues map[types.Account][]int
	// originals has the earlier transactions with a payment that a transaction returns, and returns is its inverse.
	originals, returns map[int][]int
	// candidates may have become funded.
	candidates []int
}

// addBlockingShortfalls adds to shortfalls what the repayments lack when each remaining one waits for another. It changes balances.
func addBlockingShortfalls(transactions [][]repaymentLine, balances, shortfalls accountAmounts) {
	m := &fundingModel{
		transactions: transactions, balances: balances, shortfalls: shortfalls, isSettled: make([]bool, len(transactions)),
		queues: map[types.Account][]int{}, originals: map[int][]int{}, returns: map[int][]int{},
	}
	m.linkReturns()
	for index, lines := range transactions {
		for _, line := range lines {
			m.queues[line.From] = append(m.queues[line.From], index)
		}
	}
	for account := range m.queues {
		m.addCandidate(account)
	}
	for firstIndex := range transactions {
		for len(m.candidates) > 0 {
			index := m.candidates[0]
			if m.candidates = m.candidates[1:]; m.isNext(index) && len(m.computeDeficits(index)) == 0 {
				m.settleTransaction(index)
			}
		}
		if m.isSettled[firstIndex] {
			continue
		}
		for account, deficit := range m.computeDeficits(firstIndex) {
			m.balances.addAmount(account, deficit)
			m.shortfalls.addAmount(account, deficit)
		}
		m.settleTransaction(firstIndex)
	}
}

func (m *fundingModel) linkReturns() {
	returnsByOriginal := map[[2]string][]int{}
	for index := len(m.transactions) - 1; index >= 0; index-- {
		for _, line := range m.transactions[index] {
			for _, returnIndex := range returnsByOriginal[[2]string{line.From.Member, line.ID}] {
				if returnIndex > index {
					m.originals[returnIndex], m.returns[index] = append(m.originals[returnIndex], index), append(m.returns[index], returnIndex)
				}
			}
			if originalID, isReturn := line.ParseReturn(); isReturn {
				key := [2]string{line.To.Member, originalID}
				returnsByOriginal[key] = append(returnsByOriginal[key], index)
			}
		}
	}
}

func (m *fundingModel) addCandidate(account types.Account) {
	if queue := m.queues[account]; len(queue) > 0 {
		m.candidates = append(m.candidates, queue[0])
	}
}

// isNext reports whether the transaction at index is unsettled, and waits for no other one.
func (m *fundingModel) isNext(index int) bool {
	for _, line := range m.transactions[index] {
		if m.isSettled[index] || m.queues[line.From][0] != index {
			return false
		}
	}
	for _, original := range m.originals[index] {
		if !m.isSettled[original] {
			return false
		}
	}
	return true
}

// computeDeficits returns the positive amounts that accounts lack for the transaction at index.
func (m *fundingModel) computeDeficits(index int) accountAmounts {
	debits, deficits := accountAmounts{}, accountAmounts{}
	for _, line := range m.transactions[index] {
		amount := new(big.Int).SetUint64(line.Amount)
		debits.addAmount(line.From, amount)
		deficit := new(big.Int).Sub(debits[line.From], m.balances[line.From])
		if previous := deficits[line.From]; deficit.Sign() > 0 && (previous == nil || deficit.Cmp(previous) > 0) {
			deficits[line.From] = deficit
		}
		debits.addAmount(line.To, amount.Neg(amount))
	}
	return deficits
}

func (m *fundingModel) settleTransaction(index int) {
	m.isSettled[index], m.candidates = true, append(m.candidates, m.returns[index]...)
	for _, line := range m.transactions[index] {
		m.balances.applyTransfer(&line.Transfer)
		m.queues[line.From] = m.queues[line.From][1:]
		m.addCandidate(line.From)
		m.addCandidate(line.To)
	}
}
