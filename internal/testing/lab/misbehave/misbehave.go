// Package misbehave turns a node into a faulty validator. The ordinary replica
// follows the chain, and this package edits its messages and adds others.
package misbehave

import (
	"context"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/replica"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// The behaviors. docs/lab-faults.md describes each. Only the first three are offenses.
const (
	DoubleVote      = "double_vote"
	SurroundVote    = "surround_vote"
	UnprotectedPair = "unprotected_pair"
	TwoBlocks       = "two_blocks"
	CensorEvidence  = "censor_evidence"
	BadSignatures   = "bad_signatures"
	ForgedTransfers = "forged_transfers"
	Flood           = "flood"
	FloodInvalid    = "flood_invalid"
	Stall           = "stall"
	SlowLeader      = "slow_leader"
	Withhold        = "withhold"
	FalseHistory    = "false_history"
)

// Behaviors lists all behaviors.
var Behaviors = []string{
	DoubleVote, SurroundVote, UnprotectedPair, TwoBlocks, CensorEvidence, BadSignatures, ForgedTransfers,
	Flood, FloodInvalid, Stall, Withhold, SlowLeader, FalseHistory,
}

// Validate refuses unknown behaviors.
func Validate(behaviors ...string) error {
	for _, behavior := range behaviors {
		if !slices.Contains(Behaviors, behavior) {
			return fmt.Errorf("behavior is %q, expected one of %v", behavior, Behaviors)
		}
	}
	return nil
}

// faultyNode is the replica's Env. It is used on the loop only.
type faultyNode struct {
	loop.Env
	home      *home.Home
	replica   *replica.Replica
	isEnabled func(behavior string) bool
	turn      schedule.Turn

	// secondBlockView is the last view in which half of the peers got another proposal.
	secondBlockView types.View
	// isForging holds during a view in which a forged block replaces the replica's own.
	isForging bool
	// lastReceived holds the latest payload of each kind, for replays.
	lastReceived [wire.KindCount][]byte
}

// Configure makes the node of h show each behavior while isEnabled returns true
// for it, and until ctx ends.
func Configure(ctx context.Context, h *home.Home, options *node.Options, isEnabled func(behavior string) bool) {
	n := &faultyNode{home: h, isEnabled: func(behavior string) bool { return isEnabled(behavior) && ctx.Err() == nil }}
	options.WrapEnv = func(env loop.Env) loop.Env {
		n.Env = env
		return n
	}
	options.OnOpen = n.attachReplica
}

func (n *faultyNode) attachReplica(r *replica.Replica) {
	n.replica = r
	r.Consensus.Enforcer = &faultyEnforcer{Enforcer: r.Enforcer, node: n}
	handleTurn := r.Consensus.OnTurn
	r.Consensus.OnTurn = func(turn schedule.Turn) {
		n.turn = turn
		handleTurn(turn)
		n.After(0, n.voteAsSecondLeader)
		r.Pipeline.OrdersNothing = n.isEnabled(SlowLeader)
		if n.isForging = n.isEnabled(ForgedTransfers) && r.Peers.IsSelf(turn.Leader); n.isForging {
			n.After(0, func() { n.proposeForgedBlock(turn) })
		}
	}
	// The copy keeps the replica's own handlers.
	original := *r.Context
	for _, kind := range interceptedKinds {
		r.Context.HandlePayload(kind, func(peer wire.Peer, payload []byte) error {
			if !n.interceptReceive(peer, kind, payload) {
				return nil
			}
			return original.Dispatch(peer, kind, payload)
		})
	}
	n.startFlooder()
	r.Context.RunEvery(r.Context.Slot, n.selectIDIndex)
}

// interceptedKinds are the kinds that are neither requests nor responses of loop.Call.
var interceptedKinds = []wire.Kind{
	wire.KindProposal, wire.KindAnnouncement, wire.KindShares, wire.KindLateVotes, wire.KindTimeout, wire.KindStatus, wire.KindQueryReply,
	wire.KindDuplicate, wire.KindSegment, wire.KindBatch, wire.KindRepairInquiry, wire.KindRepairOffer, wire.KindTransactions,
	wire.KindEvidence, wire.KindStrayVotes,
}

// interceptReceive reports whether the replica gets the message.
func (n *faultyNode) interceptReceive(peer wire.Peer, kind wire.Kind, payload []byte) bool {
	n.lastReceived[kind] = payload
	if kind == wire.KindRepairInquiry && n.isEnabled(Withhold) {
		// An offer has the layout of an inquiry, so this offers everything.
		n.Env.Send(peer, wire.KindRepairOffer, payload)
		return false
	}
	return true
}

// dataKinds are the kinds that Withhold never sends.
var dataKinds = []wire.Kind{
	wire.KindSegment, wire.KindBatch, wire.KindCandidateResponse, wire.KindSyncResponse, wire.KindSnapshotResponse,
	wire.KindErasResponse, wire.KindForkResponse, wire.KindLookupResponse, wire.KindPieceResponse,
	wire.KindCandidatePieceResponse,
}

func (n *faultyNode) isOwnSegment(kind wire.Kind) bool {
	return kind == wire.KindSegment && n.replica.Peers.IsSelf(n.turn.Leader)
}

// Send implements loop.Env.
func (n *faultyNode) Send(peer wire.Peer, kind wire.Kind, payload []byte) {
	switch {
	case slices.Contains(dataKinds, kind) && (n.isEnabled(Withhold) || (n.isEnabled(SlowLeader) && !n.isOwnSegment(kind))):
	case (kind == wire.KindEvidence || kind == wire.KindStrayVotes) && n.isEnabled(CensorEvidence):
	case kind == wire.KindProposal && n.secondBlockView == n.turn.View && getsSecondBlock(peer):
	case n.isForging && (kind == wire.KindSegment || kind == wire.KindProposal):
	case (kind == wire.KindLookupResponse || kind == wire.KindArchiveResponse) && n.isEnabled(FalseHistory):
		n.Env.Send(peer, kind, falsifyResponse(kind, payload))
	case n.isEnabled(BadSignatures):
		n.sendWithBadSignatures(peer, kind, payload)
	default:
		n.Env.Send(peer, kind, payload)
		n.sendConflictingVotes(peer, kind, payload)
	}
}
