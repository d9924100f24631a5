package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/submit"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func (f *reportingFixture) writeKey(key *types.PrivateKey) (path string) {
	path = filepath.Join(f.TempDir(), "member.key")
	return testnet.Must(path, home.WriteSigningKey(path, key, ""))
}

func (f *reportingFixture) writeFile(content []byte) (path string) {
	path = filepath.Join(f.TempDir(), "input")
	return testnet.Must(path, os.WriteFile(path, content, 0o600))
}

func TestRefusalOfASignedTransferIsNotFinal(t *testing.T) {
	f := newReportingFixture(t)
	f.advancePastLocalClock()
	refusingNode := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/transactions" {
			f.node.Server.ServeHTTP(w, r)
			return
		}
		refusal := client.Result{Error: client.NewProblem(client.CodeUnknownAccount, "no such account")}
		testnet.Must(0, json.NewEncoder(w).Encode(client.SubmitResponse{Results: []client.Result{refusal}}))
	}))
	defer refusingNode.Close()
	f.node.URL = refusingNode.URL
	transfer := "transfer --amount 1 --key " + f.writeKey(f.network.MemberKeys[0])
	f.requireOutput(app.ExitUnknownOutcome, transfer+" --to member-1", "Repeat the command with --id")
	f.requireOutput(app.ExitUnknownOutcome, transfer+" --to member-1 --json", `"status": "unknown"`)
	f.requireOutput(app.ExitFailure, transfer+" --to member-1/4 --json", `"status": "refused"`)
	f.requireOutput(app.ExitUnknownOutcome, "validator withdraw 0 --amount 1 --key "+f.writeKey(f.network.MemberKeys[0]), "Repeat the command with --id")
	payments := f.writeFile([]byte("id,to,amount\nrent,member-1,1.00\n"))
	f.requireOutput(app.ExitUnknownOutcome, "pay "+payments+" --json --key "+f.writeKey(f.network.MemberKeys[0]), `"unknown_count": 1`)
	for accountNumber, expectedCode := range map[uint32]int{0: app.ExitUnknownOutcome, 4: app.ExitFailure} {
		payment := apitest.NewTransfer("offline", 1)
		payment.To.Number = accountNumber
		document := testnet.Must(submit.NewTransactionDocument(f.network.Genesis, f.network.SignWithLifetime(time.Minute, payment)))
		f.requireOutput(expectedCode, "submit "+f.writeFile(testnet.Must(json.Marshal(document))), "unknown_account")
	}
}

func TestDryRunAppliesTheLimitsOfItsKey(t *testing.T) {
	var key *types.PrivateKey
	f := newFixtureWithGenesis(t, func(genesis *types.Genesis) {
		key = testnet.Must(types.GenerateKey())
		genesis.Members[0].PaymentKeys = []types.PublicKey{key.PublicKey()}
		genesis.Members[0].KeyLimits = []types.KeyLimit{{Key: key.PublicKey(), Accounts: []types.AccountRange{{Last: 1}}, MaxPerTransfer: 5_00, MaxPerDay: 10_00}}
	})
	f.network.FinalizeBlock(f.network.SignTransaction(key, types.Transaction{
		Member: "member-0", Expiry: f.network.Now().Add(time.Minute), Transfers: []types.Transfer{apitest.NewTransfer("earlier", 3_00)},
	}))
	formatCommand := func(key *types.PrivateKey, rows string) string {
		return "pay --dry-run --key " + f.writeKey(key) + " " + f.writeFile([]byte("id,from,to,amount\n"+rows))
	}
	const overDailyLimit = "a,member-0,member-1,5.00\nb,member-0/1,member-1,2.01\n"
	for rows, expectedText := range map[string]string{
		"a,member-0,member-1,5.01\n": "key_limit_exceeded", "a,member-0/2,member-1,1.00\n": "key_limit_exceeded", overDailyLimit: "7.00 left",
	} {
		f.requireOutput(app.ExitFailure, formatCommand(key, rows), expectedText)
		f.requireOutput(app.ExitSuccess, formatCommand(f.network.MemberKeys[0], rows), "rows are valid")
	}
	f.requireOutput(app.ExitSuccess, formatCommand(key, "a,member-0,member-1,5.00\nb,member-0/1,member-1,2.00\n"), "rows are valid")
	f.network.FinalizeBlockAfter(26*time.Hour, nil)
	f.requireOutput(app.ExitSuccess, formatCommand(key, overDailyLimit), "rows are valid")
}

const paymentMessage = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn>
	<GrpHdr><MsgId>payroll</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr>
	<PmtInf><PmtInfId>1</PmtInfId><PmtMtd>TRF</PmtMtd><ReqdExctnDt><Dt>2020-01-01</Dt></ReqdExctnDt>
	<DbtrAcct><Id><Othr><Id>member-0/0</Id></Othr></Id></DbtrAcct>
	<CdtTrfTxInf><PmtId><EndToEndId>rent</EndToEndId></PmtId><Amt><InstdAmt Ccy="EUR">5</InstdAmt></Amt>
	<CdtrAcct><Id><Othr><Id>member-1/0</Id></Othr></Id></CdtrAcct></CdtTrfTxInf></PmtInf></CstmrCdtTrfInitn></Document>`

func TestOnlyAMessageThatNoRunCanPayIsRejected(t *testing.T) {
	f := newFixtureWithGenesis(t, func(genesis *types.Genesis) { genesis.Currency = "EUR" })
	// This node has no block, like one that lags or that conceals an outcome.
	lagging := apitest.NewNetwork(t, testnet.Config{UseRealBLS: true, Stakes: []uint64{1000_00, 1000_00}, Edit: func(genesis *types.Genesis) {
		*genesis = *f.network.Genesis
	}}).AddNode(apitest.Options{})
	f.network.FinalizeBlock(f.network.SignWithLifetime(time.Minute, apitest.NewTransfer("rent", 5_00)))
	payerKey, otherKey := " --key "+f.writeKey(f.network.MemberKeys[0]), " --key "+f.writeKey(f.network.MemberKeys[1])
	for name, test := range map[string]struct {
		node                           *apitest.Node
		message, flags, expectedStatus string
	}{
		"other member's key":   {f.node, paymentMessage, otherKey, "PDNG"},
		"lagging node":         {lagging, paymentMessage, payerKey + " --control-total 6", "PDNG"},
		"wrong payment count":  {lagging, strings.Replace(paymentMessage, "Txs>1", "Txs>2", 1), payerKey, "RJCT"},
		"other currency":       {lagging, strings.Replace(paymentMessage, "EUR", "JPY", 1), payerKey, "RJCT"},
		"too many decimals":    {lagging, strings.Replace(paymentMessage, ">5<", ">5.001<", 1), payerKey, "RJCT"},
		"zero amount":          {lagging, strings.Replace(paymentMessage, ">5<", ">0<", 1), payerKey, "RJCT"},
		"no reference":         {lagging, strings.Replace(paymentMessage, "rent", "NOTPROVIDED", 1), payerKey, "RJCT"},
		"no creditor":          {lagging, strings.Replace(paymentMessage, "member-1/0", "", 1), payerKey, "RJCT"},
		"other payment method": {lagging, strings.Replace(paymentMessage, "TRF", "CHK", 1), payerKey, "RJCT"},
	} {
		f.node = test.node
		path := f.writeFile([]byte(test.message))
		f.runCommand(app.ExitFailure, "pay "+path+test.flags)
		if report := string(testnet.Must(os.ReadFile(path + ".results.xml"))); !strings.Contains(report, "<GrpSts>"+test.expectedStatus) {
			t.Errorf("%s: expected the status %s in %s", name, test.expectedStatus, report)
		}
	}
}

func TestConcurrentIDConflictDoesNotAdviseANewID(t *testing.T) {
	f := newReportingFixture(t)
	f.network.StartFinalizing()
	// Another run settles the ID after this run's lookup, and before its submission.
	settleOtherRun := sync.OnceFunc(func() {
		f.network.FinalizeBlock(f.network.SignWithLifetime(time.Minute, apitest.NewTransfer("rent", 5_00)))
	})
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isPaymentSubmission(r) {
			settleOtherRun()
		}
		f.node.Server.ServeHTTP(w, r)
	}))
	defer proxy.Close()
	f.node.URL = proxy.URL
	payments := f.writeFile([]byte("id,to,amount,memo\nrent,member-1,5.00,January\n"))
	f.requireOutput(app.ExitFailure, "pay "+payments+" --key "+f.writeKey(f.network.MemberKeys[0]), "another run may have paid")
}
