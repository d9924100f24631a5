package inject

import (
	"sync"
	"time"
)

// device is a disk, which serves one request at a time.
type device struct {
	mutex     sync.Mutex
	busyUntil time.Time
}

// occupyFor waits until the device has served the earlier requests and one of duration.
func (d *device) occupyFor(duration time.Duration) {
	if duration == 0 {
		return
	}
	d.mutex.Lock()
	delay := max(time.Until(d.busyUntil), 0) + duration
	d.busyUntil = time.Now().Add(delay)
	d.mutex.Unlock()
	time.Sleep(delay)
}

// ComputeDuration returns the time that amount takes at ratePerSecond. A zero rate is unlimited.
func ComputeDuration(amount int64, ratePerSecond float64) time.Duration {
	if ratePerSecond == 0 {
		return 0
	}
	return time.Duration(float64(amount) / ratePerSecond * float64(time.Second))
}
