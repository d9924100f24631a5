package types_test

import (
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// Otherwise one era's quorum could forge a block that no finalized header contradicts.
func TestAncestorMustHaveTheEraAndThePreviousHeightOfItsChild(t *testing.T) {
	network := testnet.New(testnet.Config{})
	set := testnet.Must(types.NewValidatorSet(1, network.Genesis.ValidatorSet().Validators()))
	for name, parent := range map[string]types.Header{
		"valid": {Height: 8, View: types.FirstView(1)}, "height": {Height: 7, View: types.FirstView(1)}, "era": {Height: 8, EndsEra: true},
	} {
		child := types.Header{Height: 9, Slot: 9, View: types.FirstView(1) + 1, SourceRound: types.RoundsPerEra, ParentHash: parent.Hash()}
		proof := &types.FinalityProof{Ancestors: []types.Header{parent}, Justification: network.SignFinality(&child, set)}
		if err := proof.Verify(network.Scheme, network.GenesisHash, set); (err == nil) != (name == "valid") {
			t.Errorf("%s: got error %v", name, err)
		}
	}
}

func TestBlocksOfOneChainGiveNoForkReport(t *testing.T) {
	network := testnet.New(testnet.Config{})
	set := network.Genesis.ValidatorSet()
	var proofs []types.FinalityProof
	for header := network.Genesis.Header(); header.Height < 4; {
		header = types.Header{Height: header.Height + 1, Slot: header.Slot + 1, View: header.View + 2, ParentHash: header.Hash()}
		finality := network.SignFinality(&header, set)
		if len(proofs) > 0 {
			proofs = append(proofs, types.FinalityProof{Ancestors: []types.Header{proofs[len(proofs)-1].Header}, Justification: finality})
		}
		proofs = append(proofs, types.FinalityProof{Justification: finality})
	}
	for _, first := range proofs {
		for _, second := range proofs {
			if report := (types.ForkReport{Branches: []types.FinalityProof{first, second}}); report.Summarize(network.Genesis, set) == nil {
				t.Errorf("blocks %d and %d give a report against validators %v", first.Header.Height, second.Header.Height, report.Offenders)
			}
		}
	}
}

func TestForkReportNeedsAThirdOfTheStake(t *testing.T) {
	network := testnet.New(testnet.Config{})
	set := network.Genesis.ValidatorSet()
	report := types.ForkReport{Evidence: []types.Evidence{network.SignDoubleVote(7, 1)}}
	for slot := range uint64(2) {
		report.Branches = append(report.Branches, types.FinalityProof{Justification: network.SignFinality(&types.Header{Height: 1, Slot: slot, View: 2}, set)})
	}
	if report.Summarize(network.Genesis, set) == nil {
		t.Errorf("report names stake %s of %s, expected an error", report.OffenderStake, report.TotalStake)
	}
}
