package consensus

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/chain"
	"marlowe.example/marrow/internal/codec"
	"marlowe.example/marrow/internal/peers"
	"marlowe.example/marrow/internal/wire"
	"marlowe.example/marrow/types"
)

// leadership is the leader's progress in the current view.
type leadership struct {
	// collectedLink is the earlier permit whose votes are being collected.
	collectedLink types.Link
	isViewStored  bool
	isStoring     bool
	hasProposed   bool
}

// advanceLeader applies rule 8 until the leader has chosen its proposal.
func (e *Engine) advanceLeader() {
	current := e.current
	state := &current.leadership
	if !e.Peers.IsSelf(current.Leader) || state.hasProposed || !e.canApprove() || e.getHighestRound() >= current.View.Round() {
		return
	}
	if !state.isStoring {
		state.isStoring = true
		e.afterStore(func(*Status) {
			state.isViewStored = true
			e.update()
		})
	}
	if permitted := e.status.Permitted; permitted != nil {
		if state.collectedLink != permitted.Permit.Link {
			state.collectedLink = permitted.Permit.Link
			e.collectVotes(permitted)
		}
		return
	}
	// Validators would refuse a source below a proof whose block is on its way.
	isAwaitingProof := slices.ContainsFunc(e.adoptions, func(a *adoption) bool { return a.proof != nil && e.isHigher(a.proof) })
	if state.isViewStored && (!isAwaitingProof || e.ctx.Elapsed()-current.enteredAt > e.ctx.Slot/8) {
		e.startProposal()
	}
}

func (e *Engine) startProposal() {
	source, registry := e.getSource(), e.Chain.Registry()
	slot, sealDelay := e.planSlot()
	if _, result := e.Chain.FindUnfinalized(source.Header.Hash()); result != nil {
		isSlotFree := e.getTimeUntilFreeSlot() <= 0
		depth := source.Header.Height - e.status.Finality.Header.Height
		if !isSlotFree || source.Header.EndsEra || depth >= chain.MaxUnfinalizedDepth/2 {
			e.current.leadership.hasProposed = true
			e.propose(*source, 0)
			return
		}
		registry = result.Registry
	}
	if sealDelay > e.getMaxSealDelay() {
		return // The genesis time is still ahead.
	}
	e.current.leadership.hasProposed = true
	prologue := &chain.Prologue{View: e.current.View, Slot: slot, Parent: *source}
	prologue.Evidence, prologue.StrayVotes = e.Enforcer.SelectForBlock(registry)
	e.Pipeline.Produce(prologue, e.ctx.Elapsed()+sealDelay, func(header *types.Header, segmentCount uint32) {
		if e.canApprove() {
			e.propose(types.Justification{Header: *header}, segmentCount)
		}
	})
}

// announce sends a step of the view to all validators, and to the leader itself.
func (e *Engine) announce(kind wire.Kind, message codec.Value) {
	self, _ := e.Peers.Self()
	payload := codec.Encode(message)
	e.Peers.SendTo(self, kind, payload)
	e.Peers.Broadcast(kind, payload)
}

// minPromptVoters is the number of validators below which deferring saves no time.
const minPromptVoters = 32

func (e *Engine) getDeferralDelay() time.Duration { return e.ctx.Slot / 8 }

// announcePermit asks the largest live validators, with four fifths of the stake,
// for their votes at once. The others are most of the messages and are rarely
// needed for the quorum, so they are asked later, and normally cast late votes.
func (e *Engine) announcePermit(permitted *Proof) {
	payload, set := codec.Encode(permitted), e.current.Set
	var deferred []types.NodeID
	var promptStake uint64
	for rank, node := range e.Peers.ListByStake() {
		// After the end of an era, nobody votes on its links.
		if rank >= minPromptVoters && promptStake > set.TotalStake()/5*4 && !permitted.Header.EndsEra && !e.Peers.IsSelf(node) {
			deferred = append(deferred, node)
			continue
		}
		e.Peers.SendTo(node, wire.KindAnnouncement, payload)
		if e.Peers.GetHealth(node) == peers.Healthy && !e.ctx.IsBlocked(node) {
			promptStake += set.Find(node).Stake
		}
	}
	e.ctx.After(e.getDeferralDelay(), func() {
		for _, node := range deferred {
			e.Peers.SendTo(node, wire.KindAnnouncement, payload)
		}
	})
}

// propose is step 1.
func (e *Engine) propose(justification types.Justification, segmentCount uint32) {
	proposal := &Proposal{View: e.current.View, Justification: justification, SegmentCount: segmentCount}
	proposal.Signature = e.TransportKey.SignMessage(proposal.BuildSignedMessage(e.ctx.GenesisHash))
	e.collect(subject{link: justification.NextLink(proposal.View)}, func(permit types.Aggregate) {
		e.collectVotes(&Proof{Justification: justification, Permit: &permit})
	})
	e.ctx.LogStep("proposed", &proposal.Header)
	e.announce(wire.KindProposal, proposal)
}

// collectVotes announces a permit and collects the votes for it: step 2 for J,
// which continues with step 3 for F, which ends with step 4.
func (e *Engine) collectVotes(permitted *Proof) {
	link := permitted.Permit.Link
	if !e.Chain.IsHeld(link.Target.Hash) || link.View().Era() != e.current.View.Era() {
		return
	}
	next := &Proof{}
	continueIfComplete := func() {
		if next.Certificates != nil && next.Permit != nil {
			e.collectVotes(next)
		}
	}
	e.collect(subject{link: link, isVote: true}, func(certificate types.Aggregate) {
		next.Header, next.Certificates = permitted.Header, append(slices.Clone(permitted.Certificates), certificate)
		certified := &Proof{Justification: next.Justification}
		if link.IsFinalizing() {
			e.ctx.LogStep("certified", &certified.Header)
			e.announce(wire.KindAnnouncement, certified)
			e.scheduleLateVotes(certified.Certificates)
			return
		}
		self, _ := e.Peers.Self()
		e.Peers.SendTo(self, wire.KindAnnouncement, codec.Encode(certified))
		continueIfComplete()
	})
	if !link.IsFinalizing() && link.View() == e.current.View {
		e.collect(subject{link: types.NewFinalizingLink(link.Target)}, func(permit types.Aggregate) {
			next.Permit = &permit
			continueIfComplete()
		})
	}
	e.ctx.LogStep("permitted", &permitted.Header)
	e.announcePermit(permitted)
}

// scheduleLateVotes passes the votes that came after the quorum to the next
// leader, so that the chain records them and their signers are rewarded (rule 9).
func (e *Engine) scheduleLateVotes(certificates []types.Aggregate) {
	var links []types.Link
	var collectors []*collector
	for _, certificate := range certificates {
		if c := e.collectors[subject{link: certificate.Link, isVote: true}]; c != nil {
			links, collectors = append(links, certificate.Link), append(collectors, c)
			c.hasLateVoteTimer = true
		}
	}
	e.ctx.After(e.getDeferralDelay()+e.ctx.Slot/4, func() {
		var late lateVotes
		for index, c := range collectors {
			// From now on a vote for this link goes to the slasher by itself.
			delete(e.collectors, subject{link: links[index], isVote: true})
			e.aggregatePending(c, func(valid []contribution, signature types.Multisignature) {
				if len(valid) > 0 {
					late = append(late, types.Aggregate{Link: links[index], Multisignature: signature})
					e.Enforcer.ObserveVerified(late[len(late)-1])
				}
				if index == len(collectors)-1 && len(late) > 0 {
					e.Peers.SendTo(e.current.Leader, wire.KindLateVotes, codec.Encode(&late))
				}
			})
		}
	})
}
