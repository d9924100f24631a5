package p2p

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

var errReassemblyBudget = errors.New("reassembly budget exceeded")

// reassemblyBudget bounds the memory of multi-frame messages over all peers: limitBytes for
// incomplete messages, and limitBytes for complete ones that the handler has not released.
type reassemblyBudget struct {
	limitBytes int
	unreleased *semaphore.Weighted

	mutex           sync.Mutex
	incompleteBytes int
	usages          map[*connection]reassemblyUsage
}

type reassemblyUsage struct {
	sizeBytes int
	startedAt time.Time
}

func newReassemblyBudget(limitBytes int) *reassemblyBudget {
	return &reassemblyBudget{
		limitBytes: limitBytes,
		unreleased: semaphore.NewWeighted(int64(limitBytes)),
		usages:     make(map[*connection]reassemblyUsage),
	}
}

// addChunk charges a received chunk to c. Above the limit it closes the connection with the
// largest product of bytes and age. Waiting instead could deadlock on incomplete messages.
func (b *reassemblyBudget) addChunk(c *connection, sizeBytes int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.adjustUsageLocked(c, sizeBytes)
	for b.incompleteBytes > b.limitBytes {
		var evicted *connection
		var maxCost float64
		for holder, usage := range b.usages {
			if cost := float64(usage.sizeBytes) * time.Since(usage.startedAt).Seconds(); cost >= maxCost {
				evicted, maxCost = holder, cost
			}
		}
		heldBytes := b.usages[evicted].sizeBytes
		evicted.close(fmt.Errorf("%w: peer holds %d of %d bytes", errReassemblyBudget, heldBytes, b.limitBytes))
		b.adjustUsageLocked(evicted, -heldBytes)
	}
}

// completeMessage waits until a message of sizeBytes may be delivered or c closes.
func (b *reassemblyBudget) completeMessage(c *connection, sizeBytes int) error {
	if err := b.unreleased.Acquire(c.ctx, int64(sizeBytes)); err != nil {
		return err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.adjustUsageLocked(c, -sizeBytes)
	return nil
}

func (b *reassemblyBudget) releaseMessage(sizeBytes int) { b.unreleased.Release(int64(sizeBytes)) }

func (b *reassemblyBudget) removeConnection(c *connection) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.adjustUsageLocked(c, -b.usages[c].sizeBytes)
}

func (b *reassemblyBudget) adjustUsageLocked(c *connection, deltaBytes int) {
	usage, found := b.usages[c]
	if !found {
		usage.startedAt = time.Now()
	}
	deltaBytes = max(deltaBytes, -usage.sizeBytes) // An eviction may already have refunded the bytes.
	usage.sizeBytes += deltaBytes
	b.incompleteBytes += deltaBytes
	b.usages[c] = usage
	if usage.sizeBytes == 0 {
		delete(b.usages, c)
	}
}
