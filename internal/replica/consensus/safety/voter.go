// Package safety decides what a validator approves and votes for (rules 2 to 4 of
// docs/protocol.md). It is a state machine with no effects: each method takes an event
// and returns the actions that follow. The signer's watermarks (rule 1) apply after it.
package safety

import (
	"maps"

	"marlowe.example/marrow/internal/base/assert"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/consensus/verified"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Input is the state of the other state machines when an event occurs.
type Input struct {
	View   types.View
	Leader types.NodeID
	// CanVote and CanApprove apply rules 10 and 13.
	CanVote, CanApprove bool
	// HighestRound is the highest target round of any known certificate or permit(J).
	HighestRound uint64
	// AwaitsPartner, unless nil, reports whether an approval still needs that of the pair's other host (rule 14).
	AwaitsPartner func(link types.Link, terms types.PermitTerms) bool
}

// findPartnerApproval returns what the approval of link under terms waits for, or nil.
func (in Input) findPartnerApproval(link types.Link, terms types.PermitTerms) *protocol.PartnerApproval {
	if in.AwaitsPartner == nil || !in.AwaitsPartner(link, terms) {
		return nil
	}
	return &protocol.PartnerApproval{Link: link, Terms: terms}
}

// IsSuperseded reports whether a later view than that of the permitted link has a permit.
func IsSuperseded(permitted types.Link, highestRound uint64) bool {
	return permitted.View() < types.View(highestRound/2)
}

// IsOutdated reports whether a view between the source and the target of proposed has a permit, and
// proposed has none. Validators that had that permit in time refuse the proposal.
func IsOutdated(proposed types.Link, highestRound uint64) bool {
	return proposed.Source.Round/2 < highestRound/2 && highestRound < proposed.Target.Round
}

// Blocks answers rule 2's questions about a proposed block.
type Blocks interface {
	// HasExecutedBlock holds for a block that is verified as a valid child of its parent.
	HasExecutedBlock(hash types.Hash) bool
	HasSlotEnded(header *types.Header) bool
	// HasDueEvidence applies rule 21 to an executed block.
	HasDueEvidence(hash types.Hash) bool
	// CheckIDs reports whether an executed block repeats an ID that execution has forgotten, once that isKnown.
	CheckIDs(hash types.Hash) (isRepeated, isKnown bool)
}

// Actions are what the caller must do after an event.
type Actions struct {
	// Sign, unless nil, goes to the signer, and the result to HandleSignatures.
	Sign *Request
	// Reply, unless nil, is sent.
	Reply *Reply
	// PartnerApproval, unless nil, is needed from the other host of the pair. Advance returns it until that has answered.
	PartnerApproval *protocol.PartnerApproval
	// Refusal, unless empty, is why the current view's proposal gets no approval.
	Refusal string
	// IsApprovalSkipped says that Sign has a vote for the current view's J, which was not approved.
	IsApprovalSkipped bool
}

// proposalState is about the first proposal that the leader of a view has signed.
type proposalState struct {
	*verified.Proposal
	// collectors get the view's signatures without asking.
	collectors []wire.Peer
	// requesters have not been answered yet.
	requesters []wire.Peer
	// isSourceVerified is true for a new block, whose own votes justify its source.
	isSourceVerified bool
}

// Voter holds the proposals and ballots of the views near the current one.
type Voter struct {
	proposals map[types.View]*proposalState
	ballots   map[Ballot]*ballotState
	// earlyPermit, unless nil, is the latest permit(J) that arrived in its own view while F could not be approved.
	earlyPermit *permitRequest
}

// permitRequest holds the arguments of HandlePermit.
type permitRequest struct {
	sender wire.Peer
	proof  *verified.Proof
}

// NewVoter returns a voter that has seen nothing.
func NewVoter() *Voter {
	return &Voter{proposals: map[types.View]*proposalState{}, ballots: map[Ballot]*ballotState{}}
}

// EnterView forgets the views for which isKept is false, and a proposal that was
// accepted under an earlier schedule from another validator than in.Leader.
func (v *Voter) EnterView(in Input, isKept func(types.View) bool) {
	maps.DeleteFunc(v.proposals, func(view types.View, proposal *proposalState) bool {
		return !isKept(view) || (view == in.View && proposal.Content().Leader != in.Leader)
	})
	maps.DeleteFunc(v.ballots, func(_ Ballot, state *ballotState) bool { return !isKept(state.view) })
}

// FindProposal returns the proposal of view, or nil.
func (v *Voter) FindProposal(view types.View) *verified.Proposal {
	if state := v.proposals[view]; state != nil {
		return state.Proposal
	}
	return nil
}

// HandleProposal records that sender asks for an approval of proposal, and reports
// whether it is the first of its view. A leader's other proposals are ignored.
func (v *Voter) HandleProposal(in Input, sender wire.Peer, proposal *verified.Proposal, collectors []wire.Peer) (isFirst bool) {
	content := proposal.Content()
	if isFirst = v.proposals[content.View] == nil; isFirst {
		isNewBlock := len(content.Certificates) == 0
		v.proposals[content.View] = &proposalState{Proposal: proposal, collectors: collectors, isSourceVerified: isNewBlock}
	}
	if state := v.proposals[content.View]; state.Link() == proposal.Link() {
		state.requesters = addRequester(state.requesters, sender, in.Leader)
	}
	return isFirst
}

// HandleSource supplies the certificates of view's proposal, which repeats a justified block.
func (v *Voter) HandleSource(view types.View, source *verified.Proof) {
	if state := v.proposals[view]; state != nil && source.Content().LastLink().Target == state.Link().Source {
		state.isSourceVerified = true
	}
}

// Advance approves J once rule 2 allows it, and F if a recovery has ended or the partner has answered since the vote for J.
func (v *Voter) Advance(in Input, blocks Blocks) Actions {
	// The leader does not ask again, because it has the vote.
	if early := v.earlyPermit; early != nil && in.CanApprove {
		v.earlyPermit = nil
		permit := early.proof.Content().Permit
		if link := permit.Link; link.View() == in.View && in.HighestRound >= link.Target.Round && blocks.HasExecutedBlock(link.Target.Hash) {
			if awaited := in.findPartnerApproval(types.NewFinalizingLink(link.Target), permit.Terms); awaited != nil {
				v.earlyPermit = early
				return Actions{PartnerApproval: awaited}
			}
			return v.HandlePermit(in, early.sender, early.proof)
		}
	}
	state := v.proposals[in.View]
	if state == nil || len(state.requesters) == 0 || !in.CanApprove || !state.isSourceVerified {
		return Actions{}
	}
	// A quorum has already accepted the slot, the evidence and the IDs of a justified block.
	link, isNewBlock := state.Link(), len(state.Content().Certificates) == 0
	if !blocks.HasExecutedBlock(link.Target.Hash) || (isNewBlock && !blocks.HasSlotEnded(&state.Content().Header)) {
		return Actions{}
	}
	repeatsID, areIDsKnown := false, true
	if isNewBlock {
		repeatsID, areIDsKnown = blocks.CheckIDs(link.Target.Hash)
	}
	if !areIDsKnown {
		return Actions{}
	}
	// The approval excludes all lower sources. If only the leader held the source's certificate(F),
	// no correct leader could propose a source that this validator may still approve.
	if isSourceFinalizing := link.Source.Round%2 == 1; isSourceFinalizing && in.HighestRound < link.Source.Round {
		return Actions{}
	}
	requesters := state.requesters
	state.requesters = nil
	switch awaited := in.findPartnerApproval(link, state.Terms()); {
	case in.HighestRound >= link.Target.Round:
		return Actions{} // The permit exists already.
	case isNewBlock && !blocks.HasDueEvidence(link.Target.Hash):
		return Actions{Refusal: "the block omits evidence"}
	case repeatsID:
		return Actions{Refusal: "the block repeats an ID that has an outcome"}
	case awaited != nil:
		state.requesters = requesters
		return Actions{PartnerApproval: awaited}
	default:
		return v.requestBallot(in, Request{Ballot{Approval: link}, state.Terms()}, requesters...)
	}
}

// HandlePermit applies rules 3 and 4. The caller has added proof to its status, and so
// has executed the block. For F, the same proof has certificate(J).
func (v *Voter) HandlePermit(in Input, sender wire.Peer, proof *verified.Proof) Actions {
	link, terms := proof.Content().Permit.Link, proof.Content().Permit.Terms
	assert.That(in.HighestRound >= link.View().Round(), "the status with round %d lacks the permit of %v", in.HighestRound, link)
	if !in.CanVote || IsSuperseded(link, in.HighestRound) {
		return Actions{}
	}
	ballot, isCurrentJ := Ballot{Vote: link}, !link.IsFinalizing() && link.View() == in.View
	if isCurrentJ && in.CanApprove && in.findPartnerApproval(types.NewFinalizingLink(link.Target), terms) == nil {
		ballot.Approval = types.NewFinalizingLink(link.Target)
	} else if isCurrentJ {
		v.earlyPermit = &permitRequest{sender: sender, proof: proof}
	}
	actions := v.requestBallot(in, Request{ballot, terms}, sender)
	actions.IsApprovalSkipped = isCurrentJ && actions.Sign != nil && !v.hasApproved(link)
	return actions
}

// hasApproved also holds while the signer works on the approval of J.
func (v *Voter) hasApproved(justifying types.Link) bool {
	state := v.ballots[Ballot{Approval: justifying}]
	return state != nil && (state.reply == nil || !state.reply.IsRefused)
}
