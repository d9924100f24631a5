package api_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// A request whose context has ended is refused if it must queue, so this needs no timeout.
func TestEveryRouteNeedsAWorker(t *testing.T) {
	// Probes do constant work, and the ingress has the workers of submissions.
	exemptPaths := []string{"/healthz", "/readyz", "/v1/transactions"}
	_, node := startNode(t, apitest.Options{})
	var document struct {
		Paths map[string]map[string]json.RawMessage
	}
	testnet.Must(0, json.Unmarshal(serveRequest(node, http.MethodGet, "/openapi.json", "").Body.Bytes(), &document))
	document.Paths["/metrics"] = map[string]json.RawMessage{"get": nil}
	apitest.AssertEqual(t, "the document has the status", document.Paths["/v1/status"] != nil, true)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	defer node.Server.OccupyWorkers()()
	for path, operations := range document.Paths {
		for method := range operations {
			url, response := node.URL+regexp.MustCompile(`\{\w+\}`).ReplaceAllString(path, "1"), httptest.NewRecorder()
			node.Server.ServeHTTP(response, httptest.NewRequestWithContext(ended, strings.ToUpper(method), url, strings.NewReader("{}")))
			isRefused := strings.Contains(response.Body.String(), "concurrent readers")
			if isRefused == slices.Contains(exemptPaths, path) {
				t.Errorf("%s %s has the response %d %.200s while all workers are busy", method, path, response.Code, response.Body)
			}
		}
	}
}

func TestLongReadsYieldToConsensus(t *testing.T) {
	const blockCount, transactionsPerBlock, transfersPerTransaction = 2, 17, 1000
	var yieldCount atomic.Int64
	network, node := startNode(t, apitest.Options{EditConfig: func(config *api.Config) { config.Yield = func() { yieldCount.Add(1) } }})
	for height := range blockCount {
		var transactions [][]byte
		for index := range transactionsPerBlock {
			transfers := apitest.NewTransfers(fmt.Sprint(height, "-", index, "-"), transfersPerTransaction)
			transactions = append(transactions, network.SignWithLifetime(apitest.Timeout, transfers...))
		}
		network.FinalizeBlock(transactions...)
	}
	for _, test := range []struct {
		path, body     string
		expectedYields int64
	}{
		{"/v1/balances", `{"accounts":["member-0/0"],"height":0}`, 1},
		{"/v1/balances", `{"accounts":["member-0/0"]}`, 0},
		{"/v1/accounts/member-0/0", "", 0},
		{"/v1/members/member-0/balances", "", 1},
		{"/v1/blocks", "", 1},
		{"/v1/blocks/1/rejections", "", 1},
		{"/v1/blocks/1/raw", "", 1},
		{"/v1/eras", "", 1},
		{"/v1/validators/0/rewards", "", 1},
	} {
		method := http.MethodGet
		if yieldCount.Store(0); test.body != "" {
			method = http.MethodPost
		}
		assertCode(t, serveRequest(node, method, test.path, test.body), "")
		apitest.AssertEqual(t, "yields of "+test.path+test.body, yieldCount.Load(), test.expectedYields)
	}
	// With this many later blocks, the stream reads all transfers as one range. None of them is a hold.
	for range 4 {
		network.FinalizeBlock()
	}
	text := readStreamThrough(t, node.URL+"/v1/stream/incoming-holds?account=member-0/*&cursor=0", "event: progress")
	apitest.AssertEqual(t, "the scan has paused before its end", strings.HasPrefix(text, ": heartbeat"), true)
}

func TestBalanceProofOfSeveralLargeMembersIsDivided(t *testing.T) {
	network := apitest.NewNetwork(t, testnet.Config{AccountsPerMember: apitypes.MaxProofAccounts/2 + 1})
	node := network.AddNode(apitest.Options{})
	network.FinalizeBlock()
	assertCode(t, serveRequest(node, http.MethodGet, "/v1/balance-proof?account=member-0/*,member-1/*", ""), client.CodeTooLarge)
	var accounts []types.Account
	for number := range uint32(apitypes.MaxProofSelectors + 1) {
		accounts = append(accounts, testnet.NewAccount(int(number%2), number))
	}
	balances, err := node.Client.GetBalances(t.Context(), client.BalancesRequest{Accounts: accounts})
	if err != nil || !balances.IsProven {
		t.Errorf("the client has the error %v, expected proven balances", err)
	}
}
