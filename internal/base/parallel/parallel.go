// Package parallel runs independent checks on all cores.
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
	var nextIndex atomic.Int64
	runWorker := func() {
		for index := int(nextIndex.Add(1) - 1); index < len(failures); index = int(nextIndex.Add(1) - 1) {
			if failures[index] = check(elements[index*chunkSize : min((index+1)*chunkSize, len(elements))]); failures[index] != nil {
				nextIndex.Store(int64(len(failures)))
			}
		}
	}
	var group sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), len(failures)) - 1 {
		group.Go(runWorker)
	}
	runWorker()
	group.Wait()
	return cmp.Or(failures...)
}
