package verify_test

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

// withdrawnKeys are a quorum of era 0 in buildChainWithWithdrawnFounders.
var withdrawnKeys = []types.NodeID{0, 1, 2}

// buildChainWithWithdrawnFounders returns a chain in era 1 that has paid out
// withdrawnKeys. Its last block has one transfer.
func buildChainWithWithdrawnFounders() *testchain.Chain {
	chain := testchain.New(testnet.New(testnet.Config{UseRealBLS: true, Edit: func(genesis *types.Genesis) { genesis.UnbondingBlocks = 4 }}))
	var withdrawals [][]byte
	for _, node := range withdrawnKeys {
		withdrawals = append(withdrawals, chain.SignOperation(int(node), 1, &types.Operation{ID: "exit", Kind: types.OperationWithdraw, Node: node}))
	}
	chain.AppendBlock(withdrawals...)
	for chain.Ledger.Registry().Validators[0].Status != ledger.StatusWithdrawn {
		chain.AppendBlock()
	}
	chain.AppendBlock(chain.SignTransfer(3, 0, "genuine", 1, chain.NextSlot()))
	return chain
}

// signFinality returns the certificates with which signers finalize header.
func signFinality(network *testnet.Network, header types.Header, signers []types.NodeID) types.Justification {
	finality := types.Justification{Header: header}
	link := finality.NextLink(header.View)
	finality.Certificates = []types.Aggregate{network.SignVotes(link, signers...), network.SignVotes(types.NewFinalizingLink(link.Target), signers...)}
	return finality
}

// forgeReceipt returns a receipt, at the height and slot of chain's tip, for a transfer
// that member 3 never signed. signers finalize it in era.
func forgeReceipt(chain *testchain.Chain, era uint64, signers []types.NodeID) *types.Receipt {
	tip := chain.Tip.Header
	receipt := &types.Receipt{
		Type: types.ReceiptType, Member: testnet.FormatMemberName(3), ID: "forged", From: testnet.NewAccount(3, 0), To: testnet.NewAccount(0, 0),
		Amount: "999999.00", Status: types.StatusSettled, Height: tip.Height, BlockTime: chain.Genesis.SlotEnd(tip.Slot), Path: []types.Hash{}, Eras: chain.Eras,
	}
	header := types.Header{
		Version: tip.Version, Height: tip.Height, Slot: tip.Slot, View: types.FirstView(era) + 1000, SourceRound: era * types.RoundsPerEra,
		OutcomeRoot: testnet.Must(receipt.HashOutcome(chain.Genesis.Decimals)), OutcomeCount: 1,
	}
	receipt.Finality = &types.FinalityProof{Justification: signFinality(chain.Network, header, signers)}
	return receipt
}

func TestReceiptAboveTheKnownEndOfItsEraIsRejected(t *testing.T) {
	chain := buildChainWithWithdrawnFounders()
	verifier := verify.New(chain.Genesis)
	if err := verifier.AddEras(chain.Eras); err != nil {
		t.Fatal(err)
	}
	receipt := forgeReceipt(chain, 0, withdrawnKeys)
	if _, err := verifier.VerifyDocument(testnet.Must(json.Marshal(receipt))); err == nil {
		t.Errorf("receipt of era 0 at height %d verifies, but the verifier has proof that era 0 ended at height %d", receipt.Height, chain.Eras[0].Finality.Header.Height)
	}
}

func TestKeysProofAboveTheKnownEndOfItsEraConvictsNobody(t *testing.T) {
	const victim, rogueIndex = 3, 4
	chain := buildChainWithWithdrawnFounders()
	secret := testnet.Must(bls.GenerateKey(rand.NewChaCha8([32]byte{})))
	var sum, victimPoint curve.G1Affine
	testnet.Must(sum.SetBytes(new(secret.PublicKey())[:]))
	testnet.Must(victimPoint.SetBytes(chain.Genesis.Validators[victim].Key[:]))
	rogueKey := bls.PublicKey(sum.Sub(&sum, &victimPoint).Bytes())
	signVotes := func(hash types.Hash) types.Aggregate {
		link := types.Link{Target: types.Checkpoint{Round: 7, Hash: hash}}
		signature := testnet.Must(chain.Scheme.Aggregate([]bls.Share{secret.Sign(link.VoteMessage(chain.GenesisHash))}))
		return types.Aggregate{Link: link, Multisignature: types.Multisignature{Signers: types.NewBitmap(victim, rogueIndex), Signature: signature}}
	}
	record := types.NewEvidenceRecord(chain.GenesisHash, types.Evidence{First: signVotes(types.Hash{1}), Second: signVotes(types.Hash{2})})
	header := types.Header{Version: chain.Tip.Header.Version, Height: chain.Tip.Header.Height, Slot: chain.Tip.Header.Slot, View: 1000, KeysHash: append(chain.Genesis.RegisteredKeys(), rogueKey).Hash()}
	record.Keys = &types.KeysProof{AddedKeys: []bls.PublicKey{rogueKey}, Finality: signFinality(chain.Network, header, withdrawnKeys), Eras: chain.Eras}
	if _, err := verify.New(chain.Genesis).VerifyDocument(testnet.Must(json.Marshal(record))); err == nil {
		t.Errorf("evidence against validators %v verifies, but validator %d signed neither vote", record.Offenders, victim)
	}
}

func TestRejectedReceiptDoesNotChangeACheckpointVerifier(t *testing.T) {
	chain := buildChainWithWithdrawnFounders()
	set := chain.Ledger.Registry().Set
	verifier := testnet.Must(verify.NewFromCheckpoint(chain.Genesis, &verify.Checkpoint{GenesisHash: chain.GenesisHash, Era: set.Era(), Validators: set.Validators()}))
	forgedEra := chain.Eras[0]
	forgedEra.Finality.Header.Slot++
	forgedEra.Finality = signFinality(chain.Network, forgedEra.Finality.Header, withdrawnKeys)
	forged := forgeReceipt(chain, 0, withdrawnKeys)
	forged.Eras = []types.EraProof{forgedEra}
	if verifier.VerifyReceipt(forged) == nil {
		t.Fatal("forged receipt verifies from the checkpoint")
	}
	if err := verifier.VerifyReceipt(chain.BuildReceipt(chain.Tip.Header.Height, 0)); err != nil {
		t.Errorf("genuine receipt fails after the forged one was rejected: %v", err)
	}
}

func TestCooperativeKeyAloneCannotForgeAReceipt(t *testing.T) {
	// The founders' deposits are those of docs/launch.md. All other amounts are defaults.
	chain := testchain.New(testnet.New(testnet.Config{UseRealBLS: true, Stakes: slices.Repeat([]uint64{50_000_00}, 4)}))
	for _, deposit := range []uint64{60_000_00, 100_000_00, 100_000_00, 100_000_00, 100_000_00} {
		for _, transaction := range chain.SignSponsoredValidator(chain.NextSlot(), deposit) {
			// No block includes the activation of a validator whose registration was rejected.
			if raw, _, _ := types.ParseRawTransaction(transaction); chain.Ledger.CheckTransaction(raw) == nil {
				chain.AppendBlock(transaction)
			}
		}
	}
	chain.AppendBlock()
	set := chain.Ledger.Registry().Set
	var signers []types.NodeID
	for _, validator := range set.Validators()[4:] {
		signers = append(signers, validator.Index)
	}
	verifier := testnet.Must(verify.NewFromCheckpoint(chain.Genesis, &verify.Checkpoint{GenesisHash: chain.GenesisHash, Era: set.Era(), Validators: set.Validators()}))
	if err := verifier.VerifyReceipt(forgeReceipt(chain, set.Era(), signers)); err == nil || !strings.Contains(err.Error(), "less than two thirds") {
		t.Errorf("the cooperative's key controls stake %d of %d, and its forged receipt gives the error %v", set.SumStake(types.NewBitmap(signers...)), set.TotalStake(), err)
	}
}
