package client

import (
	"context"
	"errors"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"
)

// A client's only URL can be that of a TCP load balancer. That one sends new connections to a ready node, and leaves
// an HTTP/2 connection on the node that it has removed. So the client replaces a connection whose node is not ready.

// reconnectInterval separates the checks of that connection.
const reconnectInterval = 5 * time.Second

var errConnectionReplaced = errors.New("the connection's node is not ready, and a new connection has reached one that is")

// reconnectState belongs to one endpoint.
type reconnectState struct {
	// mutex is held during a check.
	mutex     sync.Mutex
	checkedAt atomic.Pointer[time.Time]
	// replacedAt is when a connection was last retired in favor of one to a ready node, or nil.
	replacedAt atomic.Pointer[time.Time]
}

func (c *nodePool) isReconnectDue(node *endpoint) bool {
	return len(c.endpoints) == 1 && node.usesHTTP2.Load() && !hasHappenedWithin(&node.reconnect.checkedAt, reconnectInterval)
}

// reconnectIfUnready lets the open requests of a retired connection continue, because the whole network may have stalled.
func (c *nodePool) reconnectIfUnready(node *endpoint) {
	state := &node.reconnect
	if !state.mutex.TryLock() {
		return
	}
	defer state.mutex.Unlock()
	if !c.isReconnectDue(node) {
		return
	}
	state.checkedAt.Store(new(time.Now()))
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	if status, err := c.fetchStatus(ctx, node); err != nil || status.IsReady {
		return
	}
	// The waiting requests then share one dial.
	closingCtx := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteHeaders: func() { node.redials.isDown.Store(true) }})
	if _, err := c.fetchBytes(closingCtx, &attempt{endpoint: node, isProbe: true}, request{path: statusPath, retiresConnection: true}); err != nil {
		return
	}
	retiredAt := time.Now()
	if status, err := c.fetchStatus(ctx, node); err == nil && status.IsReady {
		state.replacedAt.Store(&retiredAt)
	}
}

// isConnectionReplaced reports whether a request that started at startedAt waits on a connection to a removed node.
func (c *nodePool) isConnectionReplaced(node *endpoint, startedAt time.Time) bool {
	c.reconnectIfUnready(node)
	replacedAt := node.reconnect.replacedAt.Load()
	return replacedAt != nil && replacedAt.After(startedAt)
}
