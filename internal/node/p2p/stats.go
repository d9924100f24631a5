package p2p

import (
	"sync/atomic"

	"marlowe.example/marrow/internal/replica/wire"
)

// Stats is a snapshot of a mesh's counters.
type Stats struct {
	// PeerCount is the number of connected instances.
	PeerCount int
	// DialCount and HandshakeCount are the totals of outbound TCP dials and outbound TLS handshakes.
	DialCount, HandshakeCount uint64
	// Kinds has an entry for each kind with a nonzero counter.
	Kinds map[wire.Kind]KindStats
}

// KindStats holds the totals of one message kind. Byte counts cover payloads only.
type KindStats struct {
	MessagesIn, BytesIn   uint64
	MessagesOut, BytesOut uint64
	// Drops counts the messages that Send refused or that were queued when their connection closed.
	Drops uint64
}

type trafficCounter struct{ messages, bytes atomic.Uint64 }

type kindCounters struct {
	in, out trafficCounter
	drops   atomic.Uint64
}

func (t *trafficCounter) countMessage(sizeBytes int) {
	t.messages.Add(1)
	t.bytes.Add(uint64(sizeBytes))
}

// Stats returns the current counters.
func (m *Mesh) Stats() Stats {
	stats := Stats{
		PeerCount:      int(m.openCount.Load()),
		DialCount:      m.dialer.dialCount.Load(),
		HandshakeCount: m.dialer.handshakeCount.Load(),
		Kinds:          make(map[wire.Kind]KindStats),
	}
	for kind := range m.counters {
		counters := &m.counters[kind]
		totals := KindStats{
			MessagesIn: counters.in.messages.Load(), BytesIn: counters.in.bytes.Load(),
			MessagesOut: counters.out.messages.Load(), BytesOut: counters.out.bytes.Load(),
			Drops: counters.drops.Load(),
		}
		if totals != (KindStats{}) {
			stats.Kinds[wire.Kind(kind)] = totals
		}
	}
	return stats
}
