package prunedheaders

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/prover"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
)

func TestHeaderIsFetchedWhileMoreHeadersArePruned(t *testing.T) {
	const firstHeight, laterFirstHeight, snapshotHeight = 16, 64, 100
	c := testchain.New(testnet.New(testnet.Config{}))
	openStore := func() (*blockstore.Store, *prover.Prover) {
		store := testnet.Must(blockstore.OpenWithGroupSize(vfs.NewMem(), "blocks", c.Genesis, 4))
		t.Cleanup(func() { testnet.Must(0, store.Close()) })
		return store, prover.New(prover.Config{Genesis: c.Genesis, Scheme: c.Scheme, Blocks: store})
	}
	complete, completeProver := openStore()
	pruned, prunedProver := openStore()
	for height := range uint64(snapshotHeight) {
		block := c.AppendBlockAt(height+1, nil).Block
		for _, store := range []*blockstore.Store{complete, pruned} {
			testnet.Must(0, errors.Join(store.AppendBlock(block, nil), store.Finalize(&c.Tip, nil)))
		}
	}
	snapshot := c.Ledger.Snapshot()
	testnet.Must(0, errors.Join(pruned.WriteSnapshot(snapshotHeight, snapshot.Root, snapshot), pruned.Prune(snapshotHeight-1)))
	pruneHeaders := func(height uint64) {
		testnet.Must(0, pruned.PruneHeaders(testnet.Must(completeProver.ReadHistory(height))))
	}
	pruneHeaders(firstHeight)

	fetcher, fetchCount := NewFetcher(pruned, prunedProver, nil), 0
	fetcher.Connect(Transport{Fetch: func(height, historyHeight uint64, verify func([]byte) error) error {
		fetchCount++
		pruneHeaders(laterFirstHeight)
		return verify(codec.Encode(testnet.Must(completeProver.ProveHeader(height, historyHeight))))
	}})
	header, err := fetcher.GetBlockingView().ReadHeader(3)
	if err != nil || *header != *testnet.Must(complete.ReadHeader(3)) || fetchCount != 2 {
		t.Errorf("the header is %+v with the error %v after %d fetches, expected block 3 after 2", header, err, fetchCount)
	}
}
