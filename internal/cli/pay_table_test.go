package cli

import (
	"os"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/paycmd"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestUnstableIDIsLookedUpButNeverSigned(t *testing.T) {
	f, flags := newPayingFixture(t, apitest.NewTransfer("CHF 100.00", 900_00))
	f.requireOutput(app.ExitSuccess, "pay --json "+f.writeFile(formatRow("CHF 100.00", ""))+flags, `"repeated_count": 1`)
	for _, id := range []string{"CHF 200.00", "2027.10", "Jan-27", "Müller-1", "M?ller-1"} {
		rows := append(formatRow(id, ""), "inv-1,member-1,1.00,\n"...)
		confirmingFlags := flags + " --confirm-new " + f.writeFile([]byte(id))
		f.requireOutput(app.ExitFailure, "pay "+f.writeFile(rows)+confirmingFlags, "row 2: id \""+id)
		arguments := "--file " + f.writeFile(rows) + confirmingFlags + " --genesis " + f.writeGenesisFile()
		if err := runOffline(t, withCommonFlags(paycmd.NewSignCommand), arguments); err == nil ||
			!strings.Contains(err.Error(), "a spreadsheet may change it") {
			t.Errorf("error of tx sign for %q is %v, expected a refusal", id, err)
		}
	}
	f.requirePaidAmount(900_00)
}

func TestRowsThatAreNumberedAgainSendNothing(t *testing.T) {
	f, flags := newPayingFixture(t)
	f.runCommand(app.ExitSuccess, "pay "+f.writeFile([]byte("id,to,amount\n1,member-1,5.00\n"))+flags)
	f.requireOutput(app.ExitFailure, "pay "+f.writeFile([]byte("id,to,amount\n1,member-1,7.00\n2,member-1,5.00\n"))+flags,
		"row 2: id_conflict")
	f.requirePaidAmount(5_00)
}

func TestRefusedFileLeavesNoEarlierResults(t *testing.T) {
	first, second := testPayment{endToEndID: "rent", ageDays: 1}.formatPain001(),
		testPayment{endToEndID: "rent"}.formatPain001()
	unknownAccount := testPayment{endToEndID: "fee",
		account: "<Id><Othr><Id>member-1/9</Id></Othr></Id>"}.formatPain001()
	for name, test := range map[string]struct {
		paid, refused        []byte
		suffix, confirmation string
	}{
		"conflicting row":   {formatRow("rent", "January"), formatRow("rent", "February"), ".results.csv", "settled"},
		"invalid row":       {formatRow("rent", "January"), formatRow("", ""), ".results.csv", "settled"},
		"unknown account":   {first, unknownAccount, ".results.xml", "ACSC"},
		"truncated message": {first, second[:200], ".results.xml", "ACSC"},
		"empty message":     {first, nil, ".results.xml", "ACSC"},
	} {
		t.Run(name, func(t *testing.T) {
			f, flags := newPayingFixture(t)
			path := f.writeFile(test.paid)
			requireConfirmation := func(suffix string, expected bool) {
				t.Helper()
				if results, _ := os.ReadFile(path + suffix); strings.Contains(string(results),
					test.confirmation) != expected {
					t.Errorf("%s is %q, expected %s: %v", suffix, results, test.confirmation, expected)
				}
			}
			f.runCommand(app.ExitSuccess, "pay "+path+flags)
			testnet.Must(0, os.WriteFile(path, test.refused, 0o600))
			f.runCommand(app.ExitFailure, "pay "+path+flags)
			requireConfirmation(test.suffix, false)
			requireConfirmation(test.suffix+".previous", true)
			testnet.Must(0, os.WriteFile(path, test.paid, 0o600))
			f.runCommand(app.ExitSuccess, "pay "+path+flags)
			requireConfirmation(test.suffix, true)
			requireConfirmation(test.suffix+".previous", false)
		})
	}
}
