package blocksync

import (
	"crypto/sha256"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// The peers have pruned block 1, and the tip moves into the range that starts with it, as in a snapshot sync.
func TestReplayContinuesFromATipInsideARefusedRange(t *testing.T) {
	t.Parallel()
	const requestIDBytes, tipHeight, lastHeight = 8, 1, testSnapshotIntervalBlocks - 1
	c := newCluster(t, 1, getTestChain())
	c.startNodes(2, lastHeight)
	refusalCount := 0
	c.Filter = func(message *looptest.Message) bool {
		isPruned := false
		editResponse(message, wire.KindSyncResponse, func(r *blockRange) { isPruned = r.blocks[0].Header.Height == 1 })
		if isPruned {
			refusalCount++
			requestID := slices.Clip(message.Payload[:requestIDBytes])
			message.Payload = codec.Append(requestID, &resolver.Envelope{IsRefused: true})
		}
		return true
	}
	client := c.startNodes(1, 0)[0]
	c.requireWithinSlots(4, "refusal", func() bool { return refusalCount > 0 })
	c.finalizeBlocks(client, c.source, tipHeight)
	c.requireHeight(client, lastHeight, 2)
}

// The client has verified the outlines, and no peer serves the batches of block 1 any more.
func TestReplayDoesNotWaitForBatchesBelowTheTip(t *testing.T) {
	t.Parallel()
	const tipHeight = 1
	c := newCluster(t, 1, getBatchedChain())
	c.startNodes(2, batchedHeight)
	client := c.startNodes(1, 0)[0]
	c.useSmallPieces()
	client.heldBatches = map[types.Hash][]byte{}
	for _, event := range c.source.Blocks[tipHeight:] {
		for _, batch := range event.Block.Batches {
			client.heldBatches[sha256.Sum256(batch)] = batch
		}
	}
	c.Filter = func(message *looptest.Message) bool { return message.Kind != wire.KindPieceResponse }
	c.requireWithinSlots(4, "download", client.replay.isDownloading)
	c.finalizeBlocks(client, c.source, tipHeight)
	c.requireHeight(client, batchedHeight, 2)
}
