package history

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/storage/archive"
	"marlowe.example/marrow/internal/storage/usedids"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestAllIDsReturnFromTheArchiveOnceTheyAreKept(t *testing.T) {
	t.Parallel()
	for _, isErased := range []bool{false, true} {
		n, newID := newPrunedNode(t, newBucket()), []types.IDDigest{types.NewIDDigest("acme", "new")}
		n.advanceTo(chainLength)
		if heights := testnet.Must(n.FindUsedHeights(newID)); n.HasIDsBelow(2) || heights[0] != 1 {
			t.Fatalf("a new ID is unused below height %d, expected 1 while the IDs are only in the archive", heights[0])
		}
		if isErased {
			n.disk = vfs.NewMem()
		}
		n.Index = openIndex(t, n.disk, n.store, Options{
			Retention: retainedBlocks, Random: rand.New(rand.NewPCG(0, 0)), GetMember: func() string { return "acme" },
			Archive: archive.New(n.bucket, types.Hash{}), KeepsAllIDs: true,
		})
		if status := n.GetStatus(); status.IsComplete || status.MissingIDBlockCount == 0 {
			t.Fatalf("status is %+v, expected missing IDs", status)
		}
		n.runUntilIdle()
		n.checkWholeHistory()
		if heights := testnet.Must(n.FindUsedHeights(newID)); !n.HasIDsBelow(chainLength+1) || n.HasIDsBelow(chainLength+2) || heights[0] != chainLength+1 {
			t.Fatalf("a new ID is unused below height %d, expected %d", heights[0], chainLength+1)
		}
		firstHeights := map[types.IDDigest]uint64{}
		for _, finalized := range slices.Backward(n.store.chain) {
			for index, id := range finalized.Result.IDs {
				// The generated chain has duplicates of IDs that no block has.
				if finalized.Block.Results.Outcomes[index] != types.OutcomeDuplicate {
					firstHeights[id] = finalized.Block.Header.Height
				}
			}
		}
		for id, expected := range firstHeights {
			if actual := testnet.Must(n.FindUsedHeights([]types.IDDigest{id}))[0]; actual != expected {
				t.Fatalf("ID %x is used at height %d, expected %d", id, actual, expected)
			}
		}
	}
}

func TestInheritedIDsAreUsedAtHeight0(t *testing.T) {
	t.Parallel()
	fs, predecessor := vfs.NewMem(), generateChain(t, 1, 1)[0]
	hash := testnet.Must(usedids.Export(t.Context(), fs, "ids", func(yield func(*types.Block, error) bool) { yield(predecessor.Block, nil) }, nil, usedids.Changes{}))
	x := openIndex(t, fs, new(fakeStore), Options{InheritedIDs: testnet.Must(usedids.Open(fs, "ids", hash))})
	heights, err := x.FindUsedHeights([]types.IDDigest{predecessor.Result.IDs[0], types.NewIDDigest("acme", "new")})
	if expected := []uint64{0, 1}; err != nil || !slices.Equal(heights, expected) {
		t.Fatalf("heights are %v with error %v, expected %v", heights, err, expected)
	}
}
