package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

const finalOutcomesPath = "/v1/stream/final-outcomes"

// openHolds finalizes count holds in one block, and returns their receipts and the items that accept them.
func openHolds(t *testing.T, network *apitest.Network, c *client.Client, count, slotCount int) (receipts []*types.Receipt, accepts []types.Transfer) {
	var holds []types.Transfer
	query := client.LookupRequest{Member: payer}
	for index := range count {
		id := fmt.Sprint("hold-", index)
		holds, query.IDs = append(holds, network.NewOpenPayment(types.ItemHold, id, 1, slotCount, id+"-alias")), append(query.IDs, id)
		accepts = append(accepts, types.NewAccept(payee, payer, id, 1))
	}
	network.FinalizeItems(holds...)
	query.IDs[0] += "-alias"
	for _, lookup := range testnet.Must(c.LookupOutcomes(t.Context(), query)) {
		receipts = append(receipts, lookup.Receipt)
	}
	return receipts, accepts
}

func TestConcurrentWaitsShareOneRequest(t *testing.T) {
	network, node := startNetwork(t)
	receipts, accepts := openHolds(t, network, node.Client, 700, 2)
	var requestCount atomic.Int64
	c := network.NewClient(client.Config{URLs: []string{node.URL}, Transport: requestHook(func(*http.Request) error {
		requestCount.Add(1)
		return nil
	})})
	var waits errgroup.Group
	ctx, finals := apitest.NewContext(t, apitest.Timeout), make([]*types.Receipt, len(receipts))
	for index, receipt := range receipts {
		waits.Go(func() (err error) {
			finals[index], err = c.WaitForFinalReceipt(ctx, receipt)
			return err
		})
	}
	network.FinalizeItems(append(accepts[:600], types.NewReject(payee, payer, "hold-600", closedAccount, 1))...)
	network.FinalizeBlock()
	apitest.AssertEqual(t, "error", waits.Wait(), nil)
	// A wait that starts after the end is answered from the same stream.
	apitest.AssertEqual(t, "late wait", testnet.Must(c.WaitForFinalReceipt(ctx, receipts[1])), finals[1])
	apitest.AssertEqual(t, "request count", requestCount.Load(), 1)

	counts, verifier := map[types.Status]int{}, verify.NewWithScheme(network.Genesis, network.Scheme)
	for index, final := range finals {
		counts[final.Status]++
		apitest.AssertEqual(t, "ID and error", []any{final.ID, verifier.VerifyReceipt(final)}, []any{receipts[index].ID, nil})
	}
	apitest.AssertEqual(t, "statuses", counts, map[types.Status]int{"settled": 600, "rejected": 1, "timed_out": 99})
	apitest.AssertEqual(t, "receipt of a lookup", testnet.Must(c.LookupOutcomes(ctx, client.LookupRequest{Member: payer, IDs: []string{"hold-600"}}))[0].Receipt, finals[600])
}

func TestWaitFindsAnOutcomeBeforeItsStream(t *testing.T) {
	network, node := startNetwork(t)
	receipts, accepts := openHolds(t, network, node.Client, 2, 99)
	for network.FinalizeItems(accepts[0]); network.FinalizeBlock().Block.Header.Height < 40; {
	}
	var order []int
	err := node.Client.WaitForFinalReceipts(apitest.NewContext(t, apitest.Timeout), receipts, func(index int, final *types.Receipt) {
		order = append(order, index)
		apitest.AssertEqual(t, "IsPaid", final.IsPaid(), true)
		network.FinalizeItems(accepts[1])
	})
	apitest.AssertEqual(t, "order and error", []any{order, err}, []any{[]int{0, 1}, nil})
}

func TestWaitContinuesOnAnotherNode(t *testing.T) {
	network, first := startNetwork(t)
	second := network.AddNode(apitest.Options{})
	receipts, accepts := openHolds(t, network, first.Client, 2, 99)
	network.FinalizeItems(accepts[0])
	c := network.NewClient(client.Config{URLs: []string{first.URL, second.URL}})
	err := c.WaitForFinalReceipts(apitest.NewContext(t, apitest.Timeout), receipts, func(index int, _ *types.Receipt) {
		if index == 0 {
			first.Stop()
			network.FinalizeItems(accepts[1])
		}
	})
	apitest.AssertEqual(t, "error", err, nil)
}

func TestFalseFinalOutcomeIsRefused(t *testing.T) {
	network, node := startNetwork(t)
	receipts, _ := openHolds(t, network, node.Client, 1, 1)
	network.FinalizeBlock()
	edit := editStream(strings.NewReplacer(`"timed_out"`, `"settled"`).Replace)
	c := network.NewClient(client.Config{URLs: []string{node.URL}, Transport: routingTransport{finalOutcomesPath: edit}})
	_, err := c.WaitForFinalReceipt(apitest.NewContext(t, apitest.Timeout), receipts[0])
	checkInvalidResponse(t, "timeout as settled", err)
}

func TestWithheldFinalOutcomeIsFoundAfterTheDeadline(t *testing.T) {
	t.Parallel()
	network := apitest.NewNetwork(t, testnet.Config{Edit: func(genesis *types.Genesis) { genesis.SlotMilliseconds = 100 }})
	node := network.AddNode(apitest.Options{})
	receipts, _ := openHolds(t, network, node.Client, 1, 1)
	network.FinalizeBlock()
	c := network.NewClient(client.Config{URLs: []string{node.URL}, Transport: routingTransport{finalOutcomesPath: omitEvents("final_outcomes")}})
	apitest.AssertEqual(t, "status", testnet.Must(c.WaitForFinalReceipt(apitest.NewContext(t, apitest.Timeout), receipts[0])).Status, types.StatusTimedOut)
}

func TestWaitEndsWithItsContextOrItsClient(t *testing.T) {
	network, node := startNetwork(t)
	receipts, _ := openHolds(t, network, node.Client, 1, 99)
	_, err := node.Client.WaitForFinalReceipt(apitest.NewContext(t, 10*time.Millisecond), receipts[0])
	apitest.AssertEqual(t, "the error is the context's", errors.Is(err, context.DeadlineExceeded), true)
	var c *client.Client
	c = network.NewClient(client.Config{URLs: []string{node.URL}, Transport: requestHook(func(*http.Request) error {
		c.Close()
		return nil
	})})
	_, err = c.WaitForFinalReceipt(apitest.NewContext(t, apitest.Timeout), receipts[0])
	apitest.AssertEqual(t, "error", fmt.Sprint(err), "the client is closed")
}
