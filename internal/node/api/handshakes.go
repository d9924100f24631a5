package api

import (
	"crypto/tls"
	"io"
	"sync/atomic"
	"time"

	"marlowe.example/marrow/internal/node/limiter"
)

// maxQueuedHandshakes take far less than stallTimeout. Further connections wait in the kernel's queue.
const maxQueuedHandshakes = 128

// handshakeBudget bounds the cores of TLS handshakes. Each costs as much as several requests, and needs no token.
type handshakeBudget struct {
	workers     *limiter.Limiter
	queuedCount atomic.Int64
}

// limitHandshakes makes each handshake of config hold a worker from the client's hello until the server's answer.
func (b *handshakeBudget) limitHandshakes(config *tls.Config) {
	selectConfig := config.GetConfigForClient
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		b.queuedCount.Add(1)
		err := b.workers.Acquire(hello.Context())
		if b.queuedCount.Add(-1); err != nil {
			return nil, err
		}
		// A client can time out in the queues. Answers to such clients would make the next ones time out too.
		reader := hello.Conn.(recordReader)
		if isClosedByPeer(reader.Conn) {
			b.workers.Release()
			return nil, io.ErrUnexpectedEOF
		}
		reader.plaintext.endHandshakeLease.Store(new(startPointLease(b.workers.Release)))
		if selectConfig == nil {
			return nil, nil //nolint:nilnil // This keeps config.
		}
		return selectConfig(hello)
	}
}

// waitForQueue delays the next accept while the queue is full.
func (b *handshakeBudget) waitForQueue() {
	const pollInterval = 2 * time.Millisecond
	for b.queuedCount.Load() >= maxQueuedHandshakes {
		time.Sleep(pollInterval)
	}
}

// Write returns the worker of a handshake, whose costly part precedes its first write.
func (r recordReader) Write(data []byte) (int, error) {
	if lease := &r.plaintext.endHandshakeLease; lease.Load() != nil {
		if endLease := lease.Swap(nil); endLease != nil {
			(*endLease)()
		}
	}
	return r.connection.Write(data)
}
