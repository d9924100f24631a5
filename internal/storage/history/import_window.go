package history

import "marlowe.example/marrow/internal/base/interval"

const (
	// A request is repeated unchanged, because a peer with a slow archive then answers from its cache.
	// minImportAttempts doubles after each of the first maxAttemptDoublings passes over the missing heights.
	minImportAttempts   = 4
	maxAttemptDoublings = 4
)

// importWindow isolates the blocks whose IDs no source has. A source refuses a whole page if it lacks one block.
type importWindow struct {
	// skippedHeight is the highest height that waits for the next pass.
	skippedHeight uint64
	// maxBlockCount bounds the heights of a request, unless it is 0.
	maxBlockCount           uint64
	failureCount, passCount int
}

func (w *importWindow) startNextPass() { w.skippedHeight, w.passCount = 0, w.passCount+1 }

func (w *importWindow) removeSkipped(heights interval.Set) interval.Set {
	return heights.Remove(interval.New(1, w.skippedHeight))
}

func (w *importWindow) limitRequest(request IDPageRequest) IDPageRequest {
	if w.maxBlockCount > 0 {
		request.LastHeight = min(request.LastHeight, request.Start.Height+w.maxBlockCount-1)
	}
	return request
}

func (w *importWindow) recordSuccess() {
	if w.failureCount, w.maxBlockCount = 0, 2*w.maxBlockCount; w.maxBlockCount >= blocksPerPage {
		w.maxBlockCount = 0
	}
}

// recordFailure halves the heights of a request that has no attempts left, or skips its only height.
func (w *importWindow) recordFailure(request IDPageRequest) (isSkipped bool) {
	if w.failureCount++; w.failureCount < minImportAttempts<<min(w.passCount, maxAttemptDoublings) {
		return false
	}
	blockCount := min(request.LastHeight-request.Start.Height+1, blocksPerPage)
	if w.failureCount, w.maxBlockCount = 0, max(blockCount/2, 1); blockCount == 1 {
		w.skippedHeight = request.Start.Height
	}
	return blockCount == 1
}
