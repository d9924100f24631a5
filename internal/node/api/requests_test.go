package api_test

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/replica/slashing/enforcer"
	"marlowe.example/marrow/types"
)

var invalidRequests = []struct {
	path, body string
	expected   client.Code
}{
	{"/v1/transactions", `{"transactions":["AA=="`, client.CodeInvalidRequest},
	{"/v1/transactions", `{"transactions":["AA=="]} x`, client.CodeInvalidRequest},
	{"/v1/transactions", `{"transactions":[]}`, client.CodeInvalidRequest},
	{"/v1/transactions", `{"transactions":["AA=="],"wait":true}`, client.CodeInvalidRequest},
	{"/v1/transactions", `{"transactions":["AA=="],"wait_ms":60001}`, client.CodeInvalidRequest},
	{"/v1/transactions", `{"transactions":["AA=="],"wait_ms":-1}`, client.CodeInvalidRequest},
	{"/v1/transactions", `{"transactions":[""` + strings.Repeat(`,""`, client.MaxTransactionsPerRequest) + `]}`, client.CodeTooLarge},
	{"/v1/transactions", "", client.CodeMethodNotAllowed},
	{"/v1/evidence", `{"votes":[{}` + strings.Repeat(",{}", 5000) + `]}`, client.CodeTooLarge},
	{"/v1/evidence", `{"votes":[{"signers":"00"}]}`, client.CodeInvalidRequest},
	{"/v1/outcomes", `{"member":"Acme","ids":["a"]}`, client.CodeInvalidRequest},
	{"/v1/balances", `{"accounts":["treasury/x"]}`, client.CodeInvalidRequest},
	{"/v1/balances", `{"accounts":["treasury"],"height":9}`, client.CodeNotReady},
	{"/v1/transactions", `{"transactions":["AA=="],"transactions":["AQ=="]}`, client.CodeInvalidRequest},
	{"/v1/transactions", `{"transactions":["AA=="],"Transactions":["AQ=="]}`, client.CodeInvalidRequest},
	{"/v1/transactions?wait_ms=1000", `{"transactions":["AA=="]}`, client.CodeInvalidRequest},
	{"/v1/balances", `{"accounts":["treasury"],"accounts":[]}`, client.CodeInvalidRequest},
	{"/v1/outcomes", `{"member":"nobody","ids":["a"]}`, client.CodeUnknownMember},
	{"/v1/entries?account=treasury&account=deposit/0", "", client.CodeInvalidRequest},
	{"/v1/entries?account=", "", client.CodeInvalidRequest},
	{"/v1/entries?account=treasury;limit=1", "", client.CodeInvalidRequest},
	{"/v1/entries?account=%zz", "", client.CodeInvalidRequest},
	{"/v1/entries?account=nobody/*", "", client.CodeUnknownMember},
	{"/v1/accounts/treasury/0/statement?from=", "", client.CodeInvalidRequest},
	{"/v1/accounts/treasury/0?height=9", "", client.CodeNotFound},
	{"/v1/members/nobody/outcome?id=a", "", client.CodeUnknownMember},
	{"/v1/members/nobody/statement", "", client.CodeUnknownMember},
	{"/v1/members/nobody/balances", "", client.CodeUnknownMember},
	{"/v1/status?height=1", "", client.CodeInvalidRequest},
	{"/v1/blocks?cursor=0", "", client.CodeInvalidRequest},
	{"/v1/nothing", "", client.CodeNotFound},
	{"/v1/blocks/9", "", client.CodeNotFound},
	{"/v1/blocks/-1", "", client.CodeInvalidRequest},
	{"/v1/blocks/0/finality", "", client.CodeNotFound},
	{"/v1/blocks?limit=0", "", client.CodeInvalidRequest},
	{"/v1/accounts/treasury/4294967296", "", client.CodeInvalidRequest},
	{"/v1/accounts/nobody/0", "", client.CodeUnknownAccount},
	{"/v1/accounts/nobody/0/statement", "", client.CodeUnknownAccount},
	{"/v1/accounts/treasury/0/statement?from=2030-01-02T00:00:00Z&to=2030-01-01T00:00:00Z", "", client.CodeInvalidRequest},
	{"/v1/members/nobody", "", client.CodeUnknownMember},
	{"/v1/members/treasury/outcome", "", client.CodeInvalidRequest},
	{"/v1/evidence/0", "", client.CodeNotFound},
	{"/v1/entries?cursor=18446744073709551615", "", client.CodeInvalidRequest},
	{"/v1/entries?member=treasury", "", client.CodeInvalidRequest},
	{"/v1/stream/entries?account=nobody", "", client.CodeUnknownAccount},
	{"/v1/stream/votes?cursor=x", "", client.CodeInvalidRequest},
}

func selectMethod(body string) string {
	if body == "" {
		return http.MethodGet
	}
	return http.MethodPost
}

func TestInvalidRequestsGetProblems(t *testing.T) {
	_, node := startNode(t, apitest.Options{})
	for _, test := range invalidRequests {
		t.Run(test.path, func(t *testing.T) {
			assertCode(t, serveRequest(node, selectMethod(test.body), test.path, test.body), test.expected)
		})
	}
	assertCode(t, serveRequest(node, "POST", "/v1/transactions", strings.Repeat(" ", client.MaxRequestBytes+1)), client.CodeTooLarge)
	assertCode(t, serveRequest(node, "GET", "/v1/members", "", client.MinHeightHeader, "1"), client.CodeNotReady)
}

func TestMalformedTransactionDoesNotAffectOthers(t *testing.T) {
	network, node := startNode(t, apitest.Options{})
	valid, encode := network.SignTransfer(0, 1, `a"\<é>`, 1, 0), base64.StdEncoding.EncodeToString
	// Some JSON encoders escape characters that need no escape.
	escaped := strings.NewReplacer("A", `\u0041`, "/", `\/`).Replace(encode(valid))
	body := fmt.Sprintf(`{"transactions": ["not base64", %q, %q, "%s"]}`, encode(valid[:80]), encode(append(valid, 0)), escaped)
	response := decodeResponse[client.SubmitResponse](t, serveRequest(node, "POST", "/v1/transactions", body))
	apitest.AssertResults(t, response.Results, strings.Repeat("!malformed_transaction | ", 3)+"pending")
	apitest.AssertEqual(t, "ID", response.Results[3].Outcomes[0].ID, `a"\<é>`)
}

func FuzzRequest(f *testing.F) {
	network, node := startNode(f, apitest.Options{GetVerdict: func(types.Aggregate) enforcer.Verdict { return enforcer.Verdict{} }})
	transaction := network.SignTransfer(0, 1, "a", 1, 0)
	network.FinalizeBlock(transaction)
	f.Add("/v1/transactions", fmt.Sprintf(`{"transactions":[%q],"wait_ms":1}`, base64.StdEncoding.EncodeToString(transaction)))
	for _, test := range invalidRequests {
		f.Add(test.path, test.body[:min(len(test.body), 100)])
	}
	f.Fuzz(func(t *testing.T, path, body string) {
		// A valid stream never ends.
		if _, err := url.ParseRequestURI(path); err != nil || path[0] != '/' || strings.Contains(path, " ") || strings.Contains(path, "stream") {
			t.Skip()
		}
		if response := serveRequest(node, selectMethod(body), path, body); response.Code == http.StatusInternalServerError {
			t.Fatalf("response is %s", response.Body)
		}
	})
}
