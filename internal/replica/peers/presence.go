package peers

import (
	"fmt"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// presence announces an instance's state. It doubles as a probe and its answer.
type presence struct {
	role   Role
	height uint64
	// isSlow is the sender's own diagnosis.
	isSlow bool
	// isDialing says that the sender may lack connections. Only a node of protocol version 4 sets it.
	isDialing bool
	landmark  Landmark
	// lastSkippedView is the last view in which the sender cannot approve, under protocol version 4.
	lastSkippedView types.View
	// probe is a nonce if the sender expects an answer, and otherwise zero.
	probe uint64
	// echo is the probe that the message answers, or zero.
	echo       uint64
	clockNanos uint64
}

func (p *presence) Code(c *codec.Coder) {
	c.Uint8((*uint8)(&p.role))
	c.Uint64(&p.height)
	c.Bool(&p.isSlow)
	c.Bool(&p.isDialing)
	c.Uint8((*uint8)(&p.landmark))
	p.lastSkippedView.Code(c)
	c.Uint64(&p.probe)
	c.Uint64(&p.echo)
	c.Uint64(&p.clockNanos)
	if p.role > RoleHalted {
		c.Fail(fmt.Errorf("role %d is unknown", uint8(p.role)))
	}
}

func (t *Table) encodePresence(probe, echo uint64) []byte {
	return codec.Encode(&presence{
		role: t.role, height: t.height, isSlow: t.isSlow, landmark: t.landmark, lastSkippedView: t.lastSkippedView,
		probe: probe, echo: echo, clockNanos: uint64(t.ctx.Now().UnixNano()),
	})
}

// Role returns the process's own role.
func (t *Table) Role() Role { return t.role }

// SetRole changes the process's own role and tells all peers.
func (t *Table) SetRole(role Role) {
	if role == t.role {
		return
	}
	t.role = role
	t.selectLandmark()
	t.announcePresence()
}

func (t *Table) announcePresence() {
	payload := t.encodePresence(0, 0)
	for _, recipient := range t.connected {
		t.ctx.Send(recipient.peer, wire.KindPresence, payload)
	}
}

// SetSlow records whether the process cannot keep up with the network. Peers learn
// it from their next probe. They do not probe a standby, or a recovering instance that they do not prefer, so those tell them.
func (t *Table) SetSlow(isSlow bool) {
	hasChanged := isSlow != t.isSlow
	isRecoveringPair := t.role <= RoleRecovering && t.isRegistered && len(t.instances[t.self.Node]) > 0
	if t.isSlow = isSlow; hasChanged && (t.role == RoleStandby || isRecoveringPair) {
		t.announcePresence()
	}
}

func (t *Table) recordPresence(sender *instance, message *presence) {
	sender.role, sender.isSlow, sender.lastSkippedView = message.role, message.isSlow, message.lastSkippedView
	sender.landmark, sender.isDialing = min(message.landmark, MaxLandmarks), message.isDialing
	t.maxSkippedView = max(t.maxSkippedView, message.lastSkippedView)
	t.recordHeight(sender, message.height)
	sender.heardAt = t.ctx.Elapsed()
}

func (t *Table) handlePresence(peer wire.Peer, message *presence) {
	sender := t.find(peer)
	if sender == nil {
		return
	}
	isTakingOver := (message.role == RoleActive && sender.role != RoleActive) ||
		(message.role == RoleRecovering && sender.role == RoleStandby)
	t.recordPresence(sender, message)
	t.SortInstances(peer.Node)
	if isTakingOver && t.findPreferred(peer.Node) != sender {
		t.CheckPair(peer.Node)
	}
	if message.probe != 0 {
		t.ctx.Send(peer, wire.KindPresence, t.encodePresence(0, message.probe))
	}
	t.handleProbeAnswer(sender, message)
}

// IsActive reports whether the preferred instance of node says that it is active.
func (t *Table) IsActive(node types.NodeID) bool {
	preferred := t.findPreferred(node)
	return preferred != nil && preferred.role == RoleActive
}

// IsNetworkRecovering reports whether validators with over a third of the stake say that they recover.
func (t *Table) IsNetworkRecovering() bool {
	recovering := t.listConnectedValidators(func(other *instance) bool { return other.role <= RoleRecovering })
	return t.set.ExceedsThird(t.EstimateStake(types.NewBitmap(recovering...)))
}
