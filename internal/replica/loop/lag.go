package loop

import (
	"math"
	"time"
)

// lagMeter holds the highest recent sample of the lag.
type lagMeter struct{ peak, peakAt time.Duration }

// MonitorLag starts the samples of GetLag. A late timer alone would miss an overloaded host: its
// scheduler wakes an idle process promptly, and starves only a busy one, such as the leader.
// So countThreadsPerCore, unless nil, reports the host's runnable threads.
func (c *Context) MonitorLag(countThreadsPerCore func() float64) {
	values := &c.Tuning().Peers
	dueAt := c.Elapsed() + values.EstimateLifetime
	c.After(values.EstimateLifetime, func() {
		lag := c.Elapsed() - dueAt
		if countThreadsPerCore != nil {
			lag = max(lag, time.Duration((countThreadsPerCore()-1)*float64(values.LagPerThread)))
		}
		if lag = min(lag, values.MaxLoopLag); lag > c.GetLag() {
			c.lag = lagMeter{peak: lag, peakAt: c.Elapsed()}
		}
		c.MonitorLag(countThreadsPerCore)
	})
}

// GetLag returns how long events have recently waited for the loop or for a core. It rises with
// the first sample, which is sooner than any probe could show it, and halves in each slot.
func (c *Context) GetLag() time.Duration {
	return time.Duration(float64(c.lag.peak) * math.Exp2(float64(c.lag.peakAt-c.Elapsed())/float64(c.Slot)))
}

// IsLagging reports whether the lag alone amounts to congestion.
func (c *Context) IsLagging() bool { return c.GetLag() >= c.Tuning().Peers.CongestedQueueing }
