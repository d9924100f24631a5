package ledger

import (
	"math"
	"math/rand/v2"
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
	retainedBlocks := countRetainedBlocks(rules, time.Minute)
	index, latestHeights := new(idIndex), map[types.IDDigest]uint64{}
	for height := uint64(1); height <= loadedBlocks+rules.MinIDRetentionBlocks+idShardCount/shardsPerReview+1; height++ {
		window.dropExpired(rules, height, height, time.Minute)
		if height <= loadedBlocks {
			var ids []types.IDDigest
			for position := range uint64(idsPerBlock) {
				ids = append(ids, types.NewIDDigest("acme", strconv.FormatUint(height*position*position, 10)))
				latestHeights[ids[position]] = height
			}
			window.appendBlock(&idBlock{height: height, slot: height, digests: section{data: viewIDBytes(ids)}})
		}
		if index.advance(window, height, retainedBlocks); height%100 != 0 {
			continue
		}
		rebuilt := buildIDIndex(window, height, retainedBlocks)
		for digest, expected := range latestHeights {
			if height-expected > rules.MinIDRetentionBlocks {
				expected = 0
			}
			key, shard := hashID(&digest)
			actual := [2]uint64{index.findHeight(&digest, key, shard), rebuilt.findHeight(&digest, key, shard)}
			if actual != [2]uint64{expected, expected} {
				t.Fatalf("at height %d, digest %x has the heights %d, expected %d", height, digest, actual, expected)
			}
		}
	}
	for shard := range index.shards {
		if bucketCount := len(index.shards[shard].buckets); bucketCount > 1 {
			t.Fatalf("shard %d has %d buckets although no ID is remembered", shard, bucketCount)
		}
	}
}

// Few buckets and a short window make entries overflow, expire and repeat in every order.
func TestHeavilyLoadedShardMatchesMap(t *testing.T) {
	rules := &types.Rules{MinIDRetentionBlocks: 6}
	random := rand.New(rand.NewPCG(1, 2))
	var window idWindow
	shard, latestHeights := newIDShard(&window, 5), map[types.IDDigest]uint64{}
	for height := uint64(1); height <= 5000; height++ {
		window.dropExpired(rules, height, height, time.Minute)
		ids, entries := make([]types.IDDigest, 1+random.IntN(12)), []idEntry{}
		for position := range ids {
			ids[position] = types.IDDigest{1, byte(random.IntN(100))}
			key, _ := hashID(&ids[position])
			entries, latestHeights[ids[position]] = append(entries, idEntry{key, window.endSequence + uint32(position)}), height
		}
		window.appendBlock(&idBlock{height: height, slot: height, digests: section{data: viewIDBytes(ids)}})
		for entries = shard.insertEntries(&window, entries); len(entries) > 0; entries = shard.insertEntries(&window, entries) {
			shard.resize(&window, 0)
		}
		if height%500 == 0 {
			entries, shard = shard.listEntries(&window), newIDShard(&window, 5)
			if len(shard.insertEntries(&window, entries)) > 0 {
				shard = buildShard(&window, entries)
			}
		}
		for digest, expected := range latestHeights {
			if expected <= window.forgottenHeight {
				expected = 0
			}
			key, _ := hashID(&digest)
			if actual := shard.findHeight(&window, &digest, key); actual != expected {
				t.Fatalf("at height %d, digest %x has the height %d, expected %d", height, digest, actual, expected)
			}
		}
	}
}

func buildShard(window *idWindow, entries []idEntry) idShard {
	shard := newIDShard(window, len(entries))
	shard.insertEntries(window, entries)
	return shard
}

// Sequence numbers recur after 2^32 IDs, and must then not revive free entries.
func TestOldShardIsRebuilt(t *testing.T) {
	var window idWindow
	index := new(idIndex)
	for height := uint64(1); height <= 8*idShardCount/shardsPerReview; height++ {
		window = idWindow{firstSequence: window.endSequence + 1<<25, endSequence: window.endSequence + 1<<25}
		ids := []types.IDDigest{{1}}
		window.appendBlock(&idBlock{height: height, digests: section{data: viewIDBytes(ids)}})
		index.advance(window, height, 1)
		_, shard := hashID(&ids[0])
		if age := window.endSequence - index.shards[shard].builtSequence; age > 3<<30+1<<26 {
			t.Fatalf("at height %d, the shard was built %d IDs ago", height, age)
		}
	}
}
