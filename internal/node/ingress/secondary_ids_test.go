package ingress_test

import (
	"encoding/json"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/node/ingress"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

func (f *fixture) signReferenced(id string, amount uint64, secondaryIDs ...string) []byte {
	return f.SignWithLifetime(time.Minute, apitest.NewTransfer(id, amount, secondaryIDs...))
}

func (f *fixture) assertPay(expected string, transfers ...types.Transfer) []client.Outcome {
	f.t.Helper()
	outcomes := testnet.Must(
		f.node.Client.Pay(apitest.NewContext(f.t, apitest.Timeout), f.MemberKeys[0], transfers, nil),
	)
	apitest.AssertResults(f.t, []client.Result{{Outcomes: outcomes}}, expected)
	return outcomes
}

func TestConcurrentTransfersWithOneSecondaryIDSettleOnce(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	first, second := f.signReferenced("a", 1, "uetr"), f.signReferenced("b", 1, "digest", "uetr")
	results := f.startWaiting(2, first, second)
	f.FinalizeBlock()
	apitest.AssertResults(t, <-results, "settled | duplicate_payment")
	repeated := f.assertSubmit("settled | duplicate_payment", first, second)[1].Outcomes[0]
	apitest.AssertEqual(
		t,
		"has a receipt, and is a duplicate",
		repeated.HasReceipt() && repeated.IsDuplicatePayment(),
		true,
	)
	f.assertStatus("uetr", time.Time{}, types.StatusSettled)
	f.assertStatus("digest", time.Time{}, types.StatusUnknown)
	apitest.AssertEqual(t, "pending count", f.node.Ingress.CountPending(), 0)
}

func TestForgottenSecondaryIDRefusesOnlyItsTransfer(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.FinalizeBlock(
		f.signReferenced("paid", 5, "uetr"),
		f.signReferenced("overdraft", 2*testnet.DefaultBalance, "unused"),
	)
	f.exceedIDRetention()
	duplicate := apitest.NewTransfer("again", 5, "new", "uetr")
	f.assertSubmit("unknown duplicate_payment", f.SignWithLifetime(time.Minute, apitest.NewTransfer("b", 1), duplicate))
	apitest.AssertEqual(t, "forwarded count", f.CountForwarded(), 0)
	f.StartFinalizing()
	outcomes := f.assertPay(
		"settled duplicate_payment id_conflict settled duplicate_payment",
		apitest.NewTransfer("b", 1),
		duplicate,
		apitest.NewTransfer(
			"uetr",
			5,
		),
		apitest.NewTransfer("reissued", 2, "unused"),
		apitest.NewTransfer("c", 1, "paid"),
	)
	apitest.AssertEqual(t, "IsDuplicatePayment", outcomes[1].IsDuplicatePayment(), true)
	apitest.AssertEqual(t, "paid amount", f.GetPaidAmount(), 8)
	f.assertStatus("again", time.Time{}, types.StatusUnknown)
}

func TestLookupOfASecondaryIDProvesItsTransferOffline(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.FinalizeBlock(
		f.signReferenced("rejected", 2*testnet.DefaultBalance, "uetr"),
		f.signReferenced("paid", 5, "digest", "uetr"),
	)
	// The first lookup reads a block in memory, and the second one from the store.
	for range 2 {
		receipt := testnet.Must(f.node.Client.GetOutcome(t.Context(), payer, "uetr")).Receipt
		document := testnet.Must(
			verify.NewWithScheme(f.Genesis, f.Scheme).VerifyDocument(testnet.Must(json.Marshal(receipt))),
		)
		apitest.AssertEqual(
			t,
			"transfer",
			testnet.Must(document.Receipt.ParseTransfer(f.Genesis.Decimals)),
			apitest.NewTransfer("paid", 5),
		)
		apitest.AssertEqual(
			t,
			"secondary ID and index",
			[]any{receipt.SecondaryID, receipt.Index},
			[]any{"uetr", uint32(4)},
		)
		f.exceedIDRetention()
	}
	counts := testnet.Must(f.node.Client.GetBlock(t.Context(), 1)).Counts
	apitest.AssertEqual(
		t,
		"counts of transfers, secondary IDs, settled and rejected transfers",
		[]int{
			counts.TransferCount,
			counts.SecondaryIDCount,
			counts.SettledCount,
			counts.RejectedCount,
		},
		[]int{2, 3, 1, 1},
	)
}

func TestUnusedSecondaryIDCanExpire(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	expiry := f.Now().Add(time.Minute)
	f.FinalizeBlock(f.signReferenced("rejected", 2*testnet.DefaultBalance, "uetr"))
	f.FinalizeBlockAfter(2*time.Minute, nil)
	f.assertStatus("uetr", expiry, types.StatusExpired)
}

func TestPrunedSecondaryIDRefusesOnlyItsTransfer(t *testing.T) {
	wrapPruned := func(complete ingress.History) ingress.History { return prunedHistory{History: complete} }
	f := newFixture(t, apitest.Options{WrapHistory: wrapPruned})
	f.FinalizeBlock(f.signReferenced("paid", 5, "uetr"))
	f.exceedIDRetention()
	f.StartFinalizing()
	f.assertPay("pruned settled", apitest.NewTransfer("again", 5, "uetr"), apitest.NewTransfer("b", 1))
	apitest.AssertEqual(t, "paid amount", f.GetPaidAmount(), 6)
}
