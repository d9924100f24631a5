package cli

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	payfile "marlowe.example/marrow/internal/payment/table"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

var changedFiles = map[string][2][]byte{
	"date":   {formatRow("2027-01", ""), formatRow("Jan-27", "")},
	"number": {formatRow("000123", ""), formatRow("123", "")},
	"UETR":   {testPayment{transactionID: "tx-1", uetrNumber: 1}.formatPacs008(), testPayment{transactionID: "tx-1", uetrNumber: 2}.formatPacs008()},
}

func TestChangedFileWaitsForTheRunThatIsInFlight(t *testing.T) {
	for name, files := range changedFiles {
		for command, isOffline := range map[string]bool{"pay": false, "tx submit": true} {
			t.Run(name+" after "+command, func(t *testing.T) {
				f, flags := newPayingFixture(t)
				flags += " --text-ids"
				var submissionCount atomic.Int32
				submitted, released, firstResult := make(chan struct{}), make(chan struct{}), make(chan error, 1)
				f.interceptRequests(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
					if isPaymentSubmission(r) && submissionCount.Add(1) == 1 {
						close(submitted)
						<-released
					}
					node.ServeHTTP(w, r)
				})
				go func() { firstResult <- f.sendMessage(files[0], flags, isOffline) }()
				select {
				case <-submitted:
				case err := <-firstResult:
					t.Fatalf("the first run has ended with %v, expected a submission", err)
				}
				err := f.runPay(f.writeFile(files[1]) + flags + " --timeout 2s")
				if getExitCode(err) != ExitUnknownOutcome || !strings.Contains(err.Error(), "another run has in flight") {
					t.Errorf("error is %v, expected a timeout for the in-flight list", err)
				}
				if err := f.runPay(f.writeFile(formatRow("1001", "")) + flags); err != nil {
					t.Errorf("an unrelated row fails with %v", err)
				}
				close(released)
				if err := <-firstResult; err != nil {
					t.Fatal(err)
				}
				f.requireRefusal(string(files[1]), flags)
				f.requirePaidAmount(2 * 900_00)
			})
		}
	}
}

func TestConcurrentRunsOfChangedFilesPayOnce(t *testing.T) {
	for name, files := range changedFiles {
		t.Run(name, func(t *testing.T) {
			f, flags := newPayingFixture(t)
			var runs sync.WaitGroup
			for index := range 4 {
				runs.Go(func() {
					if err := f.sendMessage(files[index%2], flags+" --text-ids", false); getExitCode(err) == ExitUnknownOutcome {
						t.Errorf("error is %v, expected a payment or a refusal", err)
					}
				})
			}
			runs.Wait()
			f.requirePaidAmount(900_00)
		})
	}
}

// abandonRun runs command while the node refuses payments, so that its in-flight list and its lease remain.
func (f *reportingFixture) abandonRun(command string) {
	var isAccepting atomic.Bool
	f.failRequests("/v1/transactions", func(r *http.Request) *client.Problem {
		if isAccepting.Load() || isLeaseSubmission(r) {
			return nil
		}
		return client.NewProblem(client.CodeUnauthorized, "the token has changed")
	})
	f.runCommand(ExitUnknownOutcome, command)
	isAccepting.Store(true)
}

func TestRunWithAnUnknownOutcomeBlocksAChangedFileUntilItsSignaturesExpire(t *testing.T) {
	f, flags := newPayingFixture(t)
	files, command := changedFiles["date"], "pay --text-ids"+flags+" "
	f.abandonRun(command + f.writeFile(files[0]))
	f.requireOutput(ExitUnknownOutcome, command+f.writeFile(files[1])+" --timeout 2s", "another run has in flight")
	f.network.FinalizeBlockAfter(leaseDuration, nil)
	expiredTime := time.Now().Add(-inFlightLifetime)
	for _, path := range testnet.Must(filepath.Glob(testnet.Must(locateInFlightPrefix(f.network.Genesis, "member-0")) + "*")) {
		testnet.Must(0, os.Chtimes(path, expiredTime, expiredTime))
	}
	f.runCommand(ExitSuccess, command+f.writeFile(files[1]))
	f.requirePaidAmount(900_00)
}

func TestMessageIsPaidIfItsSharedEndToEndIDSettlesDuringTheChecks(t *testing.T) {
	f, flags := newPayingFixture(t)
	first := testPayment{endToEndID: "RENT", transactionID: "tx-a"}.formatPacs008()
	second := testPayment{endToEndID: "RENT", transactionID: "tx-b", account: "<Id><IBAN>DE022</IBAN></Id>"}.formatPacs008()
	direct := &reportingFixture{t, f.network, &apitest.Node{URL: f.node.URL}}
	var hasLookedUp, hasSettled atomic.Bool
	f.interceptRequests(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.URL.Path == "/v1/outcomes" {
			hasLookedUp.Store(true)
		} else if hasLookedUp.Load() && !hasSettled.Swap(true) {
			testnet.Must(0, direct.sendMessage(second, flags, false))
		}
		node.ServeHTTP(w, r)
	})
	both := replacePayments(first, slices.Concat(paymentElementPattern.Find(first), paymentElementPattern.Find(second)), 2)
	f.runCommand(ExitSuccess, "pay "+f.writeFile(both)+flags)
	f.requirePaidAmount(2 * 900_00)
}

func TestNewExportWaitsForARunWithAnUnknownOutcome(t *testing.T) {
	for name, exports := range map[string][2]string{
		"added UETR": {formatNamedExport(testPayment{}), formatNamedExport(testPayment{uetrNumber: 1})},
		"change that only the details show": {
			formatNumberedExport(testPayment{uetrNumber: 1, ageDays: 1}),
			strings.ReplaceAll(formatNumberedExport(testPayment{transactionID: "tx-1"}), "AAAADEFF", "AAAADEFFXXX"),
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, flags := newPayingFixture(t)
			f.abandonRun("pay " + f.writeFile([]byte(exports[0])) + flags)
			f.requireOutput(ExitUnknownOutcome, "pay "+f.writeFile([]byte(exports[1]))+flags+" --timeout 2s", "another run has in flight")
			f.runCommand(ExitSuccess, "pay "+f.writeFile([]byte(exports[0]))+flags)
			f.runCommand(ExitFailure, "pay "+f.writeFile([]byte(exports[1]))+flags)
			f.requirePaidAmount(900_00)
		})
	}
}

// A run can withdraw only its latest list, so an earlier one with the deferred rows could deadlock two runs.
func TestSecondPassReplacesTheListOfTheFirst(t *testing.T) {
	f, flags := newPayingFixture(t)
	pattern := testnet.Must(locateInFlightPrefix(f.network.Genesis, "member-0")) + "*"
	f.failRequests("/v1/transactions", func(*http.Request) *client.Problem {
		if paths := testnet.Must(filepath.Glob(pattern)); len(paths) > 1 {
			t.Errorf("the in-flight lists are %q, expected one", paths)
		}
		return nil
	})
	f.runCommand(ExitSuccess, "pay "+f.writeFile(formatRefunds("REFUND", 0))+flags)
}

// A list that is published during each poll can keep the earliest of several waiting runs from continuing.
func TestWaitingRunKeepsItsListWithdrawn(t *testing.T) {
	f, flags := newPayingFixture(t)
	files, command := changedFiles["date"], "pay --text-ids"+flags+" "
	f.abandonRun(command + f.writeFile(files[0]))
	var isBlocked atomic.Bool
	f.failRequests("/v1/outcomes", func(*http.Request) *client.Problem {
		// The run cannot publish a list that is deleted.
		for _, path := range testnet.Must(filepath.Glob(testnet.Must(locateInFlightPrefix(f.network.Genesis, "member-0")) + "*-0")) {
			isBlocked.Store(os.Remove(path) == nil)
		}
		return nil
	})
	f.requireOutput(ExitUnknownOutcome, command+f.writeFile(files[1])+" --timeout 2s", "another run has in flight")
	apitest.AssertEqual(t, "the deletion of the withdrawn list", isBlocked.Load(), true)
}

func TestRefusedSecondPassBlocksNoOtherRun(t *testing.T) {
	f, flags := newPayingFixture(t)
	formatPayment := func(uetrNumber int, iban string) []byte {
		return testPayment{endToEndID: "RENT", uetrNumber: uetrNumber, account: "<Id><IBAN>" + iban + "</IBAN></Id>"}.formatPacs008()
	}
	f.runBeforeRequest(isPaymentSubmission, func(*reportingFixture) {
		f.network.FinalizeBlock(f.network.SignWithLifetime(time.Minute, apitest.NewTransfer("RENT", 900_00)))
	})
	first, second := formatPayment(1, "DE021"), formatPayment(2, "DE022")
	both := replacePayments(first, slices.Concat(paymentElementPattern.Find(first), paymentElementPattern.Find(second)), 2)
	f.requireOutput(ExitFailure, "pay "+f.writeFile(both)+flags, "may repeat")
	apitest.AssertEqual(t, "the count of in-flight lists",
		len(testnet.Must(filepath.Glob(testnet.Must(locateInFlightPrefix(f.network.Genesis, "member-0"))+"*"))), 0)
}

func TestMessageWaitsForARowUnderItsTxID(t *testing.T) {
	f, flags := newPayingFixture(t)
	f.abandonRun("pay " + f.writeFile(formatRow("tx-1", "")) + flags)
	message := testPayment{endToEndID: "INV-1", transactionID: "tx-1"}.formatPacs008()
	f.requireOutput(ExitUnknownOutcome, "pay "+f.writeFile(message)+flags+" --timeout 2s", "another run has in flight")
	f.requirePaidAmount(0)
}

// An InFlightSearch allocates for each row, and takes minutes for a large file.
func TestRerunBuildsNoSearchForTheListOfItsOwnFile(t *testing.T) {
	const rowCount = 1000
	content, indexes := []byte("id,to,amount\n"), make([]int, rowCount)
	for index := range indexes {
		content, indexes[index] = fmt.Appendf(content, "%d,member-1,1.00\n", 1001+index), index
	}
	run := &paymentRun{File: testnet.Must(payfile.Read(bytes.NewReader(content), payfile.Options{Source: types.Account{Member: "member-0"}, Decimals: 2}))}
	transfers := run.ListInFlightTransfers(indexes)
	allocationCount := testing.AllocsPerRun(10, func() {
		mayRepeat := run.newRepeatTest(indexes)
		for index := range transfers {
			if mayRepeat(&transfers[index]) {
				t.Fatalf("a row may repeat the file's own ID %q", transfers[index].ID)
			}
		}
	})
	if allocationCount >= rowCount {
		t.Errorf("the comparison of %d rows makes %v allocations, expected under one per row", rowCount, allocationCount)
	}
}

func TestFirstScanOfTheListsSuspendsTheTimeout(t *testing.T) {
	prefix := filepath.Join(t.TempDir(), "member-0+")
	otherPath, ownPath := prefix+"1"+inFlightExtension, prefix+"2"
	run := &paymentRun{app: new(app), connection: &connection{timer: time.NewTimer(time.Hour), timeout: time.Hour}}
	run.app.inFlight = inFlightLists{memberPrefix: prefix, ownPrefix: ownPath}
	testnet.Must(0, os.WriteFile(ownPath, nil, 0o600))
	testnet.Must(0, syscall.Mkfifo(otherPath, 0o600))
	result := make(chan error, 1)
	go func() { result <- run.publishList(t.Context(), ownPath, nil) }()
	otherList := testnet.Must(os.OpenFile(otherPath, os.O_WRONLY, 0)) // It blocks until the scan opens the FIFO.
	defer otherList.Close()
	apitest.AssertEqual(t, "whether the timer is active during the scan", run.connection.timer.Stop(), false)
	testnet.Must(0, gob.NewEncoder(otherList).Encode([]payfile.InFlightTransfer{}))
	apitest.AssertEqual(t, "error", <-result, nil)
	apitest.AssertEqual(t, "whether the timer is active after the scan", run.connection.timer.Stop(), true)
}
