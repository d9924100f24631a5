package p2p

import (
	"sync"

	"marlowe.example/marrow/internal/replica/wire"
)

const (
	// A queue admits a message while it is below both limits, so a message of any valid size fits.
	maxQueuedMessages = 4096
	maxQueuedBytes    = 32 << 20

	// maxRecordBytes limits the plaintext of a TLS record. The receiving crypto/tls connection
	// permanently retains a buffer of 2 to 4 times the largest record that it has read.
	maxRecordBytes = 2048
)

var recordPool = sync.Pool{New: func() any { return new([maxRecordBytes]byte) }}

type queuedMessage struct {
	kind    wire.Kind
	payload []byte
}

type sendQueue struct {
	messages  []queuedMessage
	sizeBytes int
	// offset is the number of bytes of messages[0] that have been written.
	offset int
}

type outbox struct {
	mutex sync.Mutex
	// hasWriter is true while a goroutine holds the writer role. Otherwise all queues are empty.
	hasWriter bool
	queues    [wire.PriorityCount]sendQueue
}

// sendMessage reports whether the message was accepted. On an idle connection the calling
// goroutine writes a single-frame message itself, so a broadcast leaves in call order.
func (c *connection) sendMessage(kind wire.Kind, payload []byte) bool {
	if len(payload) <= maxChunkBytes && c.outbox.tryAcquireWriter() {
		c.mesh.counters[kind].out.countMessage(len(payload))
		c.finishDirectWrite(c.encryptFrame(frameHeader{frameStart, kind, len(payload)}, payload))
		return true
	}
	c.outbox.mutex.Lock()
	defer c.outbox.mutex.Unlock()
	queue := &c.outbox.queues[kind.Priority()]
	if c.closed.Load() || len(queue.messages) >= maxQueuedMessages || queue.sizeBytes >= maxQueuedBytes {
		return false
	}
	queue.messages = append(queue.messages, queuedMessage{kind, payload})
	queue.sizeBytes += len(payload)
	if !c.outbox.hasWriter {
		c.outbox.hasWriter = true
		go c.drainQueues()
	}
	return true
}

func (c *connection) sendHeartbeat() {
	if c.outbox.tryAcquireWriter() {
		c.finishDirectWrite(c.encryptFrame(frameHeader{}, nil))
	}
}

func (o *outbox) tryAcquireWriter() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	acquired := !o.hasWriter
	o.hasWriter = true
	return acquired
}

// tryReleaseWriter releases the writer role unless a message is queued.
func (o *outbox) tryReleaseWriter() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.hasWriter = o.findQueueLocked() != nil
	return !o.hasWriter
}

// findQueueLocked returns the non-empty queue with the highest priority, or nil.
func (o *outbox) findQueueLocked() *sendQueue {
	for priority := range o.queues {
		if queue := &o.queues[priority]; len(queue.messages) > 0 {
			return queue
		}
	}
	return nil
}

// finishDirectWrite flushes without blocking unless encryption failed with err.
// It then releases the writer role, or passes it to a goroutine if data remains.
func (c *connection) finishDirectWrite(err error) {
	if err != nil {
		c.close(err)
	} else if !c.socket.tryFlush() || !c.outbox.tryReleaseWriter() {
		go c.drainQueues()
	}
}

// drainQueues holds the writer role until the queues are empty or the connection closes.
func (c *connection) drainQueues() {
	err := c.socket.flush()
	for err == nil {
		header, chunk, found := c.dequeueFrame()
		if !found {
			return
		}
		if err = c.encryptFrame(header, chunk); err == nil {
			err = c.socket.flush()
		}
	}
	c.close(err)
}

// dequeueFrame returns the next frame by priority, or releases the writer role if there is none.
func (c *connection) dequeueFrame() (header frameHeader, chunk []byte, found bool) {
	c.outbox.mutex.Lock()
	defer c.outbox.mutex.Unlock()
	queue := c.outbox.findQueueLocked()
	if queue == nil {
		c.outbox.hasWriter = false
		return header, nil, false
	}
	message := queue.messages[0]
	header = frameHeader{frameStart, message.kind, len(message.payload) - queue.offset}
	if queue.offset > 0 {
		header.frameType = frameContinuation
	}
	chunk = message.payload[queue.offset:][:min(header.remainingBytes, maxChunkBytes)]
	queue.offset += len(chunk)
	queue.sizeBytes -= len(chunk)
	if queue.offset == len(message.payload) {
		c.mesh.counters[message.kind].out.countMessage(len(message.payload))
		queue.messages[0] = queuedMessage{}
		queue.messages, queue.offset = queue.messages[1:], 0
		if len(queue.messages) == 0 {
			queue.messages = nil
		}
	}
	return header, chunk, true
}

// encryptFrame appends the frame's TLS records to the socket's write buffer. It does not block.
func (c *connection) encryptFrame(header frameHeader, chunk []byte) error {
	record := recordPool.Get().(*[maxRecordBytes]byte)
	defer recordPool.Put(record)
	offset := min(len(chunk), maxRecordBytes-frameHeaderBytes)
	_, err := c.stream.Write(append(header.appendTo(record[:0]), chunk[:offset]...))
	for ; err == nil && offset < len(chunk); offset += maxRecordBytes {
		_, err = c.stream.Write(chunk[offset:min(offset+maxRecordBytes, len(chunk))])
	}
	return err
}

func (c *connection) discardQueues() {
	c.outbox.mutex.Lock()
	defer c.outbox.mutex.Unlock()
	for _, queue := range c.outbox.queues {
		for _, message := range queue.messages {
			c.mesh.counters[message.kind].drops.Add(1)
		}
	}
	clear(c.outbox.queues[:])
}
