package blocksync

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/wire"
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
