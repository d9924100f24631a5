package client_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// requireOldOutcomes settles one ID in each of many blocks of an earlier era, and requests all outcomes by
// a lookup and by a submission. For each, a hook from newProofHook sees the requests for the blocks' proofs.
func requireOldOutcomes(t *testing.T, newProofHook func() requestHook) {
	const blockCount = 400
	network, node := startNetwork(t)
	query, transactions := client.LookupRequest{Member: payer}, make([][]byte, blockCount)
	for index := range transactions {
		query.IDs = append(query.IDs, fmt.Sprint("row-", index))
		transactions[index] = network.SignTransfer(0, 1, query.IDs[index], 1, uint64(index))
		network.FinalizeBlock(transactions[index])
	}
	network.FinalizeBlock(network.SignOperation(0, blockCount, &types.Operation{ID: "exit", Kind: types.OperationWithdraw}))
	network.FinalizeBlock()
	// The proofs take over 25 s of CPU time under the race detector, so each request that hook releases restarts the timeout.
	ctx, cancel := context.WithCancel(t.Context())
	idleTimer := time.AfterFunc(apitest.Timeout, cancel)
	defer idleTimer.Stop()
	newClient := func() *client.Client {
		hook := newProofHook()
		c := network.NewClient(client.Config{URLs: []string{node.URL}, MaxAttempts: 20, Transport: requestHook(func(request *http.Request) error {
			if !strings.HasSuffix(request.URL.Path, "/proof") {
				return nil
			}
			err := hook(request)
			if request.Context().Err() == nil {
				idleTimer.Reset(apitest.Timeout)
			}
			return err
		})})
		apitest.AssertEqual(t, "era", testnet.Must(c.GetCheckpoint(t.Context())).Era, 1)
		return c
	}
	lookups, lookupErr := newClient().LookupOutcomes(ctx, query)
	results, submitErr := newClient().SubmitAndWait(ctx, transactions...)
	apitest.AssertEqual(t, "errors", []error{lookupErr, submitErr}, []error{nil, nil})
	for index := range blockCount {
		apitest.AssertEqual(t, "height from the lookup", lookups[index].Receipt.Height, uint64(index+1))
		apitest.AssertEqual(t, "height from the submission", results[index].Outcomes[0].Receipt().Height, uint64(index+1))
	}
}

func TestProofsOfOldBlocksAreFetchedConcurrently(t *testing.T) {
	const minConcurrency = 8
	requireOldOutcomes(t, func() requestHook {
		var activeCount atomic.Int32
		released := make(chan struct{})
		release := sync.OnceFunc(func() { close(released) })
		return func(request *http.Request) error {
			defer activeCount.Add(-1)
			if activeCount.Add(1) >= minConcurrency {
				release()
			}
			select {
			case <-released:
			case <-request.Context().Done():
			}
			return nil
		}
	})
}

func TestRetryKeepsTheProofsOfOldBlocks(t *testing.T) {
	const requestsPerFailure = 200
	requireOldOutcomes(t, func() requestHook {
		var requestCount atomic.Int32
		return func(*http.Request) error {
			if requestCount.Add(1)%requestsPerFailure == 0 {
				return io.ErrUnexpectedEOF
			}
			return nil
		}
	})
}
