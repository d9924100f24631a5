//go:build !linux

package process

import "time"

// RaiseNodeTimerSlack does nothing, because only Linux has timer slack.
func RaiseNodeTimerSlack() {}

// RunWithTimerSlack calls start.
func RunWithTimerSlack(_ time.Duration, start func()) { start() }
