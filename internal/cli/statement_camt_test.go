package cli

import (
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/types"
)

const camtCommand = "statement --format camt.053 --currency EUR "

func TestCamtReferencesAreUnique(t *testing.T) {
	f := newReportingFixture(t)
	f.settleAt(f.network.Now(), "rent")
	messages := f.runCommand(app.ExitSuccess, camtCommand+"member-0/*") + f.runCommand(app.ExitSuccess, camtCommand+"member-1/0") +
		f.runCommand(app.ExitSuccess, camtCommand+"member-0/0 --day 2020-01-01") +
		f.runCommand(app.ExitSuccess, camtCommand+"member-0/0 --day 2020-01-02")
	references := regexp.MustCompile(`(<Stmt>\s*<Id>|<AcctSvcrRef>)[^<]*`).FindAllString(messages, -1)
	const expectedCount = 7 + 3
	if unique := slices.Compact(slices.Sorted(slices.Values(references))); len(unique) != expectedCount {
		t.Errorf("the references are %q, expected %d different ones", references, expectedCount)
	}
}

func TestCamtOfAnUnfinishedDayHasPartiesAndNoClosingBalance(t *testing.T) {
	f := newReportingFixture(t)
	f.settleAt(f.network.Now(), "rent")
	message := f.runCommand(app.ExitSuccess, camtCommand+"member-1/3")
	for text, isExpected := range map[string]bool{
		"CLBD": false, "ITBD": true, "<Svcr>": true, "<Dbtr><Pty><Nm>member-0": true, "<Cdtr><Pty><Nm>member-1": true,
	} {
		if strings.Contains(message, text) != isExpected {
			t.Errorf("expected the presence of %q to be %v in %s", text, isExpected, message)
		}
	}
}

func TestCamtMarksOneReturnPerPayment(t *testing.T) {
	f := newReportingFixture(t)
	original := apitest.NewTransfer("invoice-9", 5_00)
	f.network.FinalizeBlock(f.network.SignWithLifetime(time.Minute, original))
	f.network.FinalizeBlock(f.network.SignTransfers(1, 1, types.NewReturn(original, 1), types.NewReturn(original, 2)))
	message := f.runCommand(app.ExitSuccess, camtCommand+"member-0/0")
	if strings.Count(message, "<Ntry>") != 3 || strings.Count(message, "<RtrInf>") != 1 {
		t.Errorf("expected 3 entries and 1 return in %s", message)
	}
}

func TestCamtOfADepositHasItsBalance(t *testing.T) {
	f := newReportingFixture(t)
	f.settleAt(f.network.Now(), "rent")
	genesis := f.network.Genesis
	for _, expected := range []string{"<Id>deposit/1</Id>", ">" + types.FormatAmount(genesis.Validators[1].Deposit, genesis.Decimals) + "</Amt>"} {
		f.requireOutput(app.ExitSuccess, camtCommand+"deposit/1", expected)
	}
}
