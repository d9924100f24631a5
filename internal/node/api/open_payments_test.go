package api_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestMetricsAndSchemasDescribeOpenPayments(t *testing.T) {
	t.Parallel()
	network := apitest.NewNetwork(t, testnet.Config{})
	node := network.AddNode(apitest.Options{})
	network.FinalizeItems(network.NewOpenPayment(types.ItemHold, "a", 1, 1), network.NewOpenPayment(types.ItemHold, "b", 1, 9),
		network.NewOpenPayment(types.ItemHold, "c", 1, 9), network.NewOpenPayment(types.ItemQueued, "d", 2*testnet.DefaultBalance, 9))
	network.FinalizeBlock()
	for path, expectedTexts := range map[string][]string{
		"/metrics": {
			`marrow_open_payments{kind="hold"} 2`, `marrow_open_payments{kind="queued_transfer"} 1`,
			`marrow_closed_payments_total{status="timed_out"} 1`,
		},
		"/v1/blocks/1": {`"rejected_count":0`, `"opened_count":4`},
		"/v1/blocks/2": {`"rejected_count":0`, `"closed_count":1`},
		"/openapi.json": {
			`"/v1/stream/final-outcomes"`, `"deadline":{"type":"string"}`, `"reason_code":{"type":"string"}`, `"kind":{"type":"string"}`,
			`"item_kind":{"enum":["hold","queued_transfer","recall","recall_refusal"],"type":"string"}`,
		},
	} {
		response, err := http.Get(node.URL + path)
		testnet.Must(0, err)
		body := string(testnet.Must(io.ReadAll(response.Body)))
		testnet.Must(0, response.Body.Close())
		for _, expected := range expectedTexts {
			apitest.AssertEqual(t, path+" has "+expected, strings.Contains(body, expected), true)
		}
	}
}
