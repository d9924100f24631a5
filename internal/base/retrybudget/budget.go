// Package retrybudget limits retries to a fraction of the successful work, plus a floor.
package retrybudget

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// Config has the limits of a Budget. The caller chooses the unit of cost.
type Config struct {
	// Burst is the cost that passes at once, and FloorPerSecond what passes without any success.
	Burst, FloorPerSecond float64
	// A success after RecoveryPeriod without a success ends an outage, and one after
	// RecoveryPeriod without a call of Wait ends an overload. Both release all waiters.
	RecoveryPeriod time.Duration
	// Above MaxWaiters, the oldest waiter passes for free. 0 is unlimited.
	MaxWaiters int
}

// Budget is a token bucket with a FIFO queue, which successes refill. It is safe for concurrent use.
type Budget struct {
	config Config

	mutex                             sync.Mutex
	balance                           float64
	refilledAt, waitedAt, succeededAt time.Time
	// waiters holds *waiter values.
	waiters list.List
	timer   *time.Timer
}

type waiter struct {
	cost     float64
	released chan struct{}
}

// New returns a full budget. config.Burst and config.FloorPerSecond must be positive.
func New(config Config) *Budget {
	now := time.Now()
	b := &Budget{config: config, balance: config.Burst, refilledAt: now, succeededAt: now}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.timer = time.AfterFunc(0, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.releaseWaiters()
	})
	return b
}

// Wait returns once the budget covers cost, or ctx has ended.
func (b *Budget) Wait(ctx context.Context, cost float64) {
	released := make(chan struct{})
	b.mutex.Lock()
	b.waitedAt = time.Now()
	element := b.waiters.PushBack(&waiter{cost: cost, released: released})
	b.releaseWaiters()
	b.mutex.Unlock()
	select {
	case <-released:
	case <-ctx.Done():
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.waiters.Remove(element)
	}
}

// Charge deducts cost without waiting. It takes the balance no lower than -config.Burst.
func (b *Budget) Charge(cost float64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.waitedAt = time.Now()
	b.releaseWaiters()
	b.balance = max(b.balance-cost, min(b.balance, -b.config.Burst))
}

// RecordSuccess adds credit to the budget.
func (b *Budget) RecordSuccess(credit float64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	if max(now.Sub(b.succeededAt), now.Sub(b.waitedAt)) >= b.config.RecoveryPeriod {
		for b.balance = b.config.Burst; b.waiters.Len() > 0; {
			b.releaseOldest()
		}
	}
	b.balance, b.succeededAt = b.balance+credit, now
	b.releaseWaiters()
}

func (b *Budget) releaseWaiters() {
	now := time.Now()
	b.balance += now.Sub(b.refilledAt).Seconds() * b.config.FloorPerSecond
	b.balance, b.refilledAt = min(b.balance, b.config.Burst), now
	for b.waiters.Len() > 0 && b.balance > 0 {
		b.balance -= b.releaseOldest()
	}
	if b.config.MaxWaiters > 0 && b.waiters.Len() > b.config.MaxWaiters {
		b.releaseOldest()
	}
	if b.waiters.Len() > 0 {
		b.timer.Reset(time.Duration((1 - b.balance) / b.config.FloorPerSecond * float64(time.Second)))
	}
}

func (b *Budget) releaseOldest() (cost float64) {
	oldest := b.waiters.Remove(b.waiters.Front()).(*waiter)
	close(oldest.released)
	return oldest.cost
}
