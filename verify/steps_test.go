package verify_test

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/base/crypto/bls/blstest"
	"marlowe.example/marrow/internal/testing/agedchain"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

// buildSkippingDocuments returns documents whose steps skip eras and add keys.
func buildSkippingDocuments(config testnet.Config) (*agedchain.Builder, map[string][]byte) {
	config.Stakes = slices.Repeat([]uint64{1000_00}, 9)
	b := agedchain.NewBuilderInMemory(config)
	b.RaiseStake(0)
	receipts := map[string]*types.Receipt{"old-receipt": b.StoreTransfer("old")}
	b.ReplaceValidator(0, 0, nil)
	offender := b.ReplaceValidator(1, 1, nil)
	b.StoreBlock()
	receipts["new-receipt"] = b.StoreTransfer("new")
	proofs := b.NewProver()
	documents := map[string][]byte{"evidence": encodeJSON(testnet.Must(proofs.BuildEvidenceRecord(0, b.SignDoubleVote(7, 2, offender))))}
	for name, receipt := range receipts {
		var err error
		receipt.Finality, receipt.Steps, err = proofs.ProveBlock(0, receipt.Finality)
		documents[name] = encodeJSON(testnet.Must(receipt, err))
	}
	return b, documents
}

// forgeStep returns a step that signers finalize in era 5, with turnover.
func forgeStep(network *testnet.Network, turnover uint64, edit func(*types.Header), signers ...types.NodeID) types.ProofStep {
	header := network.Genesis.Header()
	header.Height, header.Slot, header.View, header.Turnover = 100, 100, types.FirstView(5)+1, turnover
	if edit != nil {
		edit(&header)
	}
	return types.ProofStep{Header: header, Votes: signFinality(network, header, signers).Certificates[1]}
}

func verifyOwnBlock(network *testnet.Network, step types.ProofStep) error {
	proof := &types.FinalityProof{Justification: types.Justification{Header: step.Header}}
	return verify.NewWithScheme(network.Genesis, network.Scheme).VerifyBlock(0, proof, []types.ProofStep{step})
}

func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected %q", err, expected)
	}
}

func TestSkippingStepNeedsTwoThirdsPlusTheTurnover(t *testing.T) {
	network := testnet.New(testnet.Config{})
	const margin = types.FullTurnover / 12 // Three of four validators hold 2/3 + 1/12.
	if err := verifyOwnBlock(network, forgeStep(network, margin, nil, 0, 1, 2)); err != nil {
		t.Error(err)
	}
	requireError(t, verifyOwnBlock(network, forgeStep(network, margin+1, nil, 0, 1, 2)), "no quorum")
	requireError(t, verifyOwnBlock(network, forgeStep(network, 0, nil, 0, 1)), "no quorum")
	requireError(t, verifyOwnBlock(network, forgeStep(network, 0, func(header *types.Header) { header.View = 9 }, 0, 1)), "no quorum")
}

func TestStepCannotUnderstateTheTurnoverOfItsSet(t *testing.T) {
	network := testnet.New(testnet.Config{})
	next := testnet.Must(types.NewValidatorSet(5, network.Genesis.ValidatorSet().Validators()[:1]))
	step := forgeStep(network, 0, func(header *types.Header) { header.NextSetHash = next.Hash() }, 0, 1, 2)
	step.Stakes = next.ListStakes()
	requireError(t, verifyOwnBlock(network, step), "expected at least 750000000")
	step.Stakes = network.Genesis.ValidatorSet().ListStakes()
	requireError(t, verifyOwnBlock(network, step), "do not match next_set_hash")
}

// subtractKeys returns the fake key that sums with the keys of victims to that of signer.
func subtractKeys(signer bls.Signer, victims ...bls.Signer) bls.PublicKey {
	rogue := signer.PublicKey()
	for _, victim := range victims {
		binary.BigEndian.PutUint64(rogue[:], binary.BigEndian.Uint64(rogue[:])-binary.BigEndian.Uint64(new(victim.PublicKey())[:]))
	}
	return rogue
}

func signAlone(network *testnet.Network, signer bls.Signer, link types.Link, claimed ...types.NodeID) types.Aggregate {
	signature := testnet.Must(network.Scheme.Aggregate([]bls.Share{signer.Sign(link.VoteMessage(network.GenesisHash))}))
	return types.Aggregate{Link: link, Multisignature: types.Multisignature{Signers: types.NewBitmap(claimed...), Signature: signature}}
}

func TestAddedKeyCannotCancelTheTrustedKeys(t *testing.T) {
	network, outsider := testnet.New(testnet.Config{}), blstest.NewSigner(99)
	step := forgeStep(network, 0, nil, 0)
	step.Votes = signAlone(network, outsider, step.Votes.Link, 0, 1, 2, 3, 4)
	step.Keys = []types.AddedKey{{Index: 4, Key: subtractKeys(outsider, network.Signers...), ProofOfPossession: outsider.ProvePossession()}}
	requireError(t, verifyOwnBlock(network, step), "proof of possession of validator 4")
}

// forgeEvidenceWithRogueKey accuses validator 3, whose key that of validator 4 cancels.
func forgeEvidenceWithRogueKey(network *testnet.Network, outsider bls.Signer) *types.EvidenceRecord {
	const victim, rogueIndex = 3, 4
	rogueKey, offense := subtractKeys(outsider, network.Signers[victim]), network.SignDoubleVote(7, 0)
	record := types.NewEvidenceRecord(network.GenesisHash, types.Evidence{
		First:  signAlone(network, outsider, offense.First.Link, victim, rogueIndex),
		Second: signAlone(network, outsider, offense.Second.Link, victim, rogueIndex),
	})
	header := network.Genesis.Header()
	header.Height, header.Slot, header.View, header.KeysHash = 1, 1, 2, append(network.Genesis.RegisteredKeys(), rogueKey).Hash()
	record.Keys = &types.KeysProof{AddedKeys: []bls.PublicKey{rogueKey}, Finality: signFinality(network, header, withdrawnKeys)}
	return record
}

func TestForgedHistoryConvictsNoKeyThatSignedNothing(t *testing.T) {
	network, outsider := testnet.New(testnet.Config{}), blstest.NewSigner(99)
	record := forgeEvidenceWithRogueKey(network, outsider)
	verifier := verify.NewWithScheme(network.Genesis, network.Scheme)
	requireError(t, verifier.VerifyEvidence(record), "proofs_of_possession has 0 elements")
	record.Keys.ProofsOfPossession = []bls.Signature{outsider.ProvePossession()}
	requireError(t, verifier.VerifyEvidence(record), "proof of possession of validator 4")
}

func TestBlockFromTheFutureCommitsToNothing(t *testing.T) {
	network := testnet.New(testnet.Config{})
	genesisHeader, target := network.Genesis.Header(), network.Genesis.Header()
	target.Height, target.Slot, target.View = 1, 1, 2
	first := new(types.HistoryFrontier).AppendBlock(genesisHeader.Hash())
	history := first.AppendBlock(target.Hash())
	verifyAtSlot := func(slot uint64) error {
		step := forgeStep(network, 0, func(header *types.Header) {
			header.Height, header.Slot, header.HistoryRoot = 2, slot, history.ComputeRoot()
		}, 0, 1, 2)
		step.HistoryPath = first.Roots
		proof := &types.FinalityProof{Justification: types.Justification{Header: target}}
		return verify.NewWithScheme(network.Genesis, network.Scheme).VerifyBlock(0, proof, []types.ProofStep{step})
	}
	if err := verifyAtSlot(2); err != nil {
		t.Error(err)
	}
	requireError(t, verifyAtSlot(1<<34), "ahead of the local clock")
}

func TestWithdrawnKeysCommitToNothingForACheckpoint(t *testing.T) {
	chain := buildChainWithWithdrawnFounders()
	forged := forgeReceipt(chain, 0, withdrawnKeys)
	forged.Eras, forged.Steps = nil, []types.ProofStep{{Header: forged.Finality.Header, Votes: forged.Finality.Certificates[1]}}
	if err := verify.New(chain.Genesis).VerifyReceipt(forged); err != nil {
		t.Fatalf("the forgery fails even without a checkpoint: %v", err)
	}
	checkpoint := &verify.Checkpoint{GenesisHash: chain.GenesisHash, Era: 1, Validators: chain.Ledger.Registry().Set.Validators()}
	requireError(t, testnet.Must(verify.NewFromCheckpoint(chain.Genesis, checkpoint)).VerifyReceipt(forged), "precedes the trusted checkpoint")
}

func TestRejectedDocumentLeavesNoneOfItsSets(t *testing.T) {
	f := newFixture(testnet.Config{})
	verifier := f.newVerifier()
	f.lateEvidence.Offenders = []types.NodeID{0}
	requireError(t, verifier.VerifyEvidence(f.lateEvidence), "offenders do not match")
	if era := verifier.LatestEra(); era != 0 {
		t.Errorf("latest era is %d after a rejected record, expected 0", era)
	}
	if err := verifier.VerifyReceipt(f.chain.BuildReceipt(3, 0)); err != nil {
		t.Errorf("receipt of another branch fails after the rejected record: %v", err)
	}
}

func TestCheckpointRefusesABlockBelowTheStartOfItsEra(t *testing.T) {
	chain := buildChainWithWithdrawnFounders()
	checkpoint := &verify.Checkpoint{GenesisHash: chain.GenesisHash, Era: 1, Header: &chain.Tip.Header, Validators: chain.Ledger.Registry().Set.Validators()}
	header := chain.Blocks[1].Block.Header
	header.Height, header.Slot, header.AnchorHeight = 1, 1, 0
	proof := &types.FinalityProof{Justification: signFinality(chain.Network, header, []types.NodeID{3})}
	requireError(t, testnet.Must(verify.NewFromCheckpoint(chain.Genesis, checkpoint)).VerifyFinality(proof), "anchor at height 1")
}

// BenchmarkVerifyFromCheckpoint parses the three files, and decodes the keys of 427 signers.
func BenchmarkVerifyFromCheckpoint(b *testing.B) {
	builder := agedchain.NewBuilderInMemory(testnet.Config{Stakes: slices.Repeat([]uint64{1000_00}, 640), UseRealBLS: true})
	receipt := builder.StoreTransfer("old")
	builder.RaiseStake(0)
	builder.StoreBlock()
	receipt.Finality, receipt.Steps, _ = builder.NewProver().ProveBlock(1, receipt.Finality)
	genesisFile, checkpointFile, receiptFile := encodeJSON(builder.Genesis), encodeJSON(builder.ExportCheckpoint()), encodeJSON(receipt)
	for b.Loop() {
		genesis := testnet.Must(types.ParseGenesis(genesisFile))
		verifier := testnet.Must(verify.NewFromCheckpoint(genesis, testnet.Must(verify.ParseCheckpoint(genesis, checkpointFile))))
		testnet.Must(verifier.VerifyDocument(receiptFile))
	}
}

func TestForgedHistoryOfAVersion1NetworkConvictsNoKeyThatSignedNothing(t *testing.T) {
	network, outsider := testnet.New(testnet.Config{Edit: func(genesis *types.Genesis) { genesis.Version, genesis.Currency = 1, "" }}), blstest.NewSigner(99)
	record := forgeEvidenceWithRogueKey(network, outsider)
	if verify.NewWithScheme(network.Genesis, network.Scheme).VerifyEvidence(record) == nil {
		t.Errorf("evidence against validators %v verifies, but validator 3 signed neither vote", record.Offenders)
	}
}
