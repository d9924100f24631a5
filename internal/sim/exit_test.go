package sim

import (
	"testing"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/types"
)

// exitConfig has four large validators, and a small Byzantine one with index 4.
var exitConfig = Config{Stakes: []uint64{1000, 1000, 1000, 1000, 10}, Byzantine: types.NewBitmap(4), UnbondingBlocks: 4}

// withdrawDeposit withdraws the whole deposit of node, and returns the payout height.
func (s *Script) withdrawDeposit(node types.NodeID) uint64 {
	s.t.Helper()
	s.SubmitOperation(int(node), &types.Operation{Kind: types.OperationWithdraw, Node: node})
	s.WaitWithin(stepTimeout, "withdrawal", func() bool { return s.Registry().Set.Find(node) == nil })
	return s.Height() + s.Genesis.UnbondingBlocks + ledger.PayoutDelayBlocks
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
