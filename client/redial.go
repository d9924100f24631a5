package client

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
)

// redialGate lets one request at a time dial a node whose last dial has failed. net/http dials for each request
// that finds no connection, so the backlog of an outage would start one TLS handshake per request (journal/redial-storm.md).
type redialGate struct {
	isDown atomic.Bool
	mutex  sync.Mutex
	// current is nil unless a request is dialing.
	current *redial
}

// redial has err, which is nil unless the dial has failed, once done is closed.
type redial struct {
	done chan struct{}
	err  error
}

func isDialError(err error) bool {
	failure, isNetworkError := errors.AsType[*net.OpError](err)
	return isNetworkError && failure.Op == "dial"
}

// roundTrip returns the error of another request's dial, if that fails while request waits for it.
func (g *redialGate) roundTrip(transport http.RoundTripper, request *http.Request) (*http.Response, error) {
	for g.isDown.Load() {
		current, isOwn := g.joinRedial()
		if isOwn {
			return g.dialNode(current, transport, request)
		}
		select {
		case <-request.Context().Done():
			return nil, request.Context().Err()
		case <-current.done:
			if current.err != nil {
				return nil, current.err
			}
		}
	}
	response, err := transport.RoundTrip(request)
	if isDialError(err) {
		g.isDown.Store(true)
	}
	return response, err
}

func (g *redialGate) joinRedial() (current *redial, isOwn bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if isOwn = g.current == nil; isOwn {
		g.current = &redial{done: make(chan struct{})}
	}
	return g.current, isOwn
}

// dialNode releases the other requests as soon as it has a connection, because its response can wait for a block.
func (g *redialGate) dialNode(own *redial, transport http.RoundTripper, request *http.Request) (*http.Response, error) {
	finishRedial := func(isDown bool, err error) {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if g.current == own {
			g.isDown.Store(isDown)
			g.current, own.err = nil, err
			close(own.done)
		}
	}
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { finishRedial(false, nil) }}
	response, err := transport.RoundTrip(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
	switch {
	case request.Context().Err() != nil:
		finishRedial(true, nil) // The next request dials.
	case isDialError(err):
		finishRedial(true, err)
	default:
		finishRedial(false, nil)
	}
	return response, err
}
