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
	unsentBytes      int
}

// clientWait is the state of an exchange that waits for its client.
type clientWait struct {
	queue        *list.List
	element      *list.Element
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
	e.wait = clientWait{queue, queue.PushBack(e), time.Now(), unsentBytes, body}
	m.unsentBytes += unsentBytes
	var refused *exchange
	if m.unauthorized.Len() > maxUnauthorizedRequests {
		refused = m.unauthorized.Front().Value.(*exchange)
		m.removeWait(refused)
	}
	for e.limiter == nil && queue.Len() > maxWaitingRequests && m.abortOldest(queue, nil) {
	}
	if m.unsentBytes > maxUnsentResponseBytes {
		for _, other := range m.waitingByLimiter {
			for m.unsentBytes > maxUnsentResponseBytes && m.abortOldest(other, hasLargeResponse) {
			}
		}
	}
	m.mutex.Unlock()
	if refused != nil {
		refused.closeConnection()
	}
}

func hasLargeResponse(wait *clientWait) bool { return wait.unsentBytes >= progressBytes }

func (p *policy) hasChargedBody(wait *clientWait) bool {
	return wait.body != nil && wait.body.policy == p && wait.body.chargedBytes.Load() > 0
}

func (m *stallMonitor) recordProgress(e *exchange) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if e.wait.element != nil {
		e.wait.progressTime = time.Now()
		e.wait.queue.MoveToBack(e.wait.element)
	}
}

func (m *stallMonitor) endWait(e *exchange) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.removeWait(e)
}

func (m *stallMonitor) removeWait(e *exchange) {
	if e.wait.element != nil {
		e.wait.queue.Remove(e.wait.element)
		m.unsentBytes -= e.wait.unsentBytes
		e.wait = clientWait{}
	}
}

// abortStalled aborts the longest stalled holder of a permit of permits that isEligible accepts, and
// reports whether there was one. A nil isEligible accepts all.
func (m *stallMonitor) abortStalled(permits *limiter.Limiter, isEligible func(*clientWait) bool) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	queue := m.waitingByLimiter[permits]
	return queue != nil && m.abortOldest(queue, isEligible)
}

func (m *stallMonitor) abortOldest(queue *list.List, isEligible func(*clientWait) bool) bool {
	for element := queue.Front(); element != nil; element = element.Next() {
		e := element.Value.(*exchange)
		if time.Since(e.wait.progressTime) < stallTimeout {
			break
		}
		if time.Since(e.startTime) >= time.Duration(e.creditEnd.Load()) && (isEligible == nil || isEligible(&e.wait)) {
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
