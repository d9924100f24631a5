package safety

import (
	"slices"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// maxRequesters bounds the relays that wait for one reply.
const maxRequesters = 8

// Ballot is what one reply signs. A zero link is absent.
type Ballot struct {
	Vote, Approval types.Link
}

// Request is a ballot with the terms of its approval, which are those of the first message that has asked for it.
type Request struct {
	Ballot
	Terms types.PermitTerms
}

// Signatures are the signer's result for a Request. A share is nil if the signer has refused it.
type Signatures struct {
	Vote, Approval *bls.Share
	IsCandidate    bool
}

// Reply is a signed ballot.
type Reply struct {
	Recipients []wire.Peer
	// Vote and Approval are nil if the ballot has none, or a watermark forbids it.
	Vote, Approval *protocol.SignedLink
	// IsRefused means the latter. The recipients then get the own proofs too (rule 8).
	IsRefused bool
	// Terms and IsCandidate belong to Approval.
	Terms       types.PermitTerms
	IsCandidate bool
}

// ballotState makes repeated requests for a ballot cost one signature.
type ballotState struct {
	view types.View
	// reply is nil while the signer works, and requesters wait.
	reply      *Reply
	requesters []wire.Peer
	// collectors get the reply although their own request has not arrived yet.
	collectors []wire.Peer
}

// addRequester always accepts the leader, so that peers cannot displace it by
// repeating its request first.
func addRequester(requesters []wire.Peer, peer wire.Peer, leader types.NodeID) []wire.Peer {
	hasCapacity := len(requesters) < maxRequesters || peer.Node == leader
	if !hasCapacity || slices.Contains(requesters, peer) {
		return requesters
	}
	return append(requesters, peer)
}

func (v *Voter) requestBallot(in Input, request Request, requesters ...wire.Peer) (actions Actions) {
	ballot := request.Ballot
	state := v.ballots[ballot]
	if state == nil {
		state, actions.Sign = &ballotState{view: in.View}, &request
		v.ballots[ballot] = state
		// After the view, only the leader needs votes, for the next block.
		if proposal := v.proposals[in.View]; proposal != nil && max(ballot.Vote.View(), ballot.Approval.View()) == in.View {
			state.requesters, state.collectors = slices.Clone(proposal.collectors), slices.Clone(proposal.collectors)
		}
	}
	for _, peer := range requesters {
		if !state.removeCollector(peer) {
			state.requesters = addRequester(state.requesters, peer, in.Leader)
		}
	}
	actions.Reply = state.takeReply()
	return actions
}

func (s *ballotState) removeCollector(peer wire.Peer) (isRemoved bool) {
	index := slices.Index(s.collectors, peer)
	if index >= 0 {
		s.collectors = slices.Delete(s.collectors, index, index+1)
	}
	return index >= 0
}

func (s *ballotState) takeReply() *Reply {
	if s.reply == nil || len(s.requesters) == 0 {
		return nil
	}
	reply := *s.reply
	reply.Recipients, s.requesters = s.requesters, nil
	return &reply
}

// DropAnsweredRequest reports whether this is the first request by a collector for a
// vote that it gets anyway. Its permit then needs no verification.
func (v *Voter) DropAnsweredRequest(sender wire.Peer, link types.Link) bool {
	for _, ballot := range []Ballot{{Vote: link}, {Vote: link, Approval: types.NewFinalizingLink(link.Target)}} {
		if state := v.ballots[ballot]; state != nil && state.removeCollector(sender) {
			return true
		}
	}
	return false
}

// HandleSignatures takes the signer's result for request.
func (v *Voter) HandleSignatures(in Input, request Request, signatures Signatures) (actions Actions) {
	ballot := request.Ballot
	state := v.ballots[ballot]
	if state == nil {
		return Actions{}
	}
	state.reply = &Reply{}
	attachShare := func(link types.Link, share *bls.Share) *protocol.SignedLink {
		if share == nil {
			state.reply.IsRefused = state.reply.IsRefused || link != types.Link{}
			return nil
		}
		return &protocol.SignedLink{Link: link, Share: *share}
	}
	state.reply.Vote, state.reply.Approval = attachShare(ballot.Vote, signatures.Vote), attachShare(ballot.Approval, signatures.Approval)
	if signatures.Approval != nil {
		state.reply.Terms, state.reply.IsCandidate = request.Terms, signatures.IsCandidate
	}
	if isProposal := ballot.Vote == (types.Link{}); isProposal && state.reply.IsRefused && state.view == in.View {
		actions.Refusal = "the proposal's source is below the approval watermark"
	}
	actions.Reply = state.takeReply()
	return actions
}
