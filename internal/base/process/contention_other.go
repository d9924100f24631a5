//go:build !linux

package process

// CountThreadsPerCore returns 0, because only Linux reports the runnable threads.
func CountThreadsPerCore() float64 { return 0 }
