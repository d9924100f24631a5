package frontier

import (
	"errors"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/chain"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/resolver/resolvertest"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/prover"
	"marlowe.example/marrow/internal/testing/golden"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

const snapshotHeight = 256

// syncedBlocks is a store after a snapshot sync, before any backfill.
type syncedBlocks struct{ *blockstore.Store }

func (b syncedBlocks) ReadHeader(height uint64) (*types.Header, error) {
	if height > 0 && height <= snapshotHeight {
		return nil, blockstore.ErrNotFound
	}
	return b.Store.ReadHeader(height)
}

// forgedBlocks has other headers than the chain.
type forgedBlocks struct{ *blockstore.Store }

func (forgedBlocks) ReadHeader(height uint64) (*types.Header, error) {
	return &types.Header{Height: height}, nil
}

func openVersion1Store(t *testing.T) (*types.Genesis, *blockstore.Store) {
	directory := t.TempDir()
	golden.ExtractVersion1(t, directory)
	genesis := testnet.Must(types.ParseGenesis(testnet.Must(os.ReadFile(directory + "/network/genesis.json"))))
	store := testnet.Must(blockstore.Open(vfs.Default, directory+"/network/nodes/0/data/blocks", genesis))
	t.Cleanup(func() { testnet.Must(0, store.Close()) })
	return genesis, store
}

func TestNodeWithAVersion1SnapshotExecutesTheNextVersionWithoutBackfill(t *testing.T) {
	genesis, store := openVersion1Store(t)
	network := looptest.NewNetwork(1, genesis, bls.NewScheme())
	// startNode returns a function that executes a new block, and returns its history root.
	startNode := func(id types.NodeID, blocks prover.Blocks, fs vfs.FS) func() (types.Hash, error) {
		node := network.AddNode(id)
		proofs := prover.New(prover.Config{Genesis: genesis, Blocks: blocks, FS: fs, TreePath: "tree"})
		state := testnet.Must(ledger.Open(genesis, bls.NewScheme(), nil, proofs.ReadHistory))
		tip := testnet.Must(chain.Open(node.Context, store, state, func() {}))
		fetches, _ := resolvertest.New(node)
		Start(Dependencies{node.Context, fetches, tip, proofs, node.ListConnected})
		return func() (types.Hash, error) {
			block := &types.Block{Header: types.Header{ParentHash: tip.Finality().Header.Hash()}}
			_, result, err := testchain.ExecuteBlock(state, nil, tip.Finality().Header.Slot+1, block, false)
			if err != nil {
				return types.Hash{}, err
			}
			return result.Registry.History.ComputeRoot(), nil
		}
	}
	disk := vfs.NewMem()
	executeBlock := startNode(0, syncedBlocks{store}, disk)
	// Two instances of one key count once.
	startNode(3, forgedBlocks{store}, nil)
	startNode(3, forgedBlocks{store}, nil)
	network.RunFor(4 * genesis.SlotDuration())
	if _, err := executeBlock(); !errors.Is(err, blockstore.ErrNotFound) {
		t.Fatalf("execution with the frontier of one faulty validator has error %v, expected a missing header", err)
	}

	expected := testnet.Must(startNode(1, store, nil)())
	startNode(2, store, nil)
	network.RunFor(2 * genesis.SlotDuration())
	if root, err := executeBlock(); root != expected {
		t.Fatalf("history root is %v with error %v, expected %v", root, err, expected)
	}
	if root, err := startNode(0, syncedBlocks{store}, disk)(); root != expected {
		t.Fatalf("history root after a restart is %v with error %v, expected %v", root, err, expected)
	}
}

func TestFrontierArrivesAfterUnfinalizedVersion1BlocksWereExecuted(t *testing.T) {
	genesis, store := openVersion1Store(t)
	proofs := prover.New(prover.Config{Genesis: genesis, Blocks: store})
	readHistory := func(blockCount uint64) (types.HistoryFrontier, error) {
		if blockCount > snapshotHeight+1 {
			return types.HistoryFrontier{}, blockstore.ErrNotFound
		}
		return proofs.ReadHistory(blockCount)
	}
	state := testnet.Must(ledger.Open(genesis, bls.NewScheme(), nil, readHistory))
	snapshot := testnet.Must(store.OpenSnapshot(snapshotHeight))
	defer snapshot.Close()
	testnet.Must(0, state.Restore(snapshot, testnet.Must(store.ReadSnapshotRoot(snapshotHeight))))
	var parent *ledger.Execution
	var block *types.Block
	for height := uint64(snapshotHeight + 1); height <= snapshotHeight+3; height++ {
		block = testnet.Must(store.ReadBlock(height))
		parent = testnet.Must(state.BeginReplay(parent, &block.Header, block.Votes.Evidence, false))
		testnet.Must(0, parent.AppendParent(block.Header.ParentHash))
		testnet.Must(parent.Finish(&block.Votes))
	}
	child := &types.Block{Header: types.Header{ParentHash: block.Header.Hash()}}
	_, result, err := testchain.ExecuteBlock(state, parent, block.Header.Slot+1, child, false)
	expected := testnet.Must(proofs.ReadHistory(block.Header.Height + 1))
	if err != nil || result.Registry.History.ComputeRoot() != expected.ComputeRoot() {
		t.Fatalf("execution has error %v or a wrong history root, expected %v", err, expected.ComputeRoot())
	}
}
