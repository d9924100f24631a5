package api

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const maxClientMemoryBytes = 640 << 20

// These estimates cover stacks and the buffers of net/http. journal/connections-exhausted-memory.md has the measurements.
const (
	connectionBytes = 44 << 10
	// http2ConnectionBytes are in addition.
	http2ConnectionBytes = 20 << 10
	// streamBytes include a response of maxSmallAnswerBytes, which the library may hold after its handler has returned.
	streamBytes  = 8 << 10
	handlerBytes = 4 << 10
	trailerBytes = 64 << 10
	// bufferGrowthFactor covers the spare capacity of a buffer that grows with its data.
	bufferGrowthFactor = 2
)

// memoryBudget bounds the sum of what all connections and their requests hold, which the separate limits of each kind do not.
// Those refuse single requests first. Beyond the sum, only closing a connection frees its memory.
type memoryBudget struct {
	limitBytes int64
	// closingBytes is what the requests of closed connections still hold. usedBytes excludes it.
	usedBytes, closingBytes atomic.Int64
	// connections has each open *connection as a key.
	connections sync.Map
	// evictionMutex also makes further charges wait for an eviction.
	evictionMutex sync.Mutex
}

// memoryUsage is one connection's part of a memoryBudget.
type memoryUsage struct {
	sizeBytes    int64
	requestCount int64
	// activeTime is that of the last change of requestCount, or else of the accept.
	activeTime time.Time
	isClosed   bool
}

func (b *memoryBudget) addConnection(c *connection) {
	c.usage.activeTime = time.Now()
	b.connections.Store(c, nil)
	c.chargeMemory(connectionBytes)
}

// removeConnection may be called repeatedly.
func (b *memoryBudget) removeConnection(c *connection) {
	b.connections.Delete(c)
	c.usageMutex.Lock()
	if !c.usage.isClosed {
		c.usage.isClosed = true
		b.usedBytes.Add(-c.usage.sizeBytes)
		b.closingBytes.Add(c.usage.sizeBytes)
	}
	c.usageMutex.Unlock()
	c.chargeMemory(0)
}

// waitForClosedRequests delays further input while evictions outpace the ends of their requests.
func (b *memoryBudget) waitForClosedRequests() {
	const pollInterval, maxDelay = 5 * time.Millisecond, 100 * time.Millisecond
	for delay := time.Duration(0); b.closingBytes.Load() > b.limitBytes/8 && delay < maxDelay; delay += pollInterval {
		time.Sleep(pollInterval)
	}
}

// chargeMemory adds deltaBytes, which may be negative, to the memory of c. It may close any connection. c may be nil.
func (c *connection) chargeMemory(deltaBytes int64) { c.changeUsage(deltaBytes, 0) }

// changeUsage is chargeMemory that also changes the number of requests in progress.
func (c *connection) changeUsage(deltaBytes, requestDelta int64) {
	if c == nil {
		return
	}
	budget, usedBytes := &c.listener.budget, int64(0)
	c.usageMutex.Lock()
	if requestDelta != 0 {
		c.usage.requestCount, c.usage.activeTime = c.usage.requestCount+requestDelta, time.Now()
	}
	if c.usage.isClosed && c.usage.requestCount == 0 {
		deltaBytes = -c.usage.sizeBytes
	}
	if c.usage.sizeBytes += deltaBytes; c.usage.isClosed {
		budget.closingBytes.Add(deltaBytes)
	} else {
		usedBytes = budget.usedBytes.Add(deltaBytes)
	}
	c.usageMutex.Unlock()
	if deltaBytes > 0 && usedBytes > budget.limitBytes {
		budget.evictConnections()
	}
}

// evictConnections closes the oldest connections that are idle or lack the token, and then the largest ones.
// It frees a sixteenth of the limit, which amortizes the sort.
func (b *memoryBudget) evictConnections() {
	b.evictionMutex.Lock()
	defer b.evictionMutex.Unlock()
	if b.usedBytes.Load() <= b.limitBytes {
		return
	}
	type candidate struct {
		memoryUsage
		connection *connection
	}
	var idle, busy []candidate
	for key := range b.connections.Range {
		c := key.(*connection)
		c.usageMutex.Lock()
		if c.usage.requestCount == 0 || !c.isAuthorized.Load() {
			idle = append(idle, candidate{c.usage, c})
		} else {
			busy = append(busy, candidate{c.usage, c})
		}
		c.usageMutex.Unlock()
	}
	slices.SortFunc(idle, func(left, right candidate) int { return left.activeTime.Compare(right.activeTime) })
	slices.SortFunc(busy, func(left, right candidate) int {
		return cmp.Or(cmp.Compare(right.sizeBytes, left.sizeBytes), left.activeTime.Compare(right.activeTime))
	})
	for _, next := range append(idle, busy...) {
		if b.usedBytes.Load() <= b.limitBytes-b.limitBytes/16 {
			return
		}
		_ = next.connection.Close() // It fails if its client has closed it.
	}
}
