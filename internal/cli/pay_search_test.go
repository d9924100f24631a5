package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/storage/history"
	"marlowe.example/marrow/internal/testing/testnet"
)

// withholdEntries answers requests for entries with history_incomplete while getDetail returns a text.
func (f *reportingFixture) withholdEntries(getDetail func() string) {
	f.interceptRequests(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.URL.Path == "/v1/entries" {
			if detail := getDetail(); detail != "" {
				w.WriteHeader(http.StatusServiceUnavailable)
				testnet.Must(0, json.NewEncoder(w).Encode(client.NewProblem(client.CodeHistoryIncomplete, "%s", detail)))
				return
			}
		}
		node.ServeHTTP(w, r)
	})
}

func TestSearchWaitsForABackfillThatOutlastsTheTimeout(t *testing.T) {
	const timeout = 4 * time.Second
	f, flags := newPayingFixture(t, apitest.NewTransfer("2027-01", 900_00))
	var firstRequestTime atomic.Pointer[time.Time]
	f.withholdEntries(func() string {
		firstRequestTime.CompareAndSwap(nil, new(time.Now()))
		if remaining := timeout - time.Since(*firstRequestTime.Load()); remaining > 0 {
			return fmt.Sprint("read block ", remaining.Milliseconds())
		}
		return ""
	})
	f.requireOutput(ExitFailure, "pay --text-ids "+f.writeFile(formatRow("Jan-27", ""))+flags+" --timeout "+timeout.String(), "which is settled")
}

func TestSearchPaysNothingWhileABackfillIsStalled(t *testing.T) {
	f, flags := newPayingFixture(t)
	f.withholdEntries(func() string { return "read block 1" })
	if err := f.runPay(f.writeFile(formatRow("1001", "")) + flags + " --timeout 1s"); err == nil {
		t.Error("error is nil, expected a timeout")
	}
	f.requirePaidAmount(0)
}

func TestSearchEndsAtBlocksThatEveryPeerHasPruned(t *testing.T) {
	f, flags := newPayingFixture(t)
	f.withholdEntries(func() string { return "read block 1: " + history.ErrBodyMissing.Error() })
	f.runCommand(ExitSuccess, "pay "+f.writeFile(formatRow("1001", ""))+flags)
	f.requirePaidAmount(900_00)
}

func TestSearchEndsWithTheShorterHistory(t *testing.T) {
	for _, blockedAccount := range []string{"member-0/*", "member-1/0"} {
		t.Run(blockedAccount, func(t *testing.T) {
			f, flags := newPayingFixture(t, apitest.NewTransfer("2027-01", 900_00), apitest.NewTransfer("later", 1))
			f.interceptRequests(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
				if query := r.URL.Query(); r.URL.Path == "/v1/entries" {
					if query.Get("account") == blockedAccount && query.Has("cursor") {
						<-r.Context().Done()
						return
					}
					query.Set("limit", "1")
					r.URL.RawQuery = query.Encode()
				}
				node.ServeHTTP(w, r)
			})
			f.requireOutput(ExitFailure, "pay --text-ids "+f.writeFile(formatRow("Jan-27", ""))+flags, "which is settled")
			f.runCommand(ExitSuccess, "pay "+f.writeFile(formatRow("1001", ""))+flags)
			f.requirePaidAmount(2*900_00 + 1)
		})
	}
}
