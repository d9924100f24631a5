package types_test

import (
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestEraProofNeedsAQuorumsVotesForTheNextSet(t *testing.T) {
	network := testnet.New(testnet.Config{})
	set := network.Genesis.ValidatorSet()
	changes := []types.Validator{{Index: 0, Key: set.Find(0).Key, Stake: 1}}
	header := types.Header{Height: 2, View: 5, SourceRound: 7, EndsEra: true, NextSetHash: testnet.Must(set.ApplyChanges(changes)).Hash()}
	signLast := func(proof *types.EraProof, buildMessage func(types.Link) []byte) {
		last := &proof.Finality.Certificates[1]
		last.Multisignature = network.SignMessage(buildMessage(last.Link), 0, 1, 2)
	}
	for name, edit := range map[string]func(*types.EraProof){
		"valid":          func(*types.EraProof) {},
		"forged":         func(proof *types.EraProof) { proof.Finality.Certificates[1].Signers = types.NewBitmap(0, 1, 2) },
		"unknown_signer": func(proof *types.EraProof) { proof.Finality.Certificates[1].Signers.Add(4) },
		"another_set": func(proof *types.EraProof) {
			proof.Changes = []types.Validator{{Index: 0, Key: set.Find(0).Key, Stake: 2}}
		},
		"approvals": func(proof *types.EraProof) {
			signLast(proof, func(link types.Link) []byte { return link.ApprovalMessage(network.GenesisHash) })
		},
		"another_network": func(proof *types.EraProof) {
			signLast(proof, func(link types.Link) []byte { return link.VoteMessage(types.Hash{1}) })
		},
		"another_era": func(proof *types.EraProof) {
			later := header
			later.View, later.SourceRound = types.FirstView(1)+1, types.RoundsPerEra
			proof.Finality = network.SignFinality(&later, set)
		},
		"era_continues": func(proof *types.EraProof) {
			ordinary := header
			ordinary.EndsEra = false
			proof.Finality = network.SignFinality(&ordinary, set)
		},
	} {
		t.Run(name, func(t *testing.T) {
			proof := &types.EraProof{Finality: network.SignFinality(&header, set), Changes: changes}
			edit(proof)
			if _, err := proof.Verify(network.Scheme, network.GenesisHash, set); (err == nil) != (name == "valid") {
				t.Errorf("got error %v", err)
			}
		})
	}
}

func TestFinalityProofCoversOnlyAncestorsOfItsFinalizedBlock(t *testing.T) {
	network := testnet.New(testnet.Config{})
	set := network.Genesis.ValidatorSet()
	parent := types.Header{Height: 1, View: 3}
	child := types.Header{Height: 2, Slot: 2, View: 5, SourceRound: 6, ParentHash: parent.Hash()}
	for name, edit := range map[string]func(*types.FinalityProof){
		"valid":   func(*types.FinalityProof) {},
		"sibling": func(proof *types.FinalityProof) { proof.Ancestors[0].OutcomeRoot = types.Hash{1} },
		"forged":  func(proof *types.FinalityProof) { proof.Certificates[0].Signers = types.NewBitmap(0, 1, 2) },
	} {
		proof := &types.FinalityProof{Ancestors: []types.Header{parent}, Justification: network.SignFinality(&child, set)}
		edit(proof)
		if err := proof.Verify(network.Scheme, network.GenesisHash, set); (err == nil) != (name == "valid") {
			t.Errorf("%s: got error %v", name, err)
		}
	}
}

func TestEvidenceNeedsConflictingLinksWithACommonRegisteredSigner(t *testing.T) {
	network := testnet.New(testnet.Config{})
	keys := types.RegisteredKeys{network.Signers[0].PublicKey(), network.Signers[1].PublicKey()}
	for name, edit := range map[string]func(*types.Evidence){
		"valid":            func(*types.Evidence) {},
		"same_link":        func(evidence *types.Evidence) { evidence.Second = evidence.First },
		"no_common_signer": func(evidence *types.Evidence) { evidence.Second = network.SignVotes(evidence.Second.Link, 1) },
		"unregistered":     func(evidence *types.Evidence) { *evidence = network.SignDoubleVote(4, 2) },
		"first_forged":     func(evidence *types.Evidence) { evidence.First.Signature = evidence.Second.Signature },
		"second_forged":    func(evidence *types.Evidence) { evidence.Second.Signature = evidence.First.Signature },
	} {
		evidence := network.SignDoubleVote(4, 0)
		edit(&evidence)
		checks, err := evidence.BuildChecks(network.GenesisHash, keys)
		if isValid := err == nil && network.Scheme.Verify(checks...); isValid != (name == "valid") {
			t.Errorf("%s: the evidence is valid: %t, with error %v", name, isValid, err)
		}
	}
	if _, err := keys.BuildVoteCheck(network.GenesisHash, &types.Aggregate{Link: buildLink(1, 2, 0)}); err == nil {
		t.Error("an aggregate with no signer was accepted")
	}
}

func TestGenesisKeysNeedAProofOfPossession(t *testing.T) {
	network := testnet.New(testnet.Config{})
	genesis := network.Genesis
	if err := genesis.VerifyPossession(network.Scheme); err != nil {
		t.Fatal(err)
	}
	genesis.Validators[3].ProofOfPossession = genesis.Validators[0].ProofOfPossession
	if genesis.VerifyPossession(network.Scheme) == nil {
		t.Error("another key's proof of possession was accepted")
	}
}

func TestBlockBodyMustMatchItsSignedHeader(t *testing.T) {
	for name, edit := range map[string]func(*types.Block){
		"valid":        func(*types.Block) {},
		"transactions": func(block *types.Block) { block.Batches = [][]byte{{1}} },
		"votes":        func(block *types.Block) { block.Header.VotesHash[0]++ },
		"results":      func(block *types.Block) { block.Header.ResultsHash[0]++ },
	} {
		var block types.Block
		block.Header.VotesHash, block.Header.ResultsHash = block.Votes.Hash(), block.Results.Hash()
		edit(&block)
		if err := block.CheckBody(); (err == nil) != (name == "valid") {
			t.Errorf("%s: got error %v", name, err)
		}
	}
}
