package blockstore

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

// A snapshot file has the records of its own extents, then the storedManifest, the
// extentList, and a trailer with the manifest's location.
const (
	// SnapshotChunkBytes is the size of every chunk of a snapshot but the last.
	SnapshotChunkBytes = 1 << 20
	// MaxSnapshotChunks bounds a snapshot to 32 GiB.
	MaxSnapshotChunks = 1 << 15

	retainedSnapshotCount = 2
	// An older snapshot is kept while a peer has read it within the last leaseBlocks, unless
	// maxSnapshotCount newer ones are kept.
	leaseBlocks      = 32
	maxSnapshotCount = 5
	// maxLeasedAgeBlocks bounds for how long a peer can delay pruning.
	maxLeasedAgeBlocks = 2048

	snapshotExtension    = "snapshot"
	snapshotTrailerBytes = recordlog.FrameBytes + 16
)

// SnapshotManifest describes the snapshot of the state after one block.
type SnapshotManifest struct {
	// Finality finalizes that block directly.
	Finality types.Justification
	// Root is the ParentStateRoot of the next block.
	Root types.Hash
}

// Code defines the binary layout.
func (m *SnapshotManifest) Code(c *codec.Coder) {
	m.Finality.Code(c)
	m.Root.Code(c)
}

func (l *layout) getSnapshotPath(height uint64) string {
	return l.joinPath(snapshotsDirectory, formatFileName(height, snapshotExtension))
}

func (l *layout) removeTemporarySnapshots() error {
	names, err := l.fs.List(l.joinPath(snapshotsDirectory))
	slices.Sort(names)
	for _, name := range names {
		if strings.HasSuffix(name, recordlog.TemporarySuffix) {
			err = errors.Join(err, l.fs.Remove(l.joinPath(snapshotsDirectory, name)))
		}
	}
	return err
}

// ListSnapshots returns the ascending heights of the readable snapshots up to the tip.
func (s *Store) ListSnapshots() []uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count, _ := slices.BinarySearch(s.snapshotHeights, s.state.tip.Header.Height+1)
	return slices.DeleteFunc(slices.Clone(s.snapshotHeights[:count]), func(height uint64) bool { return s.unreadableSnapshots[height] })
}

// listSnapshotFiles is ListSnapshots with the unreadable ones and those above the tip.
func (s *Store) listSnapshotFiles() (heights []uint64) {
	s.runLocked(func() { heights = slices.Clone(s.snapshotHeights) })
	return heights
}

// DeleteSnapshot removes the snapshot at height, if there is one.
func (s *Store) DeleteSnapshot(height uint64) error {
	s.runLocked(func() {
		s.snapshotHeights = slices.DeleteFunc(s.snapshotHeights, func(other uint64) bool { return other == height })
		delete(s.snapshotLeases, height)
		delete(s.unreadableSnapshots, height)
	})
	if err := s.Err(); err != nil {
		return err
	}
	return s.removeIfExists(s.getSnapshotPath(height))
}

// handleSnapshotError deletes the snapshot at height if err shows that it is
// absent or damaged, and then returns an error that matches ErrNotFound. After
// a media error it does the same, but keeps the file until a newer snapshot exists.
func (s *Store) handleSnapshotError(height uint64, err error) error {
	if recordlog.IsMediaError(err) {
		s.runLocked(func() { s.unreadableSnapshots[height] = true })
		return fmt.Errorf("snapshot %d: %w", height, wrapNotFound(err))
	}
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, ErrDamaged) {
		return errors.Join(fmt.Errorf("snapshot %d: %w", height, wrapNotFound(err)), s.DeleteSnapshot(height))
	}
	return err
}

func (s *Store) openSnapshot(height uint64) (*snapshotReader, error) {
	if !slices.Contains(s.ListSnapshots(), height) {
		return nil, fmt.Errorf("snapshot %d: %w", height, ErrNotFound)
	}
	return s.openSnapshotFile(height)
}

func (s *Store) openSnapshotFile(height uint64) (*snapshotReader, error) {
	log, err := recordlog.OpenReadOnly(s.fs, s.getSnapshotPath(height), snapshotFormat)
	if err != nil {
		return nil, s.handleSnapshotError(height, err)
	}
	reader := &snapshotReader{store: s, height: height, logs: map[uint64]*recordlog.Log{0: log}}
	if err := reader.loadManifest(); err != nil {
		return nil, s.handleSnapshotError(height, errors.Join(err, log.Close()))
	}
	return reader, nil
}

// OpenSnapshot returns the bytes of the snapshot at height. A read that meets
// damage fails and deletes the snapshot.
func (s *Store) OpenSnapshot(height uint64) (io.ReadCloser, error) {
	reader, err := s.openSnapshot(height)
	if err != nil {
		return nil, err
	}
	return reader, nil
}

// ReadSnapshotManifest returns the manifest of the snapshot at height.
func (s *Store) ReadSnapshotManifest(height uint64) (*SnapshotManifest, error) {
	reader, err := s.openSnapshot(height)
	if err != nil {
		return nil, err
	}
	return &reader.manifest.SnapshotManifest, reader.Close()
}

// ReadSnapshotRoot returns the state root that the snapshot at height must have.
func (s *Store) ReadSnapshotRoot(height uint64) (types.Hash, error) {
	manifest, err := s.ReadSnapshotManifest(height)
	if err != nil {
		return types.Hash{}, err
	}
	return manifest.Root, nil
}

// ReadSnapshotChunk returns one chunk of the snapshot at height, and renews its lease.
func (s *Store) ReadSnapshotChunk(height, index uint64) ([]byte, error) {
	reader, err := s.openSnapshot(height)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	reader.position = min(index, MaxSnapshotChunks) * SnapshotChunkBytes
	chunk := make([]byte, SnapshotChunkBytes)
	sizeBytes := 0
	// io.ReadFull would report a short last chunk and a truncated file with the same error.
	for sizeBytes < len(chunk) && err == nil {
		var count int
		count, err = reader.Read(chunk[sizeBytes:])
		sizeBytes += count
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if sizeBytes == 0 {
		return nil, fmt.Errorf("chunk %d of snapshot %d: %w", index, height, ErrNotFound)
	}
	s.RenewSnapshotLease(height)
	return chunk[:sizeBytes], nil
}

// RenewSnapshotLease keeps the listed snapshot at height for another leaseBlocks, up to an age of maxLeasedAgeBlocks.
func (s *Store) RenewSnapshotLease(height uint64) {
	s.runLocked(func() {
		s.snapshotLeases[height] = min(s.state.tip.Header.Height+leaseBlocks, height+maxLeasedAgeBlocks)
	})
}
