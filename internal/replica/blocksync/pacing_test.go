package blocksync

import (
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestPeerThatUsesEveryPacedResponseDoesNotStopCatchUp(t *testing.T) {
	t.Parallel()
	const tipHeight = 6
	network := testnet.New(testnet.Config{Stakes: slices.Repeat([]uint64{1}, 32)})
	c := newCluster(t, 1, buildChain(network, tipHeight, "main"))
	servers, flooder := c.startNodes(3, tipHeight), c.AddNode(9)
	flooder.Context.RunEvery(flooder.Context.Slot/20, func() {
		for _, server := range servers {
			request := &blocksRequest{heights: blockstore.Range{First: 1, Last: 1}}
			loop.Call(flooder.Context, server.Peer, wire.KindSyncRequest, request, time.Second,
				func(*resolver.Envelope, error) {})
		}
	})
	c.RunFor(flooder.Context.Slot / 7)
	c.requireHeight(c.startNodes(1, 0)[0], tipHeight, 6)
}

func TestOnlyLargeBlocksLengthenThePauseOfDisplacedReplay(t *testing.T) {
	t.Parallel()
	for itemCount, limits := range map[uint32][2]int{0: {1, 1}, 8000: {1, 1}, 200_000: {7, 16}, 2_000_000: {16, 16}} {
		if actual := countEquivalentRanges(itemCount); actual < limits[0] || actual > limits[1] {
			t.Errorf("a block of %d items counts as %d ranges, expected %d to %d", itemCount, actual, limits[0], limits[1])
		}
	}
}
