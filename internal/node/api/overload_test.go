package api_test

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestBulkRequestIsRefusedWholeOnlyIfNewAndOfAFullMember(t *testing.T) {
	const transactionCount = 200
	var isFull atomic.Bool
	network, node := startNode(t, apitest.Options{HasCapacity: func(member string) bool { return member != testnet.FormatMemberName(0) || !isFull.Load() }})
	submitBulk := func(memberIndex int, prefix string) *httptest.ResponseRecorder {
		var request client.SubmitRequest
		for index := range transactionCount {
			request.Transactions = append(request.Transactions, network.SignTransfer(memberIndex, 3, fmt.Sprint(prefix, index), 1, 0))
		}
		return serveRequest(node, http.MethodPost, "/v1/transactions", string(testnet.Must(json.Marshal(request))))
	}
	submitBulk(0, "pending")
	isFull.Store(true)
	assertCode(t, submitBulk(0, "new"), client.CodeOverloaded)
	apitest.AssertEqual(t, "status of a repeat", submitBulk(0, "pending").Code, http.StatusOK)
	apitest.AssertEqual(t, "status of another member's request", submitBulk(1, "new").Code, http.StatusOK)
}

func TestRefusalOfASmallRequestSaysWhenToRetry(t *testing.T) {
	hasCapacity := func(member string) bool { return member != testnet.FormatMemberName(0) }
	network, node := startNode(t, apitest.Options{HasCapacity: hasCapacity})
	refused, admitted := network.SignTransfer(0, 3, "refused", 1, 0), network.SignTransfer(1, 3, "admitted", 1, 0)
	for expectedStatus, transactions := range map[int][][]byte{
		http.StatusTooManyRequests: {refused}, http.StatusOK: {refused, admitted},
	} {
		body := testnet.Must(json.Marshal(client.SubmitRequest{Transactions: transactions}))
		response := serveRequest(node, http.MethodPost, "/v1/transactions", string(body))
		apitest.AssertEqual(t, "status", response.Code, expectedStatus)
		apitest.AssertEqual(t, "Retry-After", response.Header().Get("Retry-After"), "1")
	}
}

func TestMonitorsAreServedAtTheConnectionLimit(t *testing.T) {
	_, node := startNode(t, apitest.Options{EditConfig: func(config *api.Config) { config.MaxConnections = 4 }})
	transport := &http.Transport{DisableKeepAlives: true}
	fetchStatus := func(path string) int {
		request := testnet.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, node.URL+path, nil))
		response, err := transport.RoundTrip(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		return response.StatusCode
	}
	// They also exceed the spare connections.
	idleConnections := make([]net.Conn, 150)
	for index := range idleConnections {
		idleConnections[index] = testnet.Must(net.Dial("tcp", strings.TrimPrefix(node.URL, "http://")))
	}
	apitest.AssertEqual(t, "status of /healthz", fetchStatus("/healthz"), http.StatusOK)
	apitest.AssertEqual(t, "status of /metrics", fetchStatus("/metrics"), http.StatusOK)
	apitest.AssertEqual(t, "status of /v1/members", fetchStatus("/v1/members"), http.StatusTooManyRequests)
	for _, connection := range idleConnections {
		apitest.AssertEqual(t, "error of Close", connection.Close(), nil)
	}
	for deadline := time.Now().Add(time.Minute); fetchStatus("/v1/members") != http.StatusOK; {
		if time.Now().After(deadline) {
			t.Fatal("closed connections still count against the limit")
		}
	}
}

func TestOnlyRetriesWaitForSpareCapacity(t *testing.T) {
	var isFull atomic.Bool
	network, node := startNode(t, apitest.Options{HasCapacity: func(string) bool { return !isFull.Load() }})
	submit := func(id string, headers ...string) int {
		request := client.SubmitRequest{Transactions: [][]byte{network.SignTransfer(0, 3, id, 1, 0)}}
		body := testnet.Must(json.Marshal(request))
		return serveRequest(node, http.MethodPost, "/v1/transactions", string(body), headers...).Code
	}
	isFull.Store(true)
	apitest.AssertEqual(t, "status at a full node", submit("refused"), http.StatusTooManyRequests)
	isFull.Store(false)
	node.RefusesRetries.Store(true)
	apitest.AssertEqual(t, "status of a new request", submit("new"), http.StatusOK)
	apitest.AssertEqual(t, "status of the refused body", submit("refused"), http.StatusTooManyRequests)
	apitest.AssertEqual(t, "status of another node's refusal",
		submit("moved", client.RetryHeader, "true"), http.StatusTooManyRequests)
	node.RefusesRetries.Store(false)
	apitest.AssertEqual(t, "status with spare capacity", submit("refused"), http.StatusOK)
	node.RefusesRetries.Store(true)
	apitest.AssertEqual(t, "status of a repeat after its admission", submit("refused"), http.StatusOK)
}

func TestClientMarksItsRetryAndStaysWithAnOverloadedNode(t *testing.T) {
	var isFull atomic.Bool
	network, first := startNode(t, apitest.Options{HasCapacity: func(string) bool { return !isFull.Load() }})
	second := network.AddNode(apitest.Options{})
	c := network.NewClient(client.Config{URLs: []string{first.URL, second.URL}, MaxAttempts: 2})
	testnet.Must(c.Submit(t.Context(), network.SignTransfer(0, 3, "early", 1, 0)))
	isFull.Store(true)
	second.RefusesRetries.Store(true)
	_, err := c.Submit(t.Context(), network.SignTransfer(0, 3, "refused twice", 1, 0))
	apitest.AssertEqual(t, "code at the second node", client.GetCode(err), client.CodeOverloaded)
	second.RefusesRetries.Store(false)
	testnet.Must(c.Submit(t.Context(), network.SignTransfer(0, 3, "moved", 1, 0)))
	isFull.Store(false)
	testnet.Must(c.Submit(t.Context(), network.SignTransfer(0, 3, "new", 1, 0)))
	pendingCounts := [2]int{first.Ingress.CountPending(), second.Ingress.CountPending()}
	apitest.AssertEqual(t, "pending transfers by node", pendingCounts, [2]int{2, 1})
}

func TestClientRetriesAtItsOwnNodeWhileTheNetworkIsOverloaded(t *testing.T) {
	network, first := startNode(t, apitest.Options{HasCapacity: func(string) bool { return false }})
	second := network.AddNode(apitest.Options{})
	first.HasOverloadedNetwork.Store(true)
	c := network.NewClient(client.Config{URLs: []string{first.URL, second.URL}, MaxAttempts: 2})
	_, err := c.Submit(t.Context(), network.SignTransfer(0, 3, "refused", 1, 0))
	apitest.AssertEqual(t, "code", client.GetCode(err), client.CodeOverloaded)
	apitest.AssertEqual(t, "pending transfers at the second node", second.Ingress.CountPending(), 0)
}

func TestLargeTransactionIsRefusedByItsFirstItem(t *testing.T) {
	hasCapacity := func(member string) bool { return member != testnet.FormatMemberName(0) }
	network, node := startNode(t, apitest.Options{HasCapacity: hasCapacity})
	for memberIndex, expected := range []int{http.StatusTooManyRequests, http.StatusBadRequest} {
		transfers := make([]types.Transfer, 1000)
		for index := range transfers {
			from, to := testnet.NewAccount(memberIndex, 0), testnet.NewAccount(3, 0)
			transfers[index] = types.Transfer{ID: fmt.Sprint("transfer-", index), From: from, To: to, Amount: 1}
		}
		request := client.SubmitRequest{Transactions: [][]byte{network.SignTransfers(memberIndex, 0, transfers...)}}
		// Only a node that decodes the whole body finds the syntax error.
		body := string(testnet.Must(json.Marshal(request))) + "}"
		apitest.AssertEqual(t, "status", serveRequest(node, http.MethodPost, "/v1/transactions", body).Code, expected)
	}
}

func TestClientSendsAFullNodeLittleOfItsMembersExcess(t *testing.T) {
	const callCount = 2000
	var isFull atomic.Bool
	isFull.Store(true)
	hasCapacity := func(member string) bool { return member != testnet.FormatMemberName(0) || !isFull.Load() }
	network, node := startNode(t, apitest.Options{HasCapacity: hasCapacity})
	transport := &countingTransport{RoundTripper: client.NewTransport(nil)}
	c := network.NewClient(client.Config{URLs: []string{node.URL}, MaxAttempts: 1, Transport: transport})
	defer c.Close()
	submitExcess := func(sign func(index int) []byte) {
		transport.count.Store(0)
		for index := range callCount {
			_, err := c.Submit(t.Context(), sign(index))
			apitest.AssertEqual(t, "code", client.GetCode(err), client.CodeOverloaded)
		}
		if sentCount := transport.count.Load(); sentCount > callCount/2 {
			t.Errorf("the client has sent %d of %d requests, expected at most half", sentCount, callCount)
		}
	}
	repeated := network.SignTransfer(0, 3, "repeated", 1, 0)
	submitExcess(func(int) []byte { return repeated })
	testnet.Must(c.Submit(t.Context(), network.SignTransfer(1, 3, "other member", 1, 0)))
	isFull.Store(false)
	// All calls but the first were retries, so they have left the limit of new requests unused.
	for index := range 100 {
		testnet.Must(c.Submit(t.Context(), network.SignTransfer(0, 3, fmt.Sprint("new ", index), 1, 0)))
	}
	isFull.Store(true)
	submitExcess(func(index int) []byte { return network.SignTransfer(0, 3, fmt.Sprint("excess ", index), 1, 0) })
}

type countingTransport struct {
	http.RoundTripper
	count atomic.Int64
}

func (c *countingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	c.count.Add(1)
	return c.RoundTripper.RoundTrip(request)
}

// keeperlessMember is the first member, once it is set.
type keeperlessMember struct{ atomic.Bool }

func (k *keeperlessMember) IsFull() bool { return k.Load() }

func (k *keeperlessMember) IsRefused(member string) bool {
	return k.Load() && member == testnet.FormatMemberName(0)
}

func TestMemberWithoutAKeeperIsRefusedByThePrefixOfNewPayments(t *testing.T) {
	keeperless := new(keeperlessMember)
	network, node := startNode(t, apitest.Options{Keeperless: keeperless})
	submit := func(suffix string, transactions ...[]byte) *httptest.ResponseRecorder {
		body := testnet.Must(json.Marshal(client.SubmitRequest{Transactions: transactions}))
		return serveRequest(node, http.MethodPost, "/v1/transactions", string(body)+suffix)
	}
	pending, refused := network.SignTransfer(0, 3, "pending", 1, 0), network.SignTransfer(0, 3, "refused", 1, 0)
	submit("", pending)
	keeperless.Store(true)
	// Only a node that decodes the whole body finds the syntax error.
	assertCode(t, submit("}", refused, refused), client.CodeHistoryIncomplete)
	apitest.AssertEqual(t, "status of a repeat", submit("", pending).Code, http.StatusOK)
	apitest.AssertEqual(t, "status of a mixed request", submit("", refused, network.SignTransfer(1, 3, "other", 1, 0)).Code, http.StatusOK)
	apitest.AssertEqual(t, "pending transfers", node.Ingress.CountPending(), 2)
}
