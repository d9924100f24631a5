package api_test

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
)

// behindNode reports that its peers have later blocks, although its own last block is recent.
type behindNode struct{ api.Node }

func (n behindNode) GetStatus() client.ReplicaStatus {
	status := n.Node.GetStatus()
	status.IsBehind = true
	return status
}

func TestNodeThatIsBehindDeniesNoMemberOrAccount(t *testing.T) {
	network, node := startNode(t, apitest.Options{EditConfig: func(config *api.Config) { config.Node = behindNode{config.Node} }})
	finalizeTransfers(network, apitest.NewTransfer("a", 1))
	assertCode(t, serveRequest(node, "GET", "/v1/members/member-0/outcome?id=a", ""), "")
	assertCode(t, serveRequest(node, "POST", "/v1/outcomes", `{"member":"acme","ids":["a"]}`), client.CodeBehind)
	for _, path := range []string{"/v1/members/acme/outcome?id=a", "/v1/stream/entries?account=acme/*", "/v1/stream/entries?account=member-0/999"} {
		assertCode(t, serveRequest(node, "GET", path, ""), client.CodeBehind)
	}
	transfer := apitest.NewTransfer("b", 1)
	transfer.To.Member = "acme"
	body := testnet.Must(json.Marshal(client.SubmitRequest{Transactions: [][]byte{network.SignWithLifetime(time.Minute, transfer)}}))
	response := decodeResponse[client.SubmitResponse](t, serveRequest(node, "POST", "/v1/transactions", string(body)))
	apitest.AssertResults(t, response.Results, "!behind")
}

func TestStreamFromALaterCursorDeniesNoAccount(t *testing.T) {
	network, node := startNode(t, apitest.Options{})
	network.FinalizeBlock()
	for _, path := range []string{"/v1/stream/entries?account=acme/0&cursor=", "/v1/accounts/acme/0/statement?cursor="} {
		assertCode(t, serveRequest(node, "GET", path+"1", ""), client.CodeUnknownAccount)
		assertCode(t, serveRequest(node, "GET", path+"2:0", ""), client.CodeNotReady)
	}
}

func TestRecoveringNodeServesOnlyReceiptsAndProofs(t *testing.T) {
	network, node := startNode(t, apitest.Options{})
	finalizeTransfers(network, apitest.NewTransfer("a", 1))
	node.SetState(client.StateRecovering)
	lookup, err := node.Client.GetOutcome(t.Context(), "member-0", "a")
	if err != nil || lookup.Receipt == nil {
		t.Fatalf("lookup is %+v with error %v, expected a receipt", lookup, err)
	}
	for _, path := range []string{"/v1/members/member-0/outcome?id=b", "/v1/members/acme/outcome?id=a", "/v1/blocks/2/finality", "/v1/members"} {
		assertCode(t, serveRequest(node, "GET", path, ""), client.CodeRecovering)
	}
}

func TestRetryableProblemOfAHandlerHasRetryAfter(t *testing.T) {
	_, node := startNode(t, apitest.Options{})
	response := serveRequest(node, "GET", "/v1/registry", "")
	apitest.AssertEqual(t, "status", response.Code, http.StatusServiceUnavailable)
	apitest.AssertEqual(t, "Retry-After", response.Header().Get("Retry-After"), "1")
}

func formatBound(bound time.Time) string { return bound.UTC().Format(time.RFC3339Nano) }

func TestResumedStatementStaysWithinItsRange(t *testing.T) {
	network, node := startNode(t, apitest.Options{})
	var blockTimes []string
	for _, id := range []string{"before", "inside", "after"} {
		finalizeTransfers(network, apitest.NewTransfer(id, 1))
		blockTimes = append(blockTimes, formatBound(network.Now()))
	}
	path := "/v1/accounts/member-1/0/statement?from=" + blockTimes[1] + "&to=" + blockTimes[2]
	assertCode(t, serveRequest(node, "GET", path+"&cursor=0", ""), client.CodeInvalidRequest)
	assertCode(t, serveRequest(node, "GET", path+"&cursor=3:0", ""), client.CodeInvalidRequest)
	whole, resumed := serveRequest(node, "GET", path, "").Body.String(), serveRequest(node, "GET", path+"&cursor=1", "").Body.String()
	_, afterOpening, _ := strings.Cut(whole, "\n\n")
	apitest.AssertEqual(t, "resumed statement", resumed, afterOpening)
}

func TestStatementThatHasNotStartedIsIncomplete(t *testing.T) {
	network, node := startNode(t, apitest.Options{})
	body := serveRequest(node, "GET", "/v1/accounts/member-1/0/statement?from="+formatBound(network.Now().Add(time.Hour)), "").Body.String()
	if !strings.Contains(body, `"complete":false`) {
		t.Errorf("statement is %s, expected an incomplete one", body)
	}
}

func TestZeroTimeIsABound(t *testing.T) {
	network, node := startNode(t, apitest.Options{})
	finalizeTransfers(network, apitest.NewTransfer("a", 1))
	for _, path := range []string{"/v1/accounts/member-1/0/statement", "/v1/members/member-1/statement", "/v1/entries", "/v1/blocks/1/entries"} {
		response := serveRequest(node, "GET", path+"?to=0001-01-01T00:00:00Z", "")
		if assertCode(t, response, ""); strings.Contains(response.Body.String(), `"transfer"`) {
			t.Errorf("%s returns an entry before the year 1: %s", path, response.Body)
		}
		assertCode(t, serveRequest(node, "GET", path+"?from=2020-01-01T00:00:00Z&to=0001-01-01T00:00:00Z", ""), client.CodeInvalidRequest)
	}
}

func TestDisputedStreamsHaveTheHeader(t *testing.T) {
	network, node := startNode(t, apitest.Options{})
	network.FinalizeBlock()
	firstBlockTime := formatBound(network.Now())
	network.FinalizeBlock()
	node.HaltOnFork(2)
	for path, expected := range map[string]string{
		"/v1/accounts/member-1/0/statement": "2", "/v1/members/member-1/statement?format=csv": "2", "/v1/stream/entries": "2",
		"/v1/accounts/member-1/0/statement?to=" + firstBlockTime: "",
	} {
		apitest.AssertEqual(t, "header of "+path, serveRequest(node, "GET", path, "").Header().Get(apitypes.DisputedHeader), expected)
	}
}

// stoppingWriter cancels its request at the first write, as a shutdown does.
type stoppingWriter struct {
	*httptest.ResponseRecorder
	cancel context.CancelFunc
}

func (w stoppingWriter) Write(data []byte) (int, error) {
	w.cancel()
	return w.ResponseRecorder.Write(data)
}

func TestShutdownDoesNotEndAStatementSilently(t *testing.T) {
	network, node := startNode(t, apitest.Options{})
	finalizeTransfers(network, apitest.NewTransfers("a", 1000)...)
	serveUntilShutdown := func(format string) (body string, panicValue any) {
		defer func() { panicValue = recover() }()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		writer := stoppingWriter{httptest.NewRecorder(), cancel}
		node.Server.ServeHTTP(writer, httptest.NewRequestWithContext(ctx, "GET", "http://localhost/v1/accounts/member-1/0/statement?format="+format, nil))
		return writer.Body.String(), nil
	}
	_, panicValue := serveUntilShutdown("csv")
	apitest.AssertEqual[any](t, "end of the CSV response", panicValue, http.ErrAbortHandler)
	body, _ := serveUntilShutdown("events")
	apitest.AssertEqual(t, "the events end with a problem", strings.Contains(body, "event: problem"), true)
}
