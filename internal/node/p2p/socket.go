package p2p

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// socketBufferBytes fits the TLS records of one frame.
const socketBufferBytes = maxChunkBytes + 4<<10

// socketBuffer holds data[start:end]. A socket borrows one only while it has data in transit.
type socketBuffer struct {
	start, end int
	data       [socketBufferBytes]byte
}

var socketBufferPool = sync.Pool{New: func() any { return new(socketBuffer) }}

func acquireBuffer() *socketBuffer {
	buffer := socketBufferPool.Get().(*socketBuffer)
	buffer.start, buffer.end = 0, 0
	return buffer
}

// consumeBytes returns b, or nil after it has returned an exhausted b to the pool.
func (b *socketBuffer) consumeBytes(byteCount int) *socketBuffer {
	if b.start += byteCount; b.start < b.end {
		return b
	}
	socketBufferPool.Put(b)
	return nil
}

// socket is the transport below TLS. It transfers all records of a frame
// in one system call, and makes TLS writes non-blocking.
type socket struct {
	net.Conn
	// raw is nil if Conn has no file descriptor; then every flush needs a goroutine.
	raw   syscall.RawConn
	input *socketBuffer
	// receivedBytes counts what Read has returned.
	receivedBytes atomic.Uint64
	// lastReadAge is the time from clockOrigin until data last arrived on the established connection.
	lastReadAge atomic.Int64
	// hasDataInFlight is set by every write, and cleared once the kernel has no unacknowledged data.
	hasDataInFlight atomic.Bool
	// isUnsampled is set by every write, and cleared once Mesh.SampleLink has seen its acknowledgement.
	isUnsampled atomic.Bool
	// onDataInFlight, unless nil, is called when hasDataInFlight becomes true.
	onDataInFlight func()
	// isBuffered is set at the end of the handshake.
	isBuffered bool
	// flushing belongs to the holder of the writer role, and precedes output in the stream.
	flushing *socketBuffer

	// outputMutex is needed because the TLS reader writes too: alerts and key updates.
	outputMutex sync.Mutex
	output      *socketBuffer
}

// tcpState is what the kernel reports about a connection.
type tcpState struct {
	roundTrip, minRoundTrip time.Duration
	hasDataInFlight         bool
	// retransmissionCount counts the timeouts since the last acknowledgement.
	retransmissionCount int
	acknowledgedBytes   uint64
	retransmittedBytes  uint64
}

// getState returns the zero value if the state is unknown.
func (s *socket) getState() (state tcpState) {
	if s.raw != nil {
		_ = s.raw.Control(func(descriptor uintptr) { state = readTCPState(int(descriptor)) }) // Only a closed socket fails.
	}
	return state
}

// pollState is getState, and also updates hasDataInFlight.
func (s *socket) pollState() tcpState {
	s.hasDataInFlight.Store(false)
	state := s.getState()
	if state.hasDataInFlight {
		s.markDataInFlight()
	}
	return state
}

func (s *socket) markDataInFlight() {
	s.isUnsampled.Store(true)
	if !s.hasDataInFlight.Swap(true) && s.onDataInFlight != nil {
		s.onDataInFlight()
	}
}

// newSocket takes ownership of conn, and closes it on failure.
func newSocket(conn net.Conn) (*socket, error) {
	tcp, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return &socket{Conn: conn}, nil
	}
	var optionErr error
	raw, err := tcp.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) { optionErr = setSocketOptions(int(descriptor)) })
	}
	if err = errors.Join(err, optionErr, tcp.SetKeepAlive(false)); err != nil {
		conn.Close()
		return nil, fmt.Errorf("set TCP options: %w", err)
	}
	return &socket{Conn: conn, raw: raw}, nil
}

func (s *socket) Read(destination []byte) (byteCount int, err error) {
	defer func() { s.receivedBytes.Add(uint64(byteCount)) }()
	if !s.isBuffered {
		defer yieldHandshake()
	}
	if s.raw == nil || !s.isBuffered {
		return s.Conn.Read(destination)
	}
	if s.input == nil {
		if err := s.fillInput(); err != nil {
			return 0, err
		}
	}
	byteCount = copy(destination, s.input.data[s.input.start:s.input.end])
	s.input = s.input.consumeBytes(byteCount)
	return byteCount, nil
}

// fillInput holds no buffer while it waits for the socket to become readable.
func (s *socket) fillInput() error {
	var readErr error
	err := s.raw.Read(func(descriptor uintptr) bool {
		buffer := acquireBuffer()
		for readErr = syscall.EINTR; errors.Is(readErr, syscall.EINTR); {
			buffer.end, readErr = readNonblocking(descriptor, buffer.data[:])
		}
		s.input = buffer.consumeBytes(0)
		return !errors.Is(readErr, syscall.EAGAIN)
	})
	switch {
	case err != nil:
		return err
	case readErr != nil:
		return os.NewSyscallError("read", readErr)
	case s.input == nil:
		return io.EOF
	}
	s.lastReadAge.Store(int64(time.Since(clockOrigin)))
	return nil
}

// clockOrigin lets an atomic integer hold a time of the monotonic clock.
var clockOrigin = time.Now()

func (s *socket) getLastReadTime() time.Time {
	return clockOrigin.Add(time.Duration(s.lastReadAge.Load()))
}

func (s *socket) Write(data []byte) (int, error) {
	if !s.isBuffered {
		return s.Conn.Write(data)
	}
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	if s.output == nil {
		s.output = acquireBuffer()
	}
	if s.output.end+len(data) > socketBufferBytes {
		return 0, fmt.Errorf("%w: unsent TLS records exceed %d bytes", errProtocol, socketBufferBytes)
	}
	s.output.end += copy(s.output.data[s.output.end:], data)
	return len(data), nil
}

// getUnflushed returns the next bytes to write, or nil.
func (s *socket) getUnflushed() []byte {
	if s.flushing == nil {
		s.outputMutex.Lock()
		s.flushing, s.output = s.output, nil
		s.outputMutex.Unlock()
	}
	if s.flushing == nil {
		return nil
	}
	return s.flushing.data[s.flushing.start:s.flushing.end]
}

// tryFlush makes one non-blocking write and reports whether it was complete.
// It ignores errors, because the flush that must follow fails too.
func (s *socket) tryFlush() bool {
	if data := s.getUnflushed(); len(data) > 0 && s.raw != nil {
		_ = s.raw.Control(func(descriptor uintptr) {
			if byteCount, err := writeNonblocking(descriptor, data); err == nil {
				s.flushing = s.flushing.consumeBytes(byteCount)
			}
		})
		s.markDataInFlight()
	}
	return s.flushing == nil
}

// flush blocks until the kernel has accepted all buffered bytes.
func (s *socket) flush() error {
	for data := s.getUnflushed(); data != nil; data = s.getUnflushed() {
		// Write can block on a stalled connection, so the flag is set on both sides of it.
		s.markDataInFlight()
		if _, err := s.Conn.Write(data); err != nil {
			return err
		}
		s.markDataInFlight()
		s.flushing = s.flushing.consumeBytes(len(data))
	}
	return nil
}
