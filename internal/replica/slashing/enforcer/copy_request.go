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
const maxVotesPerCopyRequest = maxVotesPerCheck - 1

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
		e.copies.received[node] = e.copies.received[node].Union(
			voteindex.FilterSigners(records[index].Offenders(), e.registry.HasDeposit),
		)
	}
}

// sendDueResponses runs after each fsync of the slasher.
func (e *Enforcer) sendDueResponses() {
	for _, node := range slices.Sorted(maps.Keys(e.copies.responses)) {
		if waiting := e.copies.responses[node]; e.hasEvidenceAgainst(waiting.offenders) {
			delete(e.copies.responses, node)
			for key := range waiting.offenders.Intersect(e.pending.Offenders).All() {
				e.holdings[key].wasBroadcast = true // All validators got this copy.
			}
			waiting.send()
		}
	}
}

func newCopyHeader(signers types.Bitmap) types.Aggregate {
	return types.Aggregate{Multisignature: types.Multisignature{Signers: signers}}
}

func isCopyHeader(votes *types.Aggregate) bool { return votes.Link == types.Link{} }

// sendCopyRequests sends votes in consecutive requests, the first with up to maxCount. It calls done once, with nil if
// peer has acknowledged all.
func (e *Enforcer) sendCopyRequests(peer wire.Peer, signers types.Bitmap, votes []types.Aggregate, maxCount int, done func(error)) {
	count, sentAt := min(len(votes), maxCount, maxVotesPerCopyRequest), e.ctx.Elapsed()
	request := voteCheckRequest(
		slices.Concat([]types.Aggregate{newCopyHeader(signers)}, votes[:count]),
	)
	loop.Call(
		e.ctx,
		peer,
		wire.KindVoteCheckRequest,
		&request,
		replicationTimeoutSlots*e.ctx.Slot,
		func(_ *voteCheckResponse, err error) {
			switch {
			case err != nil || count == len(votes):
				done(err)
			case e.isAnswerLate(sentAt):
				e.sendCopyRequests(peer, signers, votes[count:], max(count/2, minVotesPerRequest), done)
			default:
				e.sendCopyRequests(peer, signers, votes[count:], 2*count, done)
			}
		},
	)
}

// serveCopyRequest responds once the node has fsynced votes, and the evidence that preceded them. It logs the votes
// before their signature checks, which a flood can delay. It does not respond if it lacks one of signers or drops a
// vote.
func (e *Enforcer) serveCopyRequest(
	peer wire.Peer,
	signers types.Bitmap,
	votes []types.Aggregate,
	respond func(codec.Value),
) {
	if !areRegistered(e.registry, signers) {
		return
	}
	offenders := e.copies.received[peer.Node].Intersect(signers)
	delete(e.copies.received, peer.Node)
	var accepted []*loggedCheck
	for _, aggregate := range votes {
		copied := &loggedCheck{sender{node: peer.Node}, aggregate}
		if !e.enqueueCopy(copied) {
			break
		}
		accepted = append(accepted, copied)
	}
	sendResponse := func() {
		if len(accepted) == len(votes) {
			e.copies.responses[peer.Node] = waitingResponse{
				offenders: offenders,
				send:      func() { respond(new(voteCheckResponse)) },
			}
			e.sendDueResponses()
		}
	}
	if len(accepted) == 0 {
		sendResponse()
		return
	}
	e.runSlasher(func(*voteindex.Slasher) error {
		for _, copied := range accepted {
			if err := e.checkLog.appendCheck(copied); err != nil {
				return err
			}
		}
		return e.checkLog.file.Sync()
	}, sendResponse)
}
