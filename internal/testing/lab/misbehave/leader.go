package misbehave

import (
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/internal/replica/chain"
	"marlowe.example/marrow/internal/replica/consensus"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/forgery"
	"marlowe.example/marrow/types"
)

// faultyEnforcer stands between consensus and the real enforcer.
type faultyEnforcer struct {
	consensus.Enforcer
	node *faultyNode
}

// SelectForBlock is called when the replica starts a block as the leader.
func (e *faultyEnforcer) SelectForBlock(parent *ledger.Registry) (evidence []types.Evidence, strayVotes []types.Aggregate) {
	if !e.node.isEnabled(CensorEvidence) {
		evidence, strayVotes = e.Enforcer.SelectForBlock(parent)
	}
	if e.node.isEnabled(TwoBlocks) {
		e.node.buildSecondBlock(evidence, strayVotes, e.node.proposeSecondBlock)
	}
	return evidence, strayVotes
}

// AllowBlock lets censoring validators approve each other's blocks.
func (e *faultyEnforcer) AllowBlock(block *types.Block, result *ledger.Result, leader types.NodeID) bool {
	return e.node.isEnabled(CensorEvidence) || e.Enforcer.AllowBlock(block, result, leader)
}

func getsSecondBlock(peer wire.Peer) bool { return peer.Node%2 == 1 }

// buildSecondBlock builds the valid block that consists of the first segment of
// the replica's stream, and passes it to done before the second segment exists.
func (n *faultyNode) buildSecondBlock(evidence []types.Evidence, strayVotes []types.Aggregate, done func(*types.Header)) {
	view, parent := n.turn.View, *n.replica.Chain.Finality()
	slot := max(parent.Header.Slot+1, n.home.Genesis.LastEndedSlot(n.Now()))
	prologue := &chain.Prologue{View: view, Slot: slot, Parent: parent, Evidence: evidence, StrayVotes: strayVotes}
	builder, err := n.replica.Chain.Begin(prologue, func(header *types.Header, err error) {
		if err == nil && n.turn.View == view {
			done(header)
		}
	})
	if err == nil {
		builder.Finish()
	}
}

func (n *faultyNode) proposeSecondBlock(header *types.Header) {
	proposal := &protocol.Proposal{View: header.View, Leader: n.turn.Leader, Justification: types.Justification{Header: *header}, Seal: broadcast.Seal{SegmentCount: 1}}
	proposal.Signature = n.home.TransportKey.SignMessage(proposal.BuildSignedMessage(n.replica.Context.GenesisHash))
	n.secondBlockView = header.View
	n.replica.Context.Logger.Info("proposing a second block", "view", header.View, "height", header.Height)
	for _, peer := range n.replica.Peers.ListConnected() {
		if getsSecondBlock(peer) {
			n.Env.Send(peer, wire.KindProposal, codec.Encode(proposal))
		}
	}
}

func (n *faultyNode) proposeForgedBlock(turn schedule.Turn) {
	leader := forgery.Leader{Env: n.Env, Replica: n.replica, TransportKey: n.home.TransportKey, Turn: turn}
	leader.BuildForgedBlock(func(header *types.Header, prologue *chain.Prologue, batch []byte) {
		n.replica.Context.Logger.Info("proposing a block with a forged transfer", "view", header.View, "height", header.Height)
		payload := codec.Encode(leader.StreamBlock(header, prologue, batch))
		for _, peer := range n.replica.Peers.ListConnected() {
			n.Env.Send(peer, wire.KindProposal, payload)
		}
	})
}
