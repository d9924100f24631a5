// Package consensus implements rules 2 to 14 of docs/protocol.md: views,
// permits, certificates, eras, recovery and standby. It runs on the loop.
package consensus

import (
	"maps"
	"time"

	"marlowe.example/marrow/internal/chain"
	"marlowe.example/marrow/internal/crypto/ed25519"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/loop"
	"marlowe.example/marrow/internal/peers"
	"marlowe.example/marrow/internal/pipeline"
	"marlowe.example/marrow/internal/schedule"
	"marlowe.example/marrow/internal/signer"
	"marlowe.example/marrow/internal/wire"
	"marlowe.example/marrow/types"
)

// Enforcer is the slashing side of a replica (rules 15 and 21).
type Enforcer interface {
	ObserveVerified(votes types.Aggregate)
	ObserveUnverified(sender wire.Peer, votes types.Aggregate)
	SelectForBlock(parent *ledger.Registry) ([]types.Evidence, []types.Aggregate)
	AllowBlock(block *types.Block, result *ledger.Result, leader types.NodeID) bool
}

// Dependencies are the other parts of the replica.
type Dependencies struct {
	Peers        *peers.Table
	Chain        *chain.Chain
	Pipeline     *pipeline.Pipeline
	Signer       *signer.Signer
	Enforcer     Enforcer
	TransportKey *ed25519.PrivateKey
	// SyncBlocks makes all held blocks durable. It runs on LaneDisk.
	SyncBlocks func() error
	// RequestSync reports that a peer claims to have finalized a height.
	RequestSync func(wire.Peer, uint64)
	// ObserveFinality reports a peer's unverified latest finality proof (rule 25).
	ObserveFinality func(wire.Peer, *types.Justification)
	// OnTurn is called on entering each view.
	OnTurn func(schedule.Turn)
	// OnRole is called after the own role changes.
	OnRole func()
}

// ticksPerSlot is the resolution of the view timers.
const ticksPerSlot = 20

// Engine is one validator's or observer's consensus state.
type Engine struct {
	Dependencies
	ctx *loop.Context

	// status holds the own highest proofs. All are verified, and their blocks held.
	status    Status
	current   *viewState
	slotTimer slotTimer
	// lostProofs were in the stored status, but a damaged disk has lost their blocks.
	lostProofs []*Proof
	// backoff multiplies the view timers.
	backoff float64
	// calmView is the first view in which the last own timeout is no longer recent.
	calmView types.View
	// failedLeaders have raised backoff since the last finality.
	failedLeaders types.Bitmap

	adoptions          []*adoption
	adoptionCounts     map[wire.Peer]int
	verificationCounts map[types.NodeID]int
	proposals          map[types.View]*heldProposal
	ballots            map[ballot]*signedBallot
	collectors         map[subject]*collector
	subscribers        []subscriber
	storage            storageState
	recovery           recoveryState

	timeoutCount                                    uint64
	finalizedAt                                     time.Duration
	isUpdating, isUpdateRequired, isUpdateScheduled bool
}

// New returns an engine that continues from what the signer had stored. Every
// start is treated as a start from a stale disk.
func New(ctx *loop.Context, dependencies Dependencies, stored signer.Stored) (*Engine, error) {
	e := &Engine{
		Dependencies: dependencies, ctx: ctx, backoff: 1,
		status:             Status{Finality: Proof{Justification: *dependencies.Chain.Finality()}},
		adoptionCounts:     map[wire.Peer]int{},
		verificationCounts: map[types.NodeID]int{},
		proposals:          map[types.View]*heldProposal{},
		ballots:            map[ballot]*signedBallot{},
		collectors:         map[subject]*collector{},
		recovery:           recoveryState{answeredInstances: map[types.NodeID]uint64{}, unanswered: map[wire.Peer]Nonce{}},
	}
	isComplete, err := e.restoreStatus(stored.Proofs)
	if err != nil {
		return nil, err
	}
	e.recovery.isCurrent = stored.IsCurrent && isComplete

	e.Chain.OnChange = func() {
		e.update()
		e.Pipeline.ResumeReceptions()
	}
	e.Pipeline.OnProgress, e.Pipeline.OnPrologue, e.Pipeline.OnFailure = e.recordProgress, e.handlePrologue, e.handleStreamFailure
	ctx.HandlePayload(wire.KindProposal, e.handleProposal)
	ctx.HandlePayload(wire.KindAnnouncement, e.handleAnnouncement)
	loop.Handle(ctx, wire.KindShares, e.handleShares)
	loop.Handle(ctx, wire.KindLateVotes, func(peer wire.Peer, votes *lateVotes) { e.Pipeline.OfferLateVotes(peer.Node, *votes) })
	loop.Handle(ctx, wire.KindTimeout, e.handleTimeout)
	loop.Handle(ctx, wire.KindStatus, e.handleStatus)
	loop.Handle(ctx, wire.KindSubscribe, e.handleSubscription)
	loop.Handle(ctx, wire.KindQuery, e.handleQuery)
	loop.Handle(ctx, wire.KindQueryReply, e.handleQueryReply)
	loop.Handle(ctx, wire.KindDuplicate, e.handleDuplicate)
	return e, nil
}

// Start enters the stored view and, unless an earlier process has halted, begins
// recovery. It must precede any message.
func (e *Engine) Start(isHalted bool) {
	e.refreshStatus()
	if isHalted {
		e.Halt()
	}
	e.update()
	e.ctx.RunEvery(e.ctx.Slot/ticksPerSlot, e.update)
	e.ctx.RunEvery(e.ctx.Slot, func() {
		e.probeNextLeaders()
		e.exchangeStatus()
	})
}

// Halt stops signing and settling for good (rule 25).
func (e *Engine) Halt() {
	e.Chain.Halt()
	e.setRole(peers.RoleHalted)
}

// update takes every step that the current state allows. Handlers change state
// and call it, so that no step depends on the order in which events arrive.
func (e *Engine) update() {
	e.isUpdateRequired = true
	if e.isUpdating {
		return
	}
	e.isUpdating = true
	for e.isUpdateRequired {
		e.isUpdateRequired = false
		e.refreshStatus()
		if e.Peers.Role() == peers.RoleHalted {
			break
		}
		e.adoptLostProofs()
		e.advanceAdoptions()
		e.advanceRecovery()
		e.advanceProposal()
		e.advanceLeader()
		e.advanceTimeout()
	}
	e.isUpdating = false
}

// scheduleUpdate runs one update after the events that are queued now. It is for
// events that come once per validator, since update visits every adoption.
func (e *Engine) scheduleUpdate() {
	if !e.isUpdateScheduled {
		e.isUpdateScheduled = true
		e.ctx.After(0, func() {
			e.isUpdateScheduled = false
			e.update()
		})
	}
}

// viewState is what a validator knows about the current view.
type viewState struct {
	schedule.Turn
	enteredAt, progressAt time.Duration
	leadership            leadership
	timeout               timeoutState
	survey                surveyState
	// leaderMessages are kept for validators that ask for a relay.
	leaderMessages      []relayedMessage
	relayedCounts       map[types.NodeID]int
	forwardedShareCount int
}

func (e *Engine) enterView(view types.View) {
	registry, now := e.Chain.Registry(), e.ctx.Elapsed()
	turn := schedule.Turn{View: view}
	if e.current != nil {
		turn.Schedule = e.current.Schedule
		e.adjustBackoff()
	}
	isNewEra := turn.Schedule == nil || turn.Set.Era() != registry.Set.Era()
	if isNewEra {
		turn.Schedule = schedule.New(e.ctx.GenesisHash, registry)
	}
	_, sealDelay := e.planSlot()
	turn.Leader, turn.SealAt = turn.FindLeader(view), now+min(sealDelay, e.getMaxSealDelay())
	e.current = &viewState{Turn: turn, enteredAt: now, progressAt: now, relayedCounts: map[types.NodeID]int{}}
	if isNewEra {
		e.probeLeaders()
	}

	maps.DeleteFunc(e.proposals, func(proposed types.View, _ *heldProposal) bool { return !turn.IsNear(proposed) })
	maps.DeleteFunc(e.ballots, func(_ ballot, signed *signedBallot) bool { return !turn.IsNear(signed.view) })
	e.dropPastCollectors()
	keep := []types.Hash{e.getSource().Header.Hash()}
	if e.status.Permitted != nil {
		keep = append(keep, e.status.Permitted.Header.Hash())
	}
	e.Chain.Prune(view-min(view, retainedViewCount), keep...)

	e.ctx.Logger.Debug("entered view", "view", view, "leader", turn.Leader, "height", e.status.Finality.Header.Height)
	e.Pipeline.HandleTurn(turn)
	e.OnTurn(turn)
	e.notifySubscribers()
	e.isUpdateRequired = true
}

// retainedViewCount is for how many views a block with no permit is kept.
const retainedViewCount = 3

func (e *Engine) blockSender(node types.NodeID, err error) {
	if !e.Peers.IsSelf(node) {
		e.ctx.BlockNode(node, err)
	}
}
