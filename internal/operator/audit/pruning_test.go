package audit

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/chain"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/storage/archivenet/archivenettest"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/history"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

// With slots of one minute, the minimum retention is 1,441 blocks.
const prunedHeight, finalHeight = 2047, 3500

type prunedNode struct {
	*testchain.Chain
	fs     vfs.FS
	blocks *blockstore.Store
	index  *history.Index
}

// newPrunedNode has one transfer per block, whose ID is the height, and ends era 0 at height 5.
func newPrunedNode() *prunedNode {
	n := &prunedNode{Chain: testchain.New(testnet.New(testnet.Config{Slot: time.Minute})), fs: vfs.NewMem()}
	n.openFiles()
	for height := uint64(1); height <= finalHeight; height++ {
		var evidence []types.Evidence
		if height == 5 {
			evidence = append(evidence, n.SignDoubleVote(9, 3))
		}
		set := n.Ledger.Registry().Set
		finalized := n.AppendBlockAt(height, evidence, n.SignTransfer(0, 1, fmt.Sprint(height), 1, height))
		testnet.Must(0, errors.Join(n.blocks.AppendBlock(finalized.Block, nil), n.blocks.Finalize(&n.Tip, set.ListChanges(finalized.Result.Registry.Set))))
		n.index.Publish(finalized)
		if height%1100 == 0 {
			snapshot := n.Ledger.Snapshot()
			testnet.Must(0, n.blocks.WriteSnapshot(height, snapshot.Root, snapshot))
		}
	}
	for deadline := time.Now().Add(time.Minute); n.index.Coverage().PrunedHeight < prunedHeight && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	return n
}

// openFiles starts as a node does, and returns the state root that it reaches.
func (n *prunedNode) openFiles() types.Hash {
	n.blocks = testnet.Must(blockstore.Open(n.fs, "blocks", n.Genesis))
	state := testnet.Must(ledger.New(n.Genesis, n.Scheme))
	testnet.Must(chain.Open(looptest.NewNetwork(1, n.Genesis, n.Scheme).AddNode(0).Context, n.blocks, state, func() {}))
	n.index = testnet.Must(history.Open(n.fs, "history", n.Genesis, n.blocks, state, history.Options{
		Retention: blockstore.MinRetention, Network: archivenettest.Unattested{},
	}))
	return state.Snapshot().Root
}

func (n *prunedNode) closeFiles() { testnet.Must(0, errors.Join(n.index.Close(), n.blocks.Close())) }

// checkReceipts checks the IDs on both sides of prunedHeight.
func (n *prunedNode) checkReceipts(t *testing.T) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !n.index.Coverage().IsComplete() && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	member := testnet.FormatMemberName(0)
	positions, coverage, err := n.index.FindOutcomes(t.Context(), []types.IDDigest{types.NewIDDigest(member, fmt.Sprint(prunedHeight)), types.NewIDDigest(member, fmt.Sprint(prunedHeight+1))})
	if err != nil || coverage.PrunedHeight != prunedHeight || positions[0] != history.NewPrunedPosition(prunedHeight) || positions[1].Height != prunedHeight+1 {
		t.Fatalf("FindOutcomes returned %v, %+v and %v, expected a pruned outcome at height %d and a readable one above", positions, coverage, err, prunedHeight)
	}
	receipt := testnet.Must(n.index.ReadReceipts(t.Context(), positions[1:]))[0]
	receipt.Eras = []types.EraProof{*testnet.Must(n.blocks.ReadEraProof(0))}
	if err := verify.NewWithScheme(n.Genesis, n.Scheme).VerifyReceipt(receipt); err != nil {
		t.Fatal(err)
	}
}

func TestPrunedNodeServesReceiptsRestartsAndPassesTheAudit(t *testing.T) {
	n := newPrunedNode()
	n.checkReceipts(t)
	n.closeFiles()
	n.checkDamagedCopies(t)

	auditor := &Auditor{FS: n.fs, Genesis: n.Genesis, Scheme: n.Scheme}
	if summary, err := auditor.CheckDirectory(t.Context(), "blocks"); err != nil || summary.BaseHeight != 2200 || summary.Height != finalHeight {
		t.Fatalf("summary is %+v with error %v, expected heights 2200 to %d", summary, err, finalHeight)
	}
	if root, expected := n.openFiles(), n.Ledger.Snapshot().Root; root != expected {
		t.Fatalf("state root after the restart is %v, expected %v", root, expected)
	}
	n.checkReceipts(t)

	for _, height := range n.blocks.ListSnapshots() {
		testnet.Must(0, n.blocks.DeleteSnapshot(height))
	}
	n.closeFiles()
	n.openFiles()
	defer n.closeFiles()
	if coverage := n.index.Coverage(); coverage.Height != 0 || coverage.PrunedHeight != 0 {
		t.Fatalf("coverage without snapshots is %+v, expected that of genesis, from which the node syncs", coverage)
	}
}
