package blocksync

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

const batchedHeight, batchesPerBlock = 12, 40

// getBatchedChain returns a chain whose blocks have many batches of one transfer.
var getBatchedChain = sync.OnceValue(func() *testchain.Chain {
	source := testchain.New(testNetwork)
	for slot := uint64(1); slot <= batchedHeight; slot++ {
		var batches [][]byte
		for index := range batchesPerBlock {
			batches = append(batches, source.SignTransfer(0, 1, fmt.Sprint(slot, "-", index), 1, slot))
		}
		source.AppendBlock(batches...)
	}
	return source
})

// useSmallPieces makes each batch a piece, on the nodes that have started.
func (c *cluster) useSmallPieces() {
	for _, node := range c.nodes {
		node.tuning.MaxInlineBytes, node.tuning.PieceBytes = 0, 1
	}
}

func isServedPiece(message *looptest.Message) bool {
	const maxRefusalBytes = 16
	return message.Kind == wire.KindPieceResponse && len(message.Payload) > maxRefusalBytes
}

func TestReplayFetchesOnlyMissingBatchesFromSeveralPeers(t *testing.T) {
	t.Parallel()
	const missingCount = 3
	c := newCluster(t, 1, getBatchedChain())
	c.startNodes(4, batchedHeight)
	client := c.startNodes(1, 0)[0]
	c.useSmallPieces()
	client.heldBatches = map[types.Hash][]byte{}
	for _, event := range c.source.Blocks {
		for _, batch := range event.Block.Batches[missingCount:] {
			client.heldBatches[sha256.Sum256(batch)] = batch
		}
	}
	pieceCount, servers := 0, map[wire.Peer]bool{}
	c.Filter = func(message *looptest.Message) bool {
		if isServedPiece(message) {
			pieceCount, servers[message.From] = pieceCount+1, true
		}
		return true
	}
	c.requireHeight(client, batchedHeight, 2)
	c.requireHistory(client, 0)
	if expected := missingCount * batchedHeight; pieceCount != expected || len(servers) != 4 {
		t.Fatalf("%d peers served %d batches, expected 4 and %d", len(servers), pieceCount, expected)
	}
}

func TestReturningSiteFetchesFewCopiesFromOtherSites(t *testing.T) {
	t.Parallel()
	const siteSize, roundTrip = 8, 80 * time.Millisecond
	c := newCluster(t, 1, getBatchedChain())
	servers, site := c.startNodes(siteSize, batchedHeight), c.startNodes(siteSize, 0)
	c.useSmallPieces()
	for _, node := range site {
		windowBytes := 8 * node.tuning.MinChargedBytes
		node.tuning.MinWindowBytes, node.tuning.MaxWindowBytes = windowBytes, windowBytes
		for _, server := range servers {
			node.table.RemoteRoundTrips[server.Peer.Node] = roundTrip
		}
		node.Request(servers[0].Peer, batchedHeight)
	}
	remoteCount := 0
	c.Filter = func(message *looptest.Message) bool {
		if message.From.Node < siteSize {
			if message.Delay = roundTrip; isServedPiece(message) {
				remoteCount++
			}
		}
		return true
	}
	c.requireWithinSlots(4, "sync of the site", func() bool {
		return !slices.ContainsFunc(site, func(node *testNode) bool { return node.Height < batchedHeight })
	})
	if copyCount := float64(remoteCount) / (batchedHeight * batchesPerBlock); copyCount > 2 {
		t.Fatalf("%d nodes fetched %.1f copies from other sites, expected at most 2", siteSize, copyCount)
	}
}

func TestFaultyPiecesDoNotStopOrCorruptReplayAndBackfill(t *testing.T) {
	t.Parallel()
	for name, applyFault := range map[string]fault{
		"stall":     faults["stall"],
		"malformed": faults["malformed"],
		"wrong content": func(message *looptest.Message) {
			message.Payload = bytes.Clone(message.Payload)
			message.Payload[len(message.Payload)/2]++
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const faultyCount = 3
			c := newSlowCluster(t, 1, getTestChain())
			c.startNodes(faultyCount+1, longHeight)
			client := c.startNodes(1, 0)[0]
			c.useSmallPieces()
			c.Filter = func(message *looptest.Message) bool {
				if isServedPiece(message) && message.From.Node < faultyCount {
					applyFault(message)
				}
				return true
			}
			c.requireHeight(client, longHeight, 8)
			c.requireHistory(client, 20)
		})
	}
}

func TestBackfillFetchesSeveralRangesAtOnceAndResumesAfterTheirBodiesFail(t *testing.T) {
	t.Parallel()
	c := newSlowCluster(t, 1, getTestChain())
	c.startNodes(2, longHeight)
	client := c.startNodes(1, 0)[0]
	c.useSmallPieces()
	c.Filter = func(message *looptest.Message) bool { return !isServedPiece(message) || client.Height < longHeight }
	c.requireHeight(client, longHeight, 8)
	c.requireWithinSlots(2, "concurrent ranges", func() bool { return len(client.backfill.unstored) > 2 })
	c.requireWithinSlots(20, "headers without their bodies", func() bool {
		_, err := client.store.ReadVotes(1)
		return err == nil
	})
	c.Filter = nil
	c.requireHistory(client, 20)
}
