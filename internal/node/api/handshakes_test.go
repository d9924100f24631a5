package api

import (
	"crypto/tls"
	"io"
	"net"
	"net/http/httptest"
	"runtime"
	"testing"
	"time"
)

func TestHandshakeWaitsForAWorker(t *testing.T) {
	issuer := httptest.NewTLSServer(nil)
	issuer.Close()
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	listener := newLimitedListener(socket, &FrontConfig{TLS: &tls.Config{Certificates: issuer.TLS.Certificates}, MaxMemoryBytes: maxClientMemoryBytes})
	for range max(1, runtime.GOMAXPROCS(0)/2) {
		listener.handshakes.workers.TryAcquire()
	}
	go func() {
		if accepted, err := listener.Accept(); err == nil {
			_ = accepted.SetDeadline(time.Time{})
			_, _ = io.Copy(io.Discard, accepted)
			_ = accepted.Close()
		}
	}()
	dialed := make(chan error, 1)
	go func() {
		client, err := tls.Dial("tcp", socket.Addr().String(), &tls.Config{InsecureSkipVerify: true})
		if dialed <- err; err == nil {
			_ = client.Close()
		}
	}()
	for listener.handshakes.queuedCount.Load() == 0 {
		select {
		case err := <-dialed:
			t.Fatalf("the handshake has ended with %v while all workers are busy", err)
		case <-time.After(time.Millisecond):
		}
	}
	listener.handshakes.workers.Release()
	if err := <-dialed; err != nil {
		t.Fatal(err)
	}
	if err := listener.handshakes.workers.AcquireWithin(t.Context(), time.Minute); err != nil {
		t.Errorf("the handshake has kept its worker: %v", err)
	}
}
