package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/proofcmd"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// unfundedAmount exceeds every opening balance.
const unfundedAmount = "1500000.00"

// openPaymentFixture has member 0 pay member 1.
type openPaymentFixture struct {
	*reportingFixture
	// payerFlag and payeeFlag name the keys, and payFlags are those of "marrow pay".
	payerFlag, payeeFlag, payFlags string
}

func newOpenPaymentFixture(t *testing.T) *openPaymentFixture {
	f, payFlags := newPayingFixture(t)
	return &openPaymentFixture{f, f.formatKeyFlag(0), f.formatKeyFlag(1), payFlags}
}

func (f *reportingFixture) formatKeyFlag(memberIndex int) string {
	return " --key " + f.writeKey(f.network.MemberKeys[memberIndex])
}

// openPayment requires that the transfer with id and flags stays open.
func (f *openPaymentFixture) openPayment(id, flags string) {
	f.Helper()
	f.runCommand(app.ExitOpenPayment, "transfer --to member-1 --id "+id+" "+flags+f.payerFlag)
}

// fundPayer gives account 0 of member 0 a second opening balance.
func (f *openPaymentFixture) fundPayer() {
	f.runCommand(app.ExitSuccess, "transfer --to member-0 --from member-1/1 --amount 1000000"+f.formatKeyFlag(1))
}

// requireStatus checks the status and the exit code that "receipt", and "verify" for its file, give to id.
func (f *openPaymentFixture) requireStatus(id string, expected types.Status, expectedCode int) {
	f.Helper()
	path := filepath.Join(f.TempDir(), "receipt.json")
	f.requireOutput(expectedCode, "receipt member-0 "+id+" --json --receipt "+path, fmt.Sprintf(`"status": %q`, expected))
	code := app.ExitSuccess
	if err := runOffline(f.T, withCommonFlags(proofcmd.NewVerifyCommand), path+" --genesis "+f.writeGenesisFile()); err != nil {
		if code = app.GetExitCode(err); !strings.Contains(err.Error(), "the receipt proves") {
			f.Errorf("the receipt of %q does not verify: %v", id, err)
		}
	}
	apitest.AssertEqual(f.T, "exit code of verify for "+id, code, expectedCode)
}

func (f *openPaymentFixture) listIDs(commandLine string) string {
	f.Helper()
	var list client.OpenPaymentList
	testnet.Must(0, json.Unmarshal([]byte(f.runCommand(app.ExitSuccess, commandLine+" --json")), &list))
	var ids []string
	for _, payment := range list.Payments {
		ids = append(ids, payment.ID)
	}
	return strings.Join(ids, " ")
}

func TestEachEndOfAHoldHasItsExitCodeAndReceipt(t *testing.T) {
	f := newOpenPaymentFixture(t)
	for _, id := range []string{"accepted", "rejected", "ignored"} {
		f.openPayment(id, "--amount 10 --hold 10m")
		f.requireStatus(id, types.StatusReserved, app.ExitOpenPayment)
	}
	f.openPayment("accepted", "--amount 10")
	for _, selector := range []string{"member-0/0", "member-0/*"} {
		f.requireOutput(app.ExitSuccess, "balance --json "+selector, `"reserved": "30.00"`)
	}
	f.requireOutput(app.ExitSuccess, "balance --json member-0/0", `"available": "999970.00"`)
	apitest.AssertEqual(t, "holds of the payee", f.listIDs("holds member-1/*"), "accepted rejected ignored")
	apitest.AssertEqual(t, "outgoing holds of the payee", f.listIDs("holds member-1/* --outgoing"), "")
	f.requireOutput(app.ExitFailure, "pay --dry-run "+f.writeFile([]byte("id,to,amount\nall,member-1,999971\n"))+f.payFlags, "has 999970.00")
	f.requireOutput(app.ExitOpenPayment, "return member-0 accepted"+f.payeeFlag, "is reserved")
	f.requirePaidAmount(0)

	for _, expectedText := range []string{`"first_height"`, `"repeated": true`} {
		f.requireOutput(app.ExitSuccess, "accept member-0 accepted --json"+f.payeeFlag, expectedText)
		f.requireOutput(app.ExitSuccess, "reject member-0 rejected --reason AC04 --json"+f.payeeFlag, expectedText)
	}
	f.network.FinalizeBlockAfter(10*time.Minute, nil)
	f.requireStatus("accepted", types.StatusSettled, app.ExitSuccess)
	f.requireStatus("rejected", types.StatusRejected, app.ExitFailure)
	f.requireStatus("ignored", types.StatusTimedOut, app.ExitFailure)
	f.requireOutput(app.ExitFailure, "transfer --to member-1 --id rejected --amount 10 --hold 1m"+f.payerFlag, "rejected_by_payee AC04")
	f.requireOutput(app.ExitFailure, "accept member-0 rejected"+f.payeeFlag, "the payment is rejected")
	f.requireOutput(app.ExitFailure, "accept member-0 ignored"+f.payeeFlag, "the payment is timed_out")
	f.requireOutput(app.ExitFailure, "reject member-0 accepted --reason AC04"+f.payeeFlag, "the payment is settled")
	f.requireOutput(app.ExitSuccess, "balance --json member-0/0", `"reserved": "0.00"`)
	f.runCommand(app.ExitSuccess, "return member-0 accepted --amount 4"+f.payeeFlag)
	f.requirePaidAmount(6_00)
}

func TestResolutionOfAnotherPaymentSendsNothing(t *testing.T) {
	f := newOpenPaymentFixture(t)
	f.openPayment("hold", "--amount 10 --hold 10m")
	f.openPayment("queued", "--queue 10m --amount "+unfundedAmount)
	f.interceptRequests(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		apitest.AssertEqual(t, "a request is a submission", isPaymentSubmission(r), false)
		node.ServeHTTP(w, r)
	})
	for commandLine, expectedText := range map[string]string{
		"accept member-0 hold" + f.payerFlag: "only the payee", "cancel hold" + f.payerFlag: "is not a queued",
		"accept member-0 queued" + f.payeeFlag: "is not a hold", "cancel member-0 queued" + f.payeeFlag: "only the payer",
	} {
		f.requireOutput(app.ExitFailure, commandLine, expectedText)
	}
	f.requireOutput(app.ExitUnknownOutcome, "accept member-0 absent"+f.payeeFlag, "is unknown")
	f.requireOutput(app.ExitUsage, "transfer --to member-1 --amount 1 --priority 1"+f.payerFlag, "needs --queue")
}

func TestAcceptReportsATimeoutThatPrecedesIt(t *testing.T) {
	f := newOpenPaymentFixture(t)
	f.openPayment("late", "--amount 10 --hold 20s")
	f.runBeforeRequest(isPaymentSubmission, func(*reportingFixture) { f.network.FinalizeBlockAfter(30*time.Second, nil) })
	f.requireOutput(app.ExitFailure, "accept member-0 late --json"+f.payeeFlag, `"status": "timed_out"`)
	f.requirePaidAmount(0)
}

func TestQueueSettlesByPriorityAndEndsByCancellationOrTimeout(t *testing.T) {
	f := newOpenPaymentFixture(t)
	f.requireOutput(app.ExitSuccess, "transfer --to member-1 --amount 1 --queue 10m"+f.payerFlag, "settled at height")
	for _, flags := range []string{"low --priority 0", "canceled --priority 9", "high --priority 5"} {
		f.openPayment(flags, "--queue 10m --amount "+unfundedAmount)
	}
	f.requireStatus("low", types.StatusQueued, app.ExitOpenPayment)
	apitest.AssertEqual(t, "the queue", f.listIDs("queue member-0/0"), "canceled high low")
	apitest.AssertEqual(t, "the start of the queue", f.listIDs("queue member-1/0 --incoming --limit 2"), "canceled high")
	f.requireOutput(app.ExitSuccess, "queue member-0/0 --csv", "member-0/0,member-1/0,"+unfundedAmount+",9,")
	f.runUntilTimeout(app.ExitOpenPayment, "receipt member-0 low --wait", "queued at height", 1)
	f.runCommand(app.ExitSuccess, "cancel canceled"+f.payerFlag)
	f.requireOutput(app.ExitSuccess, "cancel member-0 canceled --json"+f.payerFlag, `"repeated": true`)
	f.fundPayer()
	f.network.FinalizeBlockAfter(10*time.Minute, nil)
	f.requireStatus("high", types.StatusSettled, app.ExitSuccess)
	f.requireStatus("canceled", types.StatusCanceled, app.ExitFailure)
	f.requireStatus("low", types.StatusTimedOut, app.ExitFailure)
	f.requireOutput(app.ExitFailure, "cancel high"+f.payerFlag, "the payment is settled")
	f.requirePaidAmount(1_500_001_00)
}

func isWaitForFinalOutcomes(request *http.Request) bool {
	return request.URL.Path == "/v1/stream/final-outcomes"
}

func TestWaitEndsWithTheFinalOutcome(t *testing.T) {
	const transferFlags = " --to member-1 --id rent --queue 10m --amount " + unfundedAmount
	for name, formatCommand := range map[string]func(*openPaymentFixture) string{
		"transfer": func(f *openPaymentFixture) string { return "transfer" + transferFlags + f.payerFlag },
		"submit":   func(f *openPaymentFixture) string { return "submit " + f.signTransaction(transferFlags+f.payerFlag) },
		"pay": func(f *openPaymentFixture) string {
			return "pay --queue 10m " + f.writeFile([]byte("id,to,amount\nrent,member-1,"+unfundedAmount+"\n")) + f.payFlags
		},
		"receipt": func(f *openPaymentFixture) string {
			f.runCommand(app.ExitOpenPayment, "submit "+f.signTransaction(transferFlags+f.payerFlag))
			return "receipt member-0 rent"
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newOpenPaymentFixture(t)
			commandLine := formatCommand(f)
			f.runBeforeRequest(isWaitForFinalOutcomes, func(other *reportingFixture) { (&openPaymentFixture{reportingFixture: other}).fundPayer() })
			f.runCommand(app.ExitSuccess, commandLine+" --wait --timeout 2m")
			f.requirePaidAmount(1_500_000_00)
		})
	}
}

func TestGridlockInTheFirstBlockIsReportedAsSettled(t *testing.T) {
	f := newOpenPaymentFixture(t)
	f.openPayment("there", "--queue 10m --amount "+unfundedAmount)
	f.requireOutput(app.ExitSuccess, "transfer --to member-0 --id back --queue 10m --amount "+unfundedAmount+f.payeeFlag, "settled at height")
	for _, selector := range []string{"member-0/0", "member-0/*", "member-1/0"} {
		apitest.AssertEqual(t, "entries in CSV", strings.Count(f.runCommand(app.ExitSuccess, "statement --csv "+selector), unfundedAmount), 2)
		apitest.AssertEqual(t, "entries in camt.053", strings.Count(f.runCommand(app.ExitSuccess, "statement --format camt.053 "+selector), "<Ntry>"), 2)
	}
}

func TestRerunOfAQueuedFileReportsTheLatestStatuses(t *testing.T) {
	f := newOpenPaymentFixture(t)
	path := f.writeFile([]byte("id,to,amount\nfunded,member-1,1\nlarge,member-1," + unfundedAmount + "\ncanceled,member-1,2\nlast,member-1," + unfundedAmount + "\n"))
	requireRun := func(expectedCode int, flags, expectedStatuses string) {
		t.Helper()
		f.runCommand(expectedCode, "pay "+path+flags+f.payFlags)
		var statuses []string
		for _, line := range strings.Fields(string(testnet.Must(os.ReadFile(path + ".results.csv"))))[1:] {
			statuses = append(statuses, strings.Split(line, ",")[6])
		}
		apitest.AssertEqual(t, "statuses", strings.Join(statuses, " "), expectedStatuses)
	}
	f.runCommand(app.ExitSuccess, "pay --dry-run --queue 10m "+path+f.payFlags)
	requireRun(app.ExitOpenPayment, " --queue 10m", "settled queued queued queued")
	f.runCommand(app.ExitSuccess, "cancel canceled"+f.payerFlag)
	requireRun(app.ExitOpenPayment, "", "settled queued canceled queued")
	f.fundPayer()
	f.network.FinalizeBlockAfter(10*time.Minute, nil)
	requireRun(app.ExitFailure, " --queue 1h", "settled settled canceled timed_out")
	f.requirePaidAmount(1_500_001_00)
}

func TestQueuedFileKeepsItsOrderAcrossTransactions(t *testing.T) {
	f := newOpenPaymentFixture(t)
	const fundedCount, rowCount = 1000, 4000
	rows, queuedIDs := "id,to,amount\n", []string{}
	for index := range rowCount {
		if rows += fmt.Sprintf("row-%d,member-1,1000\n", index); index >= fundedCount {
			queuedIDs = append(queuedIDs, fmt.Sprint("row-", index))
		}
	}
	command := "pay --json " + f.writeFile([]byte(rows)) + f.payFlags
	f.requireOutput(app.ExitUsage, command+" --queue 3s", "takes over 4s")
	f.requireOutput(app.ExitOpenPayment, command+" --queue 10m", `"settled_count": 1000`)
	apitest.AssertEqual(t, "the queue has the order of the file", f.listIDs("queue member-0/0") == strings.Join(queuedIDs, " "), true)
}

func TestRowsBeyondTheLimitOfOpenPaymentsKeepTheirIDs(t *testing.T) {
	f := newOpenPaymentFixture(t)
	var rows strings.Builder
	rows.WriteString("id,to,amount\n")
	for index := range types.MaxProtocolVersion().Rules().MaxMemberOpenPayments + 1 {
		fmt.Fprintf(&rows, "row-%d,member-1,0.01\n", index)
	}
	f.requireOutput(app.ExitUnknownOutcome, "pay --hold 10m "+f.writeFile([]byte(rows.String()))+f.payFlags, "1 rows are not sent")
	f.requireOutput(app.ExitUnknownOutcome, "receipt member-0 row-65536", "has no outcome")
	// The limit's other payments are now those of another file.
	path := f.writeFile([]byte(strings.Join(strings.SplitAfterN(strings.ReplaceAll(rows.String(), "row-", "other-"), "\n", 2002)[:2001], "")))
	f.runCommand(app.ExitSuccess, "transfer --to member-1 --amount 999344.64"+f.payerFlag)
	f.runCommand(app.ExitSuccess, "reject member-0 row-0 --reason AC04"+f.payeeFlag)
	f.requireOutput(app.ExitFailure, "pay --dry-run --queue 10m "+path+f.payFlags, "1998 rows would not be sent")
	output := f.runCommand(app.ExitUnknownOutcome, "pay --json --queue 10m "+path+f.payFlags)
	for _, expected := range []string{`"rejected_count": 0`, `"queued_count": 1`, "1998 rows are not sent"} {
		apitest.AssertEqual(t, "presence of "+expected+" in "+output, strings.Contains(output, expected), true)
	}
	f.requireOutput(app.ExitUnknownOutcome, "pay --hold 10m "+f.writeFile(formatRow("small", ""))+f.payFlags, "1 rows are not sent")
}

func TestOrderOfAQueuedMessageCountsItsDetails(t *testing.T) {
	f := newOpenPaymentFixture(t)
	payments := make([]testPayment, 100)
	for index := range payments {
		text := strings.Repeat("<Ustrd>"+strings.Repeat("x", 140)+"</Ustrd>", 150)
		payments[index] = testPayment{endToEndID: fmt.Sprint("inv-", index), trailer: "<RmtInf>" + text + "</RmtInf>"}
	}
	for _, flag := range []string{"", " --dry-run"} {
		f.requireOutput(app.ExitUsage, "pay --queue 5s "+f.writeFile(formatPain001("large", payments...))+f.payFlags+flag, "takes over 6s")
	}
}

func TestRowsThatWouldArriveAfterTheirDeadlineKeepTheirIDs(t *testing.T) {
	f := newOpenPaymentFixture(t)
	rows := make([]string, types.MaxTransfersPerTransaction+1)
	for index := range rows {
		rows[index] = fmt.Sprint("row-", index, ",", unfundedAmount)
	}
	command := "pay --json " + f.writeFile(formatRows(rows...)) + f.payFlags
	f.runBeforeRequest(isPaymentSubmission, func(*reportingFixture) { f.network.FinalizeBlockAfter(10*time.Second, nil) })
	f.requireOutput(app.ExitUnknownOutcome, command+" --queue 10s", "1 rows are not sent")
	f.requireOutput(app.ExitOpenPayment, command+" --queue 1h", `"queued_count": 1,`)
}

func TestStaleBalanceDoesNotDecideTheOrderOfAQueue(t *testing.T) {
	rows := make([]string, 2*types.MaxTransfersPerTransaction+1)
	for index := range rows {
		rows[index] = fmt.Sprint("row-", index, ",1")
	}
	for topology, listURLs := range apitest.Topologies {
		t.Run(topology, func(t *testing.T) {
			n := apitest.NewLaggingNetwork(t)
			f := &reportingFixture{t, n.Network, &apitest.Node{URL: strings.Join(listURLs(n), ",")}}
			n.FinalizeCommonItems(apitest.NewTransfer("first", 1))
			n.StartLag(func() { n.FinalizeItems(apitest.NewTransfer("sweep", testnet.DefaultBalance-1)) })
			// Funded rows would take no time.
			f.requireOutput(app.ExitUsage, "pay --timeout 3m --queue 3s "+f.writeFile(formatRows(rows...))+f.formatKeyFlag(0), "takes over 4s")
		})
	}
}

func TestAcceptWithAKeyForOtherAccountsLeavesTheHoldOpen(t *testing.T) {
	f := newOpenPaymentFixture(t)
	key := testnet.Must(types.GenerateKey())
	f.runCommand(app.ExitSuccess, "member keys --from-accounts 1 --add-payment-key "+key.PublicKey().String()+f.payeeFlag)
	f.openPayment("order", "--amount 10 --hold 10m")
	f.requireOutput(app.ExitOpenPayment, "accept member-0 order --key "+f.writeKey(key), "is still reserved")
	f.runCommand(app.ExitOpenPayment, "accept member-0 --ids-file "+f.writeFile([]byte("order"))+" --key "+f.writeKey(key))
	f.runCommand(app.ExitSuccess, "accept member-0 order"+f.payeeFlag)
	f.requirePaidAmount(10_00)
}

func TestFileOfIDsEndsEachOpenPayment(t *testing.T) {
	f := newOpenPaymentFixture(t)
	for _, id := range []string{"first", "second", "rejected"} {
		f.openPayment(id, "--amount 10 --hold 10m")
	}
	f.openPayment("loan", "--queue 10m --amount "+unfundedAmount)
	f.runCommand(app.ExitSuccess, "reject member-0 rejected --reason AC04"+f.payeeFlag)
	for _, step := range []struct {
		ids          string
		expectedCode int
		expectedText string
		paidAmount   uint64
	}{
		{"first\nloan", app.ExitFailure, "is not a hold", 0},
		{"first\nsecond ", app.ExitUnknownOutcome, "1 of 2 payments are settled", 10_00},
		{"second ", app.ExitUnknownOutcome, "its spaces are part of the ID", 10_00},
		{"first\nsecond\nrejected", app.ExitFailure, "rejected_by_payee AC04", 20_00},
		{"\uFEFFfirst\r\n\r\nsecond\r\nfirst\r\n", app.ExitSuccess, "2 of 2 payments are settled", 20_00},
		{"", app.ExitSuccess, "0 of 0", 20_00},
	} {
		f.requireOutput(step.expectedCode, "accept member-0 --ids-file "+f.writeFile([]byte(step.ids))+f.payeeFlag, step.expectedText)
		f.requirePaidAmount(step.paidAmount)
	}
	idsFlag := " --ids-file " + f.writeFile([]byte("loan\n"))
	for _, commandLine := range []string{"accept first", "accept member-0 first" + idsFlag, "cancel"} {
		f.runCommand(app.ExitUsage, commandLine+f.payeeFlag)
	}
	f.requireOutput(app.ExitSuccess, "cancel --json"+idsFlag+f.payerFlag, `"ended_count": 1`)
}

func TestFalseBlockTimeDoesNotProlongAHold(t *testing.T) {
	f := newOpenPaymentFixture(t)
	falseTime := f.network.Now().Add(10 * time.Hour).UTC().Format(time.RFC3339)
	f.editResponses("/v1/status", func(body string) string {
		return regexp.MustCompile(`"block_time":"[^"]*"`).ReplaceAllString(body, `"block_time":"`+falseTime+`"`)
	})
	f.openPayment("order", "--amount 10 --hold 10m")
	receipt := testnet.Must(f.node.Client.GetOutcome(t.Context(), "member-0", "order")).Receipt
	if duration := receipt.Deadline.Time().Sub(receipt.BlockTime); duration < 9*time.Minute || duration > 10*time.Minute {
		t.Errorf("the hold lasts %v, expected just under 10m", duration)
	}
}

func TestHoldBeforeVersion5SendsNothing(t *testing.T) {
	f := newFixtureWithGenesis(t, func(genesis *types.Genesis) { genesis.Version = 4 })
	f.requireOutput(app.ExitUnknownOutcome, "transfer --to member-1 --amount 1 --id order --hold 1m"+f.formatKeyFlag(0), "need protocol version 5")
	apitest.AssertEqual(t, "count of transactions", f.network.CountForwarded(), 0)
}

func TestResolutionsAreSignedOffline(t *testing.T) {
	f := newOpenPaymentFixture(t)
	f.openPayment("order", "--amount 10 --hold 10m")
	f.openPayment("loan", "--queue 10m --amount "+unfundedAmount)
	submit := func(expectedCode int, commandLine, expectedText string) {
		t.Helper()
		signed := f.runCommand(app.ExitSuccess, commandLine+" --sign-only --block-time "+app.FormatTime(f.network.Now()))
		f.requireOutput(expectedCode, "submit "+f.writeFile([]byte(signed)), expectedText)
	}
	submit(app.ExitSuccess, "reject member-0 order --reason AC04"+f.payeeFlag, `reject AC04 by member-1 of the payment "order"`)
	submit(app.ExitFailure, "accept member-0 order"+f.payeeFlag, "unknown_payment")
	submit(app.ExitSuccess, "cancel loan"+f.payerFlag, "cancel by member-0")
	f.requireStatus("order", types.StatusRejected, app.ExitFailure)
	f.requireStatus("loan", types.StatusCanceled, app.ExitFailure)
}

func TestStatusReportOfOpenPayments(t *testing.T) {
	for name, format := range map[string]func(string, ...testPayment) []byte{"pacs.002": formatPacs008, "pain.002": formatPain001} {
		t.Run(name, func(t *testing.T) {
			f := newOpenPaymentFixture(t)
			requireReport := func(expectedCode int, message []byte, flags, expected string) {
				t.Helper()
				path := f.writeFile(message)
				f.runCommand(expectedCode, "pay "+path+flags+f.payFlags)
				actual := parseStatuses(testnet.Must(os.ReadFile(path + ".results.xml")))
				apitest.AssertEqual(t, "statuses", strings.Join(actual, " "), expected)
			}
			newPayments := func(firstNumber int, amount string) (payments []testPayment) {
				for number := firstNumber; number < firstNumber+3; number++ {
					payments = append(payments, testPayment{endToEndID: fmt.Sprint("E2E-", number), uetrNumber: number, amount: amount})
				}
				return payments
			}
			holds, queued := format("holds", newPayments(1, "")...), format("queued", newPayments(4, unfundedAmount)...)
			requireReport(app.ExitOpenPayment, holds, " --hold 10m", "ACSP ACSP ACSP")
			requireReport(app.ExitOpenPayment, queued, " --queue 10m", "PDNG PDNG PDNG")
			// In pain.001, the UETR is a secondary ID.
			f.requireStatus(formatUETR(1), types.StatusReserved, app.ExitOpenPayment)
			f.runCommand(app.ExitSuccess, "accept member-0 "+formatUETR(1)+f.payeeFlag)
			f.runCommand(app.ExitSuccess, "reject member-0 --reason AC04 "+formatUETR(2)+f.payeeFlag)
			f.runCommand(app.ExitSuccess, "cancel "+formatUETR(5)+f.payerFlag)
			f.fundPayer()
			f.network.FinalizeBlockAfter(10*time.Minute, nil)
			requireReport(app.ExitFailure, holds, " --hold 10m", "ACSC RJCT/AC04 RJCT/AB05")
			requireReport(app.ExitFailure, queued, " --queue 10m", "ACSC RJCT/DS02 RJCT/AB03")
			f.requireStatus(formatUETR(1), types.StatusSettled, app.ExitSuccess)
			f.requireStatus(formatUETR(3), types.StatusTimedOut, app.ExitFailure)
			f.requirePaidAmount(1_500_900_00)
		})
	}
}

func TestRowWithTheSecondaryIDOfAnEndedHoldIsAConflict(t *testing.T) {
	f := newOpenPaymentFixture(t)
	hold := apitest.NewTransfer("primary", 900_00, "secondary")
	hold.Kind, hold.Deadline = types.ItemHold, types.NewDeadline(f.network.Now().Add(time.Hour))
	f.network.FinalizeBlock(f.network.SignWithLifetime(time.Minute, hold))
	f.runBeforeRequest(isWaitForFinalOutcomes, func(other *reportingFixture) {
		other.runCommand(app.ExitSuccess, "accept member-0 secondary"+f.payeeFlag)
	})
	f.requireOutput(app.ExitSuccess, "receipt member-0 secondary --wait --timeout 2m", "settled at height")
	f.requireOutput(app.ExitFailure, "pay "+f.writeFile(formatRow("secondary", ""))+f.payFlags, "id_conflict")
	f.requireOutput(app.ExitFailure, "transfer --id secondary --to member-1 --amount 900"+f.payerFlag, "id_conflict")
}

func TestWatchShowsAHoldOnlyAsANotice(t *testing.T) {
	f := newOpenPaymentFixture(t)
	f.openPayment("order", "--amount 10 --hold 10m")
	f.runCommand(app.ExitSuccess, "accept member-0 order"+f.payeeFlag)
	const command = "watch member-1/*"
	for _, test := range []struct {
		flags, text   string
		expectedCount int
	}{{"", "(+10.00)", 1}, {"", "order", 2}, {" --json", `"order"`, 1}, {" --json --notices", `"status":"reserved"`, 1}} {
		output := f.runUntilTimeout(app.ExitSuccess, command+test.flags, test.text, test.expectedCount)
		apitest.AssertEqual(t, "count of "+test.text+" in "+output, strings.Count(output, test.text), test.expectedCount)
	}
}
