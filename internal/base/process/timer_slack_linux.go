package process

import (
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// nodeTimerSlack is how late the kernel may end a timed wait. It equals the
// resolution of the runtime's network poller, which already limits Go's timers.
const nodeTimerSlack = time.Millisecond

// RaiseNodeTimerSlack executes a "node" command again, in the same process, with
// nodeTimerSlack. With Linux's default of 50 µs, the Go runtime's monitor thread
// wakes up every 70 µs during each burst of work (journal/cpu-per-transfer.md).
// That thread inherits its slack before any package runs, hence the exec.
//
// Call it from an init function, which runs on the main thread. It returns if the
// slack is already sufficient or a call fails, which costs only CPU time.
func RaiseNodeTimerSlack() {
	if len(os.Args) < 2 || os.Args[1] != "node" || hasNodeTimerSlack() {
		return
	}
	// A real-time thread ignores the request, and must not execute in a loop.
	if unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(nodeTimerSlack), 0, 0, 0) != nil || !hasNodeTimerSlack() {
		return
	}
	if path, err := os.Executable(); err == nil {
		_ = unix.Exec(path, os.Args, os.Environ())
	}
}

func hasNodeTimerSlack() bool {
	slackNanos, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return err == nil && time.Duration(slackNanos) >= nodeTimerSlack
}

// RunWithTimerSlack calls start, whose child processes inherit slack. Zero stands for the default.
func RunWithTimerSlack(slack time.Duration, start func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// A failure costs only CPU time.
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0)
	defer func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) }()
	start()
}
