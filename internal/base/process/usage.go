package process

import (
	"slices"
	"time"

	"github.com/prometheus/procfs"
)

// Usage is the resource use of a process since its start.
type Usage struct {
	// CPUTime is the user and system time of all threads.
	CPUTime      time.Duration
	RSSBytes     uint64
	PeakRSSBytes uint64
}

// ReadUsage returns the usage of a running process. It needs Linux's /proc.
func ReadUsage(processID int) (Usage, error) {
	entry, err := procfs.NewProc(processID)
	if err != nil {
		return Usage{}, err
	}
	stat, err := entry.Stat()
	if err != nil {
		return Usage{}, err
	}
	status, err := entry.NewStatus()
	return Usage{CPUTime: time.Duration(stat.CPUTime() * float64(time.Second)), RSSBytes: status.VmRSS, PeakRSSBytes: status.VmHWM}, err
}

// ReadSystemMemoryBytes returns the size of physical memory, or 0 without Linux's /proc.
func ReadSystemMemoryBytes() uint64 {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	memory, err := fileSystem.Meminfo()
	if err != nil || memory.MemTotalBytes == nil {
		return 0
	}
	return *memory.MemTotalBytes
}

// hasRunnableThread reports whether /proc lists a thread of the process that is not stopped.
func hasRunnableThread(processID int) bool {
	threads, _ := procfs.AllThreads(processID)
	return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && stat.State != "T"
	})
}
