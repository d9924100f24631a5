package client_test

import (
	"encoding/json"
	"errors"
	"runtime"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestErrorOfOneOutcomeNeedsAProof(t *testing.T) {
	network, node := startNetwork(t)
	network.StartFinalizing()
	isFirstResponse := true
	c := network.NewClient(client.Config{URLs: []string{node.URL}, MaxAttempts: 3, Transport: routingTransport{"/v1/transactions": editJSON(func(response *client.SubmitResponse) {
		outcome := &response.Results[0].Outcomes[0]
		if response.Proofs = nil; isFirstResponse {
			*outcome, isFirstResponse = client.Outcome{ID: outcome.ID, Status: "pending"}, false
		} else {
			*outcome = client.Outcome{ID: outcome.ID, Error: client.NewProblem(client.CodeUnknownAccount, "no such account")}
		}
	})}})
	if outcomes, err := c.Pay(t.Context(), network.MemberKeys[0], apitest.NewTransfers("a", 1), nil); err == nil {
		t.Errorf("a transfer that was pending and has settled has the final error %v, expected ErrInvalidResponse", outcomes[0].Error)
	}
}

func TestResponseOfEmptyElementsIsRefusedInLittleMemory(t *testing.T) {
	network := testnet.New(testnet.Config{Start: time.Now()})
	for field, call := range map[string]func(*client.Client){
		"results":  func(c *client.Client) { _, _ = c.Submit(t.Context(), network.SignTransfer(0, 1, "a", 1, 0)) },
		"outcomes": func(c *client.Client) { _, _ = c.GetOutcome(t.Context(), "member-0", "a") },
		"eras":     func(c *client.Client) { _, _ = c.ListEras(t.Context(), 0) },
		"steps":    func(c *client.Client) { _, _ = c.GetForkReport(t.Context()) },
	} {
		elements := strings.Repeat("{},", 200_000) + "{}"
		if nested := map[string]string{"results": "outcomes", "outcomes": "eras"}[field]; nested == "eras" {
			elements = `{"receipt":{"eras":[` + elements + `]}}`
		} else if nested != "" {
			elements = `{"outcomes":[` + elements + `]}`
		}
		body := []byte(`{"` + field + `":[` + elements + `]}`)
		c := testnet.Must(client.New(client.Config{URLs: []string{"http://127.0.0.1:9000"}, Genesis: network.Genesis, Transport: fixedTransport(body)}))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		call(c)
		runtime.ReadMemStats(&after)
		if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > 32*uint64(len(body)) {
			t.Errorf("%s: allocated %d bytes for a response of %d", field, allocatedBytes, len(body))
		}
	}
}

func TestIDConflictOfAWholeTransactionIsNotTrusted(t *testing.T) {
	network := testnet.New(testnet.Config{Start: time.Now()})
	response := testnet.Must(json.Marshal(client.SubmitResponse{Results: []client.Result{{Error: client.NewProblem(client.CodeIDConflict, "the ID is used")}}}))
	c := testnet.Must(client.New(client.Config{URLs: []string{"http://127.0.0.1:0"}, Genesis: network.Genesis, Transport: fixedTransport(response)}))
	if results, err := c.SubmitAndWait(t.Context(), network.SignTransfer(0, 1, "a", 1, 0)); !errors.Is(err, client.ErrInvalidResponse) {
		t.Errorf("result is %v with error %v, expected ErrInvalidResponse", results[0].Error, err)
	}
}

func TestRefusalOfAForwardedTransactionIsUnknown(t *testing.T) {
	network, node := startNetwork(t)
	network.StartFinalizing()
	for id, forged := range map[string]client.Result{
		"whole":   {Error: client.NewProblem(client.CodeInvalidSignature, "refused")},
		"partial": {Outcomes: []client.Outcome{{ID: "partial", Error: client.NewProblem(client.CodePartialRepeat, "refused")}}},
	} {
		transport := editJSON(func(response *client.SubmitResponse) { response.Results[0], response.Proofs = forged, nil })
		c := network.NewClient(client.Config{URLs: []string{node.URL}, Transport: transport})
		results, err := c.SubmitAndWait(t.Context(), network.SignTransfer(0, 1, id, 1, 0))
		apitest.AssertEqual(t, "Result.Error", results[0].Error, nil)
		apitest.AssertEqual(t, "status", results[0].Outcomes[0].Status, "unknown")
		apitest.AssertEqual(t, "error is ErrOutcomeUnknown", errors.Is(err, client.ErrOutcomeUnknown), true)
	}
	apitest.AssertEqual(t, "paid amount", network.GetPaidAmount(), 2)
}

func TestLookupWithAnInventedStatusIsRefused(t *testing.T) {
	network, node := startNetwork(t)
	for _, status := range []types.Status{"", "SETTLED", "refused"} {
		transport := routingTransport{"/v1/outcomes": editJSON(func(response *client.LookupResponse) { response.Lookups[0].Status = status })}
		_, err := network.NewClient(client.Config{URLs: []string{node.URL}, Transport: transport}).GetOutcome(t.Context(), "member-0", "a")
		checkInvalidResponse(t, "status "+string(status), err)
	}
}
