package cli

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httputil"
	"regexp"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// editResponses applies edit to the responses for the paths that contain pathPart. They must not be endless streams.
func (f *reportingFixture) editResponses(pathPart string, edit func(body string) string) (keyFlag string) {
	return f.interceptRequests(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		proxy := *node.(*httputil.ReverseProxy)
		proxy.ModifyResponse = func(response *http.Response) error {
			if !strings.Contains(r.URL.Path, pathPart) {
				return nil
			}
			body, err := io.ReadAll(response.Body)
			response.Body, response.ContentLength = io.NopCloser(bytes.NewBufferString(edit(string(body)))), -1
			response.Header.Del("Content-Length")
			return err
		}
		proxy.ServeHTTP(w, r)
	})
}

// refuseRequests makes the node answer the paths that contain pathPart with the problem code.
func (f *reportingFixture) refuseRequests(pathPart string, code client.Code) {
	f.interceptRequests(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if !strings.Contains(r.URL.Path, pathPart) {
			node.ServeHTTP(w, r)
			return
		}
		problem := client.NewProblem(code, "refused")
		w.WriteHeader(problem.Status)
		_ = json.NewEncoder(w).Encode(problem)
	})
}

// advancePastLocalClock finalizes a block whose time is ahead of the local clock, as a proof of the current registry needs.
func (f *reportingFixture) advancePastLocalClock() {
	f.network.FinalizeBlockAfter(max(0, time.Since(f.network.Now())+time.Minute), nil)
}

func TestStatementWithAFalseTransferFails(t *testing.T) {
	entryPattern := regexp.MustCompile(`(?s)id: 1:0\n.*?\n\n`)
	for name, edit := range map[string]func(string) string{
		"amount": strings.NewReplacer("111.11", "999.99").Replace,
		"ID":     strings.NewReplacer(`"invoice-1"`, `"invoice-2"`).Replace,
		"payer":  strings.NewReplacer(`"member-0/0"`, `"member-0/1"`).Replace,
		"kind":   strings.NewReplacer(`"transfer"`, `"reward"`).Replace,
		"repeated entry": func(body string) string {
			entry := entryPattern.FindString(body)
			before, after, _ := strings.Cut(body, entry)
			return before + entry + strings.ReplaceAll(entry+after, "1000111.11", "1000222.22")
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newReportingFixture(t)
			f.network.FinalizeBlock(f.network.SignTransfer(0, 1, "invoice-1", 111_11, 0))
			f.editResponses("/statement", edit)
			f.requireOutput(app.ExitFailure, "statement member-1/0 --json", "invalid response")
			// CSV needs no batch, and the error must come from the entry, not only from the closing balance.
			f.requireOutput(app.ExitFailure, "statement member-1/0 --csv", `entry "1:0"`)
		})
	}
}

func TestStatementHasBothPaymentsOfARepeatedID(t *testing.T) {
	f := newReportingFixture(t)
	f.settleAt(f.network.Now(), "rent")
	for range 2 * types.MaxProtocolVersion().Rules().MinIDRetentionBlocks {
		f.network.FinalizeBlockAfter(time.Minute, nil)
	}
	f.settleAt(f.network.Now(), "rent")
	if output := f.runCommand(app.ExitSuccess, "statement member-1/3 --json"); strings.Count(output, `"id":"rent"`) != 2 {
		t.Errorf("output is %s, expected two entries with the ID rent", output)
	}
}

func TestFalseProposalIsNeitherShownNorSigned(t *testing.T) {
	f := newReportingFixture(t)
	suspension := types.Proposal{Kind: types.ProposalSuspend, Member: testnet.FormatMemberName(1)}
	f.network.FinalizeBlock(f.network.SignOperation(1, 0, &types.Operation{ID: "p", Kind: types.OperationCreateProposal, Proposal: suspension}))
	f.network.FinalizeBlock()
	f.network.StartFinalizing()
	f.requireOutput(app.ExitSuccess, "proposal show 1", "suspend member-1")
	keyFlag := f.editResponses("/v1/proposals", strings.NewReplacer(`"suspend"`, `"resume"`).Replace)
	for _, commandLine := range []string{"proposal show 1", "proposal list", "proposal approve 1" + keyFlag} {
		f.requireOutput(app.ExitUnknownOutcome, commandLine, "differs from the proven one")
	}
}
