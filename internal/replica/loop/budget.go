package loop

import (
	"time"

	"marlowe.example/marrow/types"
)

// Each node has a budget for the messages that this one has no use for, or that are
// rare from a correct peer. It bounds the CPU time that a flood takes from blocks.
// tuning.MessageBudget has the values.

// ExemptMessage makes the message that is being dispatched free of charge. Its
// handler calls it for new data, and for a request that a bounded queue has taken.
func (c *Context) ExemptMessage() { c.SetMessageCost(0) }

// SetMessageCost replaces the charge for the message that is being dispatched.
func (c *Context) SetMessageCost(costBytes int) { c.dispatchCostBytes = costBytes }

// ChargeMessage charges sender for a payload that was handled without Dispatch.
func (c *Context) ChargeMessage(sender types.NodeID, payload []byte) {
	c.chargeMessage(sender, len(payload)+c.Tuning().Peers.MessageBudget.MessageCost)
}

func (c *Context) chargeMessage(sender types.NodeID, costBytes int) {
	now, updated := c.Elapsed(), c.reputations[sender]
	budget, limits := &updated.messageBudget, &c.Tuning().Peers.MessageBudget
	budget.Charge(now, time.Duration(float64(c.Slot)*float64(costBytes)/float64(limits.BytesPerSlot+c.LastBlockBytes)))
	budget.LimitDebt(now, limits.Burst+limits.MaxThrottleDelay)
	c.setReputation(sender, updated)
}

// GetThrottleDelay returns for how long the driver must not read from sender.
func (c *Context) GetThrottleDelay(sender types.NodeID) time.Duration {
	return c.reputations[sender].messageBudget.GetDelay(c.Elapsed(), c.Tuning().Peers.MessageBudget.Burst)
}
