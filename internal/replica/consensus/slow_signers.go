package consensus

import (
	"marlowe.example/marrow/internal/replica/consensus/fencing"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// slowSignerCheck decides, for the current view, whether it gets longer limits because its permit needs a slow validator.
type slowSignerCheck struct {
	// isAwaited says that every permit needs a slow validator under census, and canComplete that the proposal can still get one.
	census                 *fencing.Census
	isAwaited, canComplete bool
	// hasLeaderTimedOut ends the longer limits. Only the leader can tell a missing approval from a slow one.
	hasLeaderTimedOut bool
}

// needsSlowSigner returns pacemaker.Input.NeedsSlowSigner. Without candidates, any quorum that times out completes a permit.
func (e *Engine) needsSlowSigner(proposal *protocol.Proposal) bool {
	check := &e.slowSigners
	if !e.isFenced() || e.status.Content().CountFailedViews() == 0 || !e.incarnation.getCensus().HasCandidates() || check.hasLeaderTimedOut {
		return false
	}
	if census := e.incarnation.estimateCensus(); census != check.census {
		slow := e.Peers.Detector.ListSlowSigners()
		check.census, check.isAwaited = census, census.NeedsAnyOf(slow)
		check.canComplete = check.isAwaited &&
			census.CanCompleteProposal(proposal.Kind, proposal.Candidates, e.listOverdueApprovers(proposal).Subtract(slow))
	}
	return check.canComplete
}

// listOverdueApprovers returns the validators that have not approved the own proposal within a slot, while it has no permit.
func (e *Engine) listOverdueApprovers(proposal *protocol.Proposal) types.Bitmap {
	state := e.leader.state
	if state.sentProposal == nil || e.ctx.Elapsed() < state.sentAt+e.ctx.Slot || e.status.GetHighestRound() >= e.turn.View.Round() {
		return nil
	}
	return e.turn.Set.Indexes().Subtract(e.collection.tallies.ListApprovers(proposal.NextLink(proposal.View)))
}

// announceFailedView sends a leader's encoded timeout once to all validators, if they may be waiting for a slow one.
func (e *Engine) announceFailedView(timeout []byte) {
	if check := &e.slowSigners; check.isAwaited && !check.hasLeaderTimedOut && e.Peers.IsSelf(e.turn.Leader) {
		check.hasLeaderTimedOut = true
		e.Peers.Broadcast(wire.KindTimeout, timeout)
	}
}
