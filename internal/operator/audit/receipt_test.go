package audit_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/operator/audit"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/testing/agedchain"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

// drawForgery returns a receipt for a block with a random height, slot, era and turnover,
// which most of a random real set signs.
func drawForgery(b *agedchain.Builder, random *rand.Rand) *types.Receipt {
	tip, proofs := b.Tip.Header, b.NewProver()
	base := testnet.Must(b.Store.ReadHeader(random.Uint64N(tip.Height)))
	header := types.Header{Version: tip.Version, Height: 1 + random.Uint64N(tip.Height), AnchorHeight: base.AnchorHeight, OutcomeCount: 1}
	header.Slot, header.Turnover = header.Height+random.Uint64N(3), base.Turnover+random.Uint64N(types.FullTurnover/3)
	if header.View = types.FirstView(base.NextEra()+random.Uint64N(4)) + 1000; header.Era() > base.Era() {
		header.AnchorHeight = base.Height
	}
	var signers []types.NodeID
	for _, validator := range testnet.Must(proofs.ReadSet(base.NextEra())).Validators() {
		if random.IntN(8) > 0 {
			signers = append(signers, validator.Index)
		}
	}
	receipt := &types.Receipt{
		Type: types.ReceiptType, Member: testnet.FormatMemberName(0), ID: "forged", Key: b.MemberKeys[0].PublicKey(), Amount: "1.00",
		From: testnet.NewAccount(0, 0), To: testnet.NewAccount(1, 0), Status: types.StatusSettled, Height: header.Height, BlockTime: b.Genesis.SlotEnd(header.Slot),
	}
	header.OutcomeRoot = testnet.Must(receipt.HashOutcome(b.Genesis.Decimals))
	votes := b.SignVotes(types.NewFinalizingLink(types.Checkpoint{Round: header.View.Round(), Hash: header.Hash()}), signers...)
	receipt.Steps = append(testnet.Must(proofs.ProveSet(0, base.NextEra(), math.MaxInt)), types.ProofStep{Header: header, Votes: votes})
	receipt.Finality = &types.FinalityProof{Justification: types.Justification{Header: header}}
	return receipt
}

func TestEveryAcceptedForgeryConvictsAThirdOfTheStake(t *testing.T) {
	t.Parallel()
	const validatorCount = 12
	network, fs := testnet.New(testnet.Config{Stakes: slices.Repeat([]uint64{1000_00}, validatorCount)}), vfs.NewMem()
	b := agedchain.NewBuilder(network, testnet.Must(blockstore.Open(fs, "blocks", network.Genesis)))
	genuine := b.StoreTransfer("genuine")
	for founder := range validatorCount {
		b.RaiseStake(b.ReplaceValidator(types.NodeID(founder), founder, nil))
		b.StoreBlock()
	}
	testnet.Must(0, b.Store.Close())
	auditor, random, acceptedCount := audit.Auditor{FS: fs, Genesis: b.Genesis, Scheme: b.Scheme}, rand.New(rand.NewPCG(1, 0)), 0
	for range 600 {
		receipt := drawForgery(b, random)
		if verify.NewWithScheme(b.Genesis, b.Scheme).VerifyReceipt(receipt) != nil {
			continue
		}
		acceptedCount++
		// CompareReceipt verifies its report, which then names a third of the stake.
		report, err := auditor.CompareReceipt("blocks", 0, receipt)
		if report == nil {
			t.Fatalf("forged header %+v yields no report: %v", receipt.Finality.Header, err)
		}
		report.Branches[1].Certificates[0].Signature[0]++
		if verify.NewWithScheme(b.Genesis, b.Scheme).VerifyForkReport(report) == nil {
			t.Fatal("report verifies with a changed signature of its step")
		}
	}
	genuine.Finality, genuine.Steps, _ = b.NewProver().ProveBlock(0, genuine.Finality)
	if report, err := auditor.CompareReceipt("blocks", 0, genuine); report != nil || err != nil || acceptedCount < 100 {
		t.Errorf("genuine receipt yields report %v and error %v after %d accepted forgeries, expected none after at least 100", report, err, acceptedCount)
	}
}
