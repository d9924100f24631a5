package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/cli/nodecmd"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

// The home has block 2, but only lost validators and a client have received its finalizing certificate.
func TestExportListsACandidateAndRepaysItWithAReceipt(t *testing.T) {
	t.Chdir(t.TempDir())
	b := newHomeBuilder(testchain.New(testnet.New(testnet.Config{UseRealBLS: true})))
	b.StoreTransfer("first")
	b.writeHome("behind")
	block := b.AppendBlock(b.SignTransfer(0, 1, "last", 5, b.NextSlot())).Block
	testnet.Must(0, b.Store.AppendBlock(block, nil))
	b.writeHome("survivor")
	finality := &types.FinalityProof{Justification: b.Tip}
	receipt := types.NewReceipt(b.Genesis, &block.Header, &slices.Collect(block.Items())[0], nil)
	receipt.Finality = finality
	writeJSONFile("receipt.json", receipt)
	// A receipt that skips eras has the finalizing votes only in its last step.
	withStep := *receipt
	withStep.Finality = &types.FinalityProof{Justification: types.Justification{Header: block.Header}}
	writeJSONFile("without-votes.json", &withStep)
	withStep.Steps = []types.ProofStep{{Header: block.Header, Votes: finality.Certificates[1]}}
	writeJSONFile("step.json", &withStep)
	finality.Certificates = slices.Clone(finality.Certificates)
	finality.Certificates[1].Signature = finality.Certificates[0].Signature
	writeJSONFile("invalid.json", receipt)

	const flags = "--home behind --other-home survivor --height 1"
	requireErrorText(t, runExport(t, flags+" --receipt invalid.json"), "finality of the last block")
	requireErrorText(t, runExport(t, "--home behind --height 1 --receipt receipt.json"), "no given home has block 2")
	testnet.Must(0, runExport(t, flags+" --output listed"))
	apitest.AssertEqual(t, "unproven transfers", readListedTransfers("listed/unproven-transfers.csv"), [][2]string{{"member-0", "last"}})
	apitest.AssertEqual(t, "repayment count without the receipt", len(readRepayments("listed")), 0)
	requireErrorText(t, runExport(t, flags+" --receipt without-votes.json"), "no given home has block 2")
	for _, name := range []string{"receipt", "step"} {
		testnet.Must(0, runExport(t, flags+" --output "+name+" --receipt "+name+".json"))
		apitest.AssertEqual(t, "unproven count with the receipt", len(readListedTransfers(name+"/unproven-transfers.csv")), 0)
		apitest.AssertEqual(t, "repayments", readRepayments(name), []types.Transfer{newPayment("last", 0, 1, 5)})
	}
}

// The home with the lower tip has missed the certificate of block 1, but is the only one with block 2.
func TestExportListsACandidateOfAHomeWithALowerTip(t *testing.T) {
	t.Chdir(t.TempDir())
	network := testnet.New(testnet.Config{UseRealBLS: true})
	higher, lower := newHomeBuilder(testchain.New(network)), newHomeBuilder(testchain.New(network))
	higher.StoreTransfer("first")
	higher.writeHome("higher")
	testnet.Must(0, lower.Store.AppendBlock(testnet.Must(higher.Store.ReadBlock(1)), nil))
	block := higher.AppendBlock(higher.SignTransfer(0, 1, "last", 5, higher.NextSlot())).Block
	testnet.Must(0, lower.Store.AppendBlock(block, nil))
	lower.writeHome("lower")
	testnet.Must(0, runExport(t, "--home higher --other-home lower --height 1"))
	apitest.AssertEqual(t, "unproven transfers", readListedTransfers("successor/unproven-transfers.csv"), [][2]string{{"member-0", "last"}})

	receipt := types.NewReceipt(network.Genesis, &block.Header, &slices.Collect(block.Items())[0], nil)
	receipt.Finality = &types.FinalityProof{Justification: higher.Tip}
	writeJSONFile("receipt.json", receipt)
	testnet.Must(0, runExport(t, "--home higher --other-home lower --height 1 --receipt receipt.json --output proven"))
	apitest.AssertEqual(t, "repayments", readRepayments("proven"), []types.Transfer{newPayment("last", 0, 1, 5)})
}

// The checkpoint lists block 2, so the journal scan does not read its damaged record.
func TestExportRefusesADamagedCandidateWithoutAnIntactCopy(t *testing.T) {
	t.Chdir(t.TempDir())
	const transferID = "in-the-damaged-block"
	b := newHomeBuilder(testchain.New(testnet.New(testnet.Config{UseRealBLS: true})))
	b.StoreTransfer("first")
	testnet.Must(0, b.Store.AppendBlock(b.AppendBlock(b.SignTransfer(0, 1, transferID, 5, b.NextSlot())).Block, nil))
	b.writeHome("intact")
	b.writeHome("damaged")
	for _, path := range testnet.Must(filepath.Glob(filepath.Join(nodecmd.GetStoreDirectory("damaged"), "blocks", "*"))) {
		content := testnet.Must(os.ReadFile(path))
		if index := bytes.Index(content, []byte(transferID)); index >= 0 {
			content[index] ^= 1
			testnet.Must(0, os.WriteFile(path, content, 0o600))
		}
	}
	requireErrorText(t, runExport(t, "--home damaged --height 1"), "unfinalized block 2")
	testnet.Must(0, runExport(t, "--home damaged --other-home intact --height 1"))
	apitest.AssertEqual(t, "unproven transfers", readListedTransfers("successor/unproven-transfers.csv"), [][2]string{{"member-0", transferID}})
}
