package cli

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/storage/history"
)

func newBodyMissingProblem(height int64) *client.Problem {
	problem := client.NewProblem(client.CodeHistoryIncomplete, "read block %d: %v", height, history.ErrBodyMissing)
	problem.IsBodyMissing = true
	return problem
}

func TestRewrittenIDOfAPrunedEntryPaysNothingAgain(t *testing.T) {
	for paidID, rewrittenID := range map[string]string{
		"2027-01": "Jan-27", "2027-01-31": "1/31/2027", "2027-01-01": "46388", "1-2": "2-Jan", "12/2027": "01.12.2027", "2027-03": "Mrz 27",
		"27E0001": "270", "1,001": "1001", "01.2027": "1.2027", "12,50": "12,5", "(123)": "-123", "true": "TRUE",
		"2027-01-31T10:30:15": "1/31/2027 10:30", "Müller": "MÃ¼ller", "Łukasz": "?ukasz", "?ucja": "Łucja",
		"Müller-Jo\u0308rg": "Müller-Jörg", "Счет-17": "Ñ÷åò-17",
		"12345678901234567": "12345678901234500", "12345678901234567890": "12345678901234500000",
	} {
		t.Run(rewrittenID, func(t *testing.T) {
			f, flags := newPayingFixture(t, apitest.NewTransfer(paidID, 900_00))
			f.pruneEntries(f.network.Now())
			for _, file := range [][]byte{formatRow(`"`+rewrittenID+`"`, ""), testPayment{endToEndID: rewrittenID}.formatPain001()} {
				f.requireRefusal(string(file), flags+" --text-ids")
			}
			f.requirePaidAmount(900_00)
		})
	}
}

func TestPrunedNodePaysOrdinaryFiles(t *testing.T) {
	// The minimum retention is 1 day. A payment without an EndToEndId needs 27 days.
	for retainedDays, hasEndToEndID := range map[int]bool{1: true, 28: false} {
		t.Run(fmt.Sprint(retainedDays, " days"), func(t *testing.T) {
			f, flags := newPayingFixture(t)
			f.pruneEntries(testDate.AddDate(0, 0, -retainedDays))
			ids := []string{"1001", "1002", "001003", "1234567890123450", "2027-01", "2027-02", "7/2027", "2027-03-31T10:30:15", "Miete-März", "Аренда-январь", "Аренда-февраль"}
			for index, id := range ids {
				f.runCommand(ExitSuccess, "pay --text-ids "+f.writeFile(formatRow(id, "Rent"))+flags)
				payment := testPayment{transactionID: fmt.Sprint("tx-", index), uetrNumber: index + 1}
				if hasEndToEndID {
					payment.endToEndID = fmt.Sprint("INV-", index)
				}
				f.runCommand(ExitSuccess, "pay "+f.writeFile(payment.formatPacs008())+flags)
			}
			f.requirePaidAmount(uint64(2*len(ids)) * 900_00)
		})
	}
}

func TestNewExportWithADateInPrunedHistoryPaysNothingAgain(t *testing.T) {
	f, flags := newPayingFixture(t)
	payment := testPayment{transactionID: "tx-1", uetrNumber: 1, ageDays: 5}
	f.runCommand(ExitSuccess, "pay "+f.writeFile(payment.formatPacs008())+flags)
	f.pruneEntries(testDate.AddDate(0, 0, -2))
	payment.uetrNumber = 2
	f.requireRefusal(string(payment.formatPacs008()), flags)
	f.requirePaidAmount(900_00)
}

func TestPrunedExportWithANewUETRAndDatePaysNothingAgain(t *testing.T) {
	f, flags := newPayingFixture(t)
	f.runCommand(ExitSuccess, "pay "+f.writeFile(testPayment{transactionID: "tx-1", uetrNumber: 1, ageDays: 5}.formatPacs008())+flags)
	f.pruneEntries(testDate.AddDate(0, 0, -2))
	second := string(testPayment{transactionID: "tx-1", uetrNumber: 2}.formatPacs008())
	f.requireRefusal(second, flags)
	f.requireRefusal(regexp.MustCompile("<IntrBkSttlmDt>.*</IntrBkSttlmDt>").ReplaceAllString(second, ""), flags)
	f.requirePaidAmount(900_00)
	// A payment under its EndToEndId, and a row, need no 27 days of entries.
	f.runCommand(ExitSuccess, "pay "+f.writeFile(testPayment{endToEndID: "INV-1", transactionID: "tx-3", uetrNumber: 3}.formatPacs008())+flags)
	f.runCommand(ExitSuccess, "pay "+f.writeFile(formatRow("1001", ""))+flags)
}

// The payees' searches end first. The gap of member-1/1 is older than 27 days, and is reported before that of member-1/0.
func TestPrunedExportInAMessageWithOtherPayeesPaysNothingAgain(t *testing.T) {
	f, flags := newPayingFixture(t, apitest.NewTransfer("first", 1), apitest.NewTransfer("second", 1))
	formatMessage := func(accountNumber, uetrNumber int) string {
		account := fmt.Sprintf("<Id><Othr><Id>member-1/%d</Id></Othr></Id>", accountNumber)
		return string(testPayment{transactionID: fmt.Sprint("tx-", accountNumber), uetrNumber: uetrNumber, account: account}.formatPacs008())
	}
	f.runCommand(ExitSuccess, "pay "+f.writeFile([]byte(formatMessage(0, 1)))+flags)
	f.network.FinalizeBlock(f.network.SignWithLifetime(time.Minute, apitest.NewTransfer("latest", 1)))
	hasOldGap := make(chan struct{})
	reportOldGap := sync.OnceFunc(func() { close(hasOldGap) })
	f.failRequests("/v1/entries", func(r *http.Request) *client.Problem {
		switch query := r.URL.Query(); {
		case !query.Has("cursor"):
			query.Set("limit", "1")
			r.URL.RawQuery = query.Encode()
			return nil
		case query.Get("account") == "member-0/*":
			<-r.Context().Done()
		case query.Get("account") == "member-1/0":
			<-hasOldGap
			time.Sleep(100 * time.Millisecond) // Only the order of the answers depends on it, and each order must refuse.
		case query.Has("from"):
			return nil
		default:
			defer reportOldGap()
		}
		return client.NewProblem(client.CodePruned, "block 1 is pruned")
	})
	otherPayment := regexp.MustCompile("(?s)<CdtTrfTxInf>.*</CdtTrfTxInf>").FindString(formatMessage(1, 3))
	message := strings.NewReplacer("<NbOfTxs>1", "<NbOfTxs>2", "</CdtTrfTxInf>", "</CdtTrfTxInf>"+otherPayment).Replace(formatMessage(0, 2))
	f.requireOutput(ExitFailure, "pay "+f.writeFile([]byte(message))+flags, "the node lacks entries")
	f.requirePaidAmount(900_00 + 3)
}

func TestNumericIDIsNotPaidWhileTheArchiveFails(t *testing.T) {
	for name, isHung := range map[string]bool{"unreachable": false, "hung": true} {
		t.Run(name, func(t *testing.T) {
			f, flags := newPayingFixture(t)
			f.failRequests("/v1/entries", func(r *http.Request) *client.Problem {
				if isHung {
					<-r.Context().Done()
				}
				return client.NewProblem(client.CodeHistoryIncomplete, "read block 1: the archive is unreachable")
			})
			f.runCommand(ExitUnknownOutcome, "pay "+f.writeFile(formatRow("1001", ""))+flags+" --timeout 2s")
			f.requirePaidAmount(0)
		})
	}
}

func TestSearchWaitsForBodiesThatABackfillIsFetching(t *testing.T) {
	f, flags := newPayingFixture(t, apitest.NewTransfer("12345678901234567890", 900_00))
	var requestCount atomic.Int64
	f.failRequests("/v1/entries", func(*http.Request) *client.Problem {
		if missingHeight := 5 - requestCount.Add(1); missingHeight > 0 {
			return newBodyMissingProblem(missingHeight)
		}
		return nil
	})
	f.requireOutput(ExitFailure, "pay --text-ids "+f.writeFile(formatRow("12345678901234500000", ""))+flags, "which is settled")
}

func TestSearchDoesNotTakeARecentMissingBodyForAPrunedOne(t *testing.T) {
	f, flags := newPayingFixture(t, apitest.NewTransfer("12345678901234567890", 900_00))
	f.failRequests("/v1/entries", func(*http.Request) *client.Problem { return newBodyMissingProblem(1) })
	f.runCommand(ExitUnknownOutcome, "pay --text-ids --timeout 2s "+f.writeFile(formatRow("12345678901234500000", ""))+flags)
	f.requirePaidAmount(900_00)
}
