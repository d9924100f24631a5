package node

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

func TestBlockFetchFindsTheOnlyCorrectSourceAndKeepsIt(t *testing.T) {
	const peerCount, maxFetchCount = 40, 100
	chain := testchain.New(testnet.New(testnet.Config{}))
	expected, other := chain.AppendBlock(chain.SignTransfer(0, 1, "a", 1, 1)).Block, chain.AppendBlock().Block
	network := looptest.NewNetwork(1, chain.Genesis, chain.Scheme)
	requester, requestCount := network.AddNode(0), 0
	for index := range peerCount {
		served := []*types.Block{nil, other, {Header: expected.Header}}[index%3]
		if index == 0 {
			served = expected
		}
		server := network.AddNode(types.NodeID(1 + index))
		serveArchivedBlocks(server.Context, func() bool { return false }, func(uint64) (*types.Block, error) {
			if requestCount++; served == nil {
				return nil, blockstore.ErrPruned
			}
			return served, nil
		})
	}
	fetcher := &blockFetcher{ctx: requester.Context, listPeers: requester.ListConnected}
	fetchBlock := func() (fetched *types.Block) {
		isDone := false
		fetcher.fetchBlock(&expected.Header, func(block *types.Block) { fetched, isDone = block, true })
		network.RunUntil(peerCount*blockFetchTimeout, func() bool { return isDone })
		return fetched
	}
	var fetched *types.Block
	for fetchCount := 0; fetched == nil && fetchCount < maxFetchCount; fetchCount++ {
		fetched = fetchBlock()
	}
	if fetched == nil || !slices.EqualFunc(fetched.Batches, expected.Batches, slices.Equal) {
		t.Fatalf("fetched %+v, expected block 1", fetched)
	}
	if requestCount = 0; fetchBlock() == nil || requestCount != 1 {
		t.Fatalf("the next fetch took %d requests, expected success after 1", requestCount)
	}
}
