package history

import (
	"bytes"
	"context"
	"errors"
	"runtime"
	"testing"
	"weak"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/packedbatch"
	"marlowe.example/marrow/types"
)

// trackedStore returns a new copy of a batch for each read, as a disk does.
type trackedStore struct {
	*fakeStore
	batches []weak.Pointer[byte]
}

func (s *trackedStore) ReadBatch(height uint64, index int) ([]byte, error) {
	batch, err := s.fakeStore.ReadBatch(height, index)
	if batch = bytes.Clone(batch); len(batch) > 0 {
		s.batches = append(s.batches, weak.Make(&batch[0]))
	}
	return batch, err
}

func (s *trackedStore) ReadItems(
	items []types.BlockItem, height uint64, batchIndex int, filter *packedbatch.Filter, _ *blockstore.BodyCache,
) ([]types.BlockItem, error) {
	batch, err := s.ReadBatch(height, batchIndex)
	return filter.SelectItems(items, batch), err
}

func (s *trackedStore) listPositions() []Position {
	var positions []Position
	for _, finalized := range s.chain {
		for item := range finalized.Block.Items() {
			if item.Outcome != types.OutcomeDuplicate {
				positions = append(positions, Position{finalized.Block.Header.Height, uint32(item.Index)})
			}
		}
	}
	return positions
}

func TestOutcomesRetainNoBatch(t *testing.T) {
	fs := vfs.NewMem()
	source := &trackedStore{fakeStore: buildIndexFiles(t, fs, 8)}
	outcomes, err := openIndex(t, fs, source, Options{}).ReadOutcomes(t.Context(), source.listPositions())
	if requireNoError(t, err); len(source.batches) == 0 {
		t.Fatal("ReadOutcomes has read no batch from the store")
	}
	runtime.GC()
	for index, batch := range source.batches {
		if batch.Value() != nil {
			t.Fatalf("the outcomes retain batch %d of %d", index, len(source.batches))
		}
	}
	runtime.KeepAlive(outcomes)
}

func TestAbandonedLookupReadsNoBatch(t *testing.T) {
	fs := vfs.NewMem()
	source := &trackedStore{fakeStore: buildIndexFiles(t, fs, 8)}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	x := openIndex(t, fs, source, Options{})
	if _, _, err := x.FindOutcomes(ctx, source.chain[4].Result.IDs); !errors.Is(err, context.Canceled) {
		t.Errorf("FindOutcomes returned %v, expected %v", err, context.Canceled)
	}
	if _, err := x.ReadOutcomes(ctx, source.listPositions()); !errors.Is(err, context.Canceled) || len(source.batches) > 0 {
		t.Errorf("error is %v after %d batches, expected %v after none", err, len(source.batches), context.Canceled)
	}
}
