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

func listenWithTLS(t *testing.T) *limitedListener {
	t.Helper()
	issuer := httptest.NewTLSServer(nil)
	issuer.Close()
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	return newLimitedListener(socket, &FrontConfig{TLS: &tls.Config{Certificates: issuer.TLS.Certificates}, MaxMemoryBytes: maxClientMemoryBytes})
}

func TestHandshakeWaitsForAWorker(t *testing.T) {
	listener := listenWithTLS(t)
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
		client, err := tls.Dial("tcp", listener.Addr().String(), &tls.Config{InsecureSkipVerify: true})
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

func TestHandshakeOfAClosedConnectionIsNotAnswered(t *testing.T) {
	listener := listenWithTLS(t)
	socket, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	// The client sends its hello, and times out at once.
	_ = socket.SetReadDeadline(time.Now())
	_ = tls.Client(socket, &tls.Config{InsecureSkipVerify: true}).Handshake()
	_ = socket.(*net.TCPConn).CloseWrite()
	// A worker is free only once the FIN has arrived.
	for range max(1, runtime.GOMAXPROCS(0)/2) {
		listener.handshakes.workers.TryAcquire()
	}
	_ = accepted.SetDeadline(time.Time{})
	go func() {
		_, _ = io.Copy(io.Discard, accepted)
		_ = accepted.Close()
	}()
	for deadline := time.Now().Add(time.Minute); !isClosedByPeer(accepted.(*plaintextConnection).socket.Conn); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("isClosedByPeer is false a minute after the client's FIN")
		}
	}
	listener.handshakes.workers.Release()
	const alertBytes = 7
	_ = socket.SetReadDeadline(time.Time{})
	if answer, _ := io.ReadAll(socket); len(answer) > alertBytes {
		t.Errorf("the server has sent %d bytes, expected at most an alert", len(answer))
	}
	if err := listener.handshakes.workers.AcquireWithin(t.Context(), time.Minute); err != nil {
		t.Errorf("the handshake has kept its worker: %v", err)
	}
}
