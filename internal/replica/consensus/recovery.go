package consensus

import (
	"cmp"
	"maps"
	"slices"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/consensus/recovery"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// maxRecoveryLagBlocks is how far a standby that follows the network can be behind a proof that it has verified.
const maxRecoveryLagBlocks = 2

func (e *Engine) buildRecoveryInput() recovery.Input {
	self, isRegistered := e.Peers.Self()
	validator := e.turn.Set.Find(self)
	hasKeys := isRegistered && validator != nil && e.Signer.HasKey(validator.Key) &&
		e.Chain.Registry().Validators[self].TransportKey == e.TransportKey.PublicKey()
	return recovery.Input{
		Now: e.ctx.Elapsed(), Role: e.Peers.Role(), Self: self, Turn: e.turn, Status: e.status,
		RoundTrip:         e.Peers.TypicalRoundTrip(),
		IsValidator:       hasKeys,
		IsCurrent:         hasKeys && e.storage.isCurrent,
		NeedsOtherReplier: e.needsDigestCheck(),
		Pairs:             e.pairs,
		MustYield:         e.storage.isHung() && e.Peers.HasReadyStandby(),
	}
}

// findEraEndingBlock returns the block of the highest permit if it ends the era, and otherwise nil. After
// a complete query, nil means that no later era existed at the query's start.
func (e *Engine) findEraEndingBlock() *types.Header {
	if highest := cmp.Or(e.status.Content().Permitted, e.status.Content().Certified); highest != nil && highest.Header.EndsEra {
		return &highest.Header
	}
	return nil
}

// isOnlyHostOfJoiningKey reports whether the process has the keys of a validator with one address, and without another
// connected instance, that is not in the tip's set. Once it is, an unconnected host of the key may sign.
func (e *Engine) isOnlyHostOfJoiningKey() bool {
	self, _ := e.Peers.Self()
	registry, hasListedKeys := e.Chain.Registry(), e.storage.maxDigestView == nil
	_, hasOtherInstance := e.Peers.FindPreferred(self)
	return hasListedKeys && !hasOtherInstance && registry.Set.Find(self) == nil && len(registry.Validators[self].Addresses) <= 1
}

// findNextSet returns recovery.Input.NextSet.
// A key with current state has signed nothing later, but the digestCheck needs the replies of a quorum of that era.
func (e *Engine) findNextSet(in recovery.Input) *types.ValidatorSet {
	last := e.findEraEndingBlock()
	if last == nil || !in.IsValidator {
		return nil
	}
	set := e.Chain.Registry().Set // The block may be the tip already.
	if _, result := e.Chain.FindUnfinalized(last.Hash()); result != nil {
		set = result.Registry.Set
	}
	own := set.Find(in.Self)
	if own == nil || (in.IsCurrent && (e.storage.digestCheck == nil || !set.ReachesThird(own.Stake))) {
		return nil
	}
	return set
}

// listRegisteredPairs returns the validators of the tip's set that may run on two hosts.
func listRegisteredPairs(registry *ledger.Registry) (pairs types.Bitmap) {
	for _, validator := range registry.Set.Validators() {
		if len(registry.Validators[validator.Index].Addresses) > 1 {
			pairs.Add(validator.Index)
		}
	}
	return pairs
}

// listKnownPairs returns the registered pairs, and the keys with a recent standby (rule 14).
func (c *core) listKnownPairs() types.Bitmap { return c.pairs.Union(c.Peers.ListRecentStandbys()) }

// isStandbyOfPairedQuorum returns recovery.Input.IsStandbyOfPairedQuorum.
func (e *Engine) isStandbyOfPairedQuorum() bool {
	return e.WasStandby() && e.turn.Set.IsQuorum(e.turn.Set.SumStake(e.listKnownPairs()))
}

// getProvenHeight returns the highest missing block that a peer has proven to be final, or zero.
func (e *Engine) getProvenHeight() uint64 {
	return e.findMissingHeight(e.pending.provenHeader, e.GetSyncedHeader())
}

// HandleLaterFinality takes a verified finality proof above the tip from a node that is no peer. A process that
// recovers stores it. It then completes no other process's query, and after a restart needs no second dial.
func (e *Engine) HandleLaterFinality(finality *types.Justification) {
	proof := &protocol.Proof{Justification: *finality}
	e.pending.recordFinality(proof)
	isRecovering := e.Peers.Role() == peers.RoleSyncing || e.Peers.Role() == peers.RoleRecovering
	if s := e.storage; isRecovering && s.getStoredHeight() == 0 && e.findMissingHeight(&proof.Header) > 0 {
		s.lostProofs = append(s.lostProofs[max(len(s.lostProofs)+1-maxLostProofs, 0):], proof)
		s.storeAndSign(signer.Request{}, nil)
	}
}

// updateSelfDiagnosis tells peers whether the process is slow. One that cannot complete recovery says so
// too, which makes them prefer another instance of its key (rule 14).
func (e *Engine) updateSelfDiagnosis() {
	if e.isFenced() {
		e.Peers.SetSlow(e.storage.isSlow() || e.storage.isHung())
		return
	}
	role := e.Peers.Role()
	isRecovering := role == peers.RoleSyncing || role == peers.RoleRecovering || role == peers.RoleStandby
	isBlocked := isRecovering && e.ctx.Elapsed() > e.ctx.Tuning().Recovery.ResendInterval &&
		(!e.Peers.IsQuorumResponsive() || max(e.storage.getStoredHeight(), e.getProvenHeight()) > e.status.GetHeight()+maxRecoveryLagBlocks)
	needsConfirmation := role != peers.RoleRecovering && e.isStandbyOfPairedQuorum() && !e.Peers.HasActiveMajority()
	isDeferring := isRecovering && !role.CanVote() && e.turn.Set.ReachesThird(e.sumPairedStake()) && e.Peers.HasInterruptedInstance()
	e.Peers.SetSlow(isBlocked || needsConfirmation || isDeferring || e.storage.isSlow() || e.storage.isHung())
}

// endVersion4 runs when the tip first has rules with incarnations. Their registry starts empty, so a process
// that is active in the last views of version 4 counts as confirmed until it is registered. One that only syncs
// those views may have been replaced.
func (e *Engine) endVersion4() {
	role := e.Peers.Role()
	isAtSwitch := e.turn.View+missedViewLimit > e.Chain.Finality().LastLink().View()
	if e.incarnation.catchUp.IsDone = role != peers.RoleSyncing; role == peers.RoleActive && isAtSwitch {
		e.incarnation.changeIdentity(func(fence *signer.Fence) { fence.ConfirmedEntries = []types.IncarnationID{{}} })
	}
	e.storage.digestCheck, e.storage.maxDigestView, e.storage.deferredQueries, e.interruption = nil, nil, nil, nil
	e.storage.isCurrentObserver = false
	e.storage.setCurrent(false)
	e.recovery.Restart(0)
}

// confirmVersion4Disk gives the process current state.
func (e *Engine) confirmVersion4Disk() {
	e.storage.storeAndSign(signer.Request{}, nil)
	e.storage.setCurrent(true)
	e.storage.digestCheck, e.interruption = nil, nil
	e.repeatQueryReplies()
}

// repeatQueryReplies answers each node's last query as if it had been sent again, which in a large network takes many slots.
func (e *Engine) repeatQueryReplies() {
	for _, node := range slices.Sorted(maps.Keys(e.storage.latestQueries)) {
		latest := e.storage.latestQueries[node]
		e.handleQuery(latest.sender, &protocol.Query{Nonce: latest.nonce})
	}
}

// GetBackupIndication returns why a validator's recovery waits for ConfirmLatestBlock on any validator, or "".
func (e *Engine) GetBackupIndication() string {
	if e.Peers.Role() == peers.RoleHalted || !e.buildRecoveryInput().IsValidator {
		return ""
	}
	return e.recovery.GetBackupIndication()
}

// ConfirmLatestBlock records an operator's statement that no later block than the repliers' was finalized (rule 12).
// It has no effect unless GetBackupIndication returns a cause.
func (e *Engine) ConfirmLatestBlock() {
	if e.GetBackupIndication() != "" {
		e.ctx.Logger.Warn("the operator has confirmed that no later block exists", "height", e.status.GetHeight())
		e.storage.isLatestConfirmed = true
		e.repeatQueryReplies()
		e.trigger.RunSoon()
	}
}

// HandleOwnActivation reports that the block which has activated the vote key has the request of this process. If nextSet has
// only new validators, none has an original disk. The lowest index then selects one process in the whole network, which acts as one.
func (e *Engine) HandleOwnActivation(nextSet *types.ValidatorSet) {
	isAllNew := nextSet.Era() == e.turn.Set.Era()+1 && nextSet.Indexes().Intersect(e.turn.Set.Indexes()).Count() == 0
	e.storage.hasActivatedSet = isAllNew && e.Peers.IsSelf(nextSet.Validators()[0].Index)
}

func (e *Engine) advanceRecovery() {
	e.applyDigestCheck()
	mayBeReplaced := e.applyInterruption()
	in := e.buildRecoveryInput()
	in.MayBeReplaced = mayBeReplaced
	if in.Role != peers.RoleActive {
		in.StoredHeight, in.ProvenHeight, in.ClaimedHeight = e.storage.getStoredHeight(), e.getProvenHeight(), e.Peers.FindMaxHeight()
		in.HasUnknownHeight = e.Peers.HasUnknownHeight()
		tip := &e.Chain.Finality().Header
		in.OwnFlags, in.IsStandbyOfPairedQuorum = e.storage.buildReplyFlags(in.Self), e.isStandbyOfPairedQuorum()
		in.TipAge = recovery.EstimateTipAge(e.ctx.Now().Sub(e.ctx.Genesis.SlotEnd(tip.Slot)), e.GetBlockTimeLead())
		in.NextSet, in.AwaitsUnlistedDial = e.findNextSet(in), e.AwaitsUnlistedDial
		// The other validators then lack the stake to select one instance with `duplicate` (rule 14).
		if in.IsValidator && e.turn.Set.IsQuorum(e.turn.Set.Find(in.Self).Stake) {
			in.InstanceRoleAge = e.Peers.ProbeOwnInstances()
			in.HasPrecedingInstance = e.Peers.HasPrecedingInstance()
		}
	}
	e.storage.answerDeferredQueries()
	actions := e.recovery.Advance(in)
	e.setRole(actions.Role)
	for _, peer := range actions.Recipients {
		if in.CanUseRelays() {
			e.Peers.Send(peer, wire.KindQuery, actions.Query)
		} else {
			e.ctx.Send(peer, wire.KindQuery, actions.Query)
		}
		e.Peers.CheckPair(peer.Node)
	}
	if len(actions.Unreachable) > 0 {
		e.Peers.SearchRoutes(actions.Unreachable)
		e.trigger.RunBy(in.Now + e.ctx.Tuning().Recovery.RestartDelay)
	}
}

// allowForSecondQuery runs on entering a view. If the process can first approve in it, then
// after a common restart so can the leader, which must complete its second query before it proposes.
func (e *Engine) allowForSecondQuery() {
	isFirstUsable := !e.isFenced() && e.Peers.Role() == peers.RoleRecovering && e.turn.View == e.recovery.GetLastSkippedView()+1
	if isFirstUsable && !e.Peers.IsActive(e.turn.Leader) {
		e.pacemaker.PostponeTimers(e.ctx.Tuning().Recovery.SecondQueryAllowance)
	}
}

// setVersion4Role precedes a change of the role.
func (e *Engine) setVersion4Role(role peers.Role) {
	if role == peers.RoleActive {
		// The digest may vouch only for a record that has the query's proofs.
		e.storage.storeAndSign(signer.Request{EndsRecovery: true, ApprovalFloor: e.recovery.GetApprovalFloor()}, nil)
	}
	e.storage.digestCheck = nil
	if role != peers.RoleSyncing && role != peers.RoleStandby {
		e.interruption = nil
	}
	switch s := e.storage; {
	case role == peers.RoleObserver && s.isCurrent && s.maxDigestView != nil:
		// The transport key is replaced. The next process, with the new key, needs the digest.
		s.isCurrent = false
		s.storeAndSign(signer.Request{}, nil)
	case role != peers.RoleRecovering:
		s.setCurrent(role == peers.RoleActive)
	}
	e.storage.isLatestConfirmed = e.storage.isLatestConfirmed && role == peers.RoleRecovering
	e.storage.hasActivatedSet = e.storage.hasActivatedSet && (role == peers.RoleSyncing || role == peers.RoleRecovering)
	endsFirstQuery := e.Peers.Role() == peers.RoleSyncing && role == peers.RoleObserver
	e.storage.isCurrentObserver = endsFirstQuery && e.findEraEndingBlock() == nil && e.isOnlyHostOfJoiningKey()
	e.Peers.SetLastSkippedView(e.recovery.GetLastSkippedView())
}

func (e *Engine) handleQuery(sender wire.Peer, query *protocol.Query) {
	if e.isFenced() {
		e.sendStatus(sender) // The sender lacks the blocks of the upgrade.
		return
	}
	e.checkSenderInstance(sender, query.Nonce, func() {
		if !e.storage.answerQuery(sender, query) {
			e.pending.addStatus(sender, query.Status, query)
		}
	})
}

func (e *Engine) handleQueryReply(sender wire.Peer, reply *protocol.QueryReply) {
	if e.recovery.HandleReply(sender, reply) {
		e.pending.addStatus(sender, &reply.Status, reply)
	} else {
		e.pending.addStatus(sender, &reply.Status, nil)
	}
}

func (e *Engine) handleDuplicate(sender wire.Peer, nonce *protocol.Nonce) {
	if e.isFenced() {
		return
	}
	e.recovery.HandleDuplicate(e.buildRecoveryInput(), sender.Node, *nonce)
	e.trigger.RunSoon()
}
