package sim

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/chain"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// exitConfig has four large validators, and a small Byzantine one with index 4.
var exitConfig = Config{Stakes: []uint64{1000, 1000, 1000, 1000, 10}, Byzantine: types.NewBitmap(4), UnbondingBlocks: 4}

// withdrawDeposit withdraws the whole deposit of node, and returns the payout height.
func (s *Script) withdrawDeposit(node types.NodeID) uint64 {
	s.t.Helper()
	s.SubmitOperation(int(node), &types.Operation{Kind: types.OperationWithdraw, Node: node})
	s.WaitWithin(stepTimeout, "withdrawal", func() bool { return s.Registry().Set.Find(node) == nil })
	return s.Height() + s.Genesis.UnbondingBlocks + types.MaxProtocolVersion().Rules().PayoutDelayBlocks
}

func (s *Script) expectEntryCounts(penaltyCount, payoutCount int) {
	s.t.Helper()
	if h := &s.history; len(h.penalties) != penaltyCount || len(h.payouts) != payoutCount {
		s.t.Fatalf("the chain has %d penalties and %d payouts, expected %d and %d", len(h.penalties), len(h.payouts), penaltyCount, payoutCount)
	}
}

func TestHonestValidatorIsPaidOnceInFullAndOnTime(t *testing.T) {
	s := startScript(t, exitConfig)
	payoutHeight := s.withdrawDeposit(0)
	s.WaitForBlocks(payoutHeight+4-s.Height(), s.Hosts...)
	s.expectEntryCounts(0, 1)
	if payout := s.history.payouts[0]; payout.Height != payoutHeight || payout.Amount != exitConfig.Stakes[0] {
		t.Errorf("payout is %+v, expected %d at height %d", payout, exitConfig.Stakes[0], payoutHeight)
	}
}

func TestEvidenceInTheLastSlotOfUnbondingPrecedesThePayout(t *testing.T) {
	s := startScript(t, exitConfig)
	payoutHeight := s.withdrawDeposit(4)
	s.WaitForBlocks(s.Genesis.UnbondingBlocks, s.Hosts[0])
	s.ShowEvidence(s.Hosts[0], s.SignDoubleVote(3, 4))
	s.WaitForBlocks(payoutHeight+1-s.Height(), s.Hosts[0])
	s.expectEntryCounts(1, 0)
}

func TestEvidenceDuringAHaltPrecedesTheNextBlocksPayout(t *testing.T) {
	s := startScript(t, exitConfig)
	payoutHeight := s.withdrawDeposit(4)
	s.WaitForBlocks(payoutHeight-1-s.Height(), s.Hosts...)
	heal := s.Isolate(s.Hosts[:2]...)
	s.RunFor(20 * Slot)
	s.ShowEvidence(s.Hosts[0], s.SignDoubleVote(3, 4))
	s.RunFor(20 * Slot)
	s.expectEntryCounts(0, 0)
	heal()
	s.CheckConvergence()
	s.expectEntryCounts(1, 0)
}

func TestCensoringLeaderCannotPayOutAnOffender(t *testing.T) {
	config := exitConfig
	config.Byzantine = types.NewBitmap(3, 4)
	s := startScript(t, config)
	censor := s.Hosts[3]
	censor.Behavior = CensorEvidence
	payoutHeight := s.withdrawDeposit(4)
	s.WaitForBlocks(payoutHeight-1-s.Height(), s.Hosts[:3]...)
	undo := s.Drop(func(m *Message) bool { return m.From != censor && m.IsFromLeader() })
	for _, h := range s.Hosts[:3] {
		s.ShowEvidence(h, s.SignDoubleVote(3, 4))
	}
	s.WaitForView(s.FindViewLedBy(censor, censor.View()+2)+1, s.Hosts[:3]...)
	s.expectEntryCounts(0, 0)
	undo()
	s.CheckConvergence()
	s.expectEntryCounts(1, 0)
}

// The leader justifies as many blocks as it can without finalizing one.
func TestEvidenceAtTheDeadlinePrecedesAJustifiedPayout(t *testing.T) {
	config := exitConfig
	config.Byzantine = types.NewBitmap(3, 4)
	s := startScript(t, config)
	leader, correct := s.Hosts[3], s.Hosts[:3]
	payoutHeight := s.withdrawDeposit(4)
	s.WaitForBlocks(payoutHeight-types.MaxProtocolVersion().Rules().PayoutDelayBlocks-s.Height(), s.Hosts...)
	resumeFinality := s.DropFinalizingVotes()
	// Correct leaders extend the justified chain to 8 blocks, and then propose its last block again.
	s.RunFor(60 * Slot)
	resumeLeader := s.Drop(func(m *Message) bool { return m.From == leader && m.IsFromLeader() })
	var source *protocol.Proof
	for source == nil || source.Header.Height < min(payoutHeight, s.Height()+chain.MaxUnfinalizedDepth) {
		resumeViews := s.StopAtViewLedBy(leader)
		for _, proposal := range s.signatures.proposals {
			if proof := s.BuildProof(proposal, StepCertificateJ); proof != nil && (source == nil || proof.LastLink().Target.Round > source.LastLink().Target.Round) {
				source = proof
			}
		}
		var proposal *protocol.Proposal
		leader.BuildBlock(leader.View(), source.Justification, 0, types.NewBitmap(0, 1, 2), func(built *protocol.Proposal) { proposal = built })
		s.WaitWithin(Slot, "block", func() bool { return proposal != nil })
		s.Deliver(leader, wire.KindProposal, proposal, correct...)
		for _, step := range []Step{StepPermitJ, StepCertificateJ} {
			s.WaitWithin(4*Slot, "quorum", func() bool { return s.BuildProof(proposal, step) != nil })
			source = s.BuildProof(proposal, step)
			s.Deliver(leader, wire.KindAnnouncement, source, correct...)
		}
		resumeViews()
	}
	next := &chain.Prologue{View: leader.View() + 1, Slot: source.Header.Slot + 1, Parent: source.Justification}
	if _, err := correct[0].Replica().Chain.Begin(next, func(*types.Header, error) {}); err == nil {
		t.Errorf("a validator at height %d accepts a block at height %d", s.Height(), source.Header.Height+1)
	}
	t.Logf("evidence is shown at finalized height %d, and the payout height is %d", s.Height(), payoutHeight)
	for _, h := range correct {
		s.ShowEvidence(h, s.SignDoubleVote(3, 4))
	}
	s.RunFor(ReactionTime)
	resumeLeader()
	resumeFinality()
	s.WaitWithin(stepTimeout, "penalty or payout", func() bool { return !s.Registry().HasDeposit(4) })
	s.expectEntryCounts(1, 0)
}

func TestUnbondingTakesOneSlotPerBlockAfterAHalt(t *testing.T) {
	config := exitConfig
	config.UnbondingBlocks = 40
	s := startScript(t, config)
	payoutHeight := s.withdrawDeposit(0)
	heal := s.Isolate(s.Hosts[1:3]...)
	undo := s.DropLeaderMessages()
	s.RunFor(100 * Slot)
	heal()
	undo()
	healedAt, blockCount := s.Elapsed(), payoutHeight-s.Height()
	s.WaitWithin(stepTimeout, "payout", func() bool { return len(s.history.payouts) == 1 })
	if elapsed := s.Elapsed() - healedAt; elapsed < time.Duration(blockCount-2)*Slot {
		t.Errorf("%d blocks took %v", blockCount, elapsed)
	}
}
