package blocksync

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// Two later snapshots would replace the first one, of which the peer has requested no part.
func TestProbeRenewsTheLeaseOfItsSnapshot(t *testing.T) {
	t.Parallel()
	const probeHeight = 76
	c := newCluster(t, 1, getTestChain())
	node := c.startNodes(1, probeHeight)[0]
	expected := node.store.ListSnapshots()[0]
	offers := &server{Syncer: node.Syncer, partHashes: map[uint64][]types.Hash{}}
	testnet.Must(offers.readOffer(&snapshotRequest{isProbe: true, snapshotHeight: expected}))
	c.finalizeBlocks(node, c.source, longHeight)
	if heights := node.store.ListSnapshots(); !slices.Contains(heights, expected) || !slices.Contains(heights, snapshotHeight) {
		t.Fatalf("snapshot heights are %v, expected both %d and %d", heights, expected, snapshotHeight)
	}
}
