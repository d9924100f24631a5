package consensus

import (
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// BuildDialPlan returns how soon each connection is needed. The driver calls it after each view
// change, and at least twice per slot. A leader is dialed several views before its own, so one
// that is not connected by then can be taken to be down.
func (e *Engine) BuildDialPlan() wire.DialPlan {
	values := &e.ctx.Tuning().Recovery
	isBlockLate := e.slots.getTimeUntilFreeSlot() < -e.ctx.Tuning().Views.LateLimit
	plan := wire.DialPlan{DeferralDelay: values.DeferralDelay, PausesDeferred: isBlockLate && e.ctx.IsLagging()}
	for offset := range types.View(values.UrgentViewCount) {
		plan.Urgent.Add(e.turn.FindLeader(e.turn.View + offset))
	}
	if e.ctx.IsLagging() {
		e.recovery.RecordLag(e.ctx.Elapsed())
	}
	// Behind the checkpoint, the hubs of the own validator set may no longer exist.
	if !e.IsBehindCheckpoint() && e.Peers.DefersDials() {
		plan.Deferred = e.recovery.ListDeferredNodes().Subtract(types.NewBitmap(e.Peers.SelfPeer().Node))
	}
	return plan
}
