package enforcer

import "time"

// Vote checks and copies go to all peers at once, over links of unknown capacity. So their requests start
// small, and grow only while the link shows no queue. See journal/vote-checks-filled-narrow-links.md.
const (
	// The first requests share initialSentVotes, about 50 kB, and have at least minVotesPerRequest each.
	initialSentVotes, minVotesPerRequest = 256, 12
	// The slot over drainDivisor after a step of vote checks, the link's queue must be below the slot over maxQueueingDivisor.
	drainDivisor, maxQueueingDivisor = 16, 40
	// The answer to a copy or a vote check is late after the slot over lateAnswerDivisor.
	lateAnswerDivisor = 8
)

func computeInitialVoteCount(peerCount int) int {
	return max(initialSentVotes/max(peerCount, 1), minVotesPerRequest)
}

// callIfLinkDrains uses probes, because the answer to a vote check also waits for the peer's index and its CPU budget.
func (e *Enforcer) callIfLinkDrains(next func()) {
	maxQueueing := e.ctx.Slot / maxQueueingDivisor
	e.ctx.After(e.ctx.Slot/drainDivisor, func() {
		e.peers.MeasureLinkQueueing(maxQueueing, func(queueing time.Duration) {
			if queueing < maxQueueing {
				next()
			}
		})
	})
}

func (e *Enforcer) isAnswerLate(sentAt time.Duration) bool {
	return e.ctx.Elapsed()-sentAt > e.ctx.Slot/lateAnswerDivisor
}
