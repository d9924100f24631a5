package collector

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/consensus/consensustest"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// startListedView collects a view of ten equal validators, and returns the subjects of its approvals of J.
func startListedView(kind types.PermitKind) (s *script, registered, candidate protocol.Subject) {
	s = &script{Fixture: consensustest.New(10)}
	proposal := *s.ProposeBlock(testView, 1).Content()
	proposal.Kind, proposal.Candidates = kind, protocol.CandidateList{{1}}
	s.CollectView(&proposal, s.Verifier.Schedule.Registry().GetPermitThresholds())
	registered = protocol.Subject{Approval: proposal.NextLink(testView), Terms: proposal.ComputeTerms()}
	candidate = registered
	candidate.IsCandidate = true
	return s, registered, candidate
}

func TestMajorityPermitWaitsForTheRegisteredHalf(t *testing.T) {
	s, registered, candidate := startListedView(types.PermitMajority)
	otherList := registered
	otherList.Terms.CandidatesHash[0]++
	early := slices.Concat(s.sendShares(candidate, 0, 1, 2), s.sendShares(registered, 3, 4, 5, 6, 7), s.sendShares(otherList, 8))
	if len(early) > 0 {
		t.Fatal("a registered half gave a permit")
	}
	proofs := s.sendShares(registered, 8)
	if len(proofs) != 1 {
		t.Fatalf("got %d proofs, expected 1", len(proofs))
	}
	var decoded protocol.Proof
	testnet.Must(0, codec.Decode(codec.Encode(proofs[0]), &decoded))
	if _, err := s.Verifier.VerifyProof(&decoded); err != nil || decoded.Permit.ListSigners().Count() != 9 {
		t.Errorf("the decoded permit has the signers %v and the error %v", decoded.Permit.ListSigners(), err)
	}
}

func TestCandidateThatClaimsToBeRegisteredIsAForger(t *testing.T) {
	s, registered, candidate := startListedView(types.PermitMassRestart)
	s.sendShares(candidate, 1, 2, 3, 4, 5, 6, 7, 8, 9)
	share := s.Signers[0].Sign(candidate.BuildMessage(s.GenesisHash))
	results := s.runJobs(s.AddShare(registered, 0, &share))
	if len(results) != 1 || !slices.Equal(results[0].Forgers, []types.NodeID{0}) || len(results[0].Proofs) > 0 {
		t.Errorf("the results are %+v, expected validator 0 as a forger and no proof", results)
	}
}

func TestVerifierCountsEachKeyOnceAndChecksBothAggregates(t *testing.T) {
	s, registered, candidate := startListedView(types.PermitMassRestart)
	all := []types.NodeID{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}
	for name, test := range map[string]struct {
		candidates []types.NodeID
		signed     protocol.Subject
		isValid    bool
	}{
		"valid":                 {all[1:], candidate, true},
		"key_in_both_domains":   {all[:9], candidate, false},
		"wrong_candidate_bytes": {all[1:], registered, false},
	} {
		permit := &protocol.Permit{
			Aggregate: types.Aggregate{Link: registered.Approval, Multisignature: s.SignMessage(registered.BuildMessage(s.GenesisHash), 0)},
			Terms:     registered.Terms, Candidates: new(s.SignMessage(test.signed.BuildMessage(s.GenesisHash), test.candidates...)),
		}
		_, err := s.Verifier.VerifyProof(&protocol.Proof{Justification: s.ProposeBlock(testView, 1).Content().Justification, Permit: permit})
		if (err == nil) != test.isValid {
			t.Errorf("%s: the error is %v", name, err)
		}
	}
}
