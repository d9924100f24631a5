package history

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/types"
)

// sparseStore lacks the bodies of missingBodies.
type sparseStore struct {
	*fakeStore
	missingBodies interval.Set
}

func (s sparseStore) ListMissing() (heights, eras []interval.Range) { return s.missingBodies, nil }

func (s sparseStore) ReadBlock(height uint64) (*types.Block, error) {
	if s.missingBodies.Contains(height) {
		return nil, blockstore.ErrNotFound
	}
	return s.fakeStore.ReadBlock(height)
}

func TestBlocksBetweenTwoMissingRangesAreIndexed(t *testing.T) {
	t.Parallel()
	source := sparseStore{&fakeStore{chain: generateChain(t, 1, 12), tipHeight: 12}, interval.Set{interval.New(1, 3), interval.New(7, 9)}}
	x := openIndex(t, vfs.NewMem(), source, Options{})
	waitUntil(t, "heights 4 to 6 are indexed", func() bool {
		x.mutex.RLock()
		defer x.mutex.RUnlock()
		return x.listIDHeights().Covers(interval.New(4, 6))
	})
}
