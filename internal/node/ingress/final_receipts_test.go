package ingress_test

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestFinalReceiptOfAPaymentWhoseFirstBlockIsMissing(t *testing.T) {
	peer := (&fixture{Network: apitest.NewNetwork(t, testnet.Config{}), t: t}).addNode(apitest.Options{})
	f := peer.addNode(apitest.Options{WrapHistory: wrapIncomplete, CallPeer: peer.serveLookup})
	payee, open := testnet.FormatMemberName(1), f.NewOpenPayment(types.ItemHold, "open", 1, 9999)
	f.FinalizeItems(f.NewOpenPayment(types.ItemHold, "early", 1, 9999, "early-alias"), f.NewOpenPayment(types.ItemHold, "late", 1, 9999), open)
	f.FinalizeItems(types.NewAccept(payee, payer, "early", 1))
	f.FinalizeItems(types.NewAccept(payee, payer, "late", 1))
	f.exceedIDRetention()
	for id, expected := range map[string]types.Status{"early": "settled", "early-alias": "settled", "late": "settled", "open": "reserved"} {
		f.assertStatus(id, time.Time{}, expected)
	}
	open.Deadline++
	f.assertSubmit("reserved", f.SignWithLifetime(time.Minute, open))
}
