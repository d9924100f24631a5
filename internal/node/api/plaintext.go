package api

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"marlowe.example/marrow/internal/node/ingress"
)

const (
	// maxHeaderLines bounds an HTTP/1.1 header. net/http bounds only its bytes, and keeps about 100 for a line of 4.
	maxHeaderLines = 128
	// maxBufferedReadBytes bounds the lines that net/http reads ahead into its buffer of httpBufferBytes.
	maxBufferedReadBytes = 512
	httpBufferBytes      = 4 << 10

	missingTLSResponse = "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n"
)

var errHeaderLines = fmt.Errorf("the request header exceeds the limit of %d lines", maxHeaderLines)

// plaintextConnection is a connection above TLS, if any. It bounds or charges what net/http buffers outside handlers.
// That library sees no TLS, and recognizes HTTP/2 by its preface.
type plaintextConnection struct {
	net.Conn
	socket *connection
	// isInRequest is set from the end of an HTTP/1.1 header until the connection is idle.
	isInRequest, isHTTP2 atomic.Bool
	headerLineCount      atomic.Int64
	// currentRecordBytes is what TLS has read from the socket during the current Read.
	currentRecordBytes, maxRecordBytes int64

	// streamCount is the number of open HTTP/2 streams.
	streamCount atomic.Int64
	// waitingCount is the number of submissions that wait for finality.
	waitingCount atomic.Int64
	// lastOtherRequestAt is the start of the last request of another kind, or nil.
	lastOtherRequestAt atomic.Pointer[time.Time]
	// needsWindowUpdate is set while flow control holds back a response.
	needsWindowUpdate atomic.Bool
	// expectsData is set if the last HTTP/2 frame, such as a response's header, left its stream open without any data.
	expectsData atomic.Bool
	writer      coalescingWriter
	// endHandshakeLease is nil unless the TLS handshake holds a worker.
	endHandshakeLease atomic.Pointer[func()]

	// unreadBodyCount counts the HTTP/2 streams whose handlers have not finished their bodies. Meanwhile, all input
	// that no handler has read counts as unreadBytes, up to the limit of flow control.
	unreadMutex                  sync.Mutex
	unreadBodyCount, unreadBytes int64
}

// newPlaintextConnection returns socket with TLS, unless config is nil. The first Read makes the handshake.
func newPlaintextConnection(socket *connection, config *tls.Config) *plaintextConnection {
	p := &plaintextConnection{Conn: socket, socket: socket}
	if config != nil {
		p.Conn = tls.Server(recordReader{socket}, config)
	}
	socket.plaintext, socket.reader = p, pacedReader{
		socket: socket.Conn, isPaced: p.isPaced, interval: socket.listener.readInterval,
		getAdmissionDelay: p.getAdmissionDelay, responded: make(chan struct{}, 1),
	}
	p.writer.connection = p.Conn
	return p
}

func (p *plaintextConnection) isBusy() bool { return p.streamCount.Load() >= minBusyStreams }

func (p *plaintextConnection) isPaced() bool {
	return p.isBusy() && p.socket.listener.streams.all.Load() >= minPacedStreams
}

// recordOtherRequest records a request that is not a submission which waits for finality.
func (p *plaintextConnection) recordOtherRequest() {
	now := time.Now()
	p.lastOtherRequestAt.Store(&now)
}

// getAdmissionDelay returns 0 unless the next input is likely to be only submissions that wait for finality.
func (p *plaintextConnection) getAdmissionDelay() time.Duration {
	if p.waitingCount.Load() < ingress.MinScheduledWaiters || p.needsWindowUpdate.Load() {
		return 0
	}
	if last := p.lastOtherRequestAt.Load(); last != nil && time.Since(*last) < unscheduledDuration {
		return 0
	}
	return p.socket.listener.getAdmissionDelay()
}

func (p *plaintextConnection) Write(data []byte) (int, error) {
	if !p.isHTTP2.Load() {
		return p.Conn.Write(data)
	}
	if err := p.writer.write(data, p.isBusy() || p.expectsData.Load()); err != nil {
		return 0, err
	}
	return len(data), nil
}

// recordReader charges the buffers of TLS, which keep the size of the largest record or handshake message.
type recordReader struct{ *connection }

func (r recordReader) Read(buffer []byte) (int, error) {
	count, err := r.connection.Read(buffer)
	p := r.plaintext
	if p.currentRecordBytes += int64(count); p.currentRecordBytes > p.maxRecordBytes {
		r.chargeMemory(bufferGrowthFactor * (p.currentRecordBytes - p.maxRecordBytes))
		p.maxRecordBytes = p.currentRecordBytes
	}
	return count, err
}

func (p *plaintextConnection) Read(buffer []byte) (int, error) {
	if p.currentRecordBytes = 0; p.isHTTP2.Load() {
		count, err := p.Conn.Read(buffer)
		if p.changeUnreadInput(0, int64(count)) > progressBytes && !p.socket.isClosed.Load() {
			p.socket.listener.budget.waitForClosedRequests()
		}
		return count, err
	}
	isInHeader := !p.isInRequest.Load()
	if isInHeader && p.headerLineCount.Load() > maxHeaderLines {
		// A response would keep the header for another 500 ms.
		return 0, errors.Join(errHeaderLines, p.socket.Close())
	}
	if len(buffer) <= httpBufferBytes {
		buffer = buffer[:min(len(buffer), maxBufferedReadBytes)]
	}
	count, err := p.Conn.Read(buffer)
	if isInHeader {
		p.headerLineCount.Add(int64(bytes.Count(buffer[:count], []byte{'\n'})))
	}
	if malformed, isMalformed := errors.AsType[tls.RecordHeaderError](err); isMalformed && malformed.Conn != nil {
		// These fail if the client is gone.
		_, _ = io.WriteString(p.socket, missingTLSResponse)
		_ = p.socket.Close()
	}
	return count, err
}

func (p *plaintextConnection) changeUnreadInput(bodyDelta, deltaBytes int64) (unreadBytes int64) {
	p.unreadMutex.Lock()
	previousBytes := p.unreadBytes
	p.unreadBytes = min(max(previousBytes+deltaBytes, 0), connectionWindowBytes)
	if p.unreadBodyCount += bodyDelta; p.unreadBodyCount == 0 {
		p.unreadBytes = 0
	}
	deltaBytes = p.unreadBytes - previousBytes
	p.unreadMutex.Unlock()
	if deltaBytes != 0 {
		p.socket.chargeMemory(deltaBytes)
	}
	return previousBytes + deltaBytes
}

// CloseWrite lets net/http deliver a response before it resets a connection with unread data.
func (p *plaintextConnection) CloseWrite() error {
	if encrypted, isTLS := p.Conn.(*tls.Conn); isTLS {
		return encrypted.CloseWrite()
	}
	if socket, isTCP := p.socket.Conn.(*net.TCPConn); isTCP {
		return socket.CloseWrite()
	}
	return nil
}

// recordConnectionState is a ConnState hook.
func recordConnectionState(accepted net.Conn, state http.ConnState) {
	if p, isPlaintext := accepted.(*plaintextConnection); isPlaintext && state == http.StateIdle {
		p.headerLineCount.Store(0)
		p.isInRequest.Store(false)
	}
}
