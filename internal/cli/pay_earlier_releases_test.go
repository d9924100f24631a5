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
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// releasedFilesDirectory is absolute, because other tests change the working directory. The released programs
// have signed its transfers for its files, in the test TestNoFileOfAnEarlierReleaseIsPaidAgain of cmd/marrow.
var releasedFilesDirectory = testnet.Must(filepath.Abs("testdata/releases"))

var releasedMessages = strings.Fields(
	"pain.xml pain-structured.xml pain-InstrId.xml pacs.xml pacs-UETR.xml pacs-TxId.xml")

func readReleasedFile(name string, replacements ...string) []byte {
	content := testnet.Must(os.ReadFile(filepath.Join(releasedFilesDirectory, name)))
	return []byte(strings.NewReplacer(append(replacements, "PAYER", "member-0", "PAYEE",
		"member-1")...).Replace(string(content)))
}

func readReleasedTransfers(commit string) (transfers []types.Transfer) {
	var entries []client.Entry
	testnet.Must(0, json.Unmarshal(readReleasedFile(commit+".json"), &entries))
	for _, entry := range entries {
		transfer := apitest.NewTransfer(entry.ID, testnet.Must(types.ParseAmount(entry.Amount, 2)))
		transfer.Memo, transfer.Details = entry.Memo, entry.Details
		transfers = append(transfers, transfer)
	}
	return transfers
}

// newVersion4Fixture settles transfers at start, and returns the flags of "marrow pay".
func newVersion4Fixture(
	t *testing.T, start time.Time, transfers ...types.Transfer,
) (f *reportingFixture, flags string) {
	f = newFixtureWithGenesis(t, func(genesis *types.Genesis) {
		makeGenesisUnique(genesis)
		genesis.Currency, genesis.Version, genesis.Time = "EUR", 4, start.Truncate(time.Second).UTC()
	})
	f.network.FinalizeBlock(f.network.SignWithLifetime(time.Minute, transfers...))
	return f, " --key " + f.writeKey(f.network.MemberKeys[0]) + " --directory " +
		f.writeFile(readReleasedFile("directory.csv"))
}

// signalVersion starts version now.
func (f *reportingFixture) signalVersion(version types.ProtocolVersion) {
	var signals [][]byte
	for index, key := range f.network.TransportKeys {
		signals = append(signals, f.network.SignTransaction(key, types.Transaction{
			Member: testnet.FormatMemberName(index), Expiry: f.network.Now().Add(time.Minute),
			Operation: types.NewVersionSignal(types.NodeID(index), version, 0),
		}))
	}
	f.network.FinalizeBlock(signals...)
	f.network.FinalizeBlock()
}

// activateVersion5 starts version 5 now, and then finalizes a block that is later than the clock.
func (f *reportingFixture) activateVersion5() {
	f.signalVersion(5)
	f.network.FinalizeBlockAfter(max(0, time.Since(f.network.Now()))+time.Hour, nil)
	f.network.StartFinalizing()
}

func addCreationTime(message []byte, creationTime time.Time) []byte {
	message = regexp.MustCompile(`<CreDtTm>.*</CreDtTm>`).ReplaceAll(message, nil)
	return []byte(strings.Replace(string(message), "<NbOfTxs>",
		"<CreDtTm>"+app.FormatTime(creationTime)+"</CreDtTm><NbOfTxs>", 1))
}

func TestNoReleasedFileIsPaidAgain(t *testing.T) {
	for commit, messages := range map[string][]string{
		"c1218f3": nil, "469af79": releasedMessages, "3c61a0d": releasedMessages, "5a69bec9": releasedMessages,
	} {
		t.Run(commit, func(t *testing.T) {
			f, flags := newVersion4Fixture(t, time.Now().Add(-time.Hour), readReleasedTransfers(commit)...)
			f.activateVersion5()
			paidAmount := f.network.GetPaidAmount()
			for _, name := range []string{"ordinary.csv", "unstable.csv"} {
				f.requireOutput(app.ExitSuccess, "pay --json "+f.writeFile(readReleasedFile(name))+flags,
					`"unknown_count": 0`)
			}
			// These are the IDs of unstable.csv after a spreadsheet has saved it.
			savedRows := []string{"123,member-1,3", "46388,member-1,4", "CHF 100.00,member-1,5", "M?ller-1,member-1,6",
				"2027.1,member-1,7", "270,member-1,8"}
			for _, row := range savedRows {
				f.requireOutput(app.ExitFailure, "pay "+f.writeFile([]byte("id,to,amount\n"+row+"\n"))+flags, "spreadsheet")
			}
			for _, name := range messages {
				f.checkReleasedMessage(readReleasedFile(name), flags, commit == "5a69bec9")
			}
			f.hideReceipts(false)
			for _, name := range messages {
				if err := f.sendMessage(addCreationTime(readReleasedFile(name), time.Now()), flags, false); err == nil {
					t.Errorf("%s is confirmed without its receipts", name)
				}
			}
			f.requirePaidAmount(paidAmount)
		})
	}
}

// checkReleasedMessage runs a message that an earlier release has paid, and a later export of it.
func (f *reportingFixture) checkReleasedMessage(message []byte, flags string, hasFingerprints bool) {
	f.Helper()
	paymentCount := strings.Count(string(message), "<CdtTrfTxInf>")
	refused, expected := strings.Repeat(" PDNG/NARR", paymentCount)[1:], strings.Repeat(" ACSC", paymentCount)[1:]
	if !hasFingerprints {
		expected = refused
	}
	f.requireStatuses(message, flags, expected)
	export := addCreationTime(message, time.Now())
	if report := f.requireStatuses(export, flags, refused); strings.Count(report,
		"may be the payment") != paymentCount {
		f.Errorf("the report does not name each earlier transfer:\n%s", report)
	}
	apitest.AssertEqual(f, "success of tx submit", f.sendMessage(message, flags, true) == nil, hasFingerprints)
	apitest.AssertEqual(f, "success of tx submit with an export", f.sendMessage(export, flags, true) == nil, false)
}

func TestMessageAroundTheUpgrade(t *testing.T) {
	const day = 24 * time.Hour
	uetr := formatUETR(1)
	for name, test := range map[string]struct {
		upgradeAge, messageAge time.Duration
		payment                testPayment
		expectedCause          string
	}{
		"created before it": {2 * day, 3 * day, testPayment{endToEndID: "FEE", uetrNumber: 1},
			"predates the upgrade"},
		"export of an earlier payment": {2 * day, 0, testPayment{uetrNumber: 1, ageDays: 4}, "predates the upgrade"},
		"recent payment of the amount": {2 * day, 0, testPayment{endToEndID: "RENT", uetrNumber: 1}, `sent as "RENT"`},
		"earlier date, new EndToEndId": {2 * day, 0, testPayment{endToEndID: "FEE", uetrNumber: 1, ageDays: 4}, ""},
		"another amount": {2 * day, 0, testPayment{endToEndID: "RENT", uetrNumber: 1, amount: "9.00"},
			""},
		"new payment": {2 * day, 0, testPayment{uetrNumber: 1}, ""},
		"next month":  {30 * day, 0, testPayment{endToEndID: "RENT", uetrNumber: 1}, ""},
	} {
		for _, isOffline := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", offline ", isOffline), func(t *testing.T) {
				f, _ := newVersion4Fixture(t, time.Now().Add(-test.upgradeAge), apitest.NewTransfer("RENT", 900_00))
				flags := f.formatOwnerFlags()
				f.activateVersion5()
				message := addCreationTime(test.payment.formatPacs008(), time.Now().Add(-test.messageAge))
				if err := f.sendMessage(message, flags, isOffline); test.expectedCause != "" {
					if err == nil || app.GetExitCode(err) != app.ExitFailure ||
						!strings.Contains(err.Error(), test.expectedCause) {
						t.Fatalf("error is %v, expected a refusal with %q", err, test.expectedCause)
					}
					f.requirePaidAmount(900_00)
					testnet.Must(0,
						f.sendMessage(message, flags+" --confirm-new "+f.writeFile([]byte(uetr)), isOffline))
				}
				f.requireOutput(app.ExitSuccess, "receipt member-0 "+uetr, "settled")
				apitest.AssertEqual(t, "error of the repeat", f.sendMessage(message, flags, isOffline), nil)
			})
		}
	}
}

// Version 4 has paid the first export under its UETR, which the second does not have.
func TestLaterExportThatKeepsOnlyItsTransactionID(t *testing.T) {
	const day = 24 * time.Hour
	for name, test := range map[string]struct {
		paymentAge time.Duration
		export     testPayment
		isRefused  bool
	}{
		"no EndToEndId":     {2 * day, testPayment{}, true},
		"reused EndToEndId": {2 * day, testPayment{endToEndID: "RENT"}, true},
		"own EndToEndId":    {2 * day, testPayment{endToEndID: "FEE"}, false},
		"another amount":    {2 * day, testPayment{amount: "9.00"}, false},
		"next month":        {30 * day, testPayment{}, false},
	} {
		test.export.transactionID, test.export.uetrNumber = "kept", 2
		for _, isOffline := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", offline ", isOffline), func(t *testing.T) {
				f, _ := newVersion4Fixture(t, time.Now().Add(-test.paymentAge), apitest.NewTransfer("RENT", 1_00),
					apitest.NewTransfer(formatUETR(1), 900_00))
				flags := f.formatOwnerFlags()
				f.activateVersion5()
				message := addCreationTime(test.export.formatPacs008(), time.Now())
				err := f.sendMessage(message, flags, isOffline)
				if test.isRefused {
					if err == nil || !strings.Contains(err.Error(), formatUETR(1)) {
						t.Fatalf("error is %v, expected a refusal that names the first export", err)
					}
					f.requirePaidAmount(901_00)
					err = f.sendMessage(message, flags+" --confirm-new "+f.writeFile([]byte(formatUETR(2))), isOffline)
				}
				apitest.AssertEqual(t, "error", err, nil)
				f.requireOutput(app.ExitSuccess, "receipt member-0 "+formatUETR(2), "settled")
			})
		}
	}
}

func TestIntegerIsRefusedOnlyAfterAPaidFormWithItsPayeeAndAmount(t *testing.T) {
	f, flags := newVersion4Fixture(t, time.Now(), apitest.NewTransfer("000123", 900_00),
		apitest.NewTransfer("124.0", 5_00))
	f.activateVersion5()
	f.requireOutput(app.ExitFailure, "submit "+f.signFile(f.writeFile(formatRow("123", "")), flags), `"000123"`)
	f.runCommand(app.ExitSuccess, "pay "+f.writeFile(formatRow("124", ""))+flags)
	f.runCommand(app.ExitSuccess,
		"pay "+f.writeFile(formatRow("123", ""))+flags+" --confirm-new "+f.writeFile([]byte("123\n")))
	f.requirePaidAmount(3*900_00 + 5_00)
}

func TestReformattedAmountIDOfAnEarlierReleaseIsNotPaidAgain(t *testing.T) {
	savedIDs := map[string]string{"FT-001": "1 Ft", "CHF0100": "CHF 100", "R2027001": "R 2027001", "R 7": "R7"}
	var transfers []types.Transfer
	for paidID := range savedIDs {
		transfers = append(transfers, apitest.NewTransfer(paidID, 900_00))
	}
	f, flags := newVersion4Fixture(t, time.Now(), transfers...)
	f.activateVersion5()
	for paidID, savedID := range savedIDs {
		f.requireOutput(app.ExitFailure, "pay "+f.writeFile(formatRow(savedID, ""))+flags, `"`+paidID+`"`)
	}
	f.runCommand(app.ExitSuccess, "pay "+f.writeFile(formatRow("FT-002", ""))+flags)
	f.requirePaidAmount(5 * 900_00)
}

func TestLookupThatPrecedesTheUpgradePaysNothing(t *testing.T) {
	f, flags := newVersion4Fixture(t, time.Now(), apitest.NewTransfer("000123", 900_00))
	f.activateVersion5()
	f.interceptRequests(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.URL.Path != "/v1/outcomes" {
			node.ServeHTTP(w, r)
			return
		}
		var query client.LookupRequest
		var response client.LookupResponse
		testnet.Must(0, json.NewDecoder(r.Body).Decode(&query))
		for _, id := range query.IDs {
			response.Lookups = append(response.Lookups,
				client.Lookup{AtBlock: client.AtBlock{BlockTime: f.network.Genesis.Time}, ID: id,
					Status: types.StatusUnknown})
		}
		testnet.Must(0, json.NewEncoder(w).Encode(response))
	})
	f.requireOutput(app.ExitUnknownOutcome, "pay "+f.writeFile(formatRow("123", ""))+flags,
		"expected a block time of at least")
	f.requirePaidAmount(900_00)
}

func TestNetworkOfVersion4PaysTablesButNoMessages(t *testing.T) {
	f, flags := newVersion4Fixture(t, time.Now(), readReleasedTransfers("5a69bec9")...)
	f.network.FinalizeBlockAfter(time.Hour, nil)
	f.network.StartFinalizing()
	paidAmount := f.network.GetPaidAmount()
	f.runCommand(app.ExitSuccess, "pay "+f.writeFile(formatRow("1002", ""))+flags)
	f.runCommand(app.ExitSuccess, "submit "+f.signFile(f.writeFile(formatRow("inv-2", "")), flags+" --protocol-version 4"))
	f.requireOutput(app.ExitFailure, "pay "+f.writeFile([]byte("id,to,amount\n123,member-1,3\n"))+flags, `"000123"`)
	f.requireStatuses(readReleasedFile("pain-structured.xml"), flags, "ACSC")
	unpaid := readReleasedFile("pain-structured.xml", "pain-3", "pain-4")
	f.requireOutput(app.ExitFailure, "pay "+f.writeFile(unpaid)+flags+" --confirm-new "+f.writeFile([]byte("pain-4")),
		"previous release")
	f.requirePaidAmount(paidAmount + 2*900_00)
}
