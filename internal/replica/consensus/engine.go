// Package consensus runs rules 2 to 14 of docs/protocol.md on the loop. The decisions
// are made by state machines without effects, in the packages safety, pacemaker,
// fencing and collector. This package gives them their events and performs their actions.
package consensus

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/assert"
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/blockstream/pipeline"
	"marlowe.example/marrow/internal/replica/chain"
	"marlowe.example/marrow/internal/replica/consensus/pacemaker"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/consensus/recovery"
	"marlowe.example/marrow/internal/replica/consensus/safety"
	"marlowe.example/marrow/internal/replica/consensus/verified"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/internal/replica/wire"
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
	// SyncBlocks makes all executed blocks durable. It runs on LaneDisk.
	SyncBlocks func() error
	// RequestSync reports that a peer claims to have finalized a height.
	RequestSync func(wire.Peer, uint64)
	// FetchBlock is chain.Fetcher.Fetch.
	FetchBlock func(hash types.Hash, listSources func() []wire.Peer)
	// ObserveFinality reports a peer's unverified latest finality proof (rule 25).
	ObserveFinality func(wire.Peer, *types.Justification)
	// IsBehindCheckpoint reports that the own validator set may have been withdrawn (rule 28).
	IsBehindCheckpoint func() bool
	// GetCheckpointHeader returns the block of the trusted checkpoint, or nil.
	GetCheckpointHeader func() *types.Header
	// DurableHeight is a finalized height that the data directory has had before this start, or zero.
	DurableHeight uint64
	// FS and StandbysPath are those of recovery.Dependencies.
	FS           vfs.FS
	StandbysPath string
	// PartnerPath locates the record that the key has a second host, whose address the ledger lacks.
	PartnerPath string
	// GetSyncedHeader returns the highest block whose finality proof sync has verified, or nil.
	GetSyncedHeader func() *types.Header
	// SignOperation returns the transaction of a validator's own operation. registry is the finalized one.
	SignOperation func(registry *ledger.Registry, operation *types.Operation) []byte
	// OnTurn is called on entering each view.
	OnTurn func(schedule.Turn)
	// OnRole is called after the own role changes.
	OnRole func()
}

// ticksPerSlot is the resolution of retries.
const ticksPerSlot = 20

// retainedViewCount is for how many views a block with no permit is kept.
const retainedViewCount = 3

// core is what all parts of the engine share.
type core struct {
	Dependencies
	ctx    *loop.Context
	status *verified.Status
	turn   schedule.Turn
	// tip is the registry after the block that status finalizes.
	tip *ledger.Registry
	// signerState is that after the last request that has returned.
	signerState signer.State
	// trigger runs Engine.advance. Event handlers change state and ask for it, so that
	// no step depends on the order of events, or runs inside another.
	trigger      *loop.Trigger
	sentStatuses map[types.NodeID]sentStatus
}

func (c *core) newVerifier() verified.Verifier {
	return verified.Verifier{Scheme: c.ctx.Scheme, GenesisHash: c.ctx.GenesisHash, Schedule: c.turn.Schedule}
}

// findMissingHeight returns the highest height among the final blocks that the node does not hold, or zero.
// A justified block counts as held, because its finalizing certificate may need the own vote again.
func (c *core) findMissingHeight(finalBlocks ...*types.Header) (height uint64) {
	for _, header := range finalBlocks {
		if header == nil || header.Height <= c.status.GetHeight() {
			continue
		}
		if header.Height > c.status.GetSource().Header.Height || !c.Chain.HasExecutedBlock(header.Hash()) {
			height = max(height, header.Height)
		}
	}
	return height
}

func (c *core) blockSender(node types.NodeID, err error) {
	if !c.Peers.IsSelf(node) {
		c.ctx.BlockNode(node, err)
	}
}

// sentStatus describes the last status that a validator has got while it answered probes late.
type sentStatus struct {
	peer   wire.Peer
	view   types.View
	round  uint64
	sentAt time.Duration
}

// sendStatus omits a copy of one that may still wait on the path to peer, so that copies cannot keep a link full.
func (c *core) sendStatus(peer wire.Peer) {
	if peer == c.Peers.SelfPeer() {
		return
	}
	last, now := c.sentStatuses[peer.Node], c.ctx.Elapsed()
	next := sentStatus{peer: peer, view: c.status.GetView(), round: c.status.GetHighestRound(), sentAt: last.sentAt}
	if c.Peers.Probes.IsAnsweringLate(peer.Node) {
		isRecent := now < last.sentAt+c.ctx.Tuning().Views.StallDuration
		if next == last && isRecent && !c.Peers.Probes.HasAnsweredSince(peer.Node, last.sentAt) {
			return
		}
		next.sentAt = now
		c.sentStatuses[peer.Node] = next
	}
	c.Peers.Send(peer, wire.KindStatus, codec.Encode(c.status.Content()))
}

// Engine is one validator's or observer's consensus.
type Engine struct {
	*core

	voter     *safety.Voter
	pacemaker *pacemaker.Pacemaker
	// version4 is nil from the first tip whose child has Rules.HasIncarnations.
	version4 *recovery.Process

	incarnation   *incarnation
	storeMonitor  *storeMonitor
	collection    *collection
	leader        *leader
	pending       *pendingProofs
	subscriptions *subscriptions
	slots         *slotClock
	durable       *durableState

	exchange partnerExchange
	// isStoringForPartner keeps the queries of ended views from queueing on a slow disk. The partner repeats its latest.
	isStoringForPartner bool
	// hasAwaitedPartner says that an approval has needed the partner since the last block.
	hasAwaitedPartner bool
	slowSigners       slowSignerCheck
}

// New returns an engine that continues from what the signer had stored.
// The caller connects the chain's and the
// pipeline's events to the Handle methods.
func New(ctx *loop.Context, dependencies Dependencies, stored signer.Stored) (*Engine, error) {
	shared := &core{Dependencies: dependencies, ctx: ctx, status: verified.NewStatus(dependencies.Chain.Finality())}
	shared.sentStatuses = map[types.NodeID]sentStatus{}
	shared.tip, shared.signerState = shared.Chain.Registry(), shared.Signer.GetState()
	shared.turn.Schedule = schedule.New(ctx.DrawSeed, shared.Chain.Registry())
	e := &Engine{
		core:          shared,
		voter:         safety.NewVoter(),
		pacemaker:     pacemaker.New(&ctx.Tuning().Views, pacemaker.NewDetector(shared.Peers)),
		pending:       newPendingProofs(shared),
		subscriptions: &subscriptions{core: shared},
		slots:         &slotClock{core: shared},
		durable:       &durableState{core: shared},
	}
	e.collection = &collection{core: shared, pending: e.pending}
	e.incarnation = newIncarnation(shared, e.durable)
	e.storeMonitor = &storeMonitor{incarnation: e.incarnation}
	e.leader = &leader{core: shared, collection: e.collection, slots: e.slots, durable: e.durable, incarnation: e.incarnation}
	e.incarnation.onConnection = e.leader.repeatProposal
	e.trigger = loop.NewTrigger(ctx, e.advance)
	lastSignedView, err := e.durable.restoreStatus(stored)
	if err != nil {
		return nil, err
	}
	if err := e.incarnation.pair.loadRecord(); err != nil {
		return nil, err
	}
	ctx.HandlePayload(wire.KindProposal, e.handleProposal)
	loop.Handle(ctx, wire.KindAnnouncement, e.handleAnnouncement)
	loop.Handle(ctx, wire.KindShares, e.handleShares)
	loop.Handle(ctx, wire.KindLateVotes, e.leader.handleLateVotes)
	loop.Handle(ctx, wire.KindTimeout, e.handleTimeout)
	loop.Handle(ctx, wire.KindStatus, e.pending.handleStatus)
	loop.Handle(ctx, wire.KindSubscribe, e.subscriptions.handleSubscription)
	loop.Handle(ctx, wire.KindIncarnation, e.incarnation.handleNotice)
	loop.Handle(ctx, wire.KindPairNotice, e.incarnation.handlePairNotice)
	loop.Handle(ctx, wire.KindPartnerQuery, e.handlePartnerQuery)
	loop.Handle(ctx, wire.KindPartnerApproval, e.handlePartnerApproval)
	return e, e.openVersion4(stored.IsCurrent && !e.durable.isRolledBack, lastSignedView)
}

// Start enters the stored view and, unless an earlier process has halted, begins
// to catch up. It must precede any message.
func (e *Engine) Start(isHalted bool) {
	e.recordTip()
	if e.version4 != nil {
		e.version4.Start()
	}
	e.enterProvenView()
	if isHalted {
		e.Halt()
	}
	e.advance()
}

// HandleTick must be called once per slot.
func (e *Engine) HandleTick() {
	leaders := e.pacemaker.ListMonitoredLeaders()
	if e.pacemaker.IsStreaming(e.ctx.Elapsed()) {
		leaders = leaders[1:] // The current leader is alive, and has enough messages to answer.
	}
	e.Peers.Probes.Probe(leaders...)
	e.subscriptions.exchangeStatus()
	if e.isFenced() && e.Peers.Role() != peers.RoleHalted {
		e.incarnation.handleTick()
		e.storeMonitor.handleTick()
	}
}

// Halt stops signing and settling for good (rule 25).
func (e *Engine) Halt() {
	if e.Chain.Halt(); e.version4 != nil {
		e.version4.Halt()
	}
	e.setRole(peers.RoleHalted)
}

// HandleChainChange reports that a block has been executed or finalized.
func (e *Engine) HandleChainChange() { e.trigger.RunSoon() }

// advance takes every step that the current state allows.
func (e *Engine) advance() {
	if e.version4 != nil {
		e.version4.CheckContinuity()
	}
	if finality := e.Chain.Finality(); finality.Header.Height != e.status.GetHeight() {
		e.status.SetFinality(finality, e.Chain.HasExecutedBlock)
		e.ctx.Logger.Debug("finalized block", "height", finality.Header.Height, "slot", finality.Header.Slot,
			"items", finality.Header.OutcomeCount, "waits_ms", e.ctx.Timeline.GetLastDurations())
		e.recordTip()
	}
	e.enterProvenView()
	if e.Peers.Role() == peers.RoleHalted {
		return
	}
	resolved := e.pending.advance(e.durable.listRecoverableProofs())
	e.enterProvenView()
	for _, message := range resolved {
		e.finishMessage(message)
	}
	e.advanceRole()
	if proposal := e.leader.advance(e.canPropose(), e.status.Content().CountFailedViews(), e.pending.hasHigherProof); proposal != nil {
		e.acceptProposal(e.Peers.SelfPeer(), proposal)
	}
	e.performVoterActions(e.voter.Advance(e.buildVoterInput(), proposedBlocks{e.slots}))
	e.advancePacemaker()
	e.updateSelfDiagnosis()
	e.recordPhase()
	if !e.isOnlyFollowingStream() {
		e.trigger.RunBy(e.ctx.Elapsed() + max(e.ctx.Slot/ticksPerSlot, e.ctx.GetLag()))
	}
}

// isOnlyFollowingStream reports whether there is nothing to retry, so that the pacemaker's timers suffice.
func (e *Engine) isOnlyFollowingStream() bool {
	isIdle := e.Peers.Role() == peers.RoleActive && len(e.pending.proofs) == 0 && !e.Peers.IsSelf(e.turn.Leader)
	return isIdle && e.version4 == nil && e.pacemaker.IsStreaming(e.ctx.Elapsed())
}

// advanceRole applies rules 11 to 14.
func (e *Engine) advanceRole() {
	switch {
	case e.IsBehindCheckpoint():
	case e.version4 != nil:
		e.version4.Advance()
	default:
		provenHeight := e.getProvenHeight()
		if e.setRole(e.incarnation.advance(provenHeight)); e.Peers.IsSyncing() && provenHeight == 0 {
			e.subscriptions.requestProofs()
		}
	}
}

func (e *Engine) setRole(role peers.Role) {
	previous := e.Peers.Role()
	if role == previous {
		return
	}
	if role.String() != previous.String() {
		e.ctx.Logger.Info("state changed", "state", role.String(), "height", e.status.GetHeight())
	}
	if previous.CanVote() && (role == peers.RoleSyncing || role == peers.RoleStandby) {
		e.voter = safety.NewVoter() // signBallot drops the signatures that the old one awaits.
	}
	e.durable.isRolledBack = e.durable.isRolledBack && role != peers.RoleActive
	e.updateSelfDiagnosis()
	e.Peers.SetRole(role)
	if e.incarnation.censusExpiresAt = 0; role == peers.RoleStandby {
		e.subscriptions.subscribeToPeers(subscriptionPeerCount)
	}
	e.OnRole()
	e.trigger.RunSoon()
}

// updateSelfDiagnosis tells peers whether the process is slow.
func (e *Engine) updateSelfDiagnosis() {
	// A slow host that leads orders only a part of the slot's batches (journal/slow-hosts-as-leaders.md).
	isHostSlow := e.isFenced() && e.ctx.Timeline.IsHostSlow(e.ctx.Tuning().Views.SlowHostDelay)
	e.Peers.SetSlow(isHostSlow || e.isPartnerSlow() || e.durable.isSlow() || e.durable.isHung() || (e.version4 != nil && e.version4.IsBlocked()))
}

// getProvenHeight returns the highest missing block that a peer has proven to be final, or zero.
func (e *Engine) getProvenHeight() uint64 {
	return e.findMissingHeight(e.pending.provenHeader, e.GetSyncedHeader())
}

// IsBehind reports whether a peer has proven a block to be final that is more than one above the tip.
func (e *Engine) IsBehind() bool { return e.getProvenHeight() > e.Chain.Finality().Header.Height+1 }

// HandleLaterFinality takes a verified finality proof above the tip from a node that is no peer. A process that
// is not active stores it, and signs nothing until it has that block, also after a restart.
func (e *Engine) HandleLaterFinality(finality *types.Justification) {
	proof := &protocol.Proof{Justification: *finality}
	e.pending.recordFinality(proof)
	isRecovering := e.Peers.Role() == peers.RoleSyncing || e.Peers.Role() == peers.RoleRecovering
	if s := e.durable; isRecovering && s.getStoredHeight() == 0 && e.findMissingHeight(&proof.Header) > 0 {
		s.lostProofs = append(s.lostProofs[max(len(s.lostProofs)+1-maxLostProofs, 0):], proof)
		s.storeAndSign(signer.Request{}, nil)
	}
}

// checkSenderInstance calls accept if sender is the instance of its key that this process prefers (rule 14).
func (e *Engine) checkSenderInstance(sender wire.Peer, accept func()) {
	if e.version4 != nil {
		e.version4.CheckSender(sender, 0, accept)
	} else {
		e.Peers.Pairs.CheckInstance(sender, accept, func() {})
	}
}

// finishMessage continues with a message that has waited for its proofs.
func (e *Engine) finishMessage(resolved *pendingMessage) {
	switch message := resolved.content.(type) {
	case *protocol.Proposal:
		e.finishProposal(resolved, message)
	case *protocol.Proof:
		e.finishPermit(resolved, message)
	case *protocol.Timeout:
		e.countTimeout(resolved.sender.Node, message)
	case adoptionCallback:
		message(resolved.isAdopted)
	}
}

func (e *Engine) recordTip() {
	registry := e.Chain.Registry()
	e.tip, e.hasAwaitedPartner = registry, false
	node, isListed := registry.FindNodeByKey(e.TransportKey.PublicKey())
	if isListed {
		e.Peers.SetSelf(node.ID)
	}
	e.Peers.SetTip(&e.Chain.Finality().Header, registry)
	e.advanceVersion4Tip()
	e.incarnation.handleTip()
	e.pacemaker.RecordFinality(e.ctx.Elapsed())
}

// enterProvenView applies rule 6.
func (e *Engine) enterProvenView() {
	e.slots.followSource()
	view, now := e.status.GetView(), e.ctx.Elapsed()
	if view <= e.turn.View {
		return
	}
	if e.version4 != nil {
		e.version4.CheckMissedViews(view)
	}
	leaders := schedule.New(e.ctx.DrawSeed, e.Chain.Registry())
	assert.That(view.Era() == leaders.Set.Era(), "view %d is not in the tip's era %d", view, leaders.Set.Era())
	_, sealDelay := e.slots.planSlot()
	e.turn = schedule.Turn{
		Schedule: leaders, View: view, Leader: leaders.FindLeader(view),
		SealAt: now + min(sealDelay, e.slots.getMaxSealDelay()),
	}
	e.ctx.Logger.Debug("entered view", "view", view, "leader", e.turn.Leader, "height", e.status.GetHeight())

	keep := []types.Hash{e.status.GetSource().Header.Hash()}
	if permitted := e.status.Content().Permitted; permitted != nil {
		keep = append(keep, permitted.Header.Hash())
	}
	e.Chain.Prune(view-min(view, retainedViewCount), keep...)
	e.exchange, e.slowSigners = partnerExchange{}, slowSignerCheck{}
	e.pacemaker.EnterView(now, e.turn)
	e.voter.EnterView(e.buildVoterInput(), e.turn.IsInViewWindow)
	e.durable.enterView()
	e.collection.enterView()
	e.leader.enterView()
	e.subscriptions.enterView()
	e.incarnation.enterView()
	e.Pipeline.HandleTurn(e.turn)
	e.OnTurn(e.turn)
	e.sendHeldPermit()
}
