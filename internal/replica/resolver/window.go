package resolver

import (
	"time"

	"marlowe.example/marrow/internal/replica/tuning"
)

// window limits the requested bytes that have not arrived. Each timely response grows it and each
// late one shrinks it, so it settles where the median response meets the target queueing. A
// minority of slow sources therefore cannot close it.
type window struct {
	tuning *tuning.Fetch
	// extraBytes is the size above the minimum.
	extraBytes int
	// queueing is the moving average of the responses' delays beyond what distance explains.
	queueing time.Duration
}

func (w *window) getBytes() int { return w.tuning.MinWindowBytes + w.extraBytes }

func (w *window) addBytes(sizeBytes int) {
	w.extraBytes = min(max(w.extraBytes+sizeBytes, 0), w.tuning.MaxWindowBytes-w.tuning.MinWindowBytes)
}

// recordResponse adapts the window to a response of sizeBytes that arrived while awaitedBytes were
// requested. A window that is mostly unused says nothing about the link, and does not grow.
func (w *window) recordResponse(sizeBytes, awaitedBytes int, queueing time.Duration) {
	w.queueing += (min(max(queueing, 0), w.tuning.MaxBackoff/2) - w.queueing) / 8
	if queueing > w.tuning.TargetQueueing {
		w.addBytes(-sizeBytes / 2)
	} else if 2*awaitedBytes >= w.getBytes() {
		w.addBytes(sizeBytes / 2)
	}
}
