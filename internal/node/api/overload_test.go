package api_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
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
