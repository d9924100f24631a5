package enforcer

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/ratelimit"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/types"
)

// maxLookupsPerJob keeps a job of LaneSlasher short. Each signer of a vote is one lookup.
const maxLookupsPerJob = 1024

type receivedVoteCheck struct {
	node    types.NodeID
	votes   []types.Aggregate
	respond func(codec.Value)
}

// voteCheckServer serves one request per node at a time, in round-robin order.
type voteCheckServer struct {
	// queue starts with the request in progress.
	queue  []*receivedVoteCheck
	budget ratelimit.Budget
	// claims belongs to LaneSlasher. It has the votes of earlier requests.
	claims voteindex.ClaimTable
}

// serveVoteCheck verifies only the signatures of votes that conflict with the index or another request.
func (e *Enforcer) serveVoteCheck(peer wire.Peer, request *voteCheckRequest, respond func(codec.Value)) {
	server := &e.voteCheckServer
	if e.isBlocked(sender{node: peer.Node}) {
		return
	}
	if len(*request) == 0 {
		respond(new(voteCheckResponse))
		return
	}
	if isPayoutQuery(*request) {
		e.servePayoutQuery(*request, respond)
		return
	}
	if header := &(*request)[0]; isCopyHeader(header) {
		e.serveCopyRequest(peer, header.Signers, (*request)[1:], respond)
		return
	}
	if slices.ContainsFunc(server.queue, func(queued *receivedVoteCheck) bool { return queued.node == peer.Node }) {
		return
	}
	votes := slices.DeleteFunc(*request, func(votes types.Aggregate) bool { return e.checkVotes(&votes) != nil })
	if server.queue = append(server.queue, &receivedVoteCheck{peer.Node, votes, respond}); len(server.queue) == 1 {
		e.runVoteCheck()
	}
}

func (e *Enforcer) runVoteCheck() {
	server := &e.voteCheckServer
	if delay := server.budget.GetDelay(e.ctx.Elapsed(), cpuBurst); delay > 0 {
		e.ctx.After(delay, e.runVoteCheck)
		return
	}
	check, voteCount := server.queue[0], 0
	for lookupCount := 0; voteCount < len(check.votes) && lookupCount < maxLookupsPerJob; voteCount++ {
		lookupCount += check.votes[voteCount].Signers.Count()
	}
	var evidence []types.Evidence
	var disputed []voteindex.Claim
	var duration time.Duration
	e.runSlasher(func(s *voteindex.Slasher) (err error) {
		startedAt := e.ctx.Elapsed()
		evidence, err = s.FindEvidence(check.votes[:voteCount], maxLookupsPerJob)
		for _, votes := range check.votes[:voteCount] {
			if claim := (voteindex.Claim{Holder: check.node, Votes: &votes}); server.claims.AddClaim(claim) {
				disputed = append(disputed, claim)
			}
		}
		duration = e.ctx.Elapsed() - startedAt
		return err
	}, func() {
		server.budget.Charge(e.ctx.Elapsed(), peerVoteCPUDivisor*duration)
		e.enqueueSubmissions(&e.peerEvidence, sender{node: check.node}, newSubmissions(nil, evidence))
		for _, claim := range disputed {
			e.verifyClaim(claim, false)
		}
		if server.queue, check.votes = server.queue[1:], check.votes[voteCount:]; len(check.votes) > 0 {
			server.queue = append(server.queue, check)
		} else {
			check.respond(new(voteCheckResponse))
		}
		if len(server.queue) > 0 {
			e.runVoteCheck()
		}
	})
}

// verifyClaim indexes the votes of a valid claim whatever the quotas. Unless hasVerifiedConflict, the claims that conflict with
// it are verified next, so a forged claim costs one signature check. Its holder loses all its claims.
func (e *Enforcer) verifyClaim(claim voteindex.Claim, hasVerifiedConflict bool) {
	submitted := &submission{votes: claim.Votes, isClaim: true, hasVerifiedConflict: hasVerifiedConflict, done: func(verdict Verdict) {
		if verdict.Status == StatusInvalid {
			e.ctx.Run(loop.LaneSlasher, func() { e.voteCheckServer.claims.RemoveHolder(claim.Holder) }, nil)
		}
	}}
	e.enqueueSubmissions(&e.observedVotes, sender{node: claim.Holder}, []*submission{submitted})
}
