package p2p

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"marlowe.example/marrow/internal/replica/wire"
)

// The limits apply per peer and priority, so an unreleased bulk message does not delay a vote.
const (
	maxUnreleasedMessages = 128
	maxUnreleasedBytes    = 2 << 20
)

type chunkBuffer [maxChunkBytes]byte

// chunkPool holds the buffers of multi-frame messages, which are copied before their delivery.
var chunkPool = sync.Pool{New: func() any { return new(chunkBuffer) }}

// receiveLane is the receive state of one priority.
type receiveLane struct {
	unreleasedMessages, unreleasedBytes atomic.Int64
	// chunks is the incomplete message, if any, and expected is the header that must continue it.
	chunks   [][]byte
	expected frameHeader
}

type inbox struct {
	lanes    [wire.PriorityCount]receiveLane
	released chan struct{}
	// resumeAge is the age of the connection, in nanoseconds, until which reading is paused.
	resumeAge atomic.Int64
	header    [frameHeaderBytes]byte
}

// PauseReading stops reading from peer for duration, after the frame in progress.
func (m *Mesh) PauseReading(peer wire.Peer, duration time.Duration) {
	if c := m.findConnection(peer); c != nil {
		c.inbox.resumeAge.Store(int64(time.Since(c.openedAt) + duration))
	}
}

func (c *connection) waitWhilePaused() {
	for c.inbox.resumeAge.Load() != 0 {
		select {
		case <-time.After(time.Duration(c.inbox.resumeAge.Swap(0)) - time.Since(c.openedAt)):
		case <-c.ctx.Done():
		}
	}
}

// readFrames delivers messages until an error occurs or the connection closes.
func (c *connection) readFrames(reader io.Reader) (err error) {
	for err == nil && !c.closed.Load() {
		c.waitWhilePaused()
		err = c.readFrame(reader)
	}
	for priority := range c.inbox.lanes {
		c.inbox.lanes[priority].chunks = nil
	}
	c.mesh.reassembly.removeConnection(c)
	return err
}

func (c *connection) readFrame(reader io.Reader) error {
	if err := c.readBytes(reader, c.inbox.header[:]); errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: truncated frame header", errProtocol)
	} else if err != nil {
		return err
	}
	header, err := decodeFrameHeader(c.inbox.header)
	if err != nil {
		return fmt.Errorf("%w: %w", errProtocol, err)
	}
	if header.frameType == frameHeartbeat {
		return nil
	}
	return c.readChunk(reader, header)
}

func (c *connection) readChunk(reader io.Reader, header frameHeader) error {
	lane := &c.inbox.lanes[header.kind.Priority()]
	if (lane.chunks != nil || header.frameType == frameContinuation) && header != lane.expected {
		return fmt.Errorf("%w: frame %+v is out of sequence", errProtocol, header)
	}
	for lane.unreleasedMessages.Load() >= maxUnreleasedMessages || lane.unreleasedBytes.Load() >= maxUnreleasedBytes {
		select {
		case <-c.inbox.released:
		case <-c.ctx.Done():
			return context.Cause(c.ctx)
		}
	}
	var chunk []byte
	isWholeMessage := header.frameType == frameStart && header.remainingBytes <= maxChunkBytes
	if isWholeMessage {
		chunk = make([]byte, header.remainingBytes)
	} else {
		chunk = chunkPool.Get().(*chunkBuffer)[:min(header.remainingBytes, maxChunkBytes)]
	}
	if err := c.readBytes(reader, chunk); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: truncated message of kind %v", errProtocol, header.kind)
	} else if err != nil {
		return err
	}
	if isWholeMessage {
		c.deliverMessage(lane, header.kind, chunk)
		return nil
	}
	return c.appendChunk(lane, header, chunk)
}

func (c *connection) appendChunk(lane *receiveLane, header frameHeader, chunk []byte) error {
	c.mesh.reassembly.addChunk(c, len(chunk))
	lane.chunks = append(lane.chunks, chunk)
	if header.remainingBytes > len(chunk) {
		lane.expected = frameHeader{frameContinuation, header.kind, header.remainingBytes - len(chunk)}
		return nil
	}
	if err := c.mesh.reassembly.completeMessage(c, (len(lane.chunks)-1)*maxChunkBytes+len(chunk)); err != nil {
		return err
	}
	payload := bytes.Join(lane.chunks, nil)
	for _, joined := range lane.chunks {
		chunkPool.Put((*chunkBuffer)(joined[:maxChunkBytes]))
	}
	lane.chunks, lane.expected = nil, frameHeader{}
	c.deliverMessage(lane, header.kind, payload)
	return nil
}

func (c *connection) readBytes(reader io.Reader, destination []byte) error {
	c.liveness.isReading.Store(true)
	_, err := io.ReadFull(reader, destination)
	c.liveness.isReading.Store(false)
	c.liveness.silentHeartbeats.Store(0)
	return err
}

func (c *connection) deliverMessage(lane *receiveLane, kind wire.Kind, payload []byte) {
	sizeBytes := len(payload)
	c.mesh.counters[kind].in.countMessage(sizeBytes)
	lane.unreleasedMessages.Add(1)
	lane.unreleasedBytes.Add(int64(sizeBytes))
	var released atomic.Bool
	release := func() {
		if released.Swap(true) {
			return
		}
		if sizeBytes > maxChunkBytes {
			c.mesh.reassembly.releaseMessage(sizeBytes)
		}
		lane.unreleasedMessages.Add(-1)
		lane.unreleasedBytes.Add(-int64(sizeBytes))
		notifyChannel(c.inbox.released)
	}
	if c.canReceive(kind) {
		c.mesh.config.Handler.HandleMessage(c.peer, kind, payload, release)
	} else {
		release()
	}
}
