package recovery

import (
	"time"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/types"
)

// wideningStepCount steps extend a query's dials from the hubs to all validators.
const wideningStepCount = 3

// widening is a query's demand for connections to validators that are no hubs.
type widening struct {
	// hubAnswerCount hubs have answered, the last of them at progressAt.
	hubAnswerCount int
	progressAt     time.Duration
	stepCount      int
	// laggingUntil is when the last RecordLag expires.
	laggingUntil time.Duration
}

// RecordLag records, for FallbackDelay, that the own host lacks CPU time.
func (r *Recovery) RecordLag(now time.Duration) {
	if r.query != nil {
		r.query.widening.laggingUntil = now + r.tuning.FallbackDelay
	}
}

// ListDeferredNodes returns the validators whose connections the running query, if any, does not need.
func (r *Recovery) ListDeferredNodes() types.Bitmap {
	nonHubs := r.connections.ListNonHubs()
	if r.query != nil {
		nonHubs = nonHubs[len(nonHubs)*r.query.widening.stepCount/wideningStepCount:]
	}
	return types.NewBitmap(nonHubs...)
}

// updateWidening asks for more connections once the hubs have stopped answering. It waits longer
// if more replies would not give a quorum, or if the hubs' replies are one and lack only current
// state. Both are the case after a power cut, until the hubs have started and recovered. For
// that, the hubs need the replies of all validators, and so a hub then dials them at once.
func (r *Recovery) updateWidening(in Input) {
	q, hubs := r.query, r.connections.ListHubs()
	state, answerers := &q.widening, q.counted.Union(q.uncounted).Union(q.pending).Union(q.duplicates)
	isSyncing := q.set.ExceedsThird(q.set.SumStake(q.pending))
	if count := answerers.Intersect(hubs).Count(); count > state.hubAnswerCount || isSyncing {
		state.hubAnswerCount, state.progressAt = max(count, state.hubAnswerCount), in.Now
	}
	if hubs.Has(in.Self) && in.Role != peers.RoleActive && q.set.IsQuorum(q.set.SumStake(q.counted)) && !q.isComplete(q.counted) {
		state.stepCount = wideningStepCount
	}
	silence, delay := in.Now-state.progressAt, r.tuning.WideningInterval
	if silence < delay || in.Role == peers.RoleActive {
		return
	}
	answeredStake, silentStake := q.set.SumStake(hubs.Intersect(answerers)), q.set.SumStake(hubs.Subtract(answerers))
	if q.set.IsQuorum(answeredStake) || q.set.ExceedsThird(silentStake) {
		delay = r.tuning.FallbackDelay
	}
	// The hubs may share the host, and the handshakes of a full mesh would then delay their recovery.
	if q.set.IsQuorum(answeredStake) && in.Now < state.laggingUntil {
		delay = max(delay, r.tuning.DeferralDelay)
	}
	if silence >= delay {
		state.stepCount = max(state.stepCount, min(1+int((silence-delay)/r.tuning.WideningInterval), wideningStepCount))
	}
}
