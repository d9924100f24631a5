//go:build !linux

package process

// RaiseNodeTimerSlack does nothing, because only Linux has timer slack.
func RaiseNodeTimerSlack() {}
