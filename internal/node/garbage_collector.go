package node

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
)

// Most of a large heap is balances and recent IDs, which have no pointers and add
// nothing to the cost of a collection. The default of 100% would double them.
const (
	heapHeadroomBytes = 128 << 20
	minGCPercent      = 33
	maxGCPercent      = 100
)

func selectGCPercent(liveBytes uint64) int {
	return int(min(max(100*heapHeadroomBytes/max(liveBytes, 1), minGCPercent), maxGCPercent))
}

// adjustGCPercent does nothing if the operator has set GOGC.
func adjustGCPercent() {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/gogc:percent"}}
	metrics.Read(samples)
	if percent := selectGCPercent(samples[0].Value.Uint64()); uint64(percent) != samples[1].Value.Uint64() {
		debug.SetGCPercent(percent)
	}
}
