package peers

import (
	"fmt"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

// Presence announces an instance's state. It doubles as a probe and its answer.
type Presence struct {
	Role   Role
	height uint64
	// isSlow is the sender's own diagnosis.
	isSlow bool
	// mayLackConnections says in protocol version 4 that the sender still dials, and later that it reaches no quorum.
	mayLackConnections bool
	landmark           Landmark
	// lastSkippedView is the last view in which the sender cannot approve, under protocol version 4.
	lastSkippedView types.View
	// Probe is a nonce if the sender expects an answer, and otherwise zero.
	Probe uint64
	// Echo is the probe that the message answers, or zero.
	Echo       uint64
	clockNanos uint64
}

// Code defines the binary layout.
func (p *Presence) Code(c *codec.Coder) {
	c.Uint8((*uint8)(&p.Role))
	c.Uint64(&p.height)
	c.Bool(&p.isSlow)
	c.Bool(&p.mayLackConnections)
	c.Uint8((*uint8)(&p.landmark))
	p.lastSkippedView.Code(c)
	c.Uint64(&p.Probe)
	c.Uint64(&p.Echo)
	c.Uint64(&p.clockNanos)
	if p.Role > RoleHalted {
		c.Fail(fmt.Errorf("role %d is unknown", uint8(p.Role)))
	}
}
