package verify_test

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

// openPaymentVectors is testdata/open-payments.json. Transaction has the items of block 1.
type openPaymentVectors struct {
	Genesis     *types.Genesis   `json:"genesis"`
	Transaction []byte           `json:"transaction"`
	Expiry      time.Time        `json:"expiry"`
	Receipts    []*types.Receipt `json:"receipts"`
}

// buildOpenPaymentVectors opens four payments in block 1, and ends them in block 2.
func buildOpenPaymentVectors() *openPaymentVectors {
	chain := testchain.New(testnet.New(testnet.Config{Stakes: []uint64{1000}, MemberCount: 2, UseRealBLS: true}))
	payer, payee, reason := testnet.FormatMemberName(0), testnet.FormatMemberName(1), types.ReasonCode{'A', 'C', '0', '4'}
	newPayment := func(kind types.ItemKind, id string, amount, lastSlot uint64) types.Transfer {
		terms := types.Terms{Deadline: types.NewDeadline(chain.Genesis.SlotEnd(lastSlot).Add(250 * time.Millisecond))}
		return types.Transfer{ID: id, From: testnet.NewAccount(0, 0), To: testnet.NewAccount(1, 3), Amount: amount, Kind: kind, Terms: terms}
	}
	payments := []types.Transfer{
		newPayment(types.ItemHold, "accepted", 1250, 4), newPayment(types.ItemHold, "rejected", 100, 4),
		newPayment(types.ItemHold, "timed-out", 100, 1), newPayment(types.ItemQueued, "canceled", 2*testnet.DefaultBalance, 4),
	}
	payments[0].SecondaryIDs[0], payments[3].Priority = "alias", 7
	vectors := &openPaymentVectors{Genesis: chain.Genesis, Transaction: chain.SignTransfers(0, 1, payments...), Expiry: chain.ComputeExpiry(1)}
	first := chain.AppendBlock(vectors.Transaction)
	second := chain.AppendBlock(
		chain.SignTransfers(1, 2, types.NewAccept(payee, payer, "accepted", 1), types.NewReject(payee, payer, "rejected", reason, 1)),
		chain.SignTransfers(0, 2, types.NewCancel(payer, "canceled", 1), types.NewRecall(payments[0], reason, 1)))
	for _, block := range []*types.Block{first.Block, second.Block} {
		for index := range block.Results.Outcomes {
			vectors.Receipts = append(vectors.Receipts, chain.BuildReceipt(block.Header.Height, index))
		}
	}
	for offset, later := range second.Block.Results.Later {
		index := len(second.Block.Results.Outcomes) + offset
		final := vectors.Receipts[later.FirstIndex].BuildLaterReceipt(chain.Genesis, &second.Block.Header, index, &later, second.Result.Outcomes.Path(index))
		final.Finality, vectors.Receipts = second.Proof, append(vectors.Receipts, final)
	}
	return vectors
}

func TestOpenPaymentVectors(t *testing.T) {
	const fileName = "open-payments.json"
	if *updateVectors {
		writeVector(fileName, buildOpenPaymentVectors())
	}
	var vectors openPaymentVectors
	testnet.Must(0, json.Unmarshal(readVector(fileName), &vectors))
	var statuses []types.Status
	for _, receipt := range vectors.Receipts {
		document := testnet.Must(verify.New(vectors.Genesis).VerifyDocument(testnet.Must(json.Marshal(receipt))))
		if isPaid := receipt.ID == "accepted" && receipt.Height == 2; document.Receipt.IsPaid() != isPaid {
			t.Errorf("IsPaid of the %s receipt of %s is not %t", receipt.Status, receipt.ID, isPaid)
		}
		statuses = append(statuses, receipt.Status)
	}
	expected := []types.Status{"canceled", "queued", "rejected", "reserved", "settled", "timed_out"}
	if slices.Sort(statuses); !slices.Equal(slices.Compact(statuses), expected) {
		t.Errorf("the vectors have the statuses %v, expected %v", statuses, expected)
	}
}
