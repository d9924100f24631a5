// Package parallel runs independent tasks on all cores.
package parallel

import (
	"cmp"
	"runtime"
	"sync"
	"sync/atomic"
)

// CheckChunks calls check with consecutive chunks of up to chunkSize elements, and
// returns the error of the first chunk that fails. It starts no chunk after a failure,
// and no goroutine for a single chunk.
func CheckChunks[T any](elements []T, chunkSize int, check func(chunk []T) error) error {
	failures := make([]error, (len(elements)+chunkSize-1)/chunkSize)
	runTasksUntilFailure(runtime.GOMAXPROCS(0), len(failures), func(_, index int) bool {
		failures[index] = check(elements[index*chunkSize : min((index+1)*chunkSize, len(elements))])
		return failures[index] == nil
	})
	return cmp.Or(failures...)
}

// RunTasks calls run once for each taskIndex below taskCount, on up to workerCount goroutines, and waits for them.
// Calls with the same workerIndex do not overlap. The calling goroutine is worker 0.
func RunTasks(workerCount, taskCount int, run func(workerIndex, taskIndex int)) {
	runTasksUntilFailure(workerCount, taskCount, func(workerIndex, taskIndex int) bool {
		run(workerIndex, taskIndex)
		return true
	})
}

func runTasksUntilFailure(workerCount, taskCount int, run func(workerIndex, taskIndex int) (isSuccessful bool)) {
	var nextIndex atomic.Int64
	runWorker := func(workerIndex int) {
		for index := int(nextIndex.Add(1) - 1); index < taskCount; index = int(nextIndex.Add(1) - 1) {
			if !run(workerIndex, index) {
				nextIndex.Store(int64(taskCount))
			}
		}
	}
	var group sync.WaitGroup
	for workerIndex := 1; workerIndex < min(workerCount, taskCount); workerIndex++ {
		group.Go(func() { runWorker(workerIndex) })
	}
	runWorker(0)
	group.Wait()
}
