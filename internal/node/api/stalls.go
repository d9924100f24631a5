package api

import (
	"container/list"
	"sync"
	"time"

	"marlowe.example/marrow/internal/node/limiter"
)

const (
	// A request is stalled if its client has not sent or read progressBytes within stallTimeout.
	stallTimeout  = time.Second
	progressBytes = 64 << 10
	// maxReadCredit bounds the time that a reader earns by being ahead of that rate. TCP reopens
	// its window in large steps, so the writes to a steady reader pause for seconds.
	maxReadCredit = 10 * time.Second
	// maxWaitingRequests bounds the requests without a permit that wait for their clients. A limiter bounds the others.
	maxWaitingRequests = 4096
	// maxUnauthorizedRequests is that bound for connections without a token, which get no stallTimeout.
	maxUnauthorizedRequests = 1024
	// maxUnsentResponseBytes bounds the responses that wait for their clients.
	maxUnsentResponseBytes = 128 << 20
)

// stallMonitor aborts the longest stalled requests when others need what they hold. Members share a
// token and often an address, so it cannot give each client a share. Without contention it aborts nothing.
type stallMonitor struct {
	mutex sync.Mutex
	// waitingByLimiter has the *exchange values that wait for their clients, by the time of their last progress.
	// Its key is nil for those without a permit.
	waitingByLimiter map[*limiter.Limiter]*list.List
	unauthorized     list.List
	// largeResponses is an index of the authorized exchanges that have at least progressBytes to send.
	largeResponses list.List
	unsentBytes    int
}

// clientWait is the state of an exchange that waits for its client.
type clientWait struct {
	queue   *list.List
	element *list.Element
	// index, unless nil, is a second queue in the same order, with only the exchanges that hold one kind of memory.
	index        *list.List
	indexElement *list.Element
	progressTime time.Time
	unsentBytes  int
	// body is nil unless the exchange waits for it.
	body *meteredBody
}

// beginWait registers that e waits to receive body, or else to send unsentBytes.
func (m *stallMonitor) beginWait(e *exchange, body *meteredBody, unsentBytes int) {
	m.mutex.Lock()
	queue := m.waitingByLimiter[e.limiter]
	if e.connection != nil && !e.connection.isAuthorized.Load() {
		queue = &m.unauthorized
	} else if queue == nil {
		queue = list.New()
		m.waitingByLimiter[e.limiter] = queue
	}
	e.wait = clientWait{queue: queue, element: queue.PushBack(e), progressTime: time.Now(), unsentBytes: unsentBytes, body: body}
	if unsentBytes >= progressBytes && queue != &m.unauthorized {
		e.wait.index, e.wait.indexElement = &m.largeResponses, m.largeResponses.PushBack(e)
	}
	m.unsentBytes += unsentBytes
	var refused *exchange
	if m.unauthorized.Len() > maxUnauthorizedRequests {
		refused = m.unauthorized.Front().Value.(*exchange)
		m.removeWait(refused)
	}
	for e.limiter == nil && queue.Len() > maxWaitingRequests && m.abortOldest(queue) {
	}
	for m.unsentBytes > maxUnsentResponseBytes && m.abortOldest(&m.largeResponses) {
	}
	m.mutex.Unlock()
	if refused != nil {
		refused.closeConnection()
	}
}

// canHoldResponse reports whether a further response of sizeBytes keeps all unsent ones within maxBytes.
func (m *stallMonitor) canHoldResponse(sizeBytes int, maxBytes int64) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return int64(m.unsentBytes+sizeBytes) <= maxBytes
}

// indexChargedBody registers that the body of e holds memory. Its first bytes count as progress, which keeps the index in order.
func (m *stallMonitor) indexChargedBody(e *exchange) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if e.wait.element != nil {
		e.wait.index = &e.wait.body.policy.chargedBodies
		e.wait.indexElement = e.wait.index.PushBack(e)
		e.wait.recordProgress()
	}
}

func (m *stallMonitor) recordProgress(e *exchange) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if e.wait.element != nil {
		e.wait.recordProgress()
	}
}

func (w *clientWait) recordProgress() {
	w.progressTime = time.Now()
	if w.queue.MoveToBack(w.element); w.index != nil {
		w.index.MoveToBack(w.indexElement)
	}
}

func (m *stallMonitor) endWait(e *exchange) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.removeWait(e)
}

func (m *stallMonitor) removeWait(e *exchange) {
	if e.wait.element != nil {
		if e.wait.queue.Remove(e.wait.element); e.wait.index != nil {
			e.wait.index.Remove(e.wait.indexElement)
		}
		m.unsentBytes -= e.wait.unsentBytes
		e.wait = clientWait{}
	}
}

// abortStalled aborts the longest stalled holder of a permit of permits, and reports whether there was one.
func (m *stallMonitor) abortStalled(permits *limiter.Limiter) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	queue := m.waitingByLimiter[permits]
	return queue != nil && m.abortOldest(queue)
}

// abortStalledBody is abortStalled for the bodies that count against the limit of p.
func (m *stallMonitor) abortStalledBody(p *policy) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.abortOldest(&p.chargedBodies)
}

// abortOldest skips only readers with credit, each of which has read over progressBytes.
func (m *stallMonitor) abortOldest(queue *list.List) bool {
	for element := queue.Front(); element != nil; element = element.Next() {
		e := element.Value.(*exchange)
		if time.Since(e.wait.progressTime) < stallTimeout {
			break
		}
		if time.Since(e.startTime) >= time.Duration(e.creditEnd.Load()) {
			if e.wait.body != nil {
				e.wait.body.releaseBytes()
			}
			m.removeWait(e)
			go e.abort()
			return true
		}
	}
	return false
}
