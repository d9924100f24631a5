package history

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestGroupsOfEarlierReleasesGiveTheSamePaths(t *testing.T) {
	t.Parallel()
	itemCounts := []int{3, subtreeLeaves + 1, 300, groupItems + 3, groupItems + 200}
	source := &fakeStore{chain: generateSizedChain(t, 1, len(itemCounts), itemCounts)}
	x := openIndex(t, vfs.NewMem(), source, Options{})
	source.publishThrough(x, uint64(len(itemCounts)))
	for _, finalized := range source.chain {
		reader, tree := newOutcomeReader(x.blockQueries), types.BuildOutcomeTree(finalized.Block)
		requireNoError(t, reader.seekTree(finalized.Block.Header.Height))
		reader.recent = nil
		defer reader.releaseBuffers()
		for index := 0; index < tree.Len(); index += 1 + index/50 {
			requireNoError(t, reader.loadGroup(index/groupItems))
			former := itemGroup{outcomes: reader.group.outcomes}
			for root := range countNodes(len(former.outcomes), formerSubtreeHeight) {
				firstRoot := index / groupItems * groupItems >> formerSubtreeHeight
				former.subtreeRoots = append(former.subtreeRoots, tree.Node(formerSubtreeHeight, firstRoot+root))
			}
			reader.group = itemGroup{}
			requireNoError(t, codec.Decode(codec.Encode(&former), &reader.group))
			outcome := Outcome{Position: Position{Index: uint32(index)}}
			if testnet.Must(reader.proveItem(&outcome)); !slices.Equal(outcome.Path, tree.Path(index)) {
				t.Fatalf("item %d of %d has the path %x, expected %x", index, tree.Len(), outcome.Path, tree.Path(index))
			}
		}
	}
}
