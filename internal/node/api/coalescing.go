package api

import (
	"cmp"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// A system call and the wake-up of a thread cost more than the rest of a small HTTP/2 request. A connection with many
// waiting requests therefore reads and writes several at once. journal/api-request-cost.md has the measurements.
const (
	// A connection is busy with minBusyStreams open streams.
	minBusyStreams = 64
	// minPacedStreams must be open on the whole node before busy connections pace their reads.
	minPacedStreams = 1024
	// Paced reads of all connections start at the same multiples of readInterval.
	readInterval  = 20 * time.Millisecond
	maxWriteDelay = 10 * time.Millisecond
	// A connection ignores the admission schedule for unscheduledDuration after a request that needs an answer at once.
	unscheduledDuration = 500 * time.Millisecond
	// coalescedBytes fill one TLS record.
	coalescedBytes = 16 << 10
	// A read of minBulkReadBytes is part of an upload, which is not paced.
	minBulkReadBytes = coalescedBytes / 2
	// A socket has a standing queue once minBacklogReads consecutive paced reads, over minBacklogDuration, have not emptied it.
	minBacklogReads    = 16
	minBacklogDuration = 300 * time.Millisecond
)

var coalescingBuffers = sync.Pool{New: func() any { return new([coalescedBytes]byte) }}

// pacedReader reads from a socket for one goroutine.
type pacedReader struct {
	socket io.Reader
	// isPaced is safe for concurrent use.
	isPaced func() bool
	// interval, unless 0, replaces readInterval.
	interval time.Duration
	// getAdmissionDelay, unless nil, is safe for concurrent use. It returns for how long the input can wait
	// while the connection sends no response. responded then has an element, and may be nil.
	getAdmissionDelay func() time.Duration
	responded         chan struct{}
	// buffer is nil unless the last read from socket was paced. unread is its remainder.
	buffer    *[coalescedBytes]byte
	unread    []byte
	readBytes int
	err       error
	// fullReadCount counts the consecutive reads that have filled buffer, the first at fullSince.
	fullReadCount int
	fullSince     time.Time
	// hasStandingQueue is safe for concurrent use.
	hasStandingQueue atomic.Bool
}

func (r *pacedReader) recordRead(isFull bool) {
	if r.fullReadCount++; !isFull {
		r.fullReadCount = 0
	} else if r.fullReadCount == 1 {
		r.fullSince = time.Now()
	}
	r.hasStandingQueue.Store(r.fullReadCount >= minBacklogReads && time.Since(r.fullSince) >= minBacklogDuration)
}

// signalResponse is safe for concurrent use.
func (r *pacedReader) signalResponse() {
	select {
	case r.responded <- struct{}{}:
	default:
	}
}

// waitForInput ends its longer wait at a response, after which the client may send a window update or its next request.
func (r *pacedReader) waitForInput(isPaced bool, admissionDelay time.Duration) {
	if socket, isSocket := r.socket.(net.Conn); isSocket {
		setMinReadyBytes(socket, 2*coalescedBytes)
		defer setMinReadyBytes(socket, 1)
	}
	if admissionDelay > 0 {
		select {
		case <-time.After(admissionDelay):
			return
		case <-r.responded:
		}
	}
	if isPaced {
		interval := cmp.Or(r.interval, readInterval)
		time.Sleep(interval - time.Duration(time.Now().UnixNano())%interval)
	}
}

func (r *pacedReader) Read(destination []byte) (int, error) {
	if len(r.unread) == 0 && r.err == nil {
		isPaced, admissionDelay := r.isPaced(), time.Duration(0)
		if r.getAdmissionDelay != nil {
			admissionDelay = r.getAdmissionDelay()
		}
		if !isPaced && admissionDelay == 0 {
			r.buffer = nil
			r.recordRead(false)
			return r.socket.Read(destination)
		}
		if r.buffer == nil {
			r.buffer = new([coalescedBytes]byte)
		} else if r.readBytes < minBulkReadBytes {
			r.waitForInput(isPaced, admissionDelay)
		}
		r.readBytes, r.err = r.socket.Read(r.buffer[:])
		r.unread = r.buffer[:r.readBytes]
		r.recordRead(isPaced && r.readBytes == coalescedBytes)
	}
	count := copy(destination, r.unread)
	if r.unread = r.unread[count:]; len(r.unread) > 0 {
		return count, nil
	}
	err := r.err
	r.err = nil
	return count, err
}

// coalescingWriter writes the frames of an HTTP/2 connection, with writeTimeout for each write.
// It is safe for concurrent use.
type coalescingWriter struct {
	connection net.Conn

	mutex sync.Mutex
	// buffer is nil unless it has bufferedBytes, which timer will send.
	buffer        *[coalescedBytes]byte
	bufferedBytes int
	timer         *time.Timer
	err           error
}

// write may keep data for up to maxWriteDelay if mayDelay is set. A later call then returns its error.
func (w *coalescingWriter) write(data []byte, mayDelay bool) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(data) > 0 && w.err == nil {
		if w.buffer == nil && (!mayDelay || len(data) >= coalescedBytes) {
			return w.send(data)
		}
		if w.buffer == nil {
			w.buffer = coalescingBuffers.Get().(*[coalescedBytes]byte)
			// Resetting one timer would make the runtime scan all timers.
			w.timer = time.AfterFunc(maxWriteDelay, w.flushBuffer)
		}
		count := copy(w.buffer[w.bufferedBytes:], data)
		if data, w.bufferedBytes = data[count:], w.bufferedBytes+count; w.bufferedBytes == coalescedBytes || !mayDelay {
			w.sendBuffer()
		}
	}
	return w.err
}

func (w *coalescingWriter) flushBuffer() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.sendBuffer()
}

func (w *coalescingWriter) sendBuffer() {
	if w.buffer == nil {
		return
	}
	if w.timer.Stop(); w.send(w.buffer[:w.bufferedBytes]) != nil {
		_ = w.connection.Close() // This ends the reads too. It fails if the connection is closed already.
	}
	coalescingBuffers.Put(w.buffer)
	w.buffer, w.bufferedBytes = nil, 0
}

func (w *coalescingWriter) send(data []byte) error {
	if w.err = w.connection.SetWriteDeadline(time.Now().Add(writeTimeout)); w.err == nil {
		_, w.err = w.connection.Write(data)
	}
	return w.err
}
