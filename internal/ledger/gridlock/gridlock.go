// Package gridlock finds the queued payments that can settle at once, by the algorithm of Bech and Soramäki.
package gridlock

import "math/bits"

// Payment is a queued payment to the account at the index Payee.
type Payment struct {
	Payee  uint32
	Amount uint64
	// Covered is the part of Amount that is not debited, because the earlier payments of the queue cover it.
	Covered uint64
}

// Account has the available balance of an account, and its payments in the order in which they must settle.
type Account struct {
	Balance uint64
	Queue   []Payment
}

// position is a signed 128-bit balance, since queued amounts can exceed the supply.
type position struct{ high, low uint64 }

func (p *position) addAmount(amount uint64) {
	low, carry := bits.Add64(p.low, amount, 0)
	p.high, p.low = p.high+carry, low
}

func (p *position) subtractAmount(amount uint64) {
	low, borrow := bits.Sub64(p.low, amount, 0)
	p.high, p.low = p.high-borrow, low
}

func (p *position) isNegative() bool { return int64(p.high) < 0 }

// Resolve returns for each account how many payments at the start of its queue settle. Together they leave no
// balance negative, and no other such choice settles more for any account. So the result does not depend on
// the order of accounts. The time is linear in the number of accounts and payments.
func Resolve(accounts []Account) (settledCounts []int) {
	positions, settledCounts := make([]position, len(accounts)), make([]int, len(accounts))
	unchecked := make([]uint32, len(accounts))
	for index, account := range accounts {
		positions[index].addAmount(account.Balance)
		for _, payment := range account.Queue {
			positions[index].subtractAmount(payment.Amount - payment.Covered)
			positions[payment.Payee].addAmount(payment.Amount)
		}
		settledCounts[index], unchecked[index] = len(account.Queue), uint32(index)
	}
	for len(unchecked) > 0 {
		payer := unchecked[len(unchecked)-1]
		unchecked = unchecked[:len(unchecked)-1]
		// An account without outgoing payments is never negative.
		for positions[payer].isNegative() {
			settledCounts[payer]--
			removed := accounts[payer].Queue[settledCounts[payer]]
			positions[payer].addAmount(removed.Amount - removed.Covered)
			payee := &positions[removed.Payee]
			wasNegative := payee.isNegative()
			if payee.subtractAmount(removed.Amount); payee.isNegative() && !wasNegative {
				unchecked = append(unchecked, removed.Payee)
			}
		}
	}
	return settledCounts
}
