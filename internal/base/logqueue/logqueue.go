// Package logqueue keeps a blocked log destination from blocking the goroutines that log.
package logqueue

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"sync/atomic"
	"time"
)

const (
	maxQueuedRecords = 4096
	flushTimeout     = time.Second
)

// queue is an io.Writer for which each call of Write is one record.
type queue struct {
	// A nil record ends the queue.
	records      chan []byte
	droppedCount atomic.Int64
}

func (q *queue) Write(record []byte) (int, error) {
	select {
	case q.records <- bytes.Clone(record):
	default:
		q.droppedCount.Add(1)
	}
	return len(record), nil
}

// StartLogger returns a logger that never blocks. While output blocks and the queue is full,
// it drops records, and it logs their count afterwards. stop waits briefly for the queued records.
func StartLogger(output io.Writer, newLogger func(io.Writer) *slog.Logger) (logger *slog.Logger, stop func()) {
	q, done := &queue{records: make(chan []byte, maxQueuedRecords)}, make(chan struct{})
	go func() {
		defer close(done)
		for record := <-q.records; record != nil; record = <-q.records {
			_, _ = output.Write(record) // There is no other destination for this error.
			if droppedCount := q.droppedCount.Swap(0); droppedCount > 0 {
				newLogger(output).Error("dropped log records while the log's reader was blocked", "count", droppedCount)
			}
		}
	}()
	return newLogger(q), func() {
		go func() { q.records <- nil }()
		select {
		case <-done:
		case <-time.After(flushTimeout):
		}
	}
}

// TimeoutWriter abandons a write to Output that blocks, so that a process can exit after its last message.
type TimeoutWriter struct{ Output io.Writer }

func (w TimeoutWriter) Write(data []byte) (int, error) {
	result := make(chan error, 1)
	go func(data []byte) {
		_, err := w.Output.Write(data)
		result <- err
	}(bytes.Clone(data))
	select {
	case err := <-result:
		return len(data), err
	case <-time.After(flushTimeout):
		return 0, os.ErrDeadlineExceeded
	}
}
