package process

import (
	"fmt"
	"os"
	"sync"

	"github.com/prometheus/procfs"
)

// countHostCores is unlike runtime.NumCPU, which counts only those that the process may use.
var countHostCores = sync.OnceValue(func() int {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, _ := filesystem.Stat() // An error leaves no CPU.
	return len(stat.CPU)
})

var openLoadFile = sync.OnceValues(func() (*os.File, error) { return os.Open("/proc/loadavg") })

// CountThreadsPerCore returns the number of the host's runnable threads for each core, or 0 if it is unknown.
func CountThreadsPerCore() float64 {
	file, err := openLoadFile()
	if err != nil || countHostCores() == 0 {
		return 0
	}
	var content [64]byte
	sizeBytes, _ := file.ReadAt(content[:], 0) // The file is shorter than content.
	var average string
	var threadCount int
	if _, err := fmt.Sscanf(string(content[:sizeBytes]), "%s %s %s %d/", &average, &average, &average, &threadCount); err != nil {
		return 0
	}
	return float64(threadCount) / float64(countHostCores())
}
