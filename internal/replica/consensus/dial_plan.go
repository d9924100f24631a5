package consensus

import (
	"slices"
	"time"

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
	// Behind the checkpoint, the hubs of the own validator set may no longer exist.
	if !e.IsBehindCheckpoint() && e.Peers.DefersDials() {
		plan.Deferred = e.listDeferredNodes().Subtract(types.NewBitmap(e.Peers.SelfPeer().Node))
	}
	return plan
}

// wideningStepCount steps extend the dials from the hubs to all validators.
const wideningStepCount = 3

// widening is the demand for connections to validators that are no hubs. The zero value has none.
type widening struct {
	isNeeded bool
	// hubCount hubs have answered, the last of them at progressAt.
	hubCount   int
	progressAt time.Duration
	stepCount  int
	// laggingUntil is FallbackDelay after the own host last lacked CPU time.
	laggingUntil time.Duration
}

// needsFurtherPeers reports whether the process waits for validators, or must tell its operator which ones are absent.
func (e *Engine) needsFurtherPeers() bool {
	if e.version4 != nil {
		return e.version4.NeedsFurtherPeers()
	}
	if e.Peers.IsSyncing() {
		return !e.Peers.IsQuorumResponsive()
	}
	census := e.incarnation.getCensus()
	return census.HasCandidates() && !census.CanCompleteAny()
}

// listDeferredNodes returns the validators whose connections can wait. They become fewer once no further hub
// answers. That takes longer if the others cannot make up for the silent hubs, or if the hubs are a quorum.
// Both are the case after a power cut, while the hubs start.
func (e *Engine) listDeferredNodes() types.Bitmap {
	state, nonHubs := &e.widening, e.Peers.ListNonHubs()
	if len(nonHubs) == 0 || !e.needsFurtherPeers() {
		*state = widening{}
		return types.NewBitmap(nonHubs...)
	}
	now, values, set, hubs := e.ctx.Elapsed(), &e.ctx.Tuning().Recovery, e.tip.Set, e.Peers.ListHubs()
	answering := types.NewBitmap(slices.DeleteFunc(slices.Collect(hubs.All()), func(hub types.NodeID) bool { return !e.Peers.IsAnswering(hub) })...)
	if count := answering.Count(); count > state.hubCount || !state.isNeeded {
		state.isNeeded, state.hubCount, state.progressAt = true, count, now
	}
	if e.ctx.IsLagging() {
		state.laggingUntil = now + values.FallbackDelay
	}
	delay, isQuorum := values.WideningInterval, set.IsQuorum(set.SumStake(answering))
	switch {
	case isQuorum && now < state.laggingUntil:
		delay = values.DeferralDelay // The hubs may share the host, and the handshakes of a full mesh would delay them.
	case isQuorum || set.ExceedsThird(set.SumStake(hubs.Subtract(answering))):
		delay = values.FallbackDelay
	}
	if silence := now - state.progressAt; silence >= delay {
		state.stepCount = max(state.stepCount, min(1+int((silence-delay)/values.WideningInterval), wideningStepCount))
	}
	return types.NewBitmap(nonHubs[len(nonHubs)*state.stepCount/wideningStepCount:]...)
}
