package types_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

var updateVectors = flag.Bool("update-vectors", false, "rewrite the test vectors in docs/formats.md")

// buildVectorChain returns the two blocks that docs/formats.md describes.
func buildVectorChain() *testchain.Chain {
	fixLimits := func(genesis *types.Genesis) { genesis.MaxBlockBytes, genesis.MaxBlockSignatures = 48<<20, 200_000 }
	chain := testchain.New(testnet.New(testnet.Config{Stakes: []uint64{1000_00, 3000_00}, UseRealBLS: true, Edit: fixLimits}))
	chain.AppendBlock(chain.SignOperation(0, 0, &types.Operation{ID: "deposit-1", Kind: types.OperationDeposit, FromNumber: 2, Amount: 400_00}))
	chain.AppendBlock(chain.SignTransaction(chain.MemberKeys[0], newSampleTransaction(chain.Network)), chain.SignTransfer(1, 0, "refund-1", 1, 0))
	return chain
}

func renderVectors(chain *testchain.Chain, receipt *types.Receipt) []byte {
	block, result := chain.Blocks[1].Block, chain.Blocks[1].Result
	raw, _, _ := types.ParseRawTransaction(block.Batches[0])
	link, genesisHeader := chain.Tip.LastLink(), chain.Genesis.Header()
	output := fmt.Appendf(nil, "\n```json\n%s\n```\n\n### Bytes\n\n```text\n", testnet.Must(json.MarshalIndent(chain.Genesis, "", "  ")))
	for _, vector := range []struct {
		name  string
		value any
	}{
		{"genesis_hash", [32]byte(chain.GenesisHash)},
		{"era_0_set_hash", [32]byte(genesisHeader.NextSetHash)},
		{"keys_hash", [32]byte(genesisHeader.KeysHash)},
		{"block_0_hash", [32]byte(genesisHeader.Hash())},
		{"member_0_seed", chain.MemberKeys[0].Seed()},
		{"signing_prefix", types.BuildSigningPrefix(chain.GenesisHash)},
		{"deposit_transaction", chain.Blocks[0].Block.Batches[0]},
		{"invoice_transaction_body", raw.Body()},
		{"invoice_transaction_signature", raw.Signature()[:]},
		{"refund_transaction", block.Batches[1]},
		{"invoice_1_id_digest", result.IDs[0]},
		{"invoice_1_leaf", result.Outcomes.Leaf(0)},
		{"invoice_2_leaf", result.Outcomes.Leaf(1)},
		{"refund_1_leaf", result.Outcomes.Leaf(2)},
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
	return fmt.Appendf(output, "```\n\n### Receipt of `invoice-1`\n\n```json\n%s\n```\n", testnet.Must(json.MarshalIndent(receipt, "", "  ")))
}

func TestDocumentedVectorsAreCurrent(t *testing.T) {
	const path, heading = "../docs/formats.md", "### Genesis file\n"
	chain := buildVectorChain()
	receipt := chain.BuildReceipt(2, 0)
	set := testnet.Must(receipt.Eras[0].Verify(chain.Scheme, chain.GenesisHash, chain.Genesis.ValidatorSet()))
	if err := receipt.Finality.Verify(chain.Scheme, chain.GenesisHash, set); err != nil {
		t.Fatal(err)
	}
	specification, documented, _ := bytes.Cut(testnet.Must(os.ReadFile(path)), []byte(heading))
	if expected := renderVectors(chain, receipt); *updateVectors {
		if err := os.WriteFile(path, fmt.Appendf(nil, "%s%s%s", specification, heading, expected), 0o644); err != nil {
			t.Fatal(err)
		}
	} else if !bytes.Equal(documented, expected) {
		t.Fatalf("the vectors in %s differ from the code; after an intended change, run: go test ./types -run Vectors -update-vectors", path)
	}
}
