package blockstore

import (
	"reflect"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/packedbatch"
)

// trackingFS records the reads of the files that Open returns.
type trackingFS struct {
	vfs.FS
	prefetched map[string]interval.Set
	// unprefetchedCount counts the reads of records.
	openCount, closeCount, unprefetchedCount int
}

type trackedFile struct {
	vfs.File
	fs   *trackingFS
	path string
}

func (fs *trackingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	fs.openCount++
	return trackedFile{file, fs, path}, nil
}

func (f trackedFile) Close() error {
	f.fs.closeCount++
	return f.File.Close()
}

func (f trackedFile) Prefetch(offset, length int64) error {
	f.fs.prefetched[f.path] = f.fs.prefetched[f.path].Add(interval.New(uint64(offset), uint64(offset+length-1)))
	return nil
}

func (f trackedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	read := interval.New(uint64(offset), uint64(offset)+uint64(len(buffer))-1)
	if !strings.HasSuffix(f.path, ".index") && !f.fs.prefetched[f.path].Covers(read) {
		f.fs.unprefetchedCount++
	}
	return f.File.ReadAt(buffer, offset)
}

func TestPrefetchCoversTheReadsOfItems(t *testing.T) {
	const lastHeight = 12
	fs := &trackingFS{FS: vfs.NewMem(), prefetched: map[string]interval.Set{}}
	s := mustOpenStore(t, fs)
	extendStore(t, s, lastHeight)
	requireNoError(t, s.WriteCheckpoint())
	var batches []BatchID
	var expected [][]byte
	for height := uint64(1); height <= lastHeight; height++ {
		block, err := s.ReadBlock(height)
		requireNoError(t, err)
		for index, batch := range block.Batches {
			batches, expected = append(batches, BatchID{height, index}), append(expected, batch)
		}
	}
	fs.openCount, fs.closeCount, fs.unprefetchedCount = 0, 0, 0
	s.PrefetchBatches(append(batches, BatchID{lastHeight, -1}, BatchID{lastHeight + 1, 0}))

	cache, filter, prefetchOpenCount := &BodyCache{KeepsFilesOpen: true}, new(packedbatch.Filter), fs.openCount
	for index, batch := range batches {
		items, err := s.ReadItems(nil, batch.Height, batch.Index, filter, cache)
		if requireNoError(t, err); !reflect.DeepEqual(items, filter.SelectItems(nil, expected[index])) {
			t.Fatalf("the items of batch %+v are not the stored ones", batch)
		}
	}
	if cache.CloseFiles(); fs.unprefetchedCount > 0 || fs.closeCount != fs.openCount || fs.openCount-prefetchOpenCount >= lastHeight {
		t.Errorf("%d reads were not prefetched, the reads have opened %d files, and %d stay open; expected 0, under %d, and 0",
			fs.unprefetchedCount, fs.openCount-prefetchOpenCount, fs.openCount-fs.closeCount, lastHeight)
	}
}
