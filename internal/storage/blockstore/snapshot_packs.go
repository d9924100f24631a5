package blockstore

import (
	"errors"
	"slices"

	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

// A pack is an immutable file with the sections that one snapshot has written and later ones refer to.
const packExtension = "pack"

func (l *layout) getPackPath(number uint64) string {
	return l.joinPath(snapshotsDirectory, formatFileName(number, packExtension))
}

// listExtents returns the extents of every snapshot file by height. isComplete is false after a media error.
func (s *Store) listExtents() (byHeight map[uint64]extentList, isComplete bool, _ error) {
	byHeight, isComplete = map[uint64]extentList{}, true
	for _, height := range s.listSnapshotFiles() {
		reader, err := s.openSnapshotFile(height)
		if err == nil {
			byHeight[height], err = reader.extents, reader.Close()
		}
		if err != nil && !errors.Is(err, ErrNotFound) {
			return nil, false, err
		}
		isComplete = isComplete && !recordlog.IsMediaError(err)
	}
	return byHeight, isComplete, nil
}

func (l extentList) usesPack(number uint64) bool {
	return slices.ContainsFunc(l, func(part extent) bool { return part.pack == number })
}

func (s *Store) deleteUnusedPacks() error {
	unused, err := s.listFileNumbers(snapshotsDirectory, packExtension)
	if err != nil || len(unused) == 0 {
		return err
	}
	byHeight, isComplete, err := s.listExtents()
	if !isComplete {
		return err
	}
	for _, extents := range byHeight {
		unused = slices.DeleteFunc(unused, extents.usesPack)
	}
	for _, number := range unused {
		err = errors.Join(err, s.removeIfExists(s.getPackPath(number)))
	}
	return err
}

// packWriter is a SnapshotWriter that implements ledger.SectionWriter.
type packWriter struct {
	*SnapshotWriter
	// reusable is by extent.sectionHash. It is nil before the first section.
	reusable map[types.Hash]extent
}

// findReusable omits the packs of the newest snapshot, so that the two retained
// snapshots share no file, and one damaged file leaves one of them intact.
func (w *packWriter) findReusable() error {
	packs, err := w.store.listFileNumbers(snapshotsDirectory, packExtension)
	if err != nil {
		return err
	}
	w.packNumber, w.reusable = max(w.manifest.Finality.Header.Height, 1), map[types.Hash]extent{}
	if len(packs) > 0 {
		w.packNumber = max(w.packNumber, slices.Max(packs)+1)
	}
	byHeight, _, err := w.store.listExtents()
	if err != nil {
		return err
	}
	// The number of a lost pack is not reused while a snapshot refers to it.
	for _, extents := range byHeight {
		for _, part := range extents {
			w.packNumber = max(w.packNumber, part.pack+1)
		}
	}
	heights := w.store.ListSnapshots()
	for index, height := range slices.Backward(heights) {
		extents := byHeight[height]
		if index == len(heights)-1 {
			packs = slices.DeleteFunc(packs, extents.usesPack)
		}
		for _, part := range extents {
			if slices.Contains(packs, part.pack) {
				w.reusable[part.sectionHash] = part
			}
		}
	}
	return nil
}

func (w *packWriter) BeginSection(hash types.Hash, sizeBytes int) (isStored bool, err error) {
	if w.reusable == nil {
		err = w.findReusable()
	}
	if err := errors.Join(err, w.flushChunk()); err != nil {
		return false, err
	}
	if part, exists := w.reusable[hash]; exists {
		w.extents = append(w.extents, part)
		return true, nil
	}
	if w.pack == nil {
		if w.pack, err = recordlog.CreateReplacement(w.store.fs, w.store.getPackPath(w.packNumber), packFormat); err != nil {
			return false, err
		}
	}
	w.extents = append(w.extents, extent{pack: w.packNumber, offset: w.pack.Size(), sectionHash: hash})
	w.sectionBytes = sizeBytes
	return false, nil
}
