package cli

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/genesiscmd"
	"marlowe.example/marrow/internal/cli/paycmd"
	"marlowe.example/marrow/internal/testing/testnet"
)

// fileSenders have the commands that pay a file.
var fileSenders = map[string]func(f *reportingFixture, arguments string) error{
	"pay":        (*reportingFixture).runPay,
	"pay queued": func(f *reportingFixture, arguments string) error { return f.runPay(arguments + " --queue 1h") },
	"tx": func(f *reportingFixture, arguments string) error {
		if err := runOffline(f.T, withCommonFlags(paycmd.NewSignCommand), "--file "+arguments+" --genesis "+f.writeGenesisFile()); err != nil {
			return err
		}
		return f.submitFile(f.signTransaction("--file " + arguments))
	},
}

// formatRows returns a table that pays member 1. Each of rows is an ID and an amount.
func formatRows(rows ...string) []byte {
	return []byte("id,amount,to\n" + strings.Join(rows, ",member-1\n") + ",member-1\n")
}

// formatInvoices returns a pain.001 with a payment of each amount, whose references follow from its position.
func formatInvoices(messageID string, buildPayment func(position string) testPayment, amounts ...string) []byte {
	var payments []testPayment
	for index, amount := range amounts {
		payment := buildPayment(fmt.Sprint(index + 1))
		payment.amount, payment.trailer = amount, formatText("Invoice of "+amount)
		payments = append(payments, payment)
	}
	return formatPain001(messageID, payments...)
}

func TestNoCommandPaysARepeatOrAFileWithAConflict(t *testing.T) {
	numberInstruction := func(position string) testPayment { return testPayment{instructionID: position} }
	redateInstruction := func(position string) testPayment { return testPayment{instructionID: position, ageDays: 3} }
	numberEndToEnd := func(position string) testPayment { return testPayment{endToEndID: "PAYMENT-" + position} }
	repeatEndToEnd := func(string) testPayment { return testPayment{endToEndID: "SALARY"} }
	// Each first file pays 3.00. The second gets its outcome if expectedError is empty, and pays nothing more.
	for name, test := range map[string]struct {
		first, second []byte
		expectedError string
	}{
		"same table":          {formatRows("a,1", "b,2"), formatRows("b,2.00", "a,1"), ""},
		"same message":        {formatInvoices("x", numberInstruction, "1", "2"), formatInvoices("x", numberInstruction, "1", "2"), ""},
		"new header":          {formatInvoices("x", numberEndToEnd, "1", "2"), formatInvoices("y", numberEndToEnd, "1", "2"), ""},
		"renumbered rows":     {formatRows("1,1", "2,2"), formatRows("1,7", "2,1", "3,2"), "for other content"},
		"renumbered message":  {formatInvoices("x", numberEndToEnd, "1", "2"), formatInvoices("y", numberEndToEnd, "7", "1", "2"), "for other content"},
		"constant EndToEndId": {formatRows("a,3"), formatInvoices("y", repeatEndToEnd, "7", "8"), "is that of payment 1"},
		"renumbered InstrId":  {formatInvoices("x", numberInstruction, "1", "2"), formatInvoices("y", numberInstruction, "2", "1"), "repeats"},
		"redated InstrId":     {formatInvoices("x", redateInstruction, "1", "2"), formatInvoices("y", numberInstruction, "1", "2"), "repeats"},
		"removed zeros":       {formatRows("0041,3"), formatRows("41,3"), "as a reference of the payment"},
		"restored zeros":      {formatRows("41,3"), formatRows("0041,3"), "as the same number"},
		"reformatted symbol":  {formatRows("FT-001,3"), formatRows("1 Ft,3"), "as the same number"},
		"reformatted amount":  {formatRows("CHF0100,3"), formatRows("CHF 100.00,3"), "a spreadsheet may change it"},
		"reformatted date":    {formatRows("2027-01,3"), formatRows("Jan-27,3"), "a spreadsheet may change it"},
		"rounded integer":     {formatRows("123456789012,3"), formatRows("123457000000,3"), "may have rounded"},
		"two forms in a file": {formatRows("a,3"), formatRows("07,1", "7,2"), "as the id of row 3"},
	} {
		for firstName, sendFirst := range fileSenders {
			t.Run(name+" after "+firstName, func(t *testing.T) {
				f, flags := newPayingFixture(t)
				testnet.Must(0, sendFirst(f, f.writeFile(test.first)+flags))
				for secondName, sendSecond := range fileSenders {
					err := sendSecond(f, f.writeFile(test.second)+flags)
					if (err == nil) != (test.expectedError == "") || !strings.Contains(fmt.Sprint(err), test.expectedError) {
						t.Errorf("error of %s is %v, expected %q", secondName, err, test.expectedError)
					}
				}
				f.requirePaidAmount(3_00)
			})
		}
	}
}

func TestEachCommandGivesARepeatedIDItsFirstOutcome(t *testing.T) {
	senders := map[string]func(f *reportingFixture, amount, flags string) error{
		"transfer": func(f *reportingFixture, amount, _ string) error {
			return runOffline(f.T, withCommonFlags(paycmd.NewTransferCommand), "--id rent --to member-1 --amount "+amount+
				f.formatKeyFlag(0)+" --node "+f.node.URL+" --genesis "+f.writeGenesisFile())
		},
	}
	for name, send := range fileSenders {
		senders[name] = func(f *reportingFixture, amount, flags string) error {
			return send(f, f.writeFile(formatRows("rent,"+amount))+flags)
		}
	}
	for firstName, sendFirst := range senders {
		t.Run(firstName, func(t *testing.T) {
			f, flags := newPayingFixture(t)
			testnet.Must(0, sendFirst(f, "3", flags))
			for secondName, sendSecond := range senders {
				// Only a file ignores whether the first request was queued.
				if err := sendSecond(f, "3", flags); err != nil && (secondName != "transfer" || firstName != "pay queued") {
					t.Errorf("error of a repeat by %s is %v, expected the first outcome", secondName, err)
				}
				if err := sendSecond(f, "4", flags); err == nil || app.GetExitCode(err) != app.ExitFailure {
					t.Errorf("error of other content by %s is %v, expected a conflict", secondName, err)
				}
			}
			f.requirePaidAmount(3_00)
		})
	}
}

func TestNoCommandSendsAnythingBesideInvalidInput(t *testing.T) {
	valid := testPayment{endToEndID: "valid"}
	f, flags := newPayingFixture(t)
	for name, arguments := range map[string]string{
		"empty amount":        f.writeFile(formatRows("a,1", "b,")),
		"empty id":            f.writeFile(formatRows("a,1", ",2")),
		"empty payee":         f.writeFile([]byte("id,to,amount\na,member-1,1\nb,,2\n")),
		"ambiguous amount":    f.writeFile(formatRows("a,1", "b,1.234")),
		"rounded id":          f.writeFile(formatRows("a,1", "1.23457E+11,2")),
		"unknown account":     f.writeFile([]byte("id,to,amount\na,member-1,1\nb,member-1/999,2\n")),
		"empty XML amount":    f.writeFile(formatPain001("x", valid, testPayment{endToEndID: "b", amount: " "})),
		"no reference":        f.writeFile(formatPain001("x", valid, testPayment{})),
		"future date":         f.writeFile(formatPain001("x", valid, testPayment{endToEndID: "b", ageDays: -3})),
		"wrong control total": f.writeFile(formatRows("a,1")) + " --control-total 2",
	} {
		for senderName, send := range fileSenders {
			if err := send(f, arguments+flags); err == nil {
				t.Errorf("%s has accepted the file with the %s", senderName, name)
			}
		}
	}
	path := f.writeFile(formatRows("a,1"))
	for _, test := range []struct {
		newCommand            func(*app.App) *cobra.Command
		arguments, emptyFlags string
	}{
		{paycmd.NewPayCommand, path, "control-total from confirm-new directory currency"},
		{paycmd.NewSignCommand, "--file " + path, "control-total from confirm-new"},
		{paycmd.NewTransferCommand, "--to member-1 --amount 1", "id from"},
		{paycmd.NewReturnCommand, "member-1 a", "amount"},
		{genesiscmd.NewRepayCommand, ".", "confirm-new"},
	} {
		for flag := range strings.FieldsSeq(test.emptyFlags) {
			err := runOffline(t, func(a *app.App) *cobra.Command {
				command := withCommonFlags(test.newCommand)(a)
				app.MakeFlagsStrict(command)
				return command
			}, test.arguments+" --"+flag+"= --node "+f.node.URL+f.formatKeyFlag(0))
			if !strings.Contains(fmt.Sprint(err), "the value is empty") {
				t.Errorf("error for %s with an empty --%s is %v, expected a refusal", test.arguments, flag, err)
			}
		}
	}
	f.requirePaidAmount(0)
}

func TestEachCommandAcceptsOrdinaryInvoiceNumbers(t *testing.T) {
	ids := strings.Split("R2027001|R2027002|FT-001|FT-002|FT-010|q-0|q-1|CHF0100|000123|000124|2027-01|2027-10|2027/15|1/2027|46418|"+
		"F-2027-1|V-1001|202701100001|202701100002|1001|rent-2027-01|2027-0001|PO-17|Invoice 12|A1|"+formatUETR(1), "|")
	for name, send := range fileSenders {
		t.Run(name, func(t *testing.T) {
			f, flags := newPayingFixture(t)
			var rows []string
			for _, id := range ids {
				rows = append(rows, id+",1")
			}
			// All rows have one payee and amount, so only their IDs differ.
			for _, count := range []int{3, 0} {
				testnet.Must(0, send(f, f.writeFile(formatRows(rows[:3]...))+flags))
				testnet.Must(0, send(f, f.writeFile(formatRows(rows[count:]...))+flags))
			}
			f.requirePaidAmount(uint64(len(ids)) * 1_00)
		})
	}
}

func TestConfirmedRowOrPaymentIsSentBesideItsLookalike(t *testing.T) {
	for name, send := range fileSenders {
		t.Run(name, func(t *testing.T) {
			f, flags := newPayingFixture(t)
			testnet.Must(0, send(f, f.writeFile(formatRows("41,1"))+flags))
			testnet.Must(0, send(f, f.writeFile(formatRows("0041,1", "100000000000,1"))+flags+" --confirm-new "+f.writeFile([]byte("0041\n100000000000\n"))))
			f.requirePaidAmount(3_00)
		})
	}
	f, flags := newPayingFixture(t)
	f.requireStatuses(formatPain001("first", testPayment{endToEndID: "a"}), flags, "ACSC")
	second := formatPain001("second", testPayment{endToEndID: "a", amount: "5"}, testPayment{endToEndID: "b"}, testPayment{endToEndID: "c"})
	f.requireStatuses(second, flags, duplicate+" PDNG/NARR PDNG/NARR")
	f.requireStatuses(second, flags+" --confirm-new "+f.writeFile([]byte("b\n")), duplicate+" ACSC PDNG/NARR")
}

func TestQueuedPaymentThatArrivesLateHasTheCodeOfTheQueue(t *testing.T) {
	f, flags := newPayingFixture(t)
	path := f.writeFile(testPayment{endToEndID: "late"}.formatPain001())
	f.runBeforeRequest(isPaymentSubmission, func(*reportingFixture) { f.network.FinalizeBlock() })
	for range 2 {
		f.runCommand(app.ExitFailure, "pay --queue 1ms "+path+flags)
		if statuses := parseStatuses(testnet.Must(os.ReadFile(path + ".results.xml"))); fmt.Sprint(statuses) != "[RJCT/AB03]" {
			t.Errorf("the statuses are %v, expected RJCT/AB03", statuses)
		}
	}
}
