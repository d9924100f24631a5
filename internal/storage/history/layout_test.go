package history

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/codec"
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
			_, path, err := reader.proveLeaf(index)
			if requireNoError(t, err); !slices.Equal(path, tree.Path(index)) {
				t.Fatalf("item %d of %d has the path %x, expected %x", index, tree.Len(), path, tree.Path(index))
			}
		}
	}
}

func TestAWrongSubtreeRootYieldsNoProof(t *testing.T) {
	t.Parallel()
	source := &fakeStore{chain: generateSizedChain(t, 1, 1, []int{4 * subtreeLeaves})}
	x := openIndex(t, vfs.NewMem(), source, Options{})
	source.publishThrough(x, 1)
	for wrongIndex := range 4 {
		reader := newOutcomeReader(x.blockQueries)
		defer reader.releaseBuffers()
		requireNoError(t, reader.seekTree(1))
		reader.recent = nil
		requireNoError(t, reader.loadGroup(0))
		reader.group.subtreeRoots = slices.Clone(reader.group.subtreeRoots)
		reader.group.subtreeRoots[wrongIndex][0] ^= 1
		for index := 0; index < 4*subtreeLeaves; index += subtreeLeaves {
			if _, _, err := reader.proveLeaf(index); err == nil {
				t.Errorf("item %d has a proof although the root of subtree %d is wrong", index, wrongIndex)
			}
		}
	}
}
