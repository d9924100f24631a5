package resolver

import (
	"errors"
	"time"

	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/wire"
)

// attempt is one request of a task.
type attempt struct {
	source
	// class and origin were the task's when it sent the request.
	class  Class
	origin *originQueue
	// requestCount counts the task's requests to this node. The next is not sent before repeatAt.
	requestCount int
	repeatAt     time.Duration
	sentAt       time.Duration
	// isPending is set until the response arrives or ResponseTimeout has passed.
	isPending bool
	// isAnswered is set when a response to a paced request has arrived.
	isAnswered bool
	// expectedAt is when the response arrives if no link, server or earlier response delays it.
	expectedAt time.Duration
	// isAwaited is set while the request occupies the window.
	isAwaited, isOverdue bool
	body                 []byte
}

// sendRequest asks the best source, or waits for one.
func (t *Task) sendRequest() {
	r, selected := t.resolver, t.selectSource()
	if selected == nil {
		if t.onFailure != nil && t.pendingCount == 0 {
			t.failTask()
		} else {
			t.waitForSource()
		}
		return
	}
	if t.isRetry && t.pendingCount > 0 {
		r.chargeRetry(t.class, t.sizeBytes)
	} else if t.isRetry {
		r.chargeRetry(t.class, r.tuning.MinChargedBytes) // No other copy is on its way.
	}
	a := t.addAttempt(*selected)
	now, roundTrip := r.ctx.Elapsed(), r.peers.EstimatePropagation(a.peer)
	estimateTransfer := func(sizeBytes int) time.Duration {
		return roundTrip + roundTrip*time.Duration(sizeBytes)/time.Duration(r.tuning.BytesPerRoundTrip)
	}
	hedgeDelay := r.tuning.HedgeDelay
	timeout := r.tuning.ResponseTimeout
	if t.isSync() {
		hedgeDelay = r.tuning.BackgroundHedgeDelay
	}
	if t.isPaced() {
		timeout, a.delivery.LastRequestAt = r.tuning.SyncResponseTimeout, a.sentAt
		r.ctx.After(r.tuning.ResponseTimeout, func() { t.handleResponse(a, nil, loop.ErrTimeout) })
	}
	hedgeDelay += estimateTransfer(a.delivery.PendingBytes)*3/2 + 2*r.window.queueing
	hedgeDelay = r.computeBackoff(hedgeDelay, (t.pendingCount+1)/2)
	a.expectedAt, a.repeatAt = now+estimateTransfer(t.sizeBytes), now+max(hedgeDelay, r.tuning.MaxBackoff)
	if a.delivery.PendingBytes-t.sizeBytes >= r.tuning.PeerBacklogBytes {
		// Every source has a backlog, so a larger window helps only if the connections carry it at once.
		a.expectedAt = min(a.expectedAt, now+2*roundTrip)
	}
	r.ctx.After(hedgeDelay, func() { t.handleOverdue(a) })
	loop.Call(r.ctx, a.peer, t.kind, t.message, timeout, func(response *Envelope, err error) {
		t.handleResponse(a, response, err)
	})
}

// isSync reports whether the responses of t have background priority.
func (t *Task) isSync() bool { return (t.kind + 1).Priority() == wire.PriorityBackground }

// isPaced reports whether t is a sync that retries until it is cancelled, and can therefore wait for a slow source.
func (t *Task) isPaced() bool { return t.isSync() && t.onFailure == nil }

func (t *Task) addAttempt(selected source) *attempt {
	a := &attempt{source: selected, class: t.class, origin: t.origin, requestCount: 1, isAwaited: true, isPending: true, sentAt: t.resolver.ctx.Elapsed()}
	if last := t.attempts[a.peer.Node]; last != nil {
		a.requestCount += last.requestCount
	}
	t.attempts[a.peer.Node], t.awaited, t.isRetry = a, a, true
	t.pendingCount++
	a.delivery.PendingBytes += t.sizeBytes
	a.origin.awaitedBytes += t.sizeBytes
	t.resolver.classes[a.class].awaitedBytes += t.sizeBytes
	return a
}

// releaseWindow frees the part of the window that a occupies. Cancel does not, because the
// response uses the link all the same.
func (t *Task) releaseWindow(a *attempt) {
	if !a.isAwaited {
		return
	}
	if a.isAwaited = false; t.awaited == a {
		t.awaited = nil
	}
	a.origin.awaitedBytes -= t.sizeBytes
	t.resolver.classes[a.class].awaitedBytes -= t.sizeBytes
	t.resolver.classes[a.class].removeIfIdle(a.origin)
	t.resolver.dispatcher.RunSoon()
}

// handleOverdue asks another source, and leaves the request open.
func (t *Task) handleOverdue(a *attempt) {
	if r := t.resolver; a.isAwaited && t.isSync() && r.isOwnLinkCongested(a) {
		// Further requests would wait behind this one on the own link, until every response exceeds ResponseTimeout.
		r.ctx.After(r.tuning.BackgroundHedgeDelay, func() { t.handleOverdue(a) })
	} else if a.isAwaited {
		a.isOverdue = true
		a.delivery.RecordFailure(r.ctx.Elapsed(), r.tuning.StalledPeerPenalty)
		r.window.addBytes(-t.sizeBytes / 2)
		t.releaseWindow(a)
		t.continueTask()
	}
}

func (t *Task) continueTask() {
	if t.awaited == nil {
		t.enqueueTask()
	}
}

func (t *Task) handleResponse(a *attempt, response *Envelope, err error) {
	r, awaitedBytes := t.resolver, t.resolver.countAwaitedBytes()
	if a.isPending {
		a.isPending = false
		t.pendingCount--
		a.delivery.PendingBytes -= t.sizeBytes
	} else if errors.Is(err, loop.ErrTimeout) {
		return
	}
	if err == nil && t.isPaced() {
		r.recordSyncLatency(a, response)
	}
	t.releaseWindow(a)
	switch {
	case errors.Is(err, loop.ErrTimeout):
	case err != nil:
		t.recordVerdict(a, err)
	case response.IsRefused:
		t.recordVerdict(a, ErrUnusable)
	default:
		// A longer queue at the sources makes them no faster, and they would refuse further requests.
		deductedWait := response.getServerWait()
		if t.isPaced() {
			deductedWait = min(deductedWait, r.tuning.MaxServerWait/2)
		}
		r.window.recordResponse(t.sizeBytes, awaitedBytes, r.ctx.Elapsed()-a.expectedAt-deductedWait)
		if t.hasEnded {
			return
		}
		t.dequeueTask()
		if a.body, t.responses = response.Body, append(t.responses, a); len(t.responses) == 1 {
			t.validateResponse()
		}
	}
	t.continueTask()
}

// validateResponse passes the first waiting response to the caller.
func (t *Task) validateResponse() {
	r, a := t.resolver, t.responses[0]
	body := a.body
	a.body = nil
	t.validate(a.peer, body, func(err error) {
		t.recordVerdict(a, err)
		if err == nil {
			r.chargeRetry(t.class, -t.sizeBytes/r.tuning.RetryDivisor)
			r.uplink.creditReceived(len(body))
			t.Cancel()
		} else if t.isExpired {
			t.failTask()
		}
		if t.hasEnded {
			return
		}
		if t.responses = t.responses[1:]; len(t.responses) > 0 {
			t.validateResponse()
		}
		t.continueTask()
	})
}

// recordVerdict updates the record of the source of a, whose response had the error err.
func (t *Task) recordVerdict(a *attempt, err error) {
	r := t.resolver
	now, isUnusable := r.ctx.Elapsed(), errors.Is(err, ErrUnusable)
	if isUnusable {
		t.wasRefused, a.repeatAt = true, now+r.computeBackoff(r.tuning.HedgeDelay, a.requestCount)
	} else if err == nil {
		a.delivery.UnservedSince = 0
	}
	switch {
	case err != nil && !isUnusable:
		r.ctx.BlockNode(a.peer.Node, err)
	case a.isOverdue:
		// The peer is slow, not stalled.
		a.delivery.AvoidedUntil = min(a.delivery.AvoidedUntil, 2*now-a.expectedAt)
	case err == nil:
		a.delivery.FailureCount, a.delivery.AvoidedUntil = 0, 0
	case now >= a.delivery.AvoidedUntil: // Concurrent refusals count once.
		a.delivery.RecordFailure(now, r.computeBackoff(r.tuning.HedgeDelay, a.delivery.FailureCount+1))
	}
}
