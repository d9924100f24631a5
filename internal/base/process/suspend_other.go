//go:build !linux && !darwin

package process

import "time"

// ReadSuspendedDuration returns 0. On Windows, the monotonic clock includes sleep.
func ReadSuspendedDuration() time.Duration { return 0 }
