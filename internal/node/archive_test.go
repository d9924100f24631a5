package node_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/node/nodetest"
	"marlowe.example/marrow/internal/replica"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

var (
	windowCount  = flag.Uint64("archive-windows", 1, "retention windows that the archive tests prune under load")
	windowBlocks = flag.Uint64("archive-window-blocks", 8, "blocks in a retention window, and in a group")
	loadRowCount = flag.Int("archive-rows", 20, "rows of each payment file in the archive tests")
)

// archivingNetwork has two nodes with a short retention. Member 0, which runs node 0, makes all payments.
type archivingNetwork struct {
	*nodetest.Network
	t *testing.T
	// fs is nil for the real file system.
	fs     vfs.FS
	stores [6]atomic.Pointer[blockstore.Store]
}

func (n *archivingNetwork) startNode(ctx context.Context, index int) (waitForExit func() error) {
	n.Homes[index].Config.Retention.Duration = time.Duration(*windowBlocks) * n.Genesis.SlotDuration()
	return n.StartNode(ctx, n.t, index, node.Options{FS: n.fs, BlockGroupSize: *windowBlocks, OnOpen: func(r *replica.Replica) {
		r.Syncer.SnapshotIntervalBlocks = *windowBlocks / 8
		n.stores[index].Store(r.Store)
	}})
}

func (n *archivingNetwork) getPrunedHeight() uint64 {
	return min(n.stores[0].Load().PrunedHeight(), n.stores[1].Load().PrunedHeight())
}

// payFile returns the height of each row's verified receipt.
func (n *archivingNetwork) payFile(nodeIndex, fileNumber int) (heights []uint64) {
	transfers := make([]types.Transfer, *loadRowCount)
	for row := range transfers {
		from, to := types.Account{Member: "member0", Number: 1}, types.Account{Member: "member1", Number: uint32(1 + row%10)}
		transfers[row] = types.Transfer{ID: fmt.Sprint("file-", fileNumber, "-", row), From: from, To: to, Amount: 1}
	}
	nodetest.WaitUntil(n.t, func(ctx context.Context) error {
		outcomes, err := n.Clients[nodeIndex].Pay(ctx, testnet.Must(n.ReadMemberKeys())[0], transfers, nil)
		heights = nil
		for _, outcome := range outcomes {
			if heights = append(heights, outcome.Height); err == nil && outcome.Status != types.StatusSettled {
				err = fmt.Errorf("outcome is %+v, expected settled", outcome)
			}
		}
		return err
	})
	return heights
}

// logDiskUsage logs the kilobytes of each kind of file.
func (n *archivingNetwork) logDiskUsage(fileCount int) {
	for index, h := range n.Homes {
		kilobytes := map[string]int64{}
		// A file that is removed during the walk does not count.
		_ = filepath.Walk(h.DataDirectory(), func(path string, info fs.FileInfo, err error) error {
			if err == nil && filepath.Ext(path) != "" {
				kilobytes[filepath.Ext(path)] += info.Size() / 1000
			}
			return nil
		})
		n.t.Logf("node %d after %d transfers, pruned through %d, in kB: %v", index, fileCount**loadRowCount, n.getPrunedHeight(), kilobytes)
	}
}

func (n *archivingNetwork) checkHistory(nodeIndex int, expectedHeights []uint64, fileCount int) {
	if heights := n.payFile(nodeIndex, 0); !slices.Equal(heights, expectedHeights) {
		n.t.Fatalf("node %d settled the repeated file at the heights %v, expected %v", nodeIndex, heights, expectedHeights)
	}
	// The node may be a block behind the one that settled the last file.
	tipHeight := max(n.stores[0].Load().Tip().Header.Height, n.stores[1].Load().Tip().Header.Height)
	if height := slices.Max(n.payFile(nodeIndex, fileCount-1)); height > tipHeight {
		n.t.Fatalf("node %d settled the last file again at height %d, expected at most %d", nodeIndex, height, tipHeight)
	}
	var entryCount int
	nodetest.WaitUntil(n.t, func(ctx context.Context) error {
		entryCount = 0
		query := client.StatementQuery{Account: types.Account{Member: "member1", Number: 1}}
		_, err := n.Clients[nodeIndex].ReadStatement(ctx, query, func(*client.StatementOpening) error { return nil }, func(*client.Entry) error {
			entryCount++
			return nil
		})
		return err
	})
	if expectedCount := fileCount * *loadRowCount / 10; entryCount != expectedCount {
		n.t.Fatalf("node %d has a statement of %d entries, expected %d", nodeIndex, entryCount, expectedCount)
	}
}

func checkArchivingNodes(t *testing.T, configureArchive func(*home.Config)) {
	n := &archivingNetwork{Network: nodetest.CreateNetwork(t, "9", "1"), t: t}
	for _, h := range n.Homes {
		configureArchive(&h.Config)
	}
	n.startNode(t.Context(), 0)
	ctx, stop := context.WithCancel(t.Context())
	waitForExit := n.startNode(ctx, 1)
	firstHeights, fileCount := n.payFile(1, 0), 1
	for window := range *windowCount {
		for ; n.getPrunedHeight() < slices.Max(firstHeights)+window**windowBlocks; fileCount++ {
			n.payFile(0, fileCount)
		}
		n.logDiskUsage(fileCount)
	}
	n.checkHistory(0, firstHeights, fileCount)
	n.checkHistory(1, firstHeights, fileCount)

	stop()
	testnet.Must(0, errors.Join(waitForExit(), os.RemoveAll(n.Homes[1].DataDirectory())))
	n.startNode(t.Context(), 1)
	n.payFile(1, fileCount)
	n.checkHistory(1, firstHeights, fileCount+1)
}

func TestArchivedFilePaysNothingTwiceOnAnyNode(t *testing.T) {
	checkArchivingNodes(t, func(config *home.Config) { config.Archive = t.TempDir() })
}
