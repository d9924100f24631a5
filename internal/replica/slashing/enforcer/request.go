package enforcer

import (
	"errors"
	"slices"
	"time"

	"marlowe.example/marrow/types"
)

const (
	// A request with an unknown signer waits up to catchUpSlots for the latest block.
	catchUpSlots        = 2
	catchUpPollsPerSlot = 16
)

// request is one call of Submit.
type request struct {
	sender          sender
	votes, evidence []*submission
	verdicts        []Verdict
	done            func([]Verdict)
}

// Submit verifies and stores what an API client shows. done is called once, on
// the loop and after the fsyncs of a quorum, with a verdict for each of votes and then each
// of evidence. client selects the queue and the quotas.
func (e *Enforcer) Submit(client string, votes []types.Aggregate, evidence []types.Evidence, done func([]Verdict)) {
	remainingCount := len(votes) + len(evidence)
	if remainingCount == 0 {
		done(nil)
		return
	}
	r := &request{
		sender: sender{client: "client " + client}, votes: newSubmissions(votes, nil), evidence: newSubmissions(nil, evidence),
		verdicts: make([]Verdict, remainingCount), done: done,
	}
	deadline := e.ctx.Elapsed()
	for index, submitted := range slices.Concat(r.votes, r.evidence) {
		submitted.done = func(verdict Verdict) {
			r.verdicts[index] = verdict
			if remainingCount--; remainingCount == 0 {
				e.finishRequest(r)
			}
		}
		if errors.Is(e.checkStructure(submitted), errUnknownSigner) {
			deadline = e.ctx.Elapsed() + catchUpSlots*e.ctx.Slot
		}
	}
	e.startRequest(r, deadline)
}

// startRequest queues r once the node has the latest block, or at deadline.
func (e *Enforcer) startRequest(r *request, deadline time.Duration) {
	if e.ctx.Elapsed() < deadline && !e.hasLatestBlock() {
		e.ctx.After(e.ctx.Slot/catchUpPollsPerSlot, func() { e.startRequest(r, deadline) })
		return
	}
	e.enqueueSubmissions(&e.clientEvidence, r.sender, r.evidence)
	e.enqueueSubmissions(&e.clientVotes, r.sender, r.votes)
}

// finishRequest answers r once a quorum has a copy. A vote that a quota refused may have convicted
// its key together with a later one.
func (e *Enforcer) finishRequest(r *request) {
	for index, submitted := range r.votes {
		if verdict := e.buildSuccess(submitted); r.verdicts[index].Status == StatusQuotaExceeded && verdict.Status != StatusStored {
			r.verdicts[index] = verdict
		}
	}
	e.replicateRequest(r)
}
