package peers

import (
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Claims exchanges presences, and has the roles and heights that peers state in them.
type Claims struct{ component }

// EncodePresence returns the process's own presence. probe and echo are nonces, or zero.
func (c *Claims) EncodePresence(probe, echo uint64) []byte {
	return codec.Encode(c.buildPresence(probe, echo))
}

// EncodeRelayedAnswer is like EncodePresence, and also states whether the process reaches a quorum.
func (c *Claims) EncodeRelayedAnswer(echo uint64) []byte {
	answer := c.buildPresence(0, echo)
	answer.mayLackConnections = c.table.hasIncarnations && !c.table.Detector.IsQuorumResponsive()
	return codec.Encode(answer)
}

// IsActiveWithQuorum reports whether the sender of a relayed answer needs no replacement, by its own account.
func (c *Claims) IsActiveWithQuorum(answer *Presence) bool {
	return answer.Role == RoleActive && !answer.mayLackConnections && answer.height+1 >= c.table.height
}

func (c *Claims) buildPresence(probe, echo uint64) *Presence {
	t := c.table
	return &Presence{
		Role: t.role, height: t.height, isSlow: t.isSlow, landmark: t.Sites.landmark, lastSkippedView: t.Version4.lastSkippedView,
		Probe: probe, Echo: echo, clockNanos: uint64(c.ctx.Now().UnixNano()),
	}
}

func (c *Claims) announcePresence(recipients []*Record) {
	payload := c.EncodePresence(0, 0)
	for _, recipient := range recipients {
		c.ctx.Send(recipient.Peer, wire.KindPresence, payload)
	}
}

// RecordPresence copies what message states into sender.
func (c *Claims) RecordPresence(sender *Record, message *Presence) {
	sender.Role, sender.isSlow, sender.lastSkippedView = message.Role, message.isSlow, message.lastSkippedView
	sender.Landmark, sender.isDialing = min(message.landmark, MaxLandmarks), message.mayLackConnections
	c.table.Version4.maxSkippedView = max(c.table.Version4.maxSkippedView, message.lastSkippedView)
	c.recordHeight(sender, message.height)
	sender.HeardAt = c.ctx.Elapsed()
}

func (c *Claims) handlePresence(peer wire.Peer, message *Presence) {
	t := c.table
	sender := t.FindRecord(peer)
	if sender == nil {
		if sender = t.handleSuspendedPresence(peer, message); sender == nil {
			return
		}
	}
	isTakingOver := (message.Role == RoleActive && sender.Role != RoleActive) ||
		(message.Role == RoleRecovering && sender.Role == RoleStandby)
	c.RecordPresence(sender, message)
	t.Pairs.SortInstances(peer.Node)
	if isTakingOver && t.FindPreferredRecord(peer.Node) != sender {
		t.Pairs.CheckPair(peer.Node)
	}
	c.answerProbe(peer, message)
	t.Probes.handleProbeAnswer(sender, message)
}

func (c *Claims) answerProbe(peer wire.Peer, message *Presence) {
	if message.Probe != 0 {
		c.ctx.Send(peer, wire.KindPresence, c.EncodePresence(0, message.Probe))
	}
}

// GetHeight returns the finalized height that peer last claimed.
func (c *Claims) GetHeight(peer wire.Peer) uint64 {
	if found := c.table.FindRecord(peer); found != nil {
		return found.height
	}
	return 0
}

// SetHeight records the finalized height that peer claims.
func (c *Claims) SetHeight(peer wire.Peer, height uint64) {
	if found := c.table.FindRecord(peer); found != nil {
		c.recordHeight(found, height)
	}
}

func (c *Claims) recordHeight(source *Record, height uint64) {
	source.height, source.isBehind = height, height < max(c.table.height, 1)-1
}

// GetClaimedHeight returns the greatest finalized height that a connected instance of node has stated.
// It is a lower bound even if that instance is silent now.
func (c *Claims) GetClaimedHeight(node types.NodeID) (height uint64) {
	for _, other := range c.table.instances[node] {
		height = max(height, other.height)
	}
	return height
}

// FindMaxHeight returns the highest finalized height that any peer claims.
func (c *Claims) FindMaxHeight() uint64 {
	var height uint64
	for _, candidate := range c.table.connected {
		height = max(height, candidate.height)
	}
	return height
}

// IsActive reports whether the preferred instance of node says that it is active.
func (c *Claims) IsActive(node types.NodeID) bool {
	preferred := c.table.FindPreferredRecord(node)
	return preferred != nil && preferred.Role == RoleActive
}

// IsNetworkRecovering reports whether validators with over a third of the stake say that they recover.
func (c *Claims) IsNetworkRecovering() bool {
	recovering := c.table.ListConnectedValidators(func(other *Record) bool { return other.Role <= RoleRecovering })
	return c.table.set.ExceedsThird(c.table.Coverage.EstimateStake(types.NewBitmap(recovering...)))
}
