package ledger

import (
	"math"
	"strconv"
	"testing"
	"time"

	"marlowe.example/marrow/types"
)

// The test covers growth, expiry, repeated IDs, sequence wraparound and shrinking.
func TestIDIndexMatchesMap(t *testing.T) {
	rules := types.MaxProtocolVersion().Rules()
	const idsPerBlock, loadedBlocks = 300, 400
	window := idWindow{firstSequence: math.MaxUint32 - 50_000, endSequence: math.MaxUint32 - 50_000}
	index, latestHeights := new(idIndex), map[types.IDDigest]uint64{}
	for height := uint64(1); height <= loadedBlocks+rules.MinIDRetentionBlocks+idShardCount+1; height++ {
		window.dropExpired(rules, height, height, time.Minute)
		if height <= loadedBlocks {
			var ids []types.IDDigest
			for position := range uint64(idsPerBlock) {
				ids = append(ids, types.NewIDDigest("acme", strconv.FormatUint(height*position*position, 10)))
				latestHeights[ids[position]] = height
			}
			window.appendBlock(&idBlock{height: height, slot: height, digests: section{data: viewIDBytes(ids)}})
		}
		if index.advance(window, height); height%100 != 0 {
			continue
		}
		rebuilt := buildIDIndex(window)
		for digest, expected := range latestHeights {
			if height-expected > rules.MinIDRetentionBlocks {
				expected = 0
			}
			if index.findHeight(&digest) != expected || rebuilt.findHeight(&digest) != expected {
				t.Fatalf("at height %d, digest %x has heights %d and %d, expected %d", height, digest, index.findHeight(&digest), rebuilt.findHeight(&digest), expected)
			}
		}
	}
	for shard := range index.shards {
		if slotCount := len(index.shards[shard].slots); slotCount > 8*minTableSlots {
			t.Fatalf("shard %d has %d slots although no ID is remembered", shard, slotCount)
		}
	}
}
