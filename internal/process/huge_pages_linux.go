package process

import (
	"math"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const (
	// The first smallPageHeapBytes keep small pages, so that an idle node's memory does not grow.
	smallPageHeapBytes = 64 << 20
	reservedHeapBytes  = min(4<<30, math.MaxInt/8)
	// heapChunkBytes bounds the memory that the runtime zeroes if a chunk overlaps used pages.
	heapChunkBytes = 2 << 20
)

// AdviseNodeHugePages lets the heap of a "node" command grow into transparent huge pages where
// the kernel grants them only on request (journal/cpu-per-transfer.md). The runtime never
// requests them, and the advice applies only to mapped memory. So this grows the heap without
// touching it, advises the new part and frees it. A failure costs only CPU time.
func AdviseNodeHugePages() {
	if !isNodeCommand() {
		return
	}
	// Under an address space limit or strict overcommit, a failed allocation would be fatal.
	probe, err := unix.Mmap(-1, 0, 2*reservedHeapBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil || unix.Munmap(probe) != nil {
		return
	}
	gcPercent := debug.SetGCPercent(-1)
	for offset := 0; offset < reservedHeapBytes; offset += heapChunkBytes {
		if chunk := make([]byte, heapChunkBytes); offset >= smallPageHeapBytes {
			_ = unix.Madvise(chunk, unix.MADV_HUGEPAGE)
		}
	}
	debug.SetGCPercent(gcPercent)
	debug.FreeOSMemory()
}
