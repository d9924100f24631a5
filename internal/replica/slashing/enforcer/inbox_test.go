package enforcer

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

func TestForgedEvidenceFromAPeerCostsOneBatch(t *testing.T) {
	c := newCluster(t, 4)
	forged := c.SignDoubleVote(1000, 1)
	forged.Second.Signature = forged.First.Signature
	for range loop.BlockedSlots / 2 {
		c.nodes[0].handleEvidence(wire.Peer{Node: 3}, &evidenceMessage{records: slices.Repeat([]types.Evidence{forged}, 4*maxBatchSubmissions)})
		c.runForSlots(1)
	}
	if checkCount := c.nodes[0].scheme.checkCount; checkCount > 4*maxBatchSubmissions {
		t.Fatalf("forged records cost %d signature checks, expected at most one batch", checkCount)
	}
	c.nodes[0].handleEvidence(wire.Peer{Node: 2}, &evidenceMessage{records: []types.Evidence{c.SignDoubleVote(1000, 3)}})
	c.runViews(3)
	c.requirePenalties(3)
}

func TestOneForgedVoteInABatchIsRefused(t *testing.T) {
	c := newCluster(t, 4)
	votes := slices.Concat(c.signVote(5000, 6000, 1), c.signVote(5001, 6000, 2))
	votes[1].Signers = votes[0].Signers
	var verdicts []Verdict
	c.nodes[0].Submit("test", votes, nil, func(received []Verdict) { verdicts = received })
	if c.runViews(3); verdicts[0].Status != StatusStored || verdicts[1].Status != StatusInvalid {
		t.Errorf("verdicts are %+v, expected %q and %q", verdicts, StatusStored, StatusInvalid)
	}
	c.requirePenalties()
}
