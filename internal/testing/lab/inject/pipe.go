package inject

import (
	"bytes"
	"math/rand/v2"
	"net"
	"sync"
	"time"
)

const (
	// An idle pipe holds only a small buffer: 640 validators need 408,960 pipes.
	idleBufferBytes = 1 << 10
	bulkBufferBytes = 64 << 10
	maxQueuedChunks = 64
	// retransmissionDelay is Linux's minimum retransmission timeout. It doubles with each loss of one chunk.
	retransmissionDelay    = 200 * time.Millisecond
	maxRetransmissionDelay = time.Minute
	// blockedTimeout resets a connection with undeliverable data, as the nodes' TCP_USER_TIMEOUT would.
	blockedTimeout = 20 * time.Second
)

var bulkBuffers = sync.Pool{New: func() any { return new([bulkBufferBytes]byte) }}

// chunk is data in transit. Nil data is the end of the stream.
type chunk struct {
	data  []byte
	dueAt time.Time
}

// pipe is one direction of a proxied connection. Like TCP, it never drops or
// reorders bytes: loss delays them, and a partition holds them until it heals.
type pipe struct {
	watcher          *Watcher
	fromNode, toNode int
	input, output    net.Conn
	// queue is nil, and writes are direct, until the first impairment.
	queue chan chunk
}

func (p *pipe) copyStream() {
	defer p.forwardChunk(nil)
	idleBuffer := make([]byte, idleBufferBytes)
	for {
		byteCount, err := p.copyChunk(idleBuffer)
		if err == nil && byteCount == idleBufferBytes {
			err = p.copyBulk()
		}
		if err != nil {
			return
		}
	}
}

// copyBulk uses a large buffer until a read is small again.
func (p *pipe) copyBulk() error {
	buffer := bulkBuffers.Get().(*[bulkBufferBytes]byte)
	defer bulkBuffers.Put(buffer)
	for {
		if byteCount, err := p.copyChunk(buffer[:]); err != nil || byteCount < bulkBufferBytes {
			return err
		}
	}
}

func (p *pipe) copyChunk(buffer []byte) (int, error) {
	byteCount, err := p.input.Read(buffer)
	if byteCount > 0 {
		p.forwardChunk(buffer[:byteCount])
	}
	return byteCount, err
}

func (p *pipe) forwardChunk(data []byte) {
	impairment := p.watcher.current.Load().FindImpairment(p.fromNode, p.toNode)
	if p.queue == nil {
		if impairment == (Impairment{}) {
			p.deliverChunk(data)
			return
		}
		p.queue = make(chan chunk, maxQueuedChunks)
		go p.drainQueue()
	}
	delay := impairment.Delay
	for backoff := retransmissionDelay; backoff < maxRetransmissionDelay && rand.Float64() < impairment.LossRatio; backoff *= 2 {
		delay += backoff
	}
	p.queue <- chunk{data: bytes.Clone(data), dueAt: time.Now().Add(delay)}
	if data == nil {
		close(p.queue)
	}
}

func (p *pipe) drainQueue() {
	isOpen := true
	for next := range p.queue {
		if !isOpen {
			continue
		}
		time.Sleep(time.Until(next.dueAt))
		if !p.waitUntilUnblocked(time.After(blockedTimeout)) {
			next.data = nil
		}
		isOpen = p.deliverChunk(next.data)
	}
}

// deliverChunk closes both connections, and returns false, at the end of the stream or on an error.
func (p *pipe) deliverChunk(data []byte) bool {
	if data != nil {
		if _, err := p.output.Write(data); err == nil {
			return true
		}
	}
	p.input.Close()
	p.output.Close()
	return false
}

// waitUntilUnblocked returns false if the direction is still blocked at deadline.
func (p *pipe) waitUntilUnblocked(deadline <-chan time.Time) bool {
	for {
		current := p.watcher.current.Load()
		if !current.FindImpairment(p.fromNode, p.toNode).IsBlocked {
			return true
		}
		select {
		case <-current.replaced:
		case <-deadline:
			return false
		}
	}
}
