package client

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// maxQueuedTimeouts bounds the wait for a node that answers other requests late, because they queue. If all
// requests in that queue timed out, the node would process each of them several times and never catch up.
const maxQueuedTimeouts = 3

// watchdog cancels a request that makes no progress or whose node is silent.
type watchdog struct {
	body io.Reader
	// blockedSince is when the current wait for the node began, in Unix
	// nanoseconds. It is 0 while the caller is not waiting for the node.
	blockedSince atomic.Int64

	mutex sync.Mutex
	// timer is nil once the watchdog has stopped.
	timer *time.Timer
}

func (w *watchdog) Read(buffer []byte) (int, error) {
	w.blockedSince.Store(time.Now().UnixNano())
	defer w.blockedSince.Store(0)
	return w.body.Read(buffer)
}

// startWatchdog uses only a timer, because thousands of requests can wait for one block.
func (c *nodePool) startWatchdog(current *attempt, timeout time.Duration, cancel context.CancelCauseFunc) *watchdog {
	w, node, isProbed := new(watchdog), current.endpoint, len(c.endpoints) > 1 && !current.isProbe
	firstDelay, mayReconnect, startedAt := timeout, len(c.endpoints) == 1 && !current.isProbe, time.Now()
	if isProbed {
		firstDelay = min(timeout, probeDelay)
	} else if mayReconnect {
		firstDelay = min(timeout, reconnectInterval)
	}
	w.blockedSince.Store(startedAt.UnixNano())
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.timer = time.AfterFunc(firstDelay, func() {
		switch silence := w.measureSilence(); {
		case silence >= timeout && (silence >= maxQueuedTimeouts*timeout ||
			!hasHappenedWithin(&node.answeredLateAt, c.config.AttemptTimeout/2)):
			cancel(errAttemptTimeout)
		case mayReconnect && c.isConnectionReplaced(node, startedAt):
			cancel(errConnectionReplaced)
		case silence < firstDelay:
			w.scheduleCheck(firstDelay - silence)
		case !isProbed:
			w.scheduleCheck(probeInterval)
		default:
			if err := c.checkNode(node); err != nil {
				cancel(err)
			} else {
				w.scheduleCheck(probeInterval)
			}
		}
	})
	return w
}

func (w *watchdog) measureSilence() time.Duration {
	if since := w.blockedSince.Load(); since != 0 {
		return time.Since(time.Unix(0, since))
	}
	return 0
}

func (w *watchdog) scheduleCheck(delay time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.timer != nil {
		w.timer.Reset(delay)
	}
}

func (w *watchdog) stop() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.timer.Stop()
	w.timer = nil
}
