package blocksync

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestDamagedFinalityProofIsFetchedFromAPrunedPeer(t *testing.T) {
	t.Parallel()
	const lastHeight, prunedHeight, damagedHeight = 2500, 1023, 1000
	c, _ := startPrunedServer(t, lastHeight, prunedHeight)
	node := c.startNodes(1, lastHeight)[0]
	journal := testnet.Must(node.fs.(*vfs.MemFS).UnsafeGetFileDataBuffer("data/blocks/000000000000.journal"))
	// The finality record follows the block, and repeats its header.
	journal[bytes.LastIndex(journal, codec.Encode(&c.source.Blocks[damagedHeight-1].Block.Header))] ^= 1
	testnet.Must(node.store.ReadBlock(damagedHeight))
	if _, err := node.store.ReadFinalityProof(damagedHeight); !errors.Is(err, blockstore.ErrNotFound) {
		t.Fatalf("reading the damaged proof returned %v, expected %v", err, blockstore.ErrNotFound)
	}
	c.requireHistory(node, 4)
}
