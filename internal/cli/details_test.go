package cli

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/client/details"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestNodeCannotSubstituteItsKeyForThatOfThePayee(t *testing.T) {
	f, flags := newPayingFixture(t)
	payeeKey, nodeKey := f.network.MemberKeys[1].PublicKey(), f.network.TransportKeys[0].PublicKey()
	byzantineNode := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/registry" {
			f.node.Server.ServeHTTP(w, r)
			return
		}
		var proof apitypes.RegistryProof
		recorder := httptest.NewRecorder()
		f.node.Server.ServeHTTP(recorder, r)
		testnet.Must(0, json.NewDecoder(recorder.Body).Decode(&proof))
		proof.Registry = bytes.ReplaceAll(proof.Registry, payeeKey[:], nodeKey[:])
		testnet.Must(0, json.NewEncoder(w).Encode(&proof))
	}))
	defer byzantineNode.Close()
	f.node.URL = byzantineNode.URL
	f.requireOutput(app.ExitUnknownOutcome, "pay "+f.writeFile(formatInterbankMessage(1))+flags, "do not match the state root")
	f.requirePaidAmount(0)
}

func TestMalformedDetailsDoNotFailAStatement(t *testing.T) {
	f := newReportingFixture(t)
	encrypter := testnet.Must(details.NewEncrypter([]types.PublicKey{f.network.MemberKeys[1].PublicKey()}))
	transfers := apitest.NewTransfers("payment-", 4)
	encrypter.EncryptDetails(&transfers[0], []byte("\x40Ann Birch\x00"))
	encrypter.EncryptDetails(&transfers[1], []byte("\x40unterminated"))
	transfers[2].Details, transfers[3].Details = transfers[0].Details, "\xff"
	f.network.FinalizeBlock(f.network.SignWithLifetime(time.Minute, transfers...))
	message := f.runCommand(app.ExitSuccess, camtCommand+"member-1/0 --key "+f.writeKey(f.network.MemberKeys[1]))
	for text, expectedCount := range map[string]int{"<Ntry>": 4, "Ann Birch": 1, "<AddtlTxInf>the details": 3} {
		if count := strings.Count(message, text); count != expectedCount {
			t.Errorf("%q occurs %d times, expected %d in %s", text, count, expectedCount, message)
		}
	}
}

func TestReceiptFindsAPaymentByEachReference(t *testing.T) {
	f, flags := newPayingFixture(t)
	f.requireStatuses(formatPacs008("message",
		testPayment{instructionID: "instruction", endToEndID: "RENT", transactionID: "tx-1", uetrNumber: 1},
		testPayment{endToEndID: "RENT", transactionID: "tx-2", uetrNumber: 2, amount: "1.00"},
		testPayment{endToEndID: "Ma\u0308rz", uetrNumber: 3},
		testPayment{uetrNumber: 4}), flags, "ACSC ACSC ACSC ACSC")
	keyFlag := " --key " + f.writeKey(f.network.MemberKeys[0])
	for reference, number := range map[string]int{"instruction": 1, "tx-1": 1, "tx-2": 2, "M\u00e4rz": 3} {
		f.requireOutput(app.ExitUnknownOutcome, "receipt member-0 "+reference, "search for it with --key")
		f.requireOutput(app.ExitSuccess, "receipt member-0 "+reference+keyFlag, formatUETR(number))
	}
	f.requireOutput(app.ExitUsage, "receipt member-0 RENT"+keyFlag, "2 payments have the reference")
	f.requireOutput(app.ExitUsage, "receipt member-0 tx-1 --day 2027-01-01", "--key, which is missing")
	for _, arguments := range []string{"member-0 NOTPROVIDED", "member-0 tx-1 --to 2001-01-01", "member-1 tx-1"} {
		f.requireOutput(app.ExitUnknownOutcome, "receipt "+arguments+keyFlag, "has no outcome yet")
	}
}
