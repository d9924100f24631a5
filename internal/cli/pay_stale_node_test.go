package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"marlowe.example/marrow/client/details"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/submit"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// replacePayeeKey changes the owner key of member 1, in a block that is later than the clock.
func (f *reportingFixture) replacePayeeKey() {
	f.network.FinalizeBlock(f.network.SignTransaction(f.network.MemberKeys[1], types.Transaction{
		Member: "member-1", Expiry: f.network.Now().Add(time.Minute),
		Operation: &types.Operation{ID: "change", Kind: types.OperationChangeKeys, OwnerKey: f.network.DeriveKey("next", 0).PublicKey()},
	}))
	f.network.FinalizeBlockAfter(time.Hour, nil)
}

func TestPendingIDDoesNotSkipTheCheckOfReaders(t *testing.T) {
	f := newReportingFixture(t)
	f.replacePayeeKey()
	transfer := apitest.NewTransfer("wire", 5_00)
	testnet.Must(f.node.Client.Submit(t.Context(), f.network.SignWithLifetime(time.Minute, transfer)))
	replacedReaders := []types.PublicKey{f.network.MemberKeys[1].PublicKey(), f.network.MemberKeys[0].PublicKey()}
	testnet.Must(details.NewEncrypter(replacedReaders)).EncryptDetails(&transfer, []byte("\x07Confidential\x00"))
	document := testnet.Must(submit.NewTransactionDocument(f.network.Genesis, f.network.SignWithLifetime(2*time.Minute, transfer)))
	f.interceptRequests(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.URL.Path == "/v1/transactions" {
			t.Error("the command has sent details for the replaced key")
			f.network.FinalizeBlock()
		}
		node.ServeHTTP(w, r)
	})
	f.requireOutput(app.ExitUnknownOutcome, "submit "+f.writeFile(testnet.Must(json.Marshal(document))), "not encrypted to the current keys")
}

func TestNodeCannotPresentAReplacedKey(t *testing.T) {
	t.Parallel()
	f := newFixtureStartingAt(t, time.Now().Add(-time.Minute))
	f.network.FinalizeBlock()
	oldProof := httptest.NewRecorder()
	f.node.Server.ServeHTTP(oldProof, httptest.NewRequest(http.MethodGet, f.node.URL+"/v1/registry", nil))
	f.replacePayeeKey()
	var replayCount atomic.Int32
	f.interceptRequests(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.URL.Path == "/v1/registry" && replayCount.Add(1) == 1 {
			testnet.Must(w.Write(oldProof.Body.Bytes()))
		} else {
			node.ServeHTTP(w, r)
		}
	})
	f.requireOutput(app.ExitSuccess, "member readers", f.network.DeriveKey("next", 0).PublicKey().String())
}

func TestLaggingNodeHidesNoConflictOfAFile(t *testing.T) {
	f := newReportingFixture(t)
	f.network.FinalizeBlock(f.network.SignWithLifetime(time.Minute, apitest.NewTransfer("row-1", 5_00)))
	f.network.FinalizeBlockAfter(time.Hour, nil)
	f.network.StartFinalizing()
	f.serveOutdatedState()
	f.requireOutput(app.ExitFailure, "pay "+f.writeFile(formatRows("row-1,7", "row-2,5"))+f.formatKeyFlag(0), "this run sent nothing")
	f.requirePaidAmount(5_00)
}

func TestLaggingNodeHidesNoRowOfAPacs008(t *testing.T) {
	for name, send := range fileSenders {
		t.Run(name, func(t *testing.T) {
			f := newFixtureStartingAt(t, testDate.Add(-time.Hour))
			f.network.FinalizeBlock(f.network.SignWithLifetime(time.Minute, apitest.NewTransfer("INV-42", 900_00)))
			f.network.FinalizeBlockAfter(2*time.Hour, nil)
			f.network.StartFinalizing()
			flags := f.formatOwnerFlags()
			f.serveOutdatedState()
			err := send(f, f.writeFile(testPayment{endToEndID: "INV-42", uetrNumber: 1}.formatPacs008())+flags)
			if !strings.Contains(fmt.Sprint(err), `"INV-42"`) {
				t.Errorf("error is %v, expected a refusal that names the row", err)
			}
			f.requirePaidAmount(900_00)
		})
	}
}
