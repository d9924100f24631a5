package app

import (
	"time"

	"golang.org/x/time/rate"

	"marlowe.example/marrow/internal/payment"
	"marlowe.example/marrow/internal/payment/run"
)

const AuditProgressInterval = 2 * time.Second

// NewThrottle returns a rate limiter whose first call is due after one interval.
func NewThrottle(interval time.Duration) *rate.Sometimes {
	throttle := &rate.Sometimes{Interval: interval}
	throttle.Do(func() {})
	return throttle
}

const PayProgressInterval = time.Second

// NewRun returns a run of file for member, whose lookups restart the timeout and print their progress.
func (a *App) NewRun(c *Connection, member string, file *payment.File) run.Run {
	progress := NewThrottle(PayProgressInterval)
	onLookup := func(finishedCount, totalCount int) {
		c.ResetTimeout()
		progress.Do(func() { a.PrintNote("Looking up outcomes: %d of %d rows", finishedCount, totalCount) })
	}
	config := run.Config{Client: c.Client, Genesis: c.Config.Genesis, Member: member, OnLookup: onLookup}
	return run.Run{Config: config, File: file}
}
