package process

import (
	"os"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// niceStep gives a thread nine times the usual share of a busy core.
const niceStep = 10

var getInitialNice = sync.OnceValue(func() int {
	priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0) // It cannot fail for the caller.
	return 20 - priority
})

// SetPriorityRaised raises the CPU priority of all threads above its initial value, or restores that.
// Raising it fails without CAP_SYS_NICE or a sufficient RLIMIT_NICE.
func SetPriorityRaised(isRaised bool) error {
	nice := getInitialNice()
	if isRaised {
		nice -= niceStep
	}
	threads, err := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		threadID, _ := strconv.Atoi(thread.Name())
		if err := unix.Setpriority(unix.PRIO_PROCESS, threadID, nice); err != nil && err != unix.ESRCH { //nolint:errorlint // It is an Errno.
			return os.NewSyscallError("setpriority", err)
		}
	}
	return err
}
