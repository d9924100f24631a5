package types_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/prover"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

var updateVectors = flag.Bool("update-vectors", false, "rewrite the test vectors in docs/test-vectors.md")

// buildVectorChain returns the blocks that docs/test-vectors.md describes.
func buildVectorChain() *testchain.Chain {
	// Version 6 has the layouts of version 5, so the published vectors stay as they are.
	fixLimits := func(genesis *types.Genesis) {
		genesis.Version, genesis.MaxBlockBytes, genesis.MaxBlockSignatures = 5, 48<<20, 200_000
	}
	chain := testchain.New(testnet.New(testnet.Config{Stakes: []uint64{1000_00, 3000_00}, UseRealBLS: true, Edit: fixLimits}))
	chain.AppendBlock(chain.SignOperation(0, 0, &types.Operation{ID: "deposit-1", Kind: types.OperationDeposit, FromNumber: 2, Amount: 400_00}))
	invoices := newSampleTransaction(chain.Network)
	invoices.Transfers[0].SecondaryIDs[0] = "order-7"
	chain.AppendBlock(chain.SignTransaction(chain.MemberKeys[0], invoices), chain.SignTransfer(1, 0, "refund-1", 1, 0))
	withdrawal := &types.Operation{ID: "withdrawal-1", Kind: types.OperationWithdraw, Node: 1, Amount: 100_00}
	chain.AppendBlock(chain.SignOperation(1, 0, withdrawal))
	chain.AppendBlock()
	chain.AppendBlock()
	return chain
}

// stepVectors are the proofs that a node with all blocks of the chain serves from era 0.
type stepVectors struct {
	receipt  *types.Receipt
	setSteps []types.ProofStep
}

func buildStepVectors(t *testing.T, chain *testchain.Chain) stepVectors {
	store := testnet.Must(blockstore.Open(vfs.NewMem(), "blocks", chain.Genesis))
	set := chain.Genesis.ValidatorSet()
	for _, finalized := range chain.Blocks {
		next := finalized.Result.Registry.Set
		err := store.AppendBlock(finalized.Block, nil)
		set = testnet.Must(next, cmp.Or(err, store.Finalize(&finalized.Proof.Justification, set.ListChanges(next))))
	}
	proofs := prover.New(prover.Config{
		Genesis: chain.Genesis, Scheme: chain.Scheme, Blocks: store, GetRegistry: chain.Ledger.Registry,
	})
	receipt := chain.BuildReceipt(2, 0)
	finality, steps, err := proofs.ProveBlock(0, receipt.Finality)
	receipt.Finality, receipt.Steps, receipt.Eras = finality, testnet.Must(steps, err), nil
	if _, err := verify.New(chain.Genesis).VerifyDocument(formatJSON(receipt)); err != nil {
		t.Fatal(err)
	}
	return stepVectors{receipt, testnet.Must(proofs.ProveSet(0, set.Era(), len(chain.Eras)))}
}

func formatJSON(value any) []byte { return testnet.Must(json.MarshalIndent(value, "", "  ")) }

func renderVectors(chain *testchain.Chain, receipt *types.Receipt, steps stepVectors) []byte {
	block, result := chain.Blocks[1].Block, chain.Blocks[1].Result
	raw, _, _ := types.ParseRawTransaction(block.Batches[0])
	link, genesisHeader := chain.Blocks[1].Proof.LastLink(), chain.Genesis.Header()
	legacy, secondary := newSampleTransaction(chain.Network), chain.BuildReceipt(2, 1)
	legacy.Transfers, legacy.UsesLegacyFormat, secondary.Finality, secondary.Eras = legacy.Transfers[:1], true, nil, nil
	output := fmt.Appendf(nil, "\n```json\n%s\n```\n\n## Bytes\n\n```text\n", formatJSON(chain.Genesis))
	for _, vector := range []struct {
		name  string
		value any
	}{
		{"genesis_hash", [32]byte(chain.GenesisHash)},
		{"genesis_with_readers_hash", [32]byte(hashWithReaders(*chain.Genesis))},
		{"era_0_set_hash", [32]byte(genesisHeader.NextSetHash)},
		{"keys_hash", [32]byte(genesisHeader.KeysHash)},
		{"block_0_header", codec.Encode(&genesisHeader)},
		{"block_0_hash", [32]byte(genesisHeader.Hash())},
		{"member_0_seed", chain.MemberKeys[0].Seed()},
		{"signing_prefix", types.BuildSigningPrefix(chain.GenesisHash)},
		{"deposit_transaction", chain.Blocks[0].Block.Batches[0]},
		{"invoice_transaction_body", raw.Body()},
		{"invoice_transaction_signature", raw.Signature()[:]},
		{"legacy_invoice_transaction", chain.SignTransaction(chain.MemberKeys[0], legacy)},
		{"refund_transaction", block.Batches[1]},
		{"invoice_1_id_digest", result.IDs[0]},
		{"invoice_1_leaf", result.Outcomes.Leaf(0)},
		{"order_7_leaf", result.Outcomes.Leaf(1)},
		{"invoice_2_leaf", result.Outcomes.Leaf(2)},
		{"refund_1_leaf", result.Outcomes.Leaf(3)},
		{"block_2_results", codec.Encode(&block.Results)},
		{"block_2_header", codec.Encode(&block.Header)},
		{"block_2_hash", [32]byte(block.Header.Hash())},
		{"era_1_set", codec.Encode(result.Registry.Set)},
		{"block_2_finalizing_vote_message", link.VoteMessage(chain.GenesisHash)},
		{"block_2_finalizing_approval_message", link.ApprovalMessage(chain.GenesisHash)},
		{"block_2_view_timeout_message", block.Header.View.TimeoutMessage(chain.GenesisHash)},
	} {
		output = fmt.Appendf(output, "%s = %x\n", vector.name, vector.value)
	}
	const section = "\n## %s\n\n```json\n%s\n```\n"
	output = fmt.Appendf(append(output, "```\n"...), section, "Receipt of `invoice-1`", formatJSON(receipt))
	output = fmt.Appendf(output, section, "Receipt of the secondary ID `order-7`, without its finality proof", formatJSON(secondary))
	output = fmt.Appendf(output, section, "The receipt of `invoice-1` with `steps` and `history_path`", formatJSON(steps.receipt))
	return fmt.Appendf(output, section, "Steps from era 0 to the set of era 2", formatJSON(steps.setSteps))
}

func TestDocumentedVectorsAreCurrent(t *testing.T) {
	const path, heading = "../docs/test-vectors.md", "## Genesis file\n"
	chain := buildVectorChain()
	receipt := chain.BuildReceipt(2, 0)
	set := testnet.Must(receipt.Eras[0].Verify(chain.Scheme, chain.GenesisHash, chain.Genesis.ValidatorSet()))
	if err := receipt.Finality.Verify(chain.Scheme, chain.GenesisHash, set); err != nil {
		t.Fatal(err)
	}
	specification, documented, _ := bytes.Cut(testnet.Must(os.ReadFile(path)), []byte(heading))
	if expected := renderVectors(chain, receipt, buildStepVectors(t, chain)); *updateVectors {
		if err := os.WriteFile(path, fmt.Appendf(nil, "%s%s%s", specification, heading, expected), 0o644); err != nil {
			t.Fatal(err)
		}
	} else if !bytes.Equal(documented, expected) {
		t.Fatalf("the vectors in %s differ from the code; after an intended change, run: go test ./types -run Vectors -update-vectors", path)
	}
}

// hashWithReaders gives member-0 the cooperative's key as its decryption key, and as the only holder of its owner key.
func hashWithReaders(genesis types.Genesis) types.Hash {
	genesis.SetDecryptionKey("member-0", genesis.CooperativeKey)
	genesis.SetOwnerHolders("member-0", []types.PublicKey{genesis.CooperativeKey})
	return genesis.Hash()
}
