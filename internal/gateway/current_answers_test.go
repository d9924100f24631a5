package gateway

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
)

// It is not parallel, because its many networks would starve the validators of the other tests.
func TestNegativeAnswerOfARouteNeedsACurrentBlock(t *testing.T) {
	const payer, payee, settled, reason = 0, 1, `"status":"settled"`, `{"reason": "FRAD"}`
	quote := func(id string) string {
		return "<OrgnlEndToEndId>" + id + "</OrgnlEndToEndId>" + formatClearingMember("MRW", "member-0")
	}
	transfer := strings.NewReplacer("member0/1", "member-0/0").Replace(formatCreditTransfer("m", newNumberedPayment(1, "1", "member-1/4")))
	tests := []struct {
		name           string
		memberIndex    int
		path, body     string
		expectedStatus int
		expectedText   string
	}{
		{"status of a new payment", payer, "/v1/payments/new", "", http.StatusOK, settled},
		{"status of an accepted hold", payee, "/v1/payments/member-0/accepted", "", http.StatusOK, settled},
		{"status of a released payment", payer, "/v1/payments/released", "", http.StatusOK, settled},
		{"status of an open hold", payer, "/v1/payments/open", "", http.StatusOK, `"status":"reserved"`},
		{"status of an unused ID", payer, "/v1/payments/absent", "", http.StatusOK, `"status":"unknown"`},
		{"pacs.028", payer, "/v1/payments", formatStatusRequest(quote("accepted")), http.StatusOK, "ACSC"},
		{"repeated hold", payer, "/v1/payments", `{"id": "accepted", "to": "member-1", "amount": "1", "hold": "1h"}`, http.StatusOK, settled},
		{"repeated open hold", payer, "/v1/payments", `{"id": "open", "to": "member-1", "amount": "1", "hold": "1h"}`, http.StatusOK, "reserved"},
		{"conflict", payer, "/v1/payments", `{"id": "new", "to": "member-1", "amount": "2"}`, http.StatusConflict, "id_conflict"},
		{"payment to a new account", payer, "/v1/payments", `{"id": "a", "to": "member-1/4", "amount": "1"}`, http.StatusOK, settled},
		{"payment to no account", payer, "/v1/payments", `{"id": "a", "to": "member-1/5", "amount": "1"}`, http.StatusNotFound, "unknown_account"},
		{"pacs.008 to a new account", payer, "/v1/payments", transfer, http.StatusOK, "ACSC"},
		{"accept", payee, "/v1/payments/member-0/new-hold/accept", "{}", http.StatusOK, settled},
		{"pacs.002", payee, "/v1/payments", formatAnswer(quote("new-hold"), "<TxSts>ACCP</TxSts>"), http.StatusOK, "ACSC"},
		{"reject", payee, "/v1/payments/member-0/accepted/reject", reason, http.StatusConflict, settled},
		{"cancel", payer, "/v1/payments/member-0/released/cancel", "{}", http.StatusConflict, settled},
		{"recall", payer, "/v1/payments/member-0/released/recall", reason, http.StatusOK, settled},
		{"camt.056", payer, "/v1/payments", formatRecall(quote("accepted")), http.StatusOK, "ACSC"},
		{"refusal of a recall", payee, "/v1/payments/member-0/released/refuse-recall", reason, http.StatusOK, settled},
		{"return", payee, "/v1/payments/member-0/accepted/return", "{}", http.StatusOK, settled},
		{"return of an open hold", payee, "/v1/payments/member-0/open/return", "{}", http.StatusConflict, "wrong_status"},
		{"repeated return", payee, "/v1/payments/member-0/returned/return", "{}", http.StatusOK, settled},
		{"pacs.004", payee, "/v1/payments", formatReturn("r", quote("new"), "1"), http.StatusOK, "ACSC"},
		{"balance of a new account", payee, "/v1/balances?account=member-1/4", "", http.StatusOK, "0.00"},
		{"statement of a new account", payee, "/v1/statement?account=member-1/4&from=2000-01-01", "", http.StatusOK, "closing_balance"},
	}
	for topology, listURLs := range apitest.Topologies {
		// The requests mostly wait, so all run at once.
		var requests sync.WaitGroup
		for _, test := range tests {
			requests.Go(func() {
				t.Run(topology+"/"+test.name, func(t *testing.T) {
					n := apitest.NewLaggingNetwork(t)
					var hub *testHub
					n.StartLagOfPayments(func() {
						hub = serveHub(t, Config{
							Client: n.NewClient(client.Config{URLs: listURLs(n)}), Genesis: n.Genesis, Key: n.MemberKeys[test.memberIndex], Timeout: 3 * time.Minute,
						})
					})
					method := http.MethodPost
					if test.body == "" {
						method = http.MethodGet
					}
					hub.sendRequest(method, test.path, test.body).requireAnswer(test.expectedStatus, test.expectedText)
				})
			})
		}
		requests.Wait()
	}
}

func TestKeysAreDatedByTheBlockOfTheirProof(t *testing.T) {
	t.Parallel()
	g := &Gateway{config: Config{Genesis: testnet.New(testnet.Config{}).Genesis}, member: "acme"}
	slot, now := g.config.Genesis.SlotDuration(), time.Now()
	for _, test := range []struct {
		blockAge, readAge time.Duration
		isRecent          bool
	}{{3 * slot, slot, true}, {3*slot + 1, slot, false}, {-time.Hour, 3 * slot, true}, {-time.Hour, 3*slot + 1, false}} {
		g.storeRegistry([]ledger.Member{{Name: "acme"}}, now.Add(-test.blockAge), now.Add(-test.readAge))
		if actual := g.hasRecentReaders(g.registry.Load(), now); actual != test.isRecent {
			t.Errorf("hasRecentReaders is %t for %+v", actual, test)
		}
	}
}

func TestEachConfirmedReturnMovesMoney(t *testing.T) {
	n := startNetwork(t)
	payer, payee := n.startGateway(0), n.startGateway(1)
	var originals []string
	for number := range 2 {
		payer.postPayment(formatCreditTransfer(fmt.Sprint("m", number), newNumberedPayment(number, "100", "member1/0"))).requireCodes(http.StatusOK, "ACSC")
		originals = append(originals, formatReferences("Orgnl", number)+formatClearingMember("MRW", "member0"))
	}
	repeated := formatTransactions("TxInf", formatReturn("a", originals[0], "10"), formatReturn("a", originals[0], "10"), formatReturn("a", originals[1], "10"))
	for range 2 {
		payee.postPayment(repeated).requireCodes(http.StatusOK, "ACSC RJCT AM05 ACSC")
		payee.postPayment(replaceMessageID(formatReturn("NOTPROVIDED", originals[0], "1"), "first")).requireCodes(http.StatusOK, "ACSC")
		payee.postPayment(replaceMessageID(formatReturn("NOTPROVIDED", originals[0], "2"), "second")).requireCodes(http.StatusOK, "ACSC")
	}
	payer.requireBalance("member0/1", "99999823.00", "0.00")
}

func replaceMessageID(message, messageID string) string {
	return regexp.MustCompile("<MsgId>[^<]*").ReplaceAllString(message, "<MsgId>"+messageID)
}

func TestResentReturnWithoutAnIDIsNotPaidAgain(t *testing.T) {
	n := startNetwork(t)
	payer, payee := n.startGateway(0), n.startGateway(1)
	payer.postPayment(formatCreditTransfer("m", newNumberedPayment(0, "100", "member1/0"))).requireCodes(http.StatusOK, "ACSC")
	original := formatReferences("Orgnl", 0) + formatClearingMember("MRW", "member0")
	withPlaceholder := formatReturn("NOTPROVIDED", original, "10")
	message := formatTransactions("TxInf", withPlaceholder, strings.Replace(withPlaceholder, "<RtrId>NOTPROVIDED</RtrId>", "", 1))
	for range 2 {
		payee.postPayment(message).requireCodes(http.StatusOK, "ACSC ACSC")
		payee.postPayment(replaceMessageID(message, "resent")).requireCodes(http.StatusOK, "PDNG NARR PDNG NARR")
	}
	payee.postPayment(formatReturn("third", original, "10")).requireCodes(http.StatusOK, "ACSC")

	// A gateway of commit 6412435f uses the placeholder as the name. This return leaves nothing.
	payee.postAction("member0/"+formatUETR(0)+"/return", `{"id": "NOTPROVIDED", "amount": "70", "reason": "FOCR"}`).requireAnswer(http.StatusOK, "settled")
	payee.postPayment(replaceMessageID(formatReturn("NOTPROVIDED", original, "70"), "upgraded")).requireCodes(http.StatusOK, "PDNG NARR")
	payer.requireBalance("member0/1", "100000000.00", "0.00")
}

func TestMetricsTokenReadsOnlyMetrics(t *testing.T) {
	n := startNetwork(t)
	const metricsToken = "fedcba9876543210"
	hub := n.startGateway(0, func(config *Config) { config.MetricsToken = metricsToken })
	getStatus := func(route, token string) int {
		method, path, _ := strings.Cut(route, " ")
		request := testnet.Must(http.NewRequestWithContext(t.Context(), method, hub.url+path, strings.NewReader(`{"id": "a", "to": "member1", "amount": "1"}`)))
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := hub.httpClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		return response.StatusCode
	}
	for _, route := range []string{"POST /v1/payments", "GET /v1/inbox", "GET /v1/balances", "GET /openapi.json"} {
		apitest.AssertEqual(t, "status of "+route, getStatus(route, metricsToken), http.StatusUnauthorized)
	}
	apitest.AssertEqual(t, "status of /metrics", getStatus("GET /metrics", metricsToken), http.StatusOK)
	apitest.AssertEqual(t, "status of /metrics without a token", getStatus("GET /metrics", ""), http.StatusUnauthorized)
	if _, err := New(t.Context(), Config{Token: testToken, MetricsToken: testToken}); err == nil {
		t.Error("New accepts the client token as the metrics token")
	}
}
