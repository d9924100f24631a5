package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
)

// Most of a large heap is balances and recent IDs, which have no pointers and add
// nothing to the cost of a collection. The default of 100% would double them.
const (
	heapHeadroomBytes    = 128 << 20
	maxHeapHeadroomBytes = 384 << 20
	largeHeapGCPercent   = 33
	minGCPercent         = 10
	maxGCPercent         = 100
)

// Waiting requests and pending transfers are the opposite: stacks and small objects with pointers, which are slow
// to mark. They therefore add headroom, up to maxRequestGCPercent and maxRequestHeadroomBytes.
const (
	// Only an ingress node under load has more than freeScannedBytes of such objects.
	freeScannedBytes        = 32 << 20
	headroomPerScannedByte  = 4
	headroomPerStackByte    = 12
	maxRequestGCPercent     = 250
	maxRequestHeadroomBytes = 512 << 20
)

func selectGCPercent(liveBytes, stackBytes, scannedBytes uint64) int {
	liveBytes = max(liveBytes, 1)
	heapPercent := min(100*heapHeadroomBytes/liveBytes, maxGCPercent)
	largeHeapPercent := min(100*maxHeapHeadroomBytes/liveBytes, largeHeapGCPercent)
	// The runtime applies the percentage to the heap and the stacks.
	scannedBytes -= min(scannedBytes, freeScannedBytes)
	requestBytes := max(headroomPerStackByte*stackBytes, headroomPerScannedByte*scannedBytes)
	requestPercent := min(100*requestBytes/liveBytes, maxRequestGCPercent,
		100*maxRequestHeadroomBytes/(liveBytes+stackBytes))
	return int(max(minGCPercent, heapPercent, largeHeapPercent, requestPercent))
}

// adjustGCPercent does nothing if the operator has set GOGC.
func adjustGCPercent() {
	if followCollections() {
		setGCPercent()
	}
}

// followCollections adjusts the percentage after each further collection. It returns false if the operator has set GOGC.
func followCollections() (isFollowing bool) {
	if isFollowing = os.Getenv("GOGC") == ""; isFollowing {
		startGCAdjustments.Do(adjustAfterNextCollection)
	}
	return isFollowing
}

var (
	startGCAdjustments sync.Once
	// liveScannedBytes is sampled right after a collection, because the runtime's figure includes garbage.
	liveScannedBytes atomic.Uint64
)

// adjustAfterNextCollection calls setGCPercent after each collection. Clients can multiply the heap between two blocks.
func adjustAfterNextCollection() {
	// An object with a pointer shares no allocation, so the next collection frees it.
	runtime.AddCleanup(new(*byte), func(struct{}) {
		samples := []metrics.Sample{{Name: "/gc/scan/heap:bytes"}}
		metrics.Read(samples)
		liveScannedBytes.Store(samples[0].Value.Uint64())
		setGCPercent()
		adjustAfterNextCollection()
	}, struct{}{})
}

func setGCPercent() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/gogc:percent"}, {Name: "/gc/scan/stack:bytes"}}
	metrics.Read(samples)
	percent := selectGCPercent(samples[0].Value.Uint64(), samples[2].Value.Uint64(), liveScannedBytes.Load())
	if uint64(percent) != samples[1].Value.Uint64() {
		debug.SetGCPercent(percent)
	}
}
