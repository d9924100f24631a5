package node

import (
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/resolver/resolvertest"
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
	newExchange := func(index int) *blockExchange {
		node := network.AddNode(types.NodeID(index))
		fetches, _ := resolvertest.New(node)
		return &blockExchange{ctx: node.Context, resolver: fetches, listPeers: node.ListConnected}
	}
	fetcher, requestCount := newExchange(0), 0
	for index := range peerCount {
		served := []*types.Block{nil, other, {Header: expected.Header}}[index%3]
		if index == 0 {
			served = expected
		}
		newExchange(1+index).serveBlocks(func(uint64) (*types.Block, error) {
			if requestCount++; served == nil {
				return nil, blockstore.ErrPruned
			}
			return served, nil
		}, nil, nil)
	}
	fetchBlock := func() (fetched *types.Block) {
		isDone := false
		fetcher.fetchBlock(&expected.Header, func(block *types.Block) { fetched, isDone = block, true })
		network.RunUntil(time.Minute, func() bool { return isDone })
		return fetched
	}
	var fetched *types.Block
	for fetchCount := 0; fetched == nil && fetchCount < maxFetchCount; fetchCount++ {
		fetched = fetchBlock()
	}
	if fetched == nil || !slices.EqualFunc(fetched.Batches, expected.Batches, slices.Equal) {
		t.Fatalf("fetched %+v, expected block 1", fetched)
	}
	for range 20 {
		if requestCount = 0; fetchBlock() == nil || requestCount > peersPerBlockFetch+1 {
			t.Fatalf("a later fetch took %d requests, expected success within %d", requestCount, peersPerBlockFetch+1)
		}
	}
}
