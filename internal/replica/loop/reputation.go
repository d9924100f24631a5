package loop

import (
	"time"

	"marlowe.example/marrow/internal/base/ratelimit"
	"marlowe.example/marrow/types"
)

// BlockedSlots is how long a node that has sent an invalid signature is ignored.
const BlockedSlots = 32

// reputation is what all components of a replica know about one node's conduct.
type reputation struct {
	messageBudget ratelimit.Budget
	blockedUntil  time.Duration
}

func (c *Context) setReputation(node types.NodeID, updated reputation) {
	if c.reputations == nil {
		c.reputations = map[types.NodeID]reputation{}
	}
	c.reputations[node] = updated
}

// BlockNode records that node has sent something that a correct node verifies before
// it sends it. Finding an invalid signature costs many times as much as accepting a
// valid one, so no component verifies the node's input for BlockedSlots.
func (c *Context) BlockNode(node types.NodeID, err error) {
	if c.IsBlocked(node) {
		return
	}
	c.Logger.Warn("ignoring a node that sent an invalid proof or signature", "node", node, "error", err)
	updated := c.reputations[node]
	updated.blockedUntil = c.Elapsed() + BlockedSlots*c.Slot
	c.setReputation(node, updated)
}

// IsBlocked reports whether input from node is dropped without verification.
func (c *Context) IsBlocked(node types.NodeID) bool {
	blockedUntil := c.reputations[node].blockedUntil
	return blockedUntil != 0 && c.Elapsed() < blockedUntil
}
