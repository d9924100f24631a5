package types_test

import (
	"math"
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestPermitThresholdsAreExact(t *testing.T) {
	const ordinary, majority, massRestart = types.PermitOrdinary, types.PermitMajority, types.PermitMassRestart
	const large = math.MaxUint64 / 100 * 100
	for _, test := range []struct {
		kind                                   types.PermitKind
		total, percent, registered, candidates uint64
		isPermit                               bool
	}{
		{ordinary, 300, 95, 200, 0, true},
		{ordinary, 300, 95, 199, 101, false},
		{majority, 300, 95, 151, 49, true},
		{majority, 300, 95, 150, 150, false},
		{majority, 300, 95, 151, 48, false},
		{massRestart, 300, 95, 1, 284, true},
		{massRestart, 300, 95, 1, 283, false},
		{massRestart, 301, 95, 1, 284, false},
		{massRestart, 300, 95, 0, 300, false},
		{massRestart, 300, 0, 100, 200, false},
		{massRestart, large, 95, 1, large/100*95 - 1, true},
		{massRestart, large, 95, 1, large/100*95 - 2, false},
	} {
		set := testnet.Must(types.NewValidatorSet(0, []types.Validator{{Stake: test.total}}))
		thresholds := types.PermitThresholds{Set: set, MassRestartPercent: test.percent}
		if isPermit := thresholds.IsPermit(test.kind, test.registered, test.candidates); isPermit != test.isPermit {
			t.Errorf("%+v: IsPermit is %t", test, isPermit)
		}
	}
}

func TestApprovalsOfDifferentTermsOrSignersNeverShareBytes(t *testing.T) {
	link, hash := types.Link{Target: types.Checkpoint{Round: 2}}, types.Hash{1}
	messages := map[string]bool{string(link.VoteMessage(hash)): true}
	for _, terms := range []types.PermitTerms{
		{}, {Kind: types.PermitMajority}, {Kind: types.PermitMassRestart}, {Kind: types.PermitMajority, CandidatesHash: hash},
	} {
		for _, isCandidate := range []bool{false, true} {
			message := string(terms.BuildApprovalMessage(hash, link, isCandidate))
			if messages[message] {
				t.Errorf("terms %+v with isCandidate %t repeat another message", terms, isCandidate)
			}
			messages[message] = true
		}
	}
	if !messages[string(link.ApprovalMessage(hash))] {
		t.Error("an ordinary approval lacks the bytes of protocol version 4")
	}
}
