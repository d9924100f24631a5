package consensus

import (
	"maps"
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/assert"
	"marlowe.example/marrow/internal/base/backoff"
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/internal/replica/chain"
	"marlowe.example/marrow/internal/replica/consensus/fencing"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/consensus/verified"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// leader applies rule 8 in the views that this validator leads.
type leader struct {
	*core
	collection  *collection
	slots       *slotClock
	durable     *durableState
	incarnation *incarnation
	state       *leaderState
	// lastProposedView is the highest view whose proposal has arrived.
	lastProposedView types.View
}

// leaderState is the progress in one view.
type leaderState struct {
	// collectedLink is the earlier permit whose votes are being collected.
	collectedLink             types.Link
	enteredAt                 time.Duration
	isStoring, isViewStored   bool
	hasChosenBlock, hasProbed bool
	// kind is that of the permits, as of the last census that could complete one.
	kind types.PermitKind
	// permitsDueAt is when the permits that validators send on entering the view have arrived.
	permitsDueAt time.Duration
	// isStreamAbandoned says that such a permit has outdated the own block. A view has only one stream.
	isStreamAbandoned bool
	// sealed is the unsigned proposal, from when its block is complete until it is sent.
	sealed *protocol.Proposal
	// sentProposal is the encoded proposal, once it has been sent at sentAt.
	sentProposal []byte
	sentAt       time.Duration
	// pairInstances has the instance of each pair that has last got sentProposal.
	pairInstances map[types.NodeID]wire.Peer
	// repeatInterval is zero until the leader has asked for signatures.
	repeatAt, repeatInterval time.Duration
}

func (l *leader) enterView() {
	l.state = &leaderState{enteredAt: l.ctx.Elapsed()}
	if l.followsTimeouts() && l.Peers.IsSelf(l.turn.Leader) {
		roundDelay := l.ctx.Tuning().Views.RoundDelay
		l.state.permitsDueAt = l.state.enteredAt + min(roundDelay/8+3*l.Peers.Timing.TypicalRoundTrip()/2, roundDelay)
	}
}

// advance returns the own proposal when it has just been sent, and otherwise nil.
func (l *leader) advance(canPropose bool, failedViewCount int, isProofPending func() bool) *verified.Proposal {
	state := l.state
	l.repeatVoteRequest()
	l.repeatProposalToPairs()
	if !l.Peers.IsSelf(l.turn.Leader) || !canPropose || l.status.GetHighestRound() >= l.turn.View.Round() {
		return nil
	}
	if !state.isStoring {
		state.isStoring = true
		l.durable.afterStore(func(*protocol.Status) {
			state.isViewStored = true
			l.trigger.RunSoon()
		})
	}
	if state.hasChosenBlock && l.ctx.Elapsed() <= state.permitsDueAt && l.status.Content().Permitted != nil {
		state.hasChosenBlock, state.sealed, state.isStreamAbandoned = false, nil, true
	}
	switch permitted := l.status.Content().Permitted; {
	case state.hasChosenBlock:
	case permitted != nil:
		if state.collectedLink != permitted.Permit.Link {
			state.collectedLink = permitted.Permit.Link
			l.collection.collectVotes(permitted)
			l.scheduleRepeat(l.ctx.Tuning().Views.RoundDelay)
		}
	case !state.isViewStored:
	case l.ctx.Elapsed() < state.permitsDueAt && l.lastProposedView > l.status.GetSource().LastLink().View():
		// Without a proposal a permit is unlikely, so the block is then built during this wait.
		l.trigger.RunBy(state.permitsDueAt)
	case isProofPending() && l.ctx.Elapsed()-state.enteredAt <= l.ctx.Tuning().Views.RoundDelay:
		// Validators would refuse a source below a proof whose block is on its way.
	case l.isFenced() && !l.chooseKind(l.incarnation.getCensus(), failedViewCount):
	default:
		l.chooseBlock()
	}
	if state.sealed == nil {
		return nil
	}
	if l.ctx.Elapsed() <= state.permitsDueAt {
		l.trigger.RunBy(state.permitsDueAt + 1)
		return nil
	}
	if l.isFenced() {
		census := l.incarnation.takeCensus()
		if l.chooseKind(census, failedViewCount); state.kind != types.PermitOrdinary {
			state.sealed.Kind, state.sealed.Candidates = state.kind, census.List
		}
	}
	return l.sendProposal()
}

// chooseKind applies rule 13, and reports whether a permit is possible.
func (l *leader) chooseKind(census *fencing.Census, failedViewCount int) bool {
	kind, isPossible := census.ChooseKind(l.turn.View, failedViewCount)
	if isPossible {
		l.state.kind = kind
	} else if !l.state.hasProbed {
		l.state.hasProbed = true
		l.Peers.Probes.ProbeValidators() // An answer ends the silence of a validator whose probe was lost.
	}
	return isPossible
}

func (l *leader) scheduleRepeat(interval time.Duration) {
	l.state.repeatAt, l.state.repeatInterval = l.ctx.Elapsed()+interval, interval
}

// repeatVoteRequest asks again for the votes that the highest permit(J) lacks. A validator
// may have ignored the first request, and the permit may be another collector's.
func (l *leader) repeatVoteRequest() {
	if permitted := l.status.Content().Permitted; permitted != nil && l.state.repeatInterval > 0 && l.ctx.Elapsed() >= l.state.repeatAt {
		l.scheduleRepeat(backoff.Policy{Max: backoff.Unlimited}.GetNextDelay(l.state.repeatInterval))
		l.collection.requestMissingVotes(permitted)
	}
}

func (l *leader) chooseBlock() {
	state, source, registry := l.state, l.status.GetSource(), l.Chain.Registry()
	slot, sealDelay := l.slots.planSlot()
	if _, result := l.Chain.FindUnfinalized(source.Header.Hash()); result != nil {
		isSlotFree := l.slots.getTimeUntilFreeSlot() <= 0
		depth := source.Header.Height - l.status.GetHeight()
		if !isSlotFree || state.isStreamAbandoned || source.Header.EndsEra || depth >= chain.MaxUnfinalizedDepth/2 {
			state.hasChosenBlock, state.sealed = true, &protocol.Proposal{Justification: *source}
			return
		}
		registry = result.Registry
	}
	if sealDelay > l.slots.getMaxSealDelay() || state.isStreamAbandoned {
		return // The genesis time is still ahead, or the view can have no further block.
	}
	state.hasChosenBlock = true
	prologue := &chain.Prologue{View: l.turn.View, Slot: slot, Parent: *source}
	prologue.Evidence, prologue.StrayVotes = l.Enforcer.SelectForBlock(registry)
	if l.isFenced() {
		prologue.Registrations = l.incarnation.roster.SelectRegistrations(l.ctx.GenesisHash, registry, l.incarnation.describeSelf(),
			l.Peers.Routes.HasActiveInstance)
	}
	l.Pipeline.Produce(prologue, l.ctx.Elapsed()+sealDelay, func(header *types.Header, seal broadcast.Seal) {
		if !state.isStreamAbandoned {
			state.sealed = &protocol.Proposal{Justification: types.Justification{Header: *header}, Seal: seal}
			l.trigger.RunSoon()
		}
	})
}

// sendProposal is step 1.
func (l *leader) sendProposal() *verified.Proposal {
	proposal := l.state.sealed
	l.state.sealed = nil
	proposal.View, proposal.Leader = l.turn.View, l.turn.Leader
	proposal.Collectors = l.Peers.Sites.ListRemoteSites(protocol.MaxCollectors)
	proposal.Signature = l.TransportKey.SignMessage(proposal.BuildSignedMessage(l.ctx.GenesisHash))
	checked, err := l.newVerifier().VerifyProposal(proposal)
	assert.That(err == nil, "the own proposal is invalid: %v", err)
	l.collection.collectView(proposal)
	l.state.sentProposal, l.state.sentAt = codec.Encode(proposal), l.ctx.Elapsed()
	l.Peers.Broadcast(wire.KindProposal, l.state.sentProposal)
	l.state.pairInstances = map[types.NodeID]wire.Peer{}
	for _, node := range l.Peers.Pairs.ListPairs() {
		instance, _ := l.Peers.Pairs.FindInstance(node)
		l.state.pairInstances[node] = instance.Peer
	}
	l.scheduleRepeat(2 * l.ctx.Tuning().Views.RoundDelay)
	return checked
}

// repeatProposal sends the proposal on a new connection, while the view has no permit. The quorum may need that peer.
// An older proposal than a slot can lack evidence that was shown during a halt.
func (l *leader) repeatProposal(peer wire.Peer) {
	isRecent := l.state != nil && l.state.sentProposal != nil && l.ctx.Elapsed()-l.state.sentAt < l.ctx.Slot
	if isRecent && l.isFenced() && l.status.GetHighestRound() < l.turn.View.Round() {
		l.ctx.Send(peer, wire.KindProposal, l.state.sentProposal)
	}
}

// repeatProposalToPairs sends the proposal to a host that has taken its partner's place since.
func (l *leader) repeatProposalToPairs() {
	if len(l.state.pairInstances) == 0 {
		return
	}
	for _, node := range slices.Sorted(maps.Keys(l.state.pairInstances)) {
		if instance, isFound := l.Peers.Pairs.FindInstance(node); isFound && instance.Peer != l.state.pairInstances[node] {
			l.state.pairInstances[node] = instance.Peer
			l.repeatProposal(instance.Peer)
		}
	}
}

func (l *leader) handleLateVotes(sender wire.Peer, votes *protocol.LateVotes) {
	l.Pipeline.OfferLateVotes(sender.Node, *votes)
}
