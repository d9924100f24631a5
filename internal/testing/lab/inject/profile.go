package inject

import (
	"context"
	"errors"
	"os"
	"runtime/pprof"
)

// HeapProfileSuffix is appended to a CPU profile's path for the heap profile taken at its end.
const HeapProfileSuffix = ".heap"

// ProfileNode profiles this process for the first period in which the node's ProfilePath is set.
func (w *Watcher) ProfileNode(ctx context.Context, nodeIndex int) error {
	path := w.waitForProfileChange(ctx, nodeIndex, "")
	if path == "" {
		return nil
	}
	return CaptureProfiles(path, func() { w.waitForProfileChange(ctx, nodeIndex, path) })
}

func (w *Watcher) waitForProfileChange(ctx context.Context, nodeIndex int, previousPath string) string {
	for {
		current := w.current.Load()
		if path := current.Nodes[nodeIndex].ProfilePath; path != previousPath {
			return path
		}
		select {
		case <-current.replaced:
		case <-ctx.Done():
			return previousPath
		}
	}
}

// CaptureProfiles writes a CPU profile of the call of run, and a heap profile after it.
func CaptureProfiles(path string, run func()) error {
	cpuFile, err := os.Create(path)
	if err != nil {
		return err
	}
	if err := pprof.StartCPUProfile(cpuFile); err != nil {
		return errors.Join(err, cpuFile.Close())
	}
	run()
	pprof.StopCPUProfile()
	heapFile, err := os.Create(path + HeapProfileSuffix)
	if err != nil {
		return errors.Join(err, cpuFile.Close())
	}
	return errors.Join(cpuFile.Close(), pprof.WriteHeapProfile(heapFile), heapFile.Close())
}
