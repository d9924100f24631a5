// Package ratelimit is the replica's rate limiter. It has no clock, and unlike
// golang.org/x/time/rate it can be charged after the work, for any cost.
package ratelimit

import "time"

// Budget implements the generic cell rate algorithm. A cost is the time that the
// permitted rate needs to pay for the work, and a burst is the debt that causes no
// delay. The zero value has no debt.
type Budget struct{ paidAt time.Duration }

// Charge adds cost to the debt.
func (b *Budget) Charge(now, cost time.Duration) { b.paidAt = max(b.paidAt, now) + cost }

// LimitDebt cancels the debt above maxDebt.
func (b *Budget) LimitDebt(now, maxDebt time.Duration) { b.paidAt = min(b.paidAt, now+maxDebt) }

// GetDelay returns the time until the debt is at most burst.
func (b Budget) GetDelay(now, burst time.Duration) time.Duration { return max(b.paidAt-now-burst, 0) }

// PerKey limits the events of each key. The zero value is ready to use. It keeps
// one Budget per key, so the set of keys must be bounded.
type PerKey[K comparable] struct{ budgets map[K]Budget }

// Allow counts an event of key, unless that exceeds a rate and a burst of maxCount
// events per interval. It reports whether it did.
func (p *PerKey[K]) Allow(key K, now time.Duration, maxCount int, interval time.Duration) bool {
	budget := p.budgets[key]
	if budget.Charge(now, interval/time.Duration(maxCount)); budget.GetDelay(now, interval) > 0 {
		return false
	}
	if p.budgets == nil {
		p.budgets = map[K]Budget{}
	}
	p.budgets[key] = budget
	return true
}
