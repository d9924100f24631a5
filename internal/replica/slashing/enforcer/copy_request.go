package enforcer

import (
	"maps"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/types"
)

// A copy request is a vote check that starts with a header: an aggregate with the zero link and
// all signers of the copied votes and evidence. A release without copy requests skips the header
// as an invalid vote, and responds too.
const (
	maxVotesPerCopyRequest = maxVotesPerCheck - 1
	// The recipient delays its response for the fsync of votes by at most 1/copyDelayDivisor of a slot.
	copyDelayDivisor = 8
)

// evidenceCopies delays the response to a copy request until the records that preceded it are durable.
type evidenceCopies struct {
	// received has the offenders of each node's records since its last copy request.
	received map[types.NodeID]types.Bitmap
	// responses has the latest waiting response to each node.
	responses map[types.NodeID]waitingResponse
}

type waitingResponse struct {
	offenders types.Bitmap
	send      func()
}

func (e *Enforcer) recordReceivedOffenders(node types.NodeID, records []types.Evidence) {
	for index := range records {
		e.copies.received[node] = e.copies.received[node].Union(voteindex.FilterSigners(records[index].Offenders(), e.registry.HasDeposit))
	}
}

// sendDueResponses runs after each fsync of the slasher.
func (e *Enforcer) sendDueResponses() {
	for _, node := range slices.Sorted(maps.Keys(e.copies.responses)) {
		if waiting := e.copies.responses[node]; e.hasEvidenceAgainst(waiting.offenders) {
			delete(e.copies.responses, node)
			waiting.send()
		}
	}
}

func isCopyHeader(votes *types.Aggregate) bool { return votes.Link == types.Link{} }

// sendCopyRequests sends votes in consecutive requests. It calls done once, with nil if peer has acknowledged all.
func (e *Enforcer) sendCopyRequests(peer wire.Peer, signers types.Bitmap, votes []types.Aggregate, done func(error)) {
	count := min(len(votes), maxVotesPerCopyRequest)
	request := voteCheckRequest(slices.Concat([]types.Aggregate{{Multisignature: types.Multisignature{Signers: signers}}}, votes[:count]))
	loop.Call(e.ctx, peer, wire.KindVoteCheckRequest, &request, replicationTimeoutSlots*e.ctx.Slot, func(_ *voteCheckResponse, err error) {
		if err == nil && count < len(votes) {
			e.sendCopyRequests(peer, signers, votes[count:], done)
		} else {
			done(err)
		}
	})
}

// serveCopyRequest responds only if the node can verify signers and has dropped none of votes. It
// indexes them whatever the quotas. Behind a backlog, it responds while they still wait in the inbox, but never while evidence does.
func (e *Enforcer) serveCopyRequest(peer wire.Peer, signers types.Bitmap, votes []types.Aggregate, respond func(codec.Value)) {
	if !areRegistered(e.registry, signers) {
		return
	}
	offenders := e.copies.received[peer.Node].Intersect(signers)
	delete(e.copies.received, peer.Node)
	remainingCount, isFinished := len(votes), false
	sendResponse := func() {
		if !isFinished {
			isFinished = true
			e.copies.responses[peer.Node] = waitingResponse{offenders: offenders, send: func() { respond(new(voteCheckResponse)) }}
			e.sendDueResponses()
		}
	}
	submissions := newSubmissions(votes, nil)
	for _, submitted := range submissions {
		submitted.isCopy = true
		submitted.done = func(verdict Verdict) {
			if verdict.Err != nil && verdict.Status != StatusQuotaExceeded {
				isFinished = true
			} else if remainingCount--; remainingCount == 0 {
				sendResponse()
			}
		}
	}
	if e.enqueueSubmissions(&e.copiedVotes, sender{node: peer.Node}, submissions); remainingCount == 0 {
		sendResponse()
	} else {
		e.ctx.After(e.ctx.Slot/copyDelayDivisor, sendResponse)
	}
}
