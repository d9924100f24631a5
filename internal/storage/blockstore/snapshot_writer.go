package blockstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

// SnapshotWriter writes a snapshot to a temporary file. It is not safe for
// concurrent use. Exactly one of Install and Abort must be called.
type SnapshotWriter struct {
	store    *Store
	file     *recordlog.Replacement
	manifest SnapshotManifest
	// extents have flushedBytes, and chunk follows them.
	extents      extentList
	flushedBytes uint64
	chunk        []byte
	// pack is nil until a section is written. The next sectionBytes, chunk included, go there.
	pack         *recordlog.Replacement
	packNumber   uint64
	sectionBytes int
}

// CreateSnapshot starts the snapshot of the state after the block that finality
// finalizes. root is that state's root.
func (s *Store) CreateSnapshot(finality *types.Justification, root types.Hash) (*SnapshotWriter, error) {
	if err := s.Err(); err != nil {
		return nil, err
	}
	name := formatFileName(s.temporaryFileCount.Add(1), snapshotExtension)
	file, err := recordlog.CreateReplacement(s.fs, s.joinPath(snapshotsDirectory, name), snapshotFormat)
	if err != nil {
		return nil, err
	}
	return &SnapshotWriter{store: s, file: file, manifest: SnapshotManifest{Finality: *finality, Root: root}}, nil
}

// WriteSnapshot atomically stores the state after the finalized block at height,
// and deletes all but the newest two and the leased ones. It returns ErrIndirectFinality if
// that block cannot be a snapshot's base. Its errors are not sticky, because a
// snapshot can be recomputed. Calls must not overlap. The argument of state.WriteTo
// implements ledger.SectionWriter.
func (s *Store) WriteSnapshot(height uint64, root types.Hash, state io.WriterTo) error {
	finality, err := s.readDirectFinality(height)
	if err != nil {
		return fmt.Errorf("snapshot %d: %w", height, err)
	}
	writer, err := s.CreateSnapshot(finality, root)
	if err != nil {
		return err
	}
	if _, err = state.WriteTo(&packWriter{SnapshotWriter: writer}); err == nil {
		// The tip must not fall below the snapshot once older ones are deleted.
		err = s.WriteCheckpoint()
	}
	if err != nil {
		return errors.Join(err, writer.Abort())
	}
	if err = writer.commitFile(); err == nil {
		err = s.deleteOldSnapshots()
	}
	return errors.Join(err, s.deleteUnusedPacks())
}

func (s *Store) deleteOldSnapshots() error {
	var err error
	keptCount := 0
	readable := s.ListSnapshots()
	for _, height := range slices.Backward(s.listSnapshotFiles()) {
		var isLeased bool
		s.runLocked(func() { isLeased = s.snapshotLeases[height] > s.state.tip.Header.Height })
		if slices.Contains(readable, height) && (keptCount < retainedSnapshotCount || (isLeased && keptCount < maxSnapshotCount)) {
			keptCount++
		} else if keptCount > 0 {
			err = errors.Join(err, s.DeleteSnapshot(height))
		}
	}
	if len(readable) > 0 {
		err = errors.Join(err, s.deleteIncrements(0, slices.Max(readable)))
	}
	return err
}

// Write implements io.Writer. Each chunk waits for the writeback of the previous
// one, so an fsync on the voting path never queues behind much snapshot data.
func (w *SnapshotWriter) Write(data []byte) (int, error) {
	for offset := 0; offset < len(data); {
		chunkBytes := SnapshotChunkBytes
		if w.sectionBytes > 0 {
			chunkBytes = min(chunkBytes, w.sectionBytes)
		}
		count := min(len(data)-offset, chunkBytes-len(w.chunk))
		w.chunk = append(w.chunk, data[offset:offset+count]...)
		offset += count
		if len(w.chunk) == chunkBytes {
			if err := w.flushChunk(); err != nil {
				return offset, err
			}
		}
	}
	return len(data), nil
}

func (w *SnapshotWriter) flushChunk() error {
	if len(w.chunk) == 0 {
		return nil
	}
	if w.flushedBytes += uint64(len(w.chunk)); w.flushedBytes > MaxSnapshotChunks*SnapshotChunkBytes {
		return fmt.Errorf("snapshot exceeds %d chunks", MaxSnapshotChunks)
	}
	file := w.file
	if w.sectionBytes > 0 {
		file, w.sectionBytes = w.pack, w.sectionBytes-len(w.chunk)
	} else if len(w.extents) == 0 || w.extents[len(w.extents)-1].pack != 0 {
		w.extents = append(w.extents, extent{offset: file.Size()})
	}
	if _, err := file.Append(w.chunk); err != nil {
		return err
	}
	w.extents[len(w.extents)-1].sizeBytes += uint64(len(w.chunk))
	w.chunk = w.chunk[:0]
	return file.StartWriteback(recordlog.WritebackPaced)
}

// NewReader returns the bytes written so far. It is valid until the next call of
// another method.
func (w *SnapshotWriter) NewReader() io.Reader {
	flushed := &snapshotReader{store: w.store, logs: map[uint64]*recordlog.Log{0: w.file.Log}, extents: w.extents}
	return io.MultiReader(flushed, bytes.NewReader(w.chunk))
}

// Abort removes the temporary files.
func (w *SnapshotWriter) Abort() error {
	if w.pack != nil {
		return errors.Join(w.pack.Abort(), w.file.Abort())
	}
	return w.file.Abort()
}

func (w *SnapshotWriter) commitFile() error {
	var location recordlog.Location
	err := w.flushChunk()
	if err == nil && w.pack != nil {
		err, w.pack = w.pack.Commit(w.store.getPackPath(w.packNumber)), nil
	}
	if err == nil {
		location, err = w.file.Append(codec.Encode(&storedManifest{SnapshotManifest: w.manifest}))
	}
	if err == nil {
		_, err = w.file.Append(codec.Encode(&w.extents))
	}
	if err == nil {
		_, err = w.file.Append(codec.Encode(&location))
	}
	if err != nil {
		return errors.Join(err, w.Abort())
	}
	s, height := w.store, w.manifest.Finality.Header.Height
	if err := w.file.Commit(s.getSnapshotPath(height)); err != nil {
		return err
	}
	s.runLocked(func() {
		delete(s.unreadableSnapshots, height)
		if index, isListed := slices.BinarySearch(s.snapshotHeights, height); !isListed {
			s.snapshotHeights = slices.Insert(s.snapshotHeights, index, height)
		}
	})
	return nil
}

// Install stores a verified snapshot from above the tip, and then durably makes
// its block the tip. The skipped heights and that block become missing.
func (w *SnapshotWriter) Install() error {
	s, finality := w.store, &w.manifest.Finality
	s.journalMutex.Lock()
	defer s.journalMutex.Unlock()
	if tipHeight := s.Tip().Header.Height; finality.Header.Height <= tipHeight {
		return errors.Join(fmt.Errorf("snapshot %d is not above the tip height %d", finality.Header.Height, tipHeight), w.Abort())
	}
	if err := w.commitFile(); err != nil {
		return err
	}
	if err := s.moveTip(func(state *checkpoint) {
		if firstEra, nextEra := state.tip.Header.NextEra(), finality.Header.NextEra(); firstEra < nextEra {
			state.missingEras = state.missingEras.addRange(firstEra, nextEra-1)
		}
		state.advanceTip(finality, finality.Header.Height+1)
	}); err != nil {
		return err
	}
	return s.deleteOldSnapshots()
}
