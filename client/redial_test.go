package client

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// redialFixture has a node whose responses wait until all of requestCount have arrived, like submissions for one block.
type redialFixture struct {
	gate      redialGate
	server    *httptest.Server
	transport *http.Transport
	isDown    atomic.Bool
	dialCount atomic.Int64
}

func newRedialFixture(t *testing.T, requestCount int) *redialFixture {
	f := new(redialFixture)
	var arrivals sync.WaitGroup
	arrivals.Add(requestCount)
	f.server = httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		arrivals.Done()
		arrivals.Wait()
	}))
	f.server.EnableHTTP2 = true
	f.server.StartTLS()
	t.Cleanup(f.server.Close)
	f.transport = f.server.Client().Transport.(*http.Transport)
	f.transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		f.dialCount.Add(1)
		time.Sleep(50 * time.Millisecond)
		if f.isDown.Load() {
			return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	f.isDown.Store(true)
	if err := f.sendRequest(t.Context()); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Fatalf("the first request returned %v, expected a refused connection", err)
	}
	f.dialCount.Store(0)
	return f
}

func (f *redialFixture) sendRequest(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, f.server.URL, nil)
	if err != nil {
		return err
	}
	response, err := f.gate.roundTrip(f.transport, request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func (f *redialFixture) checkRequests(t *testing.T, requestCount int, expected error) {
	var requests sync.WaitGroup
	for range requestCount {
		requests.Go(func() {
			if err := f.sendRequest(t.Context()); !errors.Is(err, expected) {
				t.Errorf("a request returned %v, expected %v", err, expected)
			}
		})
	}
	requests.Wait()
}

func TestBacklogOfAnOutageSharesOneDial(t *testing.T) {
	const requestCount = 80
	f := newRedialFixture(t, requestCount)
	f.checkRequests(t, requestCount, syscall.ECONNREFUSED)
	f.isDown.Store(false)
	f.dialCount.Store(0)
	f.checkRequests(t, requestCount, nil)
	if count := f.dialCount.Load(); count != 1 {
		t.Errorf("%d requests made %d dials, expected 1", requestCount, count)
	}
}

func TestCanceledRedialFailsNoOtherRequest(t *testing.T) {
	f := newRedialFixture(t, 8)
	f.isDown.Store(false)
	ctx, cancel := context.WithCancel(t.Context())
	dial := f.transport.DialContext
	var others sync.WaitGroup
	var isStarted atomic.Bool
	f.transport.DialContext = func(dialCtx context.Context, network, address string) (net.Conn, error) {
		if !isStarted.Swap(true) {
			others.Go(func() { f.checkRequests(t, 8, nil) })
			time.Sleep(20 * time.Millisecond)
			cancel()
		}
		return dial(dialCtx, network, address)
	}
	if err := f.sendRequest(ctx); !errors.Is(err, context.Canceled) {
		t.Errorf("the canceled request returned %v, expected its cancellation", err)
	}
	others.Wait()
}
