package misbehave

import (
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// surroundRounds puts the target of a surrounding vote beyond every round that a
// run reaches, so that the vote is never also a double vote.
const surroundRounds = 1 << 24

// sendVote sends a vote that has bypassed the signer's watermarks and permit check.
func (n *faultyNode) sendVote(peer wire.Peer, link types.Link) {
	self, _ := n.replica.Peers.Self()
	vote := &protocol.SignedLink{Link: link, Share: n.home.ValidatorKey.Sign(link.VoteMessage(n.replica.Context.GenesisHash))}
	n.Env.Send(peer, wire.KindShares, codec.Encode(&protocol.Shares{Validator: self, Vote: vote}))
}

// sendConflictingVotes follows a message of the replica with the enabled offenses.
func (n *faultyNode) sendConflictingVotes(peer wire.Peer, kind wire.Kind, payload []byte) {
	var proposal protocol.Proposal
	if kind == wire.KindProposal && n.isEnabled(UnprotectedPair) && codec.Decode(payload, &proposal) == nil {
		n.sendVote(peer, proposal.NextLink(proposal.View))
	}
	var shares protocol.Shares
	if kind != wire.KindShares || codec.Decode(payload, &shares) != nil || shares.Vote == nil || !n.replica.Peers.IsSelf(shares.Validator) {
		return
	}
	if n.isEnabled(DoubleVote) {
		n.sendVote(peer, replaceTarget(shares.Vote.Link))
	}
	if link := shares.Vote.Link; n.isEnabled(SurroundVote) && link.Source.Round > 0 {
		link.Source.Round--
		link.Target.Round += surroundRounds
		n.sendVote(peer, link)
	}
}

// replaceTarget returns a link with the same rounds and another target block.
func replaceTarget(link types.Link) types.Link {
	link.Target.Hash[0]++
	return link
}

// voteAsSecondLeader lets a standby lead its key's view too, contrary to rule 14. It votes for its own block.
func (n *faultyNode) voteAsSecondLeader() {
	table := n.replica.Peers
	if table.Role() != peers.RoleStandby || !table.IsSelf(n.turn.Leader) || !n.isEnabled(UnprotectedPair) {
		return
	}
	n.buildSecondBlock(nil, nil, func(header *types.Header) {
		link := (&types.Justification{Header: *header}).NextLink(header.View)
		for _, peer := range table.ListConnected() {
			n.sendVote(peer, link)
		}
	})
}

// sendWithBadSignatures replaces each signature by a well-formed one of another
// message, so that only a full verification refuses it.
func (n *faultyNode) sendWithBadSignatures(peer wire.Peer, kind wire.Kind, payload []byte) {
	var shares protocol.Shares
	var timeout protocol.Timeout
	var proposal protocol.Proposal
	switch {
	case kind == wire.KindShares && codec.Decode(payload, &shares) == nil:
		for _, signed := range []*protocol.SignedLink{shares.Vote, shares.Approval} {
			if signed != nil {
				signed.Share = n.home.ValidatorKey.Sign(payload)
			}
		}
		n.sendForgedConflicts(peer, shares.Vote, shares.Validator, n.turn.Leader)
		payload = codec.Encode(&shares)
	case kind == wire.KindTimeout && codec.Decode(payload, &timeout) == nil:
		timeout.Share = n.home.ValidatorKey.Sign(payload)
		payload = codec.Encode(&timeout)
	case kind == wire.KindProposal && codec.Decode(payload, &proposal) == nil:
		proposal.Signature = n.home.TransportKey.SignMessage(payload)
		payload = codec.Encode(&proposal)
	}
	n.Env.Send(peer, kind, payload)
}

// sendForgedConflicts sends votes that would convict each of accused if they were valid.
func (n *faultyNode) sendForgedConflicts(peer wire.Peer, vote *protocol.SignedLink, accused ...types.NodeID) {
	if vote == nil {
		return
	}
	forged := &protocol.SignedLink{Link: replaceTarget(vote.Link), Share: vote.Share}
	for _, validator := range accused {
		n.Env.Send(peer, wire.KindShares, codec.Encode(&protocol.Shares{Validator: validator, Vote: forged}))
	}
}
