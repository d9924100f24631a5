package recovery

import (
	"time"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/types"
)

// getReplyDelay returns the time within which correct validators normally reply.
func (r *Recovery) getReplyDelay(in Input) time.Duration {
	const roundTripCount = 4
	return min(r.tuning.RestartDelay+roundTripCount*in.RoundTrip, r.tuning.ResendInterval)
}

// planSecondQuery uses the earlier replies to predict who will complete the new query. After a
// common restart all validators ask at once, so it postpones the smaller ones that rule V2 does not
// need, and a repetition under rule V3.3. The prediction decides only when messages are sent.
func (r *Recovery) planSecondQuery(in Input) {
	q, byStake := r.query, peers.SortByStake(r.query.set)
	var stake, currentStake uint64
	for rank, node := range byStake {
		hasEnoughStake := stake >= q.set.TotalStake()/100*r.tuning.PromptStakePercent
		if rank >= r.tuning.PromptCount && hasEnoughStake && q.set.ExceedsThird(currentStake) {
			q.postponed = types.NewBitmap(byStake[rank:]...)
			break
		}
		peer, isConnected := r.connections.FindPreferred(node)
		earlier, hasAnswered := q.earlierInstances[node]
		isActive := r.connections.IsActive(node)
		if node != in.Self && !isActive && (!isConnected || !hasAnswered || earlier.id != peer.Instance) {
			continue
		}
		if stake += q.set.Find(node).Stake; isActive || earlier.isCurrent {
			currentStake += q.set.Find(node).Stake
		}
	}
	if q.set.IsQuorum(stake) {
		q.minDuration = r.getReplyDelay(in)
	}
}

// hasOutdatedReplies reports whether the complete second query of a pair that needs a current majority (rule V4) may have
// replies from both sides of a partition. The limit doubles with each repetition, so that a slow network completes one.
func (r *Recovery) hasOutdatedReplies(in Input) bool {
	return r.query.needsCurrentMajority && in.Now-r.query.startedAt > (r.slot/4)<<r.outdatedQueryCount
}
