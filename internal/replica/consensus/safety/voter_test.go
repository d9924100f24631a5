package safety

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/replica/consensus/consensustest"
	"marlowe.example/marrow/internal/replica/consensus/verified"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

const testView = 5

// script is an active validator in testView whose signer forbids nothing.
type script struct {
	*consensustest.Fixture
	*Voter
	t      *testing.T
	in     Input
	leader wire.Peer

	isBlockMissing, isSlotRunning, omitsEvidence, repeatsID, areIDsUnknown bool
}

func newScript(t *testing.T) *script {
	f := consensustest.New(4)
	leader := f.NewTurn(testView).Leader
	in := Input{View: testView, Leader: leader, CanVote: true, CanApprove: true}
	return &script{Fixture: f, Voter: NewVoter(), t: t, in: in, leader: wire.Peer{Node: leader}}
}

func (s *script) HasExecutedBlock(types.Hash) bool { return !s.isBlockMissing }
func (s *script) HasSlotEnded(*types.Header) bool  { return !s.isSlotRunning }
func (s *script) HasDueEvidence(types.Hash) bool   { return !s.omitsEvidence }

func (s *script) CheckIDs(types.Hash) (isRepeated, isKnown bool) {
	return s.repeatsID, !s.areIDsUnknown
}

func (s *script) sendProposal(proposal *verified.Proposal, collectors ...wire.Peer) Actions {
	s.HandleProposal(s.in, s.leader, proposal, collectors)
	return s.Advance(s.in, s)
}

func (s *script) sendPermit(sender wire.Peer, permit *verified.Proof) Actions {
	s.in.HighestRound = max(s.in.HighestRound, permit.Content().Permit.Link.View().Round())
	return s.HandlePermit(s.in, sender, permit)
}

func (s *script) expectNothing(step string, actions Actions) {
	s.t.Helper()
	if actions != (Actions{}) {
		s.t.Fatalf("%s: actions are %+v, expected none", step, actions)
	}
}

// expectBallot signs the ballot, and returns its recipients.
func (s *script) expectBallot(step string, actions Actions, expected Ballot) []wire.Peer {
	s.t.Helper()
	if actions.Sign == nil || actions.Sign.Ballot != expected {
		s.t.Fatalf("%s: the ballot is %v, expected %v", step, actions.Sign, expected)
	}
	return s.HandleSignatures(s.in, *actions.Sign, Signatures{Vote: &bls.Share{}, Approval: &bls.Share{}}).Reply.Recipients
}

func TestOneViewHasThreeBallots(t *testing.T) {
	s := newScript(t)
	proposal := s.ProposeBlock(testView, 1)
	justifying, finalizing := proposal.Link(), types.NewFinalizingLink(proposal.Link().Target)
	permitJ, permitF := s.BuildPermits(proposal)
	s.expectBallot("step 1", s.sendProposal(proposal), Ballot{Approval: justifying})
	s.expectNothing("a second proposal", s.sendProposal(s.ProposeBlock(testView, 2)))
	s.expectBallot("step 2", s.sendPermit(s.leader, permitJ), Ballot{Vote: justifying, Approval: finalizing})
	s.expectBallot("step 3", s.sendPermit(s.leader, permitF), Ballot{Vote: finalizing})
	if actions := s.sendPermit(s.leader, permitF); actions.Sign != nil || actions.Reply == nil {
		t.Errorf("a repeated request gave %+v, expected the earlier reply", actions)
	}
}

func TestApprovalWaitsForTheViewTheRoleTheBlockAndTheSlot(t *testing.T) {
	for name, setBlocked := range map[string]func(*script, bool){
		"view": func(s *script, isBlocked bool) {
			s.in.View = map[bool]types.View{true: testView - 1, false: testView}[isBlocked]
		},
		"role":  func(s *script, isBlocked bool) { s.in.CanApprove = !isBlocked },
		"block": func(s *script, isBlocked bool) { s.isBlockMissing = isBlocked },
		"IDs":   func(s *script, isBlocked bool) { s.areIDsUnknown = isBlocked },
		"slot":  func(s *script, isBlocked bool) { s.isSlotRunning = isBlocked },
	} {
		s := newScript(t)
		proposal := s.ProposeBlock(testView, 1)
		setBlocked(s, true)
		s.expectNothing(name, s.sendProposal(proposal))
		setBlocked(s, false)
		s.expectBallot(name, s.Advance(s.in, s), Ballot{Approval: proposal.Link()})
	}
}

func TestNewBlockWithoutDueEvidenceIsRefused(t *testing.T) {
	s := newScript(t)
	s.omitsEvidence = true
	if actions := s.sendProposal(s.ProposeBlock(testView, 1)); actions.Sign != nil || actions.Refusal == "" {
		t.Errorf("actions are %+v, expected a refusal", actions)
	}
}

func TestNewBlockThatRepeatsAnIDIsRefused(t *testing.T) {
	s := newScript(t)
	s.repeatsID = true
	if actions := s.sendProposal(s.ProposeBlock(testView, 1)); actions.Sign != nil || actions.Refusal == "" {
		t.Errorf("actions are %+v, expected a refusal", actions)
	}
}

func TestJustifiedBlockNeedsOnlyItsOwnCertificates(t *testing.T) {
	s := newScript(t)
	s.isSlotRunning, s.omitsEvidence, s.areIDsUnknown = true, true, true
	_, source := s.BuildPermits(s.ProposeBlock(3, 1))
	_, otherSource := s.BuildPermits(s.ProposeBlock(2, 1))
	proposal := s.ProposePath(testView, source.Content().Justification)
	s.expectNothing("no source", s.sendProposal(proposal))
	s.HandleSource(testView, otherSource)
	s.expectNothing("another source", s.Advance(s.in, s))
	s.HandleSource(testView, source)
	s.expectBallot("the source", s.Advance(s.in, s), Ballot{Approval: proposal.Link()})
}

func TestPermitGetsOnlyAVoteInALaterViewOrDuringRecovery(t *testing.T) {
	for name, edit := range map[string]func(*Input){
		"later view": func(in *Input) { in.View++ },
		"recovery":   func(in *Input) { in.CanApprove = false },
	} {
		s := newScript(t)
		edit(&s.in)
		permit, _ := s.BuildPermits(s.ProposeBlock(testView, 1))
		s.expectBallot(name, s.sendPermit(s.leader, permit), Ballot{Vote: permit.Content().Permit.Link})
		superseded, _ := s.BuildPermits(s.ProposeBlock(testView-1, 1))
		s.expectNothing("a superseded permit", s.sendPermit(s.leader, superseded))
	}
}

func TestRecoveryThatEndsAfterTheVoteAddsTheApproval(t *testing.T) {
	for _, viewOffset := range []types.View{0, 1} {
		s := newScript(t)
		s.in.CanApprove = false
		proposal := s.ProposeBlock(testView, 1)
		permit, _ := s.BuildPermits(proposal)
		s.expectNothing("the proposal during recovery", s.sendProposal(proposal, s.leader))
		s.expectBallot("the permit during recovery", s.sendPermit(s.leader, permit), Ballot{Vote: proposal.Link()})
		s.expectNothing("recovery continues", s.Advance(s.in, s))
		s.in.CanApprove, s.in.View = true, testView+viewOffset
		if viewOffset == 0 {
			expected := Ballot{Vote: proposal.Link(), Approval: types.NewFinalizingLink(proposal.Link().Target)}
			if recipients := s.expectBallot("recovery ends", s.Advance(s.in, s), expected); !slices.Equal(recipients, []wire.Peer{s.leader}) {
				t.Errorf("recipients are %v, expected %v", recipients, s.leader)
			}
		}
		s.expectNothing("no approval is due", s.Advance(s.in, s))
	}
}

func TestApprovalThatTheWatermarkForbidsRefusesTheView(t *testing.T) {
	s := newScript(t)
	ballot := *s.sendProposal(s.ProposeBlock(testView, 1)).Sign
	if actions := s.HandleSignatures(s.in, ballot, Signatures{}); actions.Refusal == "" || !actions.Reply.IsRefused {
		t.Errorf("actions are %+v, expected a refusal and a reply that says so", actions)
	}
}

func TestEachCollectorGetsEachBallotOnce(t *testing.T) {
	s := newScript(t)
	proposal, remote := s.ProposeBlock(testView, 1), wire.Peer{Node: (s.leader.Node + 1) % 4}
	_, permit := s.BuildPermits(proposal)
	link, collectors := permit.Content().Permit.Link, []wire.Peer{s.leader, remote}
	for _, recipients := range [][]wire.Peer{
		s.expectBallot("step 1", s.sendProposal(proposal, collectors...), Ballot{Approval: proposal.Link()}),
		s.expectBallot("step 3", s.sendPermit(remote, permit), Ballot{Vote: link}),
	} {
		if !slices.Equal(recipients, collectors) {
			t.Errorf("recipients are %v, expected %v", recipients, collectors)
		}
	}
	if !s.DropAnsweredRequest(s.leader, link) || s.DropAnsweredRequest(s.leader, link) {
		t.Error("expected that only the leader's first request counts as answered")
	}
}

func TestProposalIsOutdatedOnlyByAPermitBetweenItsSourceAndItsView(t *testing.T) {
	for _, sourceRound := range []uint64{20, 21} {
		proposed := types.Link{Source: types.Checkpoint{Round: sourceRound}, Target: types.Checkpoint{Round: 24}}
		for highestRound, expected := range map[uint64]bool{18: false, 20: false, 21: false, 22: true, 23: true, 24: false, 25: false} {
			if IsOutdated(proposed, highestRound) != expected {
				t.Errorf("source round %d with highest round %d: expected outdated to be %t", sourceRound, highestRound, expected)
			}
		}
	}
}
