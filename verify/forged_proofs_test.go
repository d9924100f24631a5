package verify_test

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/base/crypto/bls/blstest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

func TestStepNeedsAFinalizingLinkOfItsEra(t *testing.T) {
	network := testnet.New(testnet.Config{})
	step := forgeStep(network, 0, nil, withdrawnKeys...)
	for _, link := range []types.Link{
		signFinality(network, step.Header, withdrawnKeys).Certificates[0].Link,
		types.NewFinalizingLink(types.Checkpoint{Round: types.FirstView(step.Header.Era() + 1).Round(), Hash: step.Header.Hash()}),
	} {
		step.Votes = network.SignVotes(link, withdrawnKeys...)
		requireError(t, verifyOwnBlock(network, step), "does not finalize")
	}
}

func TestStepOfAnEarlierEraHasNoQuorum(t *testing.T) {
	network := testnet.New(testnet.Config{})
	step := forgeStep(network, 0, nil, withdrawnKeys...)
	later := testnet.Must(types.NewValidatorSet(step.Header.Era()+1, network.Genesis.ValidatorSet().Validators()))
	_, err := step.Verify(network.Scheme, network.GenesisHash, types.TrustedSet{ValidatorSet: later})
	requireError(t, err, "no quorum")
}

func TestCommittedBlockProvesOnlyItsAncestors(t *testing.T) {
	network := testnet.New(testnet.Config{})
	step := forgeStep(network, 0, nil, withdrawnKeys...)
	unrelated := step.Header
	unrelated.Height, unrelated.Slot = unrelated.Height-1, unrelated.Slot-1
	proof := &types.FinalityProof{Ancestors: []types.Header{unrelated}, Justification: types.Justification{Header: step.Header}}
	requireError(t, verify.NewWithScheme(network.Genesis, network.Scheme).VerifyBlock(0, proof, []types.ProofStep{step}), "is not the parent")
}

// forgeEraProof returns the proof with which withdrawnKeys end era 0 with changes.
func forgeEraProof(network *testnet.Network, slot, turnover uint64, changes ...types.Validator) []types.EraProof {
	header := network.Genesis.Header()
	header.Height, header.Slot, header.View, header.EndsEra, header.Turnover = 1, slot, 2, true, turnover
	header.NextSetHash = testnet.Must(network.Genesis.ValidatorSet().ApplyChanges(changes)).Hash()
	return []types.EraProof{{Finality: signFinality(network, header, withdrawnKeys), Changes: changes}}
}

func TestEraProofCannotUnderstateItsTurnover(t *testing.T) {
	network := testnet.New(testnet.Config{})
	eras := forgeEraProof(network, 1, 0, types.Validator{Index: 3, Key: network.Signers[3].PublicKey()})
	requireError(t, verify.NewWithScheme(network.Genesis, network.Scheme).AddEras(eras), "expected at least 250000000")
}

func TestHeaderOfANewSetMustBeInOrderWithTheTrustedOnes(t *testing.T) {
	network := testnet.New(testnet.Config{})
	eras := forgeEraProof(network, 0, types.FullTurnover, types.Validator{Index: 3, Key: network.Signers[3].PublicKey()})
	step := types.ProofStep{Header: eras[0].Finality.Header, Votes: eras[0].Finality.Certificates[1], Changes: eras[0].Changes}
	requireError(t, verify.NewWithScheme(network.Genesis, network.Scheme).AddEras(eras), "not on one chain")
	requireError(t, verify.NewWithScheme(network.Genesis, network.Scheme).AddSteps(0, []types.ProofStep{step}), "not on one chain")
}

func TestEraHasOneSet(t *testing.T) {
	network := testnet.New(testnet.Config{})
	verifier := verify.NewWithScheme(network.Genesis, network.Scheme)
	addSet := func(height uint64) error {
		validators := slices.Clone(network.Genesis.ValidatorSet().Validators())
		validators[0].Stake += height
		next := testnet.Must(types.NewValidatorSet(5, validators))
		step := forgeStep(network, types.FullTurnover/100, func(header *types.Header) {
			header.Height, header.Slot, header.NextSetHash = height, height, next.Hash()
		}, withdrawnKeys...)
		step.Stakes = next.ListStakes()
		return verifier.AddSteps(0, []types.ProofStep{step})
	}
	testnet.Must(0, addSet(1))
	requireError(t, addSet(2), "era 5 has the validator sets")
}

// forgeForkReport returns the report of two blocks that signers finalize after a forged era with change.
func forgeForkReport(network *testnet.Network, change types.Validator, signers ...types.NodeID) *types.ForkReport {
	report := &types.ForkReport{
		DocumentHeader: types.DocumentHeader{Type: types.ForkReportType, Version: types.DocumentVersion, GenesisHash: network.GenesisHash},
		Eras:           forgeEraProof(network, 1, types.FullTurnover, change),
	}
	for index := range types.View(2) {
		header := report.Eras[0].Finality.Header
		header.Height, header.Slot, header.AnchorHeight, header.View, header.EndsEra = 2, 2, 1, types.FirstView(1)+1+index, false
		header.SourceRound = types.RoundsPerEra
		report.Branches = append(report.Branches, types.FinalityProof{Justification: signFinality(network, header, signers)})
	}
	return summarizeReport(network, report)
}

func summarizeReport(network *testnet.Network, report *types.ForkReport) *types.ForkReport {
	set := testnet.Must(network.Genesis.ValidatorSet().ApplyChanges(report.Eras[0].Changes))
	return testnet.Must(report, report.Summarize(network.Genesis, set))
}

// setStepBranch makes step, which verifies from genesis, the second branch of report.
func setStepBranch(network *testnet.Network, report *types.ForkReport, step types.ProofStep) *types.ForkReport {
	report.Branches[1].Justification = types.Justification{Header: step.Header, Certificates: []types.Aggregate{step.Votes}}
	report.StepBranch = &types.StepBranch{Keys: step.Keys}
	return summarizeReport(network, report)
}

func TestForkReportNeedsThePossessionOfAddedKeys(t *testing.T) {
	network, outsider := testnet.New(testnet.Config{}), blstest.NewSigner(99)
	network.Signers = append(network.Signers, outsider)
	report := forgeForkReport(network, types.Validator{Index: 4, Key: outsider.PublicKey(), Stake: 1}, 0, 1, 2, 4)
	report.ProofsOfPossession = []bls.Signature{network.Signers[0].ProvePossession()}
	requireError(t, verify.NewWithScheme(network.Genesis, network.Scheme).VerifyForkReport(report), "proof of possession of validator 4")
}

func TestForkReportNamesNoFounderWhoseIndexHasAnotherKey(t *testing.T) {
	network, outsider := testnet.New(testnet.Config{}), blstest.NewSigner(99)
	network.Signers[3] = outsider
	change, verifier := types.Validator{Index: 3, Key: outsider.PublicKey(), Stake: 1}, verify.NewWithScheme(network.Genesis, network.Scheme)
	requireError(t, verifier.VerifyForkReport(forgeForkReport(network, change, 0, 1, 2, 3)), "signer 3 is not a known validator")
	report := setStepBranch(network, forgeForkReport(network, change, 0, 1, 2, 3), forgeStep(network, 0, nil, withdrawnKeys...))
	requireError(t, verifier.VerifyForkReport(report), "validator 3 has two keys")
}

func TestForkReportNamesNoSignerThatAStepAdds(t *testing.T) {
	network, outsider := testnet.New(testnet.Config{}), blstest.NewSigner(99)
	network.Signers = append(network.Signers, blstest.NewSigner(98))
	report := forgeForkReport(network, types.Validator{Index: 4, Key: network.Signers[4].PublicKey(), Stake: 1}, 0, 1, 2, 4)
	network.Signers[4] = outsider
	step := forgeStep(network, 0, nil, 0, 1, 2, 4)
	step.Keys = []types.AddedKey{{Index: 4, Key: outsider.PublicKey(), ProofOfPossession: outsider.ProvePossession()}}
	if offenders := setStepBranch(network, report, step).Offenders; !slices.Equal(offenders, withdrawnKeys) {
		t.Errorf("offenders are %v, expected %v", offenders, withdrawnKeys)
	}
}

func TestForgedForkReportOfAVersion1NetworkNamesNoKeyThatSignedNothing(t *testing.T) {
	const victim, rogueIndex = 3, 4
	network := testnet.New(testnet.Config{Edit: func(genesis *types.Genesis) { genesis.Version, genesis.Currency = 1, "" }})
	network.Signers = append(network.Signers, blstest.NewSigner(99))
	rogue := types.Validator{Index: rogueIndex, Key: subtractKeys(network.Signers[rogueIndex], network.Signers[victim]), Stake: 1}
	report := forgeForkReport(network, rogue, 0, 1, 2, rogueIndex)
	for _, branch := range report.Branches {
		for index := range branch.Certificates {
			branch.Certificates[index].Signers.Add(victim)
		}
	}
	requireError(t, verify.NewWithScheme(network.Genesis, network.Scheme).VerifyForkReport(summarizeReport(network, report)), "--checkpoint")
}

func TestForkReportWithAVersion1KeyVerifiesFromALedgerOrACheckpoint(t *testing.T) {
	network := testnet.New(testnet.Config{Edit: func(genesis *types.Genesis) { genesis.Version, genesis.Currency = 1, "" }})
	network.Signers = append(network.Signers, blstest.NewSigner(99))
	report := forgeForkReport(network, types.Validator{Index: 4, Key: network.Signers[4].PublicKey(), Stake: 1}, 0, 1, 2, 4)
	sets := testnet.Must(verify.VerifyOwnForkReport(network.Genesis, network.Scheme, report))
	checkpoint := &verify.Checkpoint{GenesisHash: network.GenesisHash, Era: 1, Validators: sets[0].Validators()}
	if err := testnet.Must(verify.NewFromCheckpointWithScheme(network.Genesis, checkpoint, network.Scheme)).VerifyForkReport(report); err != nil {
		t.Error(err)
	}
}
