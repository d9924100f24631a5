package cli

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/paycmd"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// newPayingFixture finalizes earlier, and returns the flags of "marrow pay".
func newPayingFixture(t *testing.T, earlier ...types.Transfer) (f *reportingFixture, flags string) {
	f = newFixtureWithGenesis(t, func(genesis *types.Genesis) {
		makeGenesisUnique(genesis)
		genesis.Currency = "EUR"
	})
	if len(earlier) > 0 {
		f.network.FinalizeBlock(f.network.SignWithLifetime(time.Minute, earlier...))
	}
	f.network.FinalizeBlockAfter(time.Hour, nil) // The proof of the keys needs a block that is later than the clock.
	f.network.StartFinalizing()
	return f, f.formatOwnerFlags()
}

// formatOwnerFlags returns the flags of "marrow pay" for member 0's owner key and the banks of the test messages.
func (f *reportingFixture) formatOwnerFlags() string {
	directory := f.writeFile([]byte("AAAADEFF,member-0\nBBBBDEFF,member-1\n"))
	return " --key " + f.writeKey(f.network.MemberKeys[0]) + " --directory " + directory
}

func (f *reportingFixture) requirePaidAmount(expected uint64) {
	f.Helper()
	if actual := f.network.GetPaidAmount(); actual != expected {
		f.Errorf("the paid amount is %d minor units, expected %d", actual, expected)
	}
}

func newFixtureStartingAt(t *testing.T, start time.Time) *reportingFixture {
	network := apitest.NewNetwork(t,
		testnet.Config{UseRealBLS: true, Stakes: []uint64{1000_00, 1000_00}, Edit: func(genesis *types.Genesis) {
			makeGenesisUnique(genesis)
			genesis.Currency, genesis.Time = "EUR", start.Truncate(time.Second).UTC()
		}})
	return &reportingFixture{t, network, network.AddNode(apitest.Options{})}
}

func formatRow(id, memo string) []byte {
	return []byte("id,to,amount,memo\n" + id + ",member-1,900.00," + memo + "\n")
}

// testDate is fixed once, so that no test depends on midnight.
var testDate = time.Now()

// testPayment is a payment from member 0 to member 1. Its empty fields are omitted or have defaults.
type testPayment struct {
	instructionID, endToEndID, transactionID string
	uetrNumber                               int
	// ageDays is the age of the requested date.
	ageDays int
	// amount is 900.00 by default. account is the content of CdtrAcct, and trailer follows that element.
	amount, account, trailer string
}

func formatUETR(number int) string { return fmt.Sprintf("00000000-0000-4000-8000-%012d", number) }

func (p testPayment) formatReferences() (references string) {
	if p.instructionID != "" {
		references = "<InstrId>" + p.instructionID + "</InstrId>"
	}
	references += "<EndToEndId>" + cmp.Or(p.endToEndID, "NOTPROVIDED") + "</EndToEndId>"
	if p.transactionID != "" {
		references += "<TxId>" + p.transactionID + "</TxId>"
	}
	if p.uetrNumber != 0 {
		references += "<UETR>" + formatUETR(p.uetrNumber) + "</UETR>"
	}
	return references
}

func (p testPayment) formatDate() string {
	return testDate.AddDate(0, 0, -p.ageDays).Format(time.DateOnly)
}

func (p testPayment) formatPacs008() []byte { return formatPacs008("message", p) }

func (p testPayment) formatPain001() []byte { return formatPain001("message", p) }

func formatPacs008(messageID string, payments ...testPayment) []byte {
	message := fmt.Appendf(nil, `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
	<GrpHdr><MsgId>%s</MsgId><NbOfTxs>%d</NbOfTxs></GrpHdr>`, messageID, len(payments))
	for _, p := range payments {
		message = fmt.Appendf(message, `<CdtTrfTxInf><PmtId>%s</PmtId>
		<IntrBkSttlmAmt Ccy="EUR">%s</IntrBkSttlmAmt><IntrBkSttlmDt>%s</IntrBkSttlmDt>
		<DbtrAgt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></DbtrAgt>
		<CdtrAgt><FinInstnId><BICFI>BBBBDEFF</BICFI></FinInstnId></CdtrAgt><CdtrAcct>%s</CdtrAcct>%s</CdtTrfTxInf>`,
			p.formatReferences(), cmp.Or(p.amount, "900.00"), p.formatDate(),
			cmp.Or(p.account, "<Id><IBAN>DE021</IBAN></Id>"), p.trailer)
	}
	return append(message, "</FIToFICstmrCdtTrf></Document>"...)
}

func formatPain001(messageID string, payments ...testPayment) []byte {
	message := fmt.Appendf(nil, `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn>
	<GrpHdr><MsgId>%s</MsgId><NbOfTxs>%d</NbOfTxs></GrpHdr>`, messageID, len(payments))
	for _, p := range payments {
		message = fmt.Appendf(message, `<PmtInf><PmtInfId>batch</PmtInfId><ReqdExctnDt><Dt>%s</Dt></ReqdExctnDt>
		<DbtrAcct><Id><Othr><Id>member-0/0</Id></Othr></Id></DbtrAcct><CdtTrfTxInf><PmtId>%s</PmtId>
		<Amt><InstdAmt Ccy="EUR">%s</InstdAmt></Amt><CdtrAcct>%s</CdtrAcct>%s</CdtTrfTxInf></PmtInf>`,
			p.formatDate(), p.formatReferences(), cmp.Or(p.amount, "900.00"),
			cmp.Or(p.account, "<Id><Othr><Id>member-1/0</Id></Othr></Id>"), p.trailer)
	}
	return append(message, "</CstmrCdtTrfInitn></Document>"...)
}

var statusPattern = regexp.MustCompile(`<TxSts>(\w+)</TxSts>(?:\s*<StsRsnInf>\s*<Rsn>\s*<Cd>(\w+))?`)

// parseStatuses returns the status of each payment in report, with the code of its reason after a slash.
func parseStatuses(report []byte) (statuses []string) {
	for _, match := range statusPattern.FindAllSubmatch(report, -1) {
		statuses = append(statuses, strings.TrimSuffix(string(match[1])+"/"+string(match[2]), "/"))
	}
	return statuses
}

// requireStatuses pays message, and returns its status report. Spaces separate the expected results of parseStatuses.
func (f *reportingFixture) requireStatuses(message []byte, flags, expected string) string {
	f.Helper()
	expectedCode, path := app.ExitFailure, f.writeFile(message)
	if strings.ReplaceAll(expected+" ", "ACSC ", "") == "" {
		expectedCode = app.ExitSuccess
	}
	f.runCommand(expectedCode, "pay "+path+flags)
	report := testnet.Must(os.ReadFile(path + ".results.xml"))
	if actual := strings.Join(parseStatuses(report), " "); actual != expected {
		f.Errorf("the statuses are %q, expected %q:\n%s", actual, expected, report)
	}
	return string(report)
}

// withCommonFlags returns the argument of runOffline for a command that contacts a node.
func withCommonFlags(newCommand func(*app.App) *cobra.Command) func(*app.App) *cobra.Command {
	return func(a *app.App) *cobra.Command {
		command := newCommand(a)
		a.AddCommonFlags(command.Flags())
		return command
	}
}

// runPay returns the error of "marrow pay" with arguments.
func (f *reportingFixture) runPay(arguments string) error {
	return runOffline(f.T, withCommonFlags(paycmd.NewPayCommand),
		arguments+" --node "+f.node.URL+" --genesis "+f.writeGenesisFile())
}

// sendMessage returns the error of "marrow pay", or of "marrow tx submit" if isOffline is set.
func (f *reportingFixture) sendMessage(message []byte, flags string, isOffline bool) error {
	path := f.writeFile(message)
	if !isOffline {
		return f.runPay(path + flags)
	}
	return f.submitFile(f.signFile(path, flags))
}

// signFile returns the path of the output of "marrow tx sign" for the payment file at path.
func (f *reportingFixture) signFile(path, flags string) string {
	return f.signTransaction("--file " + path + flags)
}

// signTransaction returns the path of the output of "marrow tx sign" with flags.
func (f *reportingFixture) signTransaction(flags string) string {
	var signed bytes.Buffer
	testnet.Must(0, runOffline(f.T, func(a *app.App) *cobra.Command {
		command := paycmd.NewSignCommand(a)
		a.Stdout = &signed
		a.AddCommonFlags(command.Flags())
		return command
	}, flags+" --block-time "+app.FormatTime(f.network.Now())+" --genesis "+f.writeGenesisFile()))
	return f.writeFile(signed.Bytes())
}

// submitFile returns the error of "marrow tx submit" with arguments.
func (f *reportingFixture) submitFile(arguments string) error {
	return runOffline(f.T, withCommonFlags(paycmd.NewSubmitCommand),
		arguments+" --node "+f.node.URL+" --genesis "+f.writeGenesisFile())
}

// peekBody returns the body of request without consuming it.
func peekBody(request *http.Request) []byte {
	body := testnet.Must(io.ReadAll(request.Body))
	request.Body = io.NopCloser(bytes.NewReader(body))
	return body
}

func isPaymentSubmission(request *http.Request) bool { return request.URL.Path == "/v1/transactions" }

// runBeforeRequest delays the first request that matches until run has returned. run gets a fixture with
// a direct connection.
func (f *reportingFixture) runBeforeRequest(matches func(*http.Request) bool, run func(other *reportingFixture)) {
	other := &reportingFixture{f.T, f.network, &apitest.Node{URL: f.node.URL}}
	var hasRun atomic.Bool
	f.interceptRequests(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if matches(r) && !hasRun.Swap(true) {
			run(other)
		}
		node.ServeHTTP(w, r)
	})
	f.Cleanup(func() { apitest.AssertEqual(f.T, "the match of a request", hasRun.Load(), true) })
}

// hideReceipts answers each later lookup of an ID that is used now as a node without its block does.
func (f *reportingFixture) hideReceipts(isInherited bool) {
	prunedHeight := f.network.FinalizeBlock().Block.Header.Height
	f.interceptRequests(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.URL.Path == "/v1/outcomes" {
			var response client.LookupResponse
			recorder := httptest.NewRecorder()
			f.node.Server.ServeHTTP(recorder,
				httptest.NewRequest(r.Method, "http://"+r.Host+r.URL.Path, bytes.NewReader(peekBody(r))))
			testnet.Must(0, json.NewDecoder(recorder.Body).Decode(&response))
			for _, lookup := range response.Lookups {
				if lookup.Receipt != nil && lookup.Receipt.Height <= prunedHeight {
					problem := client.NewProblem(client.CodePruned, "ID %q is used in a block that the node lacks",
						lookup.ID)
					problem.IsInherited = isInherited
					w.WriteHeader(problem.Status)
					_ = json.NewEncoder(w).Encode(problem) // The client may have canceled the request.
					return
				}
			}
		}
		node.ServeHTTP(w, r)
	})
}

// outlastIDWindow finalizes blocks until execution has forgotten the IDs that are used now.
func (f *reportingFixture) outlastIDWindow() {
	rules := types.MaxProtocolVersion().Rules()
	f.network.FinalizeBlockAfter(rules.IDRetention, nil)
	for range rules.MinIDRetentionBlocks + 1 {
		f.network.FinalizeBlock()
	}
}
