package cli

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// runTransfer returns the error of a "marrow transfer" of 900.00 with flags.
func (f *reportingFixture) runTransfer(flags string) error {
	return runOffline(f.T, func(a *app) *cobra.Command {
		command := a.newTransferCommand()
		a.addCommonFlags(command.Flags())
		return command
	}, "--to member-1 --amount 900 "+flags+" --key "+f.writeKey(f.network.MemberKeys[0])+" --node "+f.node.URL+" --genesis "+f.writeGenesisFile())
}

// requireWaitBeforePayment requires that run, on another machine, waits for a lease while the next payment is in flight.
// The payment continues once run has polled for the release several times. The result waits for run, and returns its error.
func (f *reportingFixture) requireWaitBeforePayment(run func(other *reportingFixture) error) (waitForResult func() error) {
	result := make(chan error, 1)
	f.runBeforeRequest(isPaymentSubmission, func(other *reportingFixture) {
		isWaiting := make(chan struct{})
		reportWait := sync.OnceFunc(func() { close(isWaiting) })
		const minPollCount = 4 // A run that does not wait has fewer requests that name a release.
		var pollCount atomic.Int32
		other.interceptRequests(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
			body, _ := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(body))
			if bytes.Contains(body, []byte(releaseSuffix)) && pollCount.Add(1) == minPollCount {
				reportWait()
			}
			node.ServeHTTP(w, r)
		})
		go func() {
			result <- run(other)
			reportWait()
		}()
		<-isWaiting
	})
	return func() error { return <-result }
}

func TestPaymentThatTransferHasInFlightPaysNothingAgain(t *testing.T) {
	t.Parallel()
	message := testPayment{endToEndID: "INV-42", transactionID: "tx-1"}.formatPacs008()
	for name, test := range map[string]struct {
		id        string
		file      []byte
		isOffline bool
	}{
		"TxId":        {"tx-1", message, false},
		"number":      {"1001", formatRow("001001", ""), false},
		"signed TxId": {"tx-1", message, true},
	} {
		t.Run(name, func(t *testing.T) {
			f, flags := newPayingFixture(t)
			waitForPay := f.requireWaitBeforePayment(func(other *reportingFixture) error { return other.sendMessage(test.file, flags+" --text-ids", false) })
			if test.isOffline {
				testnet.Must(0, f.submitFile(f.signTransaction("--to member-1 --amount 900 --id "+test.id+" --key "+f.writeKey(f.network.MemberKeys[0]))))
			} else {
				testnet.Must(0, f.runTransfer("--id "+test.id))
			}
			if err := waitForPay(); err == nil || getExitCode(err) != ExitFailure {
				t.Errorf("error of pay is %v, expected a refusal", err)
			}
			f.requirePaidAmount(900_00)
		})
	}
}

func TestRepaymentThatTransferHasInFlightPaysNothingAgain(t *testing.T) {
	f, _ := prepareRepayments(t, apitest.NewTransfer("rent", 900_00))
	waitForRepay := f.requireWaitBeforePayment(func(other *reportingFixture) error { return runRepayCommand(t, other.node, ". --key owner.key") })
	testnet.Must(0, f.runTransfer("--id rent-again"))
	if err := waitForRepay(); err == nil || getExitCode(err) != ExitFailure {
		t.Errorf("error of repay is %v, expected a refusal", err)
	}
	f.requirePaidAmount(900_00)
}

func TestTransferWithARandomIDHasALeaseOnlyIfARunCanRepeatIt(t *testing.T) {
	t.Parallel()
	successorGenesis := &types.Genesis{Predecessor: new(types.Predecessor)}
	for name, test := range map[string]struct {
		genesis  *types.Genesis
		memo     string
		expected bool
	}{"text": {new(types.Genesis), "Rent", false}, "tag": {new(types.Genesis), "#11111111#22222222", true}, "successor": {successorGenesis, "Rent", true}} {
		transaction := &types.Transaction{Transfers: []types.Transfer{{ID: generateID(), Memo: test.memo}}}
		apitest.AssertEqual(t, "the need of a lease for "+name, new(submission).needsLease(test.genesis, transaction), test.expected)
	}
}

// No payment is forwarded until all commands hold their leases.
func TestParallelTransfersWaitForNoOtherLease(t *testing.T) {
	const commandCount = 8
	f, _ := newPayingFixture(t)
	var paymentCount atomic.Int32
	hasAllPayments := make(chan struct{})
	f.interceptRequests(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if isPaymentSubmission(r) {
			if paymentCount.Add(1) == commandCount {
				close(hasAllPayments)
			}
			select {
			case <-hasAllPayments:
			case <-r.Context().Done():
			}
		}
		node.ServeHTTP(w, r)
	})
	var group sync.WaitGroup
	for number := range commandCount {
		group.Go(func() {
			if err := f.runTransfer(fmt.Sprint("--id order-", number)); err != nil {
				t.Errorf("transfer %d: %v", number, err)
			}
		})
	}
	group.Wait()
	f.requirePaidAmount(commandCount * 900_00)
}
