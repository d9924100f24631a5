// Package prefetch runs an iterator on another core, ahead of its consumer.
package prefetch

import "iter"

// Pull is iter.Pull with a goroutine that stays at most two batches of batchSize
// ahead. stop does not wait for it, because it may be blocked on its input.
func Pull[T any](values iter.Seq[T], batchSize int) (next func() (T, bool), stop func()) {
	batches, stopped := make(chan []T, 1), make(chan struct{})
	sendBatch := func(batch []T) bool {
		select {
		case batches <- batch:
			return true
		case <-stopped:
			return false
		}
	}
	go func() {
		defer close(batches)
		batch := make([]T, 0, batchSize)
		for value := range values {
			if batch = append(batch, value); len(batch) == batchSize {
				if !sendBatch(batch) {
					return
				}
				batch = make([]T, 0, batchSize)
			}
		}
		sendBatch(batch)
	}()
	var pending []T
	next = func() (value T, isValid bool) {
		if len(pending) == 0 {
			pending = <-batches
		}
		if len(pending) == 0 {
			return value, false
		}
		value, pending = pending[0], pending[1:]
		return value, true
	}
	return next, func() { close(stopped) }
}
