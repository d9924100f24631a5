package client

import (
	"context"
	"sync"
	"time"
)

const (
	// From the second false alarm on, each doubles the probes' timeout, up to maxProbeTimeout.
	maxProbeTimeout = 8 * probeTimeout
	// falseAlarmLifetime after the last one, the timeout is probeTimeout again.
	falseAlarmLifetime = 30 * time.Second
)

// falseAlarms counts the nodes that answered right after the client had abandoned them as silent. The client's own backlog
// had then delayed the probe, and it repeats all of that at the next node. See journal/client-abandoned-its-backlog.md.
type falseAlarms struct {
	mutex  sync.Mutex
	count  int
	lastAt time.Time
}

func (a *falseAlarms) getProbeTimeout() time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if time.Since(a.lastAt) > falseAlarmLifetime {
		a.count = 0
	}
	return probeTimeout << max(a.count-1, 0)
}

// recordAlarm counts only once the alarms of concurrent probes, which have the same timeout.
func (a *falseAlarms) recordAlarm(timeout time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.lastAt = time.Now(); timeout == probeTimeout<<max(a.count-1, 0) && timeout < maxProbeTimeout {
		a.count++
	}
}

// verifySilence runs after a probe with timeout has found node silent.
func (c *nodePool) verifySilence(node *endpoint, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	if _, err := c.fetchStatus(ctx, node); err == nil {
		c.falseAlarms.recordAlarm(timeout)
	}
}
