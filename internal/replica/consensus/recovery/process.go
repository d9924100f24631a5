package recovery

import (
	"cmp"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/chain"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/consensus/verified"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Engine is the part of consensus that a Process drives.
type Engine interface {
	GetTurn() schedule.Turn
	// IsValidator reports whether the own keys vote in the current era.
	IsValidator() bool
	// GetMissingHeights returns Input.StoredHeight and Input.ProvenHeight.
	GetMissingHeights() (stored, proven uint64)
	HasProposal(view types.View) bool
	IsDiskHung() bool
	SetRole(role peers.Role)
	// Store makes the status durable with request. AfterStore does so too, and calls done with the stored proofs.
	Store(request signer.Request)
	AfterStore(done func(stored *protocol.Status))
	// AdoptStatus adopts the proofs of sender, and then calls done unless it is nil.
	AdoptStatus(sender wire.Peer, status *protocol.Status, done func(isAdopted bool))
	// AdvanceBy asks for a call of Advance at the elapsed time or earlier.
	AdvanceBy(deadline time.Duration)
}

// Dependencies are the other parts of the replica.
type Dependencies struct {
	Context *loop.Context
	Engine  Engine
	Peers   *peers.Table
	Chain   *chain.Chain
	Signer  *signer.Signer
	Status  *verified.Status
	// FS and StandbysPath locate the record of the keys with a recent standby.
	FS           vfs.FS
	StandbysPath string
}

// Process performs the actions of a Recovery, and answers the queries of other processes.
type Process struct {
	Dependencies
	recovery *Recovery
	// isCurrent says that the stored state is known to be current (rule V2).
	isCurrent bool
	// digestView, unless nil, is the last view in which this disk may have signed. It is set while the process has
	// started with a matching digest, is in its first query, and is unconfirmed.
	digestView *types.View
	// pairs are the validators of the tip's set with several addresses.
	pairs      types.Bitmap
	standbys   recentStandbys
	continuity continuity
	replies    replies
}

// Open returns the state of a process that has just started. isCurrent says that its disk matches its digest, and
// lastSignedView, unless nil, is the last view in which it may have signed.
func Open(dependencies Dependencies, isCurrent bool, lastSignedView *types.View) (*Process, error) {
	ctx := dependencies.Context
	p := &Process{
		Dependencies: dependencies, isCurrent: isCurrent,
		recovery: New(ctx.Slot, &ctx.Tuning().Recovery, ctx.Random(), NewConnections(dependencies.Peers)),
		replies:  replies{latest: map[types.NodeID]receivedQuery{}, unanswered: map[wire.Peer]protocol.Nonce{}},
	}
	if isCurrent {
		p.digestView = lastSignedView
	}
	return p, p.loadStandbys()
}

// Start follows the first HandleTip. The other instance of a pair may have signed since this disk's digest was written.
func (p *Process) Start() {
	if self, isListed := p.Peers.Self(); !p.isCurrent || (isListed && p.pairs.Has(self) && p.digestView != nil) {
		p.digestView = nil
		p.setCurrent(false)
	}
}

// HandleTip runs for each new tip, before the process enters its view.
func (p *Process) HandleTip(registry *ledger.Registry) {
	p.pairs = nil
	for _, validator := range registry.Set.Validators() {
		if len(registry.Validators[validator.Index].Addresses) > 1 {
			p.pairs.Add(validator.Index)
		}
	}
	p.expireStandbys()
	// Another host may sign in the views that this process follows.
	if p.isCurrent && !p.Engine.IsValidator() {
		p.digestView = nil
		p.setCurrent(false)
	}
}

func (p *Process) setCurrent(isCurrent bool) {
	p.isCurrent = isCurrent
	p.Context.RunOrFail(loop.LaneDisk, func() error { return p.Signer.SetActive(isCurrent) }, nil)
}

// MustSkip reports whether the process may neither propose nor approve in view (rule V3).
func (p *Process) MustSkip(view types.View) bool { return p.recovery.MustSkip(view) }

// IsViewBlocked reports whether the leader of the current view, or over a third of the stake, says that it skips it.
// False claims end only a view that their senders could fail anyway.
func (p *Process) IsViewBlocked() bool {
	turn := p.Engine.GetTurn()
	skipping := p.Peers.Version4.ListSkipping(turn.View)
	return skipping.Has(turn.Leader) || turn.Set.ExceedsThird(turn.Set.SumStake(skipping))
}

// GetApprovalFloor returns the lowest source round that may be approved.
func (p *Process) GetApprovalFloor() uint64 { return p.recovery.GetApprovalFloor() }

// needsDigestCheck reports whether the own current state depends on the views that the first query shows. A digest
// shows only that this disk is unchanged, and a third of the stake can be all that two quorums have in common.
func (p *Process) needsDigestCheck() bool {
	self, isListed := p.Peers.Self()
	set := p.Engine.GetTurn().Set
	return isListed && p.digestView != nil && set.ReachesThird(set.SumStake(types.NewBitmap(self)))
}

// applyDigestCheck deletes the digest once the view is one that a recovery on another host would have reached.
func (p *Process) applyDigestCheck() {
	if !p.needsDigestCheck() {
		return
	}
	if isCurrent := p.Status.GetView() <= *p.digestView+1; isCurrent != p.isCurrent {
		p.setCurrent(isCurrent)
	}
}

// soleValidatorWait lets later validators dial the only one of a set, which no reply can show to be outdated.
const soleValidatorWait = 2 * time.Second

func (p *Process) buildInput() Input {
	self, _ := p.Peers.Self()
	turn, isValidator, now := p.Engine.GetTurn(), p.Engine.IsValidator(), p.Context.Elapsed()
	isSole := len(turn.Set.Validators()) == 1 && now >= soleValidatorWait && p.Peers.Claims.FindMaxHeight() <= p.Status.GetHeight()
	return Input{
		Now: now, Role: p.Peers.Role(), Self: self, Turn: turn, Status: p.Status, RoundTrip: p.Peers.Timing.TypicalRoundTrip(),
		IsValidator: isValidator, IsCurrent: isValidator && p.isCurrent, NeedsOtherReplier: p.needsDigestCheck() && !isSole,
		Pairs: p.pairs, MustYield: p.Engine.IsDiskHung() && p.Peers.Version4.HasReadyStandby(),
	}
}

// findNextSet returns Input.NextSet. A key with current state has signed nothing later, but the digest
// check needs the replies of a quorum of that era.
func (p *Process) findNextSet(in Input) *types.ValidatorSet {
	highest := cmp.Or(p.Status.Content().Permitted, p.Status.Content().Certified)
	if highest == nil || !highest.Header.EndsEra || !in.IsValidator {
		return nil
	}
	set := p.Chain.Registry().Set // The block may be the tip already.
	if _, result := p.Chain.FindUnfinalized(highest.Header.Hash()); result != nil {
		set = result.Registry.Set
	}
	own := set.Find(in.Self)
	if own == nil || (in.IsCurrent && (p.digestView == nil || !set.ReachesThird(own.Stake))) {
		return nil
	}
	return set
}

// Advance takes every step that the current state allows.
func (p *Process) Advance() {
	p.applyDigestCheck()
	p.recordStandbys()
	in := p.buildInput()
	if in.Role != peers.RoleActive {
		in.StoredHeight, in.ProvenHeight = p.Engine.GetMissingHeights()
		in.NextSet = p.findNextSet(in)
		// The other validators then lack the stake to select one instance with `duplicate` (rule V4).
		if in.IsValidator && in.Turn.Set.IsQuorum(in.Turn.Set.Find(in.Self).Stake) {
			in.InstanceRoleAge = p.Peers.Pairs.ProbeOwnInstances()
			in.HasPrecedingInstance = p.Peers.Version4.HasPrecedingInstance()
		}
	}
	p.answerDeferredQueries()
	actions := p.recovery.Advance(in)
	p.setRole(actions.Role)
	for _, peer := range actions.Recipients {
		if in.CanUseRelays() {
			p.Peers.Send(peer, wire.KindQuery, actions.Query)
		} else {
			p.Context.Send(peer, wire.KindQuery, actions.Query)
		}
		p.Peers.Pairs.CheckPair(peer.Node)
	}
	if len(actions.Unreachable) > 0 {
		p.Peers.Routes.SearchRoutes(actions.Unreachable)
		p.Engine.AdvanceBy(in.Now + p.Context.Tuning().Recovery.RestartDelay)
	}
}

func (p *Process) setRole(role peers.Role) {
	if role == p.Peers.Role() {
		return
	}
	if role == peers.RoleActive {
		// The digest may vouch only for a record that has the query's proofs.
		p.Engine.Store(signer.Request{EndsRecovery: true, ApprovalFloor: p.recovery.GetApprovalFloor()})
	}
	if p.digestView = nil; role != peers.RoleRecovering {
		p.setCurrent(role == peers.RoleActive)
	}
	p.Peers.Version4.SetLastSkippedView(p.recovery.GetLastSkippedView())
	p.Engine.SetRole(role)
}

// Halt deletes the digest of a process that signs nothing from now on.
func (p *Process) Halt() { p.setRole(peers.RoleHalted) }

// maxLagBlocks is how far a standby that follows the network can be behind a proof that it has verified.
const maxLagBlocks = 2

// IsBlocked reports whether the process cannot complete recovery, so that peers should prefer another instance of its key.
func (p *Process) IsBlocked() bool {
	role := p.Peers.Role()
	isRecovering := role == peers.RoleSyncing || role == peers.RoleRecovering || role == peers.RoleStandby
	if !isRecovering || p.Context.Elapsed() <= p.Context.Tuning().Recovery.ResendInterval {
		return false
	}
	return !p.Peers.Detector.IsQuorumResponsive() || max(p.Engine.GetMissingHeights()) > p.Status.GetHeight()+maxLagBlocks
}

// Confirm gives the process current state, by its operator's statement.
func (p *Process) Confirm() {
	p.Engine.Store(signer.Request{})
	p.setCurrent(true)
	p.digestView = nil
	p.repeatReplies()
}

// IsTrustedAtUpgrade reports whether the process is active, and has got a proposal of the final block of version 4.
// Proposals go to the preferred instance of a key, so one that only syncs that block may have been replaced.
func (p *Process) IsTrustedAtUpgrade() bool {
	p.recordProposal()
	return p.Peers.Role() == peers.RoleActive && p.continuity.lastProposalView >= p.Chain.Finality().Header.View
}
