//go:build linux || darwin

package process

import (
	"time"

	"golang.org/x/sys/unix"
)

var startTime, startUptime = time.Now(), readUptime()

func readUptime() time.Duration {
	var uptime unix.Timespec
	// It fails only for an unknown clock.
	_ = unix.ClockGettime(uptimeClock, &uptime)
	return time.Duration(uptime.Nano())
}

// ReadSuspendedDuration returns for how long the machine has slept since this process started.
// Go's monotonic clock omits that time.
func ReadSuspendedDuration() time.Duration {
	return max(readUptime()-startUptime-time.Since(startTime), 0)
}
