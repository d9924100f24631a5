package api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/internal/node/ingress"
)

func newScheduledFront() *Front {
	return NewFront(FrontConfig{Logger: slog.New(slog.DiscardHandler), getAdmissionDelay: func() time.Duration { return time.Hour }})
}

func TestWindowUpdatesDoNotWaitForTheAdmissionSchedule(t *testing.T) {
	const windowBytes, responseBytes = 1<<16 - 1, 1 << 20
	requireNoError := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	front := newScheduledFront()
	front.handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		getConnection(r.Context()).plaintext.waitingCount.Store(ingress.MinScheduledWaiters)
		_, _ = w.Write(make([]byte, responseBytes)) // The client reports a failure.
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(err)
	ctx, cancel := context.WithCancel(t.Context())
	var server errgroup.Group
	server.Go(func() error { return front.Serve(ctx, listener) })
	defer func() { cancel(); requireNoError(server.Wait()) }()
	socket, err := net.Dial("tcp", listener.Addr().String())
	requireNoError(err)
	defer socket.Close()
	requireNoError(socket.SetDeadline(time.Now().Add(time.Minute)))

	var header bytes.Buffer
	encoder, framer := hpack.NewEncoder(&header), http2.NewFramer(socket, socket)
	for name, value := range map[string]string{":method": http.MethodPost, ":scheme": "http", ":authority": "localhost", ":path": submitPath} {
		requireNoError(encoder.WriteField(hpack.HeaderField{Name: name, Value: value}))
	}
	_, err = io.WriteString(socket, http2.ClientPreface)
	requireNoError(errors.Join(err, framer.WriteSettings(),
		framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: header.Bytes(), EndStream: true, EndHeaders: true})))
	readUntil := func(frameType http2.FrameType, sizeBytes int) {
		for sizeBytes > 0 {
			frame, err := framer.ReadFrame()
			if requireNoError(err); frame.Header().Type == frameType {
				sizeBytes -= int(frame.Header().Length)
			}
		}
	}
	readUntil(http2.FrameData, windowBytes)
	// Each ping makes the server read once without sending data, as the first of two window updates does.
	for range 8 {
		var payload [8]byte
		requireNoError(framer.WritePing(false, payload))
		readUntil(http2.FramePing, len(payload))
	}
	requireNoError(errors.Join(framer.WriteWindowUpdate(0, windowBytes), framer.WriteWindowUpdate(1, windowBytes)))
	readUntil(http2.FrameData, windowBytes)
}

func TestOtherRequestsSuspendTheAdmissionSchedule(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		front := newScheduledFront()
		socket, _ := net.Pipe()
		accepted := newPlaintextConnection(&connection{Conn: socket, listener: newLimitedListener(nil, &front.access)}, nil)
		accepted.waitingCount.Store(ingress.MinScheduledWaiters)
		for _, step := range []struct {
			path            string
			pause, expected time.Duration
		}{
			{submitPath, 0, time.Hour},
			{statusPath, 0, time.Hour},
			{"/v1/balances", unscheduledDuration / 2, 0},
			{submitPath, unscheduledDuration / 2, time.Hour},
		} {
			request := httptest.NewRequestWithContext(addConnection(t.Context(), accepted), http.MethodPost, step.path, bytes.NewReader(nil))
			front.serveExchange(httptest.NewRecorder(), request, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
			time.Sleep(step.pause)
			if delay := accepted.getAdmissionDelay(); delay != step.expected {
				t.Errorf("the delay is %v at %v after a request for %s, expected %v", delay, step.pause, step.path, step.expected)
			}
		}
	})
}
