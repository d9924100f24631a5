package cli

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/payment/returns"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

var returnedInvoice = apitest.NewTransfer("invoice", 100_00)

// newReturnFixture settles returnedInvoice, and returns the command with which its payee returns it.
func newReturnFixture(t *testing.T) (f *reportingFixture, command string) {
	f, _ = newPayingFixture(t, returnedInvoice)
	return f, "return member-0 invoice --json --key " + f.writeKey(f.network.MemberKeys[1])
}

func TestPartialReturnsRepeatNothingAndStayWithinThePayment(t *testing.T) {
	f, command := newReturnFixture(t)
	longName := strings.Repeat("n", types.MaxIDBytes)
	for _, step := range []struct {
		flags        string
		expectedCode int
		expectedText string
		keptAmount   uint64
	}{
		{"--amount 100.01", app.ExitFailure, "exceeds_payment", 100_00},
		{"--amount 0", app.ExitUsage, "--amount", 100_00},
		{"--amount 30 --reason AC04", app.ExitSuccess, `"Return AC04 of member-0 invoice"`, 70_00},
		{"--amount 30 --reason AC04", app.ExitSuccess, `"repeated": true`, 70_00},
		{"--amount 30 --reason MD06", app.ExitFailure, "id_conflict", 70_00},
		{"--amount 30 --id second", app.ExitSuccess, `"Return #second of member-0 invoice"`, 40_00},
		{"--amount 30 --id second", app.ExitSuccess, `"repeated": true`, 40_00},
		{"--amount 10 --id second", app.ExitFailure, "id_conflict", 40_00},
		{"--amount 10 --id " + longName, app.ExitSuccess, `"Return #~`, 30_00},
		{"--amount 10 --id " + longName, app.ExitSuccess, `"repeated": true`, 30_00},
		{"--amount 30.01", app.ExitFailure, "at most 30.00", 30_00},
		{"", app.ExitSuccess, `"amount": "30.00"`, 0},
		{"", app.ExitSuccess, `"repeated": true`, 0},
		{"--amount 30 --id second", app.ExitSuccess, `"repeated": true`, 0},
		{"--id third", app.ExitFailure, "exceeds_payment", 0},
	} {
		f.requireOutput(step.expectedCode, command+" "+step.flags, step.expectedText)
		f.requirePaidAmount(step.keptAmount)
	}
	statement := f.runCommand(app.ExitSuccess, "statement member-0/0 --format camt.053")
	apitest.AssertEqual(t, "count of returns", strings.Count(statement, "<RtrInf>"), 4)
	apitest.AssertEqual(t, "count of the reason", strings.Count(statement, "<Cd>AC04</Cd>"), 1)
}

func TestPartialReturnCountsAReturnThatTakesItsID(t *testing.T) {
	partial := types.NewReturn(returnedInvoice, 1)
	partial.Amount = 60_00
	for name, test := range map[string]struct {
		concurrent   types.Transfer
		expectedCode int
		keptAmount   uint64
	}{
		"full return of an earlier release": {types.NewReturn(returnedInvoice, 1), app.ExitFailure, 0},
		"partial return":                    {partial, app.ExitSuccess, 10_00},
	} {
		t.Run(name, func(t *testing.T) {
			f, command := newReturnFixture(t)
			f.runBeforeRequest(isPaymentSubmission, func(*reportingFixture) {
				testnet.Must(f.node.Client.Pay(t.Context(), f.network.MemberKeys[1], []types.Transfer{test.concurrent}, nil))
			})
			f.runCommand(test.expectedCode, command+" --amount 30")
			f.requirePaidAmount(test.keptAmount)
		})
	}
}

func TestConcurrentReturnsNeverExceedThePayment(t *testing.T) {
	f, _ := newReturnFixture(t)
	const nameCount, amount = 12, 11_00
	var group sync.WaitGroup
	var settledCount atomic.Int32
	for index := range 2 * nameCount {
		group.Go(func() {
			request := returns.Request{
				Payer: "member-0", PaymentID: "invoice", Payee: "member-1", Amount: amount, Name: fmt.Sprint(index / 2),
			}
			result, err := returns.Execute(t.Context(), f.node.Client, f.network.Genesis, f.network.MemberKeys[1], request)
			if err == nil && result.Receipt.Status == types.StatusSettled {
				settledCount.Add(1)
			} else if client.GetCode(err) != returns.CodeExceedsPayment {
				t.Errorf("return %s has the error %v, expected a settlement or %s", request.Name, err, returns.CodeExceedsPayment)
			}
		})
	}
	group.Wait()
	apitest.AssertEqual(t, "count of settled calls", settledCount.Load(), 2*9)
	f.requirePaidAmount(returnedInvoice.Amount - 9*amount)
}

func TestRejectedReturnIsTriedAgainOnlyUnderANewName(t *testing.T) {
	f, command := newReturnFixture(t)
	transfer := "transfer --amount 1000090 --key %s --to member-%d"
	f.runCommand(app.ExitSuccess, fmt.Sprintf(transfer, f.writeKey(f.network.MemberKeys[1]), 0))
	allFlags := []string{" --amount 30 --id refund", " --amount 30", ""}
	for _, flags := range allFlags {
		f.requireOutput(app.ExitFailure, command+flags, "insufficient_funds")
	}
	f.runCommand(app.ExitSuccess, fmt.Sprintf(transfer, f.writeKey(f.network.MemberKeys[0]), 1))
	f.requireOutput(app.ExitSuccess, command+" --amount 30 --id second", types.NewReturn(returnedInvoice, 4).ID)
	for _, flags := range allFlags {
		f.requireOutput(app.ExitFailure, command+flags, `"repeated": true`)
	}
	f.requirePaidAmount(70_00)
}

func TestReturnIsRefusedBeyondTheAttemptsThatAReaderConfirms(t *testing.T) {
	const maxAttempts = 100
	f, command := newReturnFixture(t)
	var attempts []types.Transfer
	for number := 1; number < maxAttempts; number++ {
		attempts = append(attempts, newPartialReturn(returnedInvoice, number, 1))
	}
	f.network.FinalizeItems(attempts...)
	f.requireOutput(app.ExitSuccess, command+" --amount 1 --id last", types.NewReturn(returnedInvoice, maxAttempts).ID)
	f.requireOutput(app.ExitFailure, command+" --amount 1 --id excess", "which is the limit")
	f.requireOutput(app.ExitSuccess, command+" --amount 1 --id last", `"repeated": true`)
}

func newPartialReturn(payment types.Transfer, attemptNumber int, amount uint64) types.Transfer {
	transfer := types.NewReturn(payment, attemptNumber)
	transfer.Amount = amount
	return transfer
}

func TestSuccessorGetsThePartialReturnsOfOneBranch(t *testing.T) {
	f, payment := newForkFixture(t), newPayment("invoice", 2, 4, 500)
	first, second := newPartialReturn(payment, 1, 300), newPartialReturn(payment, 2, 400)
	appendBlock(f.Sides[0], f.signPayment(f.MemberKeys[4], first))
	appendBlock(f.Sides[1], f.signRejected(first), f.signPayment(f.MemberKeys[4], second))
	writeBranchHomes(t, f.Fork)
	f.requireLists(testnet.Must(f.exportTip("")), "", second.ID)
}

func TestRepaySkipsAPartialReturnAfterAnotherPredecessor(t *testing.T) {
	payment := newPayment("invoice", 1, 0, 100)
	f, runRepay := prepareRepayments(t, newPartialReturn(payment, 1, 10), newPartialReturn(payment, 2, 90))
	f.runBeforeRequest(isPaymentSubmission, func(*reportingFixture) {
		testnet.Must(f.node.Client.Pay(t.Context(), f.network.MemberKeys[0], []types.Transfer{types.NewReturn(payment, 1)}, nil))
	})
	apitest.AssertEqual(t, "exit code", app.GetExitCode(runRepay()), app.ExitFailure)
	f.requirePaidAmount(100)
}
