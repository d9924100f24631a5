package collector

import (
	"fmt"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/replica/consensus/consensustest"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const testView = 5

// script collects one view's signatures from four equal validators.
type script struct {
	*consensustest.Fixture
	Collector
	justifying, finalizing types.Link
}

func newScript() *script {
	s := &script{Fixture: consensustest.New(4)}
	proposal := s.ProposeBlock(testView, 1)
	s.justifying, s.finalizing = proposal.Link(), types.NewFinalizingLink(proposal.Link().Target)
	s.CollectView(proposal.Content(), types.PermitThresholds{Set: s.Set})
	return s
}

// runJobs returns the results of jobs and of those that follow from them.
func (s *script) runJobs(jobs []*Job) (results []Result) {
	for len(jobs) > 0 {
		jobs[0].Run(s.Scheme, s.GenesisHash)
		result := s.Finish(jobs[0])
		jobs, results = append(jobs[1:], result.Jobs...), append(results, result)
	}
	return results
}

func (s *script) sendShares(subject protocol.Subject, nodes ...types.NodeID) (proofs []*protocol.Proof) {
	for _, node := range nodes {
		for _, result := range s.runJobs(s.AddShare(subject, node, new(s.Signers[node].Sign(subject.BuildMessage(s.GenesisHash))))) {
			proofs = append(proofs, result.Proofs...)
		}
	}
	return proofs
}

func TestQuorumsInAnyOrderGiveEachStepOnce(t *testing.T) {
	for _, order := range [][]int{{0, 1, 2, 3}, {3, 2, 1, 0}, {2, 0, 3, 1}} {
		s := newScript()
		subjects := []protocol.Subject{{Approval: s.justifying}, {Vote: s.justifying}, {Approval: s.finalizing}, {Vote: s.finalizing}}
		var steps []string
		for _, index := range order {
			if proofs := s.sendShares(subjects[index], 0, 1, 1); len(proofs) > 0 {
				t.Fatal("two validators of four gave a proof")
			}
			for _, proof := range s.sendShares(subjects[index], 2, 3) {
				testnet.Must(s.Verifier.VerifyProof(proof))
				steps = append(steps, fmt.Sprint(len(proof.Certificates), proof.Permit != nil))
			}
		}
		if slices.Sort(steps); !slices.Equal(steps, []string{"0 true", "1 false", "1 true", "2 false"}) {
			t.Errorf("order %v gave proofs with these certificate counts and permits: %q", order, steps)
		}
	}
}

func TestInvalidShareNamesItsSenderAndKeepsTheOthers(t *testing.T) {
	s := newScript()
	subject := protocol.Subject{Approval: s.justifying}
	s.sendShares(subject, 0, 1)
	result := s.runJobs(s.AddShare(subject, 2, new(s.Signers[2].Sign([]byte("another message")))))[0]
	if !slices.Equal(result.Forgers, []types.NodeID{2}) || len(result.Proofs) > 0 {
		t.Errorf("the result is %+v, expected forger 2 and no proof", result)
	}
	if proofs := s.sendShares(subject, 3); len(proofs) != 1 {
		t.Errorf("the third valid share gave %d proofs, expected 1", len(proofs))
	}
}

func TestFinalizedViewCollectsLateVotesUntilItIsClosed(t *testing.T) {
	s := newScript()
	s.sendShares(protocol.Subject{Vote: s.justifying}, 0, 1, 2)
	s.sendShares(protocol.Subject{Vote: s.finalizing}, 0, 1, 2)
	s.DropViews(func(types.View) bool { return false })
	s.sendShares(protocol.Subject{Vote: s.finalizing}, 3)
	votes := s.runJobs(s.CloseView(s.finalizing))[1].FinalVotes
	if len(votes) != 2 || votes[0].Signers.Count() != 3 || votes[1].Signers.Count() != 4 || len(s.tallies) > 0 {
		t.Errorf("final votes are %v with %d open tallies, expected 3 and 4 signers and none", votes, len(s.tallies))
	}
}

func TestVotesWithoutAPermitAreNotReportedAsPermitted(t *testing.T) {
	s := newScript()
	s.sendShares(protocol.Subject{Vote: s.justifying}, 0)
	if s.IsPermitted(s.justifying) || len(s.DropViews(func(types.View) bool { return false })) > 0 {
		t.Error("a vote counts as permitted without a quorum of approvals")
	}
}
