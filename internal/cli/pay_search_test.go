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
	"marlowe.example/marrow/internal/storage/blockstore"
)

// failRequests answers a request for path with the result of getProblem, unless that is nil.
func (f *reportingFixture) failRequests(path string, getProblem func(*http.Request) *client.Problem) {
	f.interceptRequests(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.URL.Path == path {
			if problem := getProblem(r); problem != nil {
				w.WriteHeader(problem.Status)
				_ = json.NewEncoder(w).Encode(problem) // The client may have canceled the request.
				return
			}
		}
		node.ServeHTTP(w, r)
	})
}

// withholdEntries answers requests for entries with history_incomplete while getDetail returns a text.
func (f *reportingFixture) withholdEntries(getDetail func() string) {
	f.failRequests("/v1/entries", func(*http.Request) *client.Problem {
		if detail := getDetail(); detail != "" {
			return client.NewProblem(client.CodeHistoryIncomplete, "%s", detail)
		}
		return nil
	})
}

// pruneEntries answers requests for entries with pruned, unless their parameter from is at least firstRetainedTime.
func (f *reportingFixture) pruneEntries(firstRetainedTime time.Time) {
	f.failRequests("/v1/entries", func(r *http.Request) *client.Problem {
		if from, err := time.Parse(time.RFC3339, r.URL.Query().Get("from")); err == nil && !from.Before(firstRetainedTime) {
			return nil
		}
		return client.NewProblem(client.CodePruned, "block 1 is pruned")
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
	for _, id := range []string{"1001", "Jan-27"} {
		f.runCommand(ExitUnknownOutcome, "pay "+f.writeFile(formatRow(id, ""))+flags+" --text-ids --timeout 1s")
	}
	f.requirePaidAmount(0)
}

// The connected peers lack the body, but one that is cut off may have it.
func TestSearchDoesNotTakeAnOldMissingBodyForAPrunedOne(t *testing.T) {
	const age = 2 * blockstore.MinRetention
	t.Parallel()
	f := newFixtureStartingAt(t, time.Now().Add(-age))
	f.network.FinalizeBlock(f.network.SignWithLifetime(time.Minute, apitest.NewTransfer("1.001E3", 900_00)))
	f.network.FinalizeBlockAfter(age+time.Hour, nil)
	f.network.StartFinalizing()
	var hasBody atomic.Bool
	f.failRequests("/v1/entries", func(r *http.Request) *client.Problem {
		if hasBody.Load() || r.URL.Query().Has("from") {
			return nil
		}
		return newBodyMissingProblem(1)
	})
	command := "pay " + f.writeFile(formatRow("1001", "")) + f.formatOwnerFlags()
	f.requireOutput(ExitUnknownOutcome, command+" --timeout 2s", "its peers lack")
	hasBody.Store(true)
	f.requireOutput(ExitFailure, command, "which is settled")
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
