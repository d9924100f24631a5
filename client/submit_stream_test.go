package client_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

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

func TestSubmitStreamWaitsOnlyForEarlierTransactions(t *testing.T) {
	t.Parallel()
	network := apitest.NewNetwork(t, testnet.Config{})
	retrying := network.NewClient(client.Config{URLs: []string{network.AddNode(apitest.Options{}).URL}})
	stream := testnet.Must(retrying.NewSubmitStream(t.Context()))
	hasStarted, hasWaited := make(chan struct{}), make(chan struct{})
	testnet.Must(0, stream.Send([]byte("malformed"), func(client.Result, error) {
		<-hasStarted
		time.Sleep(time.Second) // Wait has then been called.
		// No block is finalized, so this transaction stays pending.
		testnet.Must(0, stream.Send(network.SignTransfer(0, 1, "later", 1, 0), func(client.Result, error) {}))
	}))
	go func() {
		close(hasStarted)
		stream.Wait()
		close(hasWaited)
	}()
	select {
	case <-hasWaited:
	case <-time.After(20 * time.Second):
		t.Error("Wait waits for a transaction that was sent after its call")
	}
}

func TestSubmitStreamHandlesAResultWhileItsRequestIsRetried(t *testing.T) {
	t.Parallel()
	network := apitest.NewNetwork(t, testnet.Config{})
	node := network.AddNode(apitest.Options{HasCapacity: func(member string) bool { return member != testnet.FormatMemberName(0) }})
	network.StartFinalizing()
	retrying := network.NewClient(client.Config{URLs: []string{node.URL}})
	stream, settled := testnet.Must(retrying.NewSubmitStream(t.Context())), make(chan client.Result, 1)
	refused, admitted := network.SignTransfer(0, 3, "refused", 1, 0), network.SignTransfer(1, 3, "admitted", 1, 0)
	testnet.Must(0, stream.Send(refused, func(client.Result, error) {}))
	testnet.Must(0, stream.Send(admitted, func(result client.Result, _ error) { settled <- result }))
	select {
	case result := <-settled:
		apitest.AssertResults(t, []client.Result{result}, "settled")
	case <-time.After(20 * time.Second):
		t.Error("the settled result waits for the refused transaction")
	}
}
