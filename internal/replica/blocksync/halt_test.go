package blocksync

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestTruncatedJournalOfAHaltedNodeIsNoEarlierBackup(t *testing.T) {
	t.Parallel()
	const lastHeight = 6
	network, fs := testnet.New(testnet.Config{}), vfs.NewMem()
	c := newCluster(t, 1, buildChain(network, lastHeight, "halted"))
	node := c.startNode(fs, testDirectory)
	c.finalizeBlocks(node, c.source, lastHeight)
	node.Halt()
	haltedAt := node.ctx.Elapsed()
	c.requireWithinSlots(2, "the next slot", func() bool { return node.ctx.Elapsed() >= haltedAt+node.ctx.Slot })

	path := fs.PathJoin(testDirectory, "blocks", "000000000000.journal")
	journal := testnet.Must(fs.UnsafeGetFileDataBuffer(path))
	file := testnet.Must(fs.Create(path, vfs.WriteCategoryUnspecified))
	testnet.Must(file.Write(journal[:len(journal)/2]))
	testnet.Must(0, file.Close())
	backup := testnet.Must(blockstore.OpenReadOnly(fs, testDirectory, network.Genesis))
	if height := backup.Tip().Header.Height; height != lastHeight {
		t.Errorf("tip height of the truncated copy is %d, expected %d", height, lastHeight)
	}
}
