package p2p

import (
	"time"

	"marlowe.example/marrow/internal/replica/wire"
)

// limits holds the limits that tests reduce. The others are constants next to their use.
type limits struct {
	// livenessTick is the unit of the heartbeat interval and of the silence timeout.
	livenessTick time.Duration
	// The timeouts are long, so that an overloaded host does not discard half-finished handshakes.
	helloTimeout, handshakeTimeout time.Duration
	maxInboundHandshakes           int
	// reassemblyBytes must exceed the largest wire.Kind.MaxBytes.
	reassemblyBytes int
	// kindCount is the wire.KindCount that the handshake offers.
	kindCount wire.Kind
}

var defaultLimits = limits{
	livenessTick:         heartbeatInterval / heartbeatTicks,
	helloTimeout:         5 * time.Second,
	handshakeTimeout:     30 * time.Second,
	maxInboundHandshakes: 1024,
	reassemblyBytes:      wire.MaxBlockMessageBytes + 10<<20,
	kindCount:            wire.KindCount,
}
