//nolint:staticcheck // Only the deprecated types of x/net/http2 show a connection's streams.
package api

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
)

// These limits also cover the HTTP/2 responses that the library writes outside a handler.
const (
	maxOpenStreams         = 2 * maxStreamsPerConnection
	maxUnauthorizedStreams = 2 * maxUnauthorizedRequests
)

// streamCounts has the open streams of all connections, and those that were opened before an authorization.
type streamCounts struct{ all, unauthorized atomic.Int64 }

// streamLimiter closes its connection if that keeps opening streams beyond a limit.
type streamLimiter struct {
	http2.WriteScheduler
	connection *connection
	counts     *streamCounts
	// Stream IDs ascend, and a connection stays authorized.
	lastUnauthorizedID uint32
	// unsentBytes has the streams with queued data.
	unsentBytes map[uint32]int
}

func (l *streamLimiter) OpenStream(streamID uint32, options http2.OpenStreamOptions) {
	l.WriteScheduler.OpenStream(streamID, options)
	openCount := l.connection.plaintext.streamCount.Add(1)
	l.connection.changeUsage(streamBytes, 1)
	l.connection.plaintext.changeUnreadInput(1, 0)
	isBeyondLimit := l.counts.all.Add(1) > maxOpenStreams && openCount > maxUnauthorizedRequests
	if !l.connection.isAuthorized.Load() {
		l.lastUnauthorizedID = streamID
		if l.counts.unauthorized.Add(1) > maxUnauthorizedStreams && openCount > 1 {
			// The handler of an earlier stream may be about to accept the token.
			l.connection.closeUnlessAuthorized(time.Now().Add(stallTimeout))
		}
	}
	if isBeyondLimit {
		_ = l.connection.Close() // It fails if its client has closed it.
	}
}

func (l *streamLimiter) CloseStream(streamID uint32) {
	l.WriteScheduler.CloseStream(streamID)
	delete(l.unsentBytes, streamID)
	l.connection.plaintext.streamCount.Add(-1)
	l.connection.plaintext.expectsData.Store(false)
	l.connection.changeUsage(-streamBytes, -1)
	if l.counts.all.Add(-1); streamID <= l.lastUnauthorizedID {
		l.counts.unauthorized.Add(-1)
	}
}

func (l *streamLimiter) Push(frame http2.FrameWriteRequest) {
	if l.WriteScheduler.Push(frame); frame.DataSize() > 0 {
		l.unsentBytes[frame.StreamID()] += frame.DataSize()
	}
}

func (l *streamLimiter) Pop() (http2.FrameWriteRequest, bool) {
	frame, isReady := l.WriteScheduler.Pop()
	if isReady {
		l.connection.plaintext.expectsData.Store(frame.StreamID() != 0 && frame.DataSize() == 0)
	}
	hasData := isReady && frame.DataSize() > 0
	if hasData {
		if l.unsentBytes[frame.StreamID()] -= frame.DataSize(); l.unsentBytes[frame.StreamID()] <= 0 {
			delete(l.unsentBytes, frame.StreamID())
		}
	}
	isBlocked := !isReady && len(l.unsentBytes) > 0
	if !isReady {
		l.connection.plaintext.needsWindowUpdate.Store(isBlocked)
	}
	if hasData || isBlocked {
		l.connection.reader.signalResponse()
	}
	return frame, isReady
}

// configureHTTP2 gives each HTTP/2 connection of server a streamLimiter. The library's own hooks
// do not tell a scheduler its connection.
func configureHTTP2(server *http.Server) error {
	template := &http2.Server{MaxUploadBufferPerConnection: connectionWindowBytes}
	if err := http2.ConfigureServer(server, template); err != nil {
		return err
	}
	if len(server.TLSNextProto) == 0 {
		return errors.New("the HTTP/2 library offers no hook for the limits on streams: build with -tags http2legacy")
	}
	// The library would keep two timers for each waiting request. An exchange sets its own deadlines.
	base := &http.Server{
		HTTP2: server.HTTP2, ConnState: server.ConnState,
		ErrorLog: server.ErrorLog, MaxHeaderBytes: server.MaxHeaderBytes,
	}
	for protocol := range server.TLSNextProto {
		server.TLSNextProto[protocol] = func(_ *http.Server, _ *tls.Conn, handler http.Handler) {
			ctx := handler.(interface{ BaseContext() context.Context }).BaseContext()
			accepted, own := getConnection(ctx), *template
			own.NewWriteScheduler = func() http2.WriteScheduler {
				counts := &accepted.listener.streams
				return &streamLimiter{WriteScheduler: newWriteScheduler(), connection: accepted, counts: counts, unsentBytes: map[uint32]int{}}
			}
			accepted.plaintext.isHTTP2.Store(true)
			accepted.chargeMemory(http2ConnectionBytes)
			_ = accepted.SetDeadline(time.Time{}) // It fails only for a closed connection.
			options := &http2.ServeConnOpts{Context: ctx, BaseConfig: base, Handler: handler, SawClientPreface: true}
			own.ServeConn(accepted.plaintext, options)
		}
	}
	return nil
}
