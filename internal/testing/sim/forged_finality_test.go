package sim

import (
	"testing"

	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/types"
)

// A quorum signs a header from a source that was never justified, in rounds that
// conflict with none of its other votes.
func TestFinalityProofWithAnUnjustifiedSourceYieldsAReport(t *testing.T) {
	quorum := []types.NodeID{0, 1, 2}
	for name, test := range map[string]struct {
		editHeader func(*types.Header)
		endsEra    bool
	}{
		"sibling":                  {editHeader: func(header *types.Header) { header.OutcomeRoot = types.Hash{1} }},
		"unknown parent":           {editHeader: func(header *types.Header) { header.ParentHash = types.Hash{1} }},
		"child of another block":   {editHeader: func(header *types.Header) { header.Height, header.Slot = header.Height+1, header.Slot+1 }},
		"above the end of its era": {editHeader: func(header *types.Header) { header.Height, header.Slot = 1<<20, 1<<20 }, endsEra: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, Config{Byzantine: types.NewBitmap(quorum...), Exempt: BeyondExemptions})
			witness := s.Hosts[3]
			forged := witness.Replica().Chain.Finality().Header
			if test.endsEra {
				s.withdrawDeposit(0)
				s.WaitForBlocks(2, witness)
			}
			forged.View = 1_000_000_000
			forged.SourceRound = forged.View.Round() - 1
			test.editHeader(&forged)
			proof := types.FinalityProof{Justification: types.Justification{Header: forged}}
			link := proof.NextLink(forged.View)
			proof.Certificates = []types.Aggregate{s.SignVotes(link, quorum...), s.SignVotes(types.NewFinalizingLink(link.Target), quorum...)}
			s.submitVotes(witness, proof.Certificates...)
			s.Deliver(s.Hosts[1], wire.KindForkNotice, &voteindex.Branch{Proof: proof}, witness)
			s.CheckForkReports(Slot)
		})
	}
}

// The signer follows parent hashes across the gap that the snapshot leaves.
func TestQuorumFinalizesWithAValidatorThatSkippedFewBlocks(t *testing.T) {
	s := startScript(t, Config{SnapshotIntervalBlocks: 1})
	h := s.Hosts[0]
	h.Kill()
	s.WaitForBlocks(40, s.Hosts[1:]...)
	s.Hosts[1].Kill()
	h.Start()
	height := s.Height()
	s.WaitWithin(finalityTarget, "finality", func() bool { return s.Height() > height })
	if s.Counters["snapshot_sync"] == 0 {
		t.Error("the validator replayed the blocks, expected a snapshot sync")
	}
}
