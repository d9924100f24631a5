package gateway

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

const (
	// heapHeadroomBytes is what a gateway may allocate between two collections: over a slot's worth at 5,000 messages/s.
	heapHeadroomBytes = 640 << 20
	// minScheduledBytes are allocated before a collection is worth scheduling.
	minScheduledBytes = 32 << 20
	// minHeapBytes bounds the percentage, which also scales the runtime's minimum heap of 4 MiB.
	minHeapBytes = 4 << 20
)

// collectionScheduler collects garbage a quarter of a slot after a block. Few requests wait then, so there is little
// to mark, and the delay moves no payment into a later block. journal/gateway-speed.md has the measurements.
type collectionScheduler struct {
	slot time.Duration
	// isScheduled stays set for half a slot.
	isScheduled atomic.Bool
}

// newCollectionScheduler returns nil if the operator has set GOGC.
func newCollectionScheduler(slot time.Duration) *collectionScheduler {
	if os.Getenv("GOGC") != "" {
		return nil
	}
	adjustHeadroom()
	return &collectionScheduler{slot: slot}
}

// adjustHeadroom applies heapHeadroomBytes now, and after each further collection.
func adjustHeadroom() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	metrics.Read(samples)
	// The runtime applies the percentage to the heap and the stacks.
	scaledBytes := max(samples[0].Value.Uint64()+samples[1].Value.Uint64(), minHeapBytes)
	debug.SetGCPercent(int(max(100, 100*heapHeadroomBytes/scaledBytes)))
	// An object with a pointer shares no allocation, so the next collection frees it.
	runtime.AddCleanup(new(*byte), func(struct{}) { adjustHeadroom() }, struct{}{})
}

// recordActivity is called when a batch has its outcomes. s may be nil.
func (s *collectionScheduler) recordActivity() {
	if s == nil || s.isScheduled.Load() || s.isScheduled.Swap(true) {
		return
	}
	time.AfterFunc(s.slot/4, func() {
		defer time.AfterFunc(s.slot/2, func() { s.isScheduled.Store(false) })
		samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}}
		if metrics.Read(samples); samples[0].Value.Uint64() > samples[1].Value.Uint64()+minScheduledBytes {
			runtime.GC()
		}
	})
}
