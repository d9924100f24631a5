package cli

import (
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/node/api/apitest"
)

func TestPartlyPaidSignedFileHasOneRemedy(t *testing.T) {
	for name, isPaidAfterTheCheck := range map[string]bool{"found by a lookup": false, "refused by the node": true} {
		t.Run(name, func(t *testing.T) {
			f, flags := newPayingFixture(t)
			payFirstRow := func(f *reportingFixture) {
				f.runCommand(app.ExitSuccess, "pay "+f.writeFile(formatRow("inv-1", ""))+flags)
			}
			if isPaidAfterTheCheck {
				f.runBeforeRequest(isPaymentSubmission, payFirstRow)
			} else {
				payFirstRow(f)
			}
			output := f.runCommand(app.ExitUnknownOutcome, "submit "+
				f.signFile(f.writeFile([]byte("id,to,amount\ninv-1,member-1,900.00\ninv-2,member-1,1.00\n")), flags))
			if !strings.Contains(output, "sign the others again") || strings.Contains(output, "Submit the file again") {
				t.Errorf("output is %q, expected only the advice to sign the other rows again", output)
			}
		})
	}
}

func TestPartlyPaidSignedFileBlocksNoOtherFile(t *testing.T) {
	for name, firstRow := range map[string]string{"repeat": "1001,member-1,900.00", "conflict": "1001,member-1,5.00"} {
		t.Run(name, func(t *testing.T) {
			f, flags := newPayingFixture(t, apitest.NewTransfer("1001", 900_00))
			path := f.signFile(f.writeFile([]byte("id,to,amount\n"+firstRow+
				"\n1002,member-1,900.00\n1003,member-1,1.00\n")), flags)
			expectedRemedies := map[string]string{"repeat": "sign the others again with the same IDs", "conflict": "correct the IDs"}
			f.requireOutput(app.ExitUnknownOutcome, "submit "+path, expectedRemedies[name])
			f.runCommand(app.ExitSuccess, "submit --timeout 1m "+f.signFile(f.writeFile(formatRow("1002", "")), flags))
			f.network.FinalizeBlockAfter(10*time.Minute, nil)
			f.requireOutput(app.ExitFailure, "submit "+path, "expired")
			f.requirePaidAmount(2 * 900_00)
		})
	}
}

func TestTxSubmitReportsTheExpiryOfAFile(t *testing.T) {
	f, flags := newPayingFixture(t)
	path := f.signFile(f.writeFile(formatRow("1001", "")), flags)
	f.network.FinalizeBlockAfter(10*time.Minute, nil)
	f.requireOutput(app.ExitFailure, "submit "+path, `with ID "1001" expired`)
}

func TestSignedMessageWithADuplicateNamesIt(t *testing.T) {
	f, flags := newPayingFixture(t)
	f.requireStatuses(formatPacs008("first", testPayment{endToEndID: "RENT", uetrNumber: 1}), flags, "ACSC")
	message := formatPacs008("second", testPayment{endToEndID: "RENT", uetrNumber: 2}, testPayment{endToEndID: "FEE"})
	f.requireOutput(app.ExitUnknownOutcome, "submit "+f.signFile(f.writeFile(message), flags), "row 1: the payment repeats")
	f.requirePaidAmount(900_00)
}
