package audit

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/prover"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

const firstHeaderHeight, snapshotHeight, lastHeight = 16, 40, 60

// newHeaderPrunedHome returns an auditor with the store "pruned", which fetches from a complete one. Era 0
// ends at height 5.
func newHeaderPrunedHome(t *testing.T) *Auditor {
	c, fs := testchain.New(testnet.New(testnet.Config{})), vfs.NewMem()
	complete := testnet.Must(blockstore.OpenWithGroupSize(fs, "complete", c.Genesis, 4))
	pruned := testnet.Must(blockstore.OpenWithGroupSize(fs, "pruned", c.Genesis, 4))
	for height := uint64(1); height <= lastHeight; height++ {
		var evidence []types.Evidence
		if height == 5 {
			evidence = append(evidence, c.SignDoubleVote(9, 3))
		}
		set := c.Ledger.Registry().Set
		finalized := c.AppendBlockAt(height, evidence, c.SignTransfer(0, 1, fmt.Sprint(height), 1, height))
		for _, store := range []*blockstore.Store{complete, pruned} {
			changes := set.ListChanges(finalized.Result.Registry.Set)
			testnet.Must(0, errors.Join(store.AppendBlock(finalized.Block, nil), store.Finalize(&c.Tip, changes)))
		}
		if height == snapshotHeight {
			snapshot := c.Ledger.Snapshot()
			testnet.Must(0, pruned.WriteSnapshot(height, snapshot.Root, snapshot))
		}
	}
	proofs := prover.New(prover.Config{Genesis: c.Genesis, Scheme: c.Scheme, Blocks: complete})
	base := testnet.Must(proofs.ReadHistory(firstHeaderHeight))
	testnet.Must(0, errors.Join(pruned.Prune(snapshotHeight-1), pruned.PruneHeaders(base), pruned.Close()))
	t.Cleanup(func() { testnet.Must(0, complete.Close()) })
	return &Auditor{
		FS: fs, Genesis: c.Genesis, Scheme: c.Scheme, FetchHeader: proofs.ProveHeader,
		FetchBlock: func(_ context.Context, header *types.Header) (*types.Block, error) {
			return complete.ReadBlock(header.Height)
		},
	}
}

func TestHomeWithPrunedHeadersPassesTheAuditWithAndWithoutANode(t *testing.T) {
	auditor := newHeaderPrunedHome(t)
	for _, expectedBaseHeight := range []uint64{0, snapshotHeight} {
		summary, err := auditor.CheckDirectory(t.Context(), "pruned")
		if err != nil || summary.BaseHeight != expectedBaseHeight || summary.Height != lastHeight {
			t.Fatalf("summary is %+v with error %v, expected heights %d to %d",
				summary, err, expectedBaseHeight, lastHeight)
		}
		auditor.FetchBlock, auditor.FetchHeader = nil, nil
	}
}

func TestFetchedHeaderIsVerified(t *testing.T) {
	auditor := newHeaderPrunedHome(t)
	proveHeader := auditor.FetchHeader
	other := testnet.Must(proveHeader(4, lastHeight))
	for name, edit := range map[string]func(*blockstore.ProvenHeader){
		"another block": func(proven *blockstore.ProvenHeader) {
			*proven = *testnet.Must(proveHeader(4, proven.HistoryHeight))
		},
		"another path":      func(proven *blockstore.ProvenHeader) { proven.HistoryPath[0][0] ^= 1 },
		"another tree size": func(proven *blockstore.ProvenHeader) { proven.HistoryHeight++ },
		"other votes":       func(proven *blockstore.ProvenHeader) { proven.Votes = other.Votes },
		"another certificate": func(proven *blockstore.ProvenHeader) {
			proven.Finality.Certificates = other.Finality.Certificates
		},
	} {
		auditor.FetchHeader = func(height, historyHeight uint64) (*blockstore.ProvenHeader, error) {
			proven, err := proveHeader(height, historyHeight)
			edit(proven)
			return proven, err
		}
		history := testnet.Must(auditor.OpenHistory("pruned"))
		if _, err := history.ReadHeader(3); !errors.Is(err, blockstore.ErrHeaderPruned) {
			t.Errorf("a header with %s gives the error %v, expected %v", name, err, blockstore.ErrHeaderPruned)
		}
	}
}
