package cli

import (
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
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

func TestCamtConfirmsReturnsConcurrentlyAndKeepsTheirOrder(t *testing.T) {
	f := newReportingFixture(t)
	first, second := apitest.NewTransfer("invoice-1", 5_00), apitest.NewTransfer("invoice-2", 6_00)
	f.network.FinalizeBlock(f.network.SignWithLifetime(time.Minute, first, second))
	f.network.FinalizeBlock(f.network.SignTransfers(1, 1, types.NewReturn(second, 1), types.NewReturn(first, 1)))
	f.network.FinalizeBlock(f.network.SignWithLifetime(time.Minute, apitest.NewTransfer("invoice-3", 7_00)))
	var lookupCount atomic.Int64
	hasSecondLookup := make(chan struct{})
	f.interceptRequests(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.URL.Path == "/v1/outcomes" {
			if lookupCount.Add(1) == 2 {
				close(hasSecondLookup)
			}
			peekBody(r) // The server notices the end of a request only after its body.
			select {
			case <-hasSecondLookup:
			case <-r.Context().Done():
				if lookupCount.Load() < 2 {
					t.Error("the lookup of the first return has ended before that of the second has started")
				}
			}
		}
		node.ServeHTTP(w, r)
	})
	message := f.runCommand(app.ExitSuccess, camtCommand+"member-0/0")
	var amounts []string
	for _, match := range regexp.MustCompile(`(?s)<Ntry>.*?<Amt[^>]*>([^<]*)<`).FindAllStringSubmatch(message, -1) {
		amounts = append(amounts, match[1])
	}
	apitest.AssertEqual(t, "amounts", amounts, []string{"5.00", "6.00", "6.00", "5.00", "7.00"})
	apitest.AssertEqual(t, "returns", strings.Count(message, "<RtrInf>"), 2)
}

func TestCamtOfADepositHasItsBalance(t *testing.T) {
	f := newReportingFixture(t)
	f.settleAt(f.network.Now(), "rent")
	genesis := f.network.Genesis
	for _, expected := range []string{"<Id>deposit/1</Id>", ">" + types.FormatAmount(genesis.Validators[1].Deposit, genesis.Decimals) + "</Amt>"} {
		f.requireOutput(app.ExitSuccess, camtCommand+"deposit/1", expected)
	}
}
