package gateway

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/payment/returns"
	"marlowe.example/marrow/types"
)

func TestProblemOfANodeIsNeverTheOutcomeOfAReturn(t *testing.T) {
	n := startNetwork(t)
	var falseProblem atomic.Pointer[client.Problem]
	payee := n.startGateway(1, n.useProxy(func(response *http.Response) {
		if problem := falseProblem.Load(); problem != nil && response.Request.URL.Path == "/v1/outcomes" {
			editJSON(response, func(document *client.Problem) { *document = *problem })
			response.StatusCode = problem.Status
		}
	}))
	n.startGateway(0).postPayment(`{"id": "a", "to": "member1", "amount": "10"}`).requireAnswer(http.StatusOK)
	messageID := findText(payee.requireEvents("&format=iso20022", "payment a settled")[0].Message, "MsgId")
	message := formatReturn("r1", quoteMessage(messageID), "4")
	payee.postPayment(message).requireCodes(http.StatusOK, "ACSC")
	for _, code := range []client.Code{client.CodeInvalidRequest, client.CodeIDConflict, returns.CodeExceedsPayment} {
		falseProblem.Store(client.NewProblem(code, "false"))
		if answer := payee.postPayment(message); answer.status != http.StatusAccepted || strings.Contains(answer.body, "RJCT") {
			t.Errorf("after the problem %s, the repeat of a settled return gets the HTTP status %d, expected 202 without RJCT: %s", code, answer.status, answer.body)
		}
		if code != client.CodeInvalidRequest {
			payee.postAction("member0/a/return", `{"id": "r1", "amount": "4", "reason": "FOCR"}`).requireAnswer(http.StatusServiceUnavailable)
		}
	}
}

func TestNodeThatDeniesAPaymentTurnsNoReturnIntoAPayment(t *testing.T) {
	n := startNetwork(t)
	n.startGateway(0).postPayment(`{"id": "a", "to": "member1", "amount": "10"}`).requireAnswer(http.StatusOK)
	payee := n.startGateway(1)
	payee.postAction("member0/a/return", `{"id": "r1", "amount": "4", "reason": "FOCR"}`).requireAnswer(http.StatusOK)
	payee.postAction("member0/a/return", `{"id": "r2", "amount": "5", "reason": "FOCR"}`).requireAnswer(http.StatusOK)
	dishonestURL := n.startProxy(func(response *http.Response) {
		if response.Request.URL.Path == "/v1/outcomes" {
			editJSON(response, func(document *client.LookupResponse) {
				for index := range document.Lookups {
					document.Lookups[index].Status, document.Lookups[index].Receipt = types.StatusUnknown, nil
				}
			})
		}
	})
	payer := n.startGateway(0, func(config *Config) { config.Client = n.newClient(dishonestURL, n.Nodes[0].API) })
	payer.requireEvents("", "return a settled FOCR, return a settled FOCR")
}
