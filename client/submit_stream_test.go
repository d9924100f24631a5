package client_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestSubmitStreamCombinesRequestsAndAnswersEachTransaction(t *testing.T) {
	t.Parallel()
	network := apitest.NewNetwork(t, testnet.Config{})
	node := network.AddNode(apitest.Options{})
	network.StartFinalizing()
	transactions := [][]byte{[]byte("malformed")}
	for index := 1; index < 500; index++ {
		transactions = append(transactions, network.SignTransfer(0, 1, fmt.Sprint("id-", index), 1, 0))
	}
	var requestCount atomic.Int64
	stream := testnet.Must(node.Client.NewSubmitStream(client.WithSubmitTrace(t.Context(), func(*client.SubmitAttempt) { requestCount.Add(1) })))
	results, errs := make([]client.Result, len(transactions)), make([]error, len(transactions))
	for index, transaction := range transactions {
		testnet.Must(0, stream.Send(transaction, func(result client.Result, err error) { results[index], errs[index] = result, err }))
	}
	stream.Wait()
	apitest.AssertEqual(t, "errors", errs, make([]error, len(transactions)))
	apitest.AssertResults(t, results[:1], "!malformed_transaction")
	for index := 1; index < len(results); index++ {
		apitest.AssertEqual(t, "ID of the receipt", results[index].Outcomes[0].Receipt().ID, fmt.Sprint("id-", index))
	}
	if count := requestCount.Load(); count > 100 {
		t.Errorf("%d transactions took %d requests", len(transactions), count)
	}
}

func TestCanceledSubmitStreamReportsUnknownOutcomes(t *testing.T) {
	t.Parallel()
	network := apitest.NewNetwork(t, testnet.Config{})
	ctx, cancel := context.WithCancel(t.Context())
	stream, transaction := testnet.Must(network.AddNode(apitest.Options{}).Client.NewSubmitStream(ctx)), network.SignTransfer(0, 1, "a", 1, 0)
	var result client.Result
	var resultErr error
	testnet.Must(0, stream.Send(transaction, func(answer client.Result, err error) { result, resultErr = answer, err }))
	cancel()
	stream.Wait()
	apitest.AssertResults(t, []client.Result{result}, "unknown")
	apitest.AssertEqual(t, "errors", []error{resultErr, stream.Send(transaction, nil)}, []error{context.Canceled, context.Canceled})
}
