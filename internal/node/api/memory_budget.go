package api

import (
	"cmp"
	"iter"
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

// evictionCandidate is a connection with its usage at the start of an eviction.
type evictionCandidate struct {
	memoryUsage
	connection   *connection
	isAuthorized bool
}

// evictConnections frees a sixteenth of the limit, which amortizes the sort.
func (b *memoryBudget) evictConnections() {
	b.evictionMutex.Lock()
	defer b.evictionMutex.Unlock()
	if b.usedBytes.Load() <= b.limitBytes {
		return
	}
	var candidates []evictionCandidate
	for key := range b.connections.Range {
		c := key.(*connection)
		c.usageMutex.Lock()
		candidates = append(candidates, evictionCandidate{c.usage, c, c.isAuthorized.Load()})
		c.usageMutex.Unlock()
	}
	for next := range orderEvictions(candidates, b.limitBytes/32) {
		if b.usedBytes.Load() <= b.limitBytes-b.limitBytes/16 {
			return
		}
		_ = next.Close() // It fails if its client has closed it.
	}
}

// orderEvictions first yields the oldest connections without the token, until those hold at most newBytes: a member's
// new connection has not shown it yet. Each further one is of the IP address that has the most memory.
func orderEvictions(candidates []evictionCandidate, newBytes int64) iter.Seq[*connection] {
	return func(yield func(*connection) bool) {
		slices.SortFunc(candidates, func(left, right evictionCandidate) int { return left.activeTime.Compare(right.activeTime) })
		var unauthorizedBytes int64
		for _, next := range candidates {
			if !next.isAuthorized {
				unauthorizedBytes += next.sizeBytes
			}
		}
		var hosts []*hostUsage
		usageByHost := map[string]*hostUsage{}
		for _, next := range candidates {
			if !next.isAuthorized && unauthorizedBytes > newBytes {
				if unauthorizedBytes -= next.sizeBytes; !yield(next.connection) {
					return
				}
				continue
			}
			host := getHostname(next.connection.RemoteAddr().String())
			if usageByHost[host] == nil {
				usageByHost[host] = new(hostUsage)
				hosts = append(hosts, usageByHost[host])
			}
			usageByHost[host].addConnection(next)
		}
		for _, host := range hosts {
			slices.SortFunc(host.busy, func(left, right evictionCandidate) int {
				return right.connection.acceptTime.Compare(left.connection.acceptTime)
			})
		}
		for len(hosts) > 0 {
			largest := slices.MaxFunc(hosts, func(left, right *hostUsage) int { return cmp.Compare(left.sizeBytes, right.sizeBytes) })
			if largest.sizeBytes <= 0 || !yield(largest.removeConnection()) {
				return
			}
		}
	}
}

// hostUsage has the connections of one IP address. idle starts with the oldest, and busy with the newest.
type hostUsage struct {
	idle, busy []evictionCandidate
	sizeBytes  int64
}

func (h *hostUsage) addConnection(added evictionCandidate) {
	if h.sizeBytes += added.sizeBytes; added.requestCount == 0 || !added.isAuthorized {
		h.idle = append(h.idle, added)
	} else {
		h.busy = append(h.busy, added)
	}
}

// removeConnection returns an idle connection, or else the oldest that holds as much as all later ones.
// Clients behind one proxy cannot be told apart, but none is closed for a crowd that came after it.
func (h *hostUsage) removeConnection() *connection {
	var removed evictionCandidate
	if len(h.idle) > 0 {
		removed, h.idle = h.idle[0], h.idle[1:]
	} else {
		selectedIndex, laterBytes := 0, int64(0)
		for index := 0; index < len(h.busy) && 2*laterBytes <= h.sizeBytes; index++ {
			if h.busy[index].sizeBytes >= laterBytes {
				selectedIndex = index
			}
			laterBytes += h.busy[index].sizeBytes
		}
		removed = h.busy[selectedIndex]
		h.busy = slices.Delete(h.busy, selectedIndex, selectedIndex+1)
	}
	h.sizeBytes -= removed.sizeBytes
	return removed.connection
}
