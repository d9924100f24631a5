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

// listExtents returns nil for a snapshot that is absent, damaged or above the tip.
func (s *Store) listExtents(height uint64) (extentList, error) {
	reader, err := s.openSnapshot(height)
	if errors.Is(err, ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return reader.extents, reader.Close()
}

func (l extentList) usesPack(number uint64) bool {
	return slices.ContainsFunc(l, func(part extent) bool { return part.pack == number })
}

func (s *Store) deleteUnusedPacks() error {
	unused, err := s.listFileNumbers(snapshotsDirectory, packExtension)
	if err != nil || len(unused) == 0 {
		return err
	}
	for _, height := range s.ListSnapshots() {
		extents, err := s.listExtents(height)
		if err != nil {
			return err
		}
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
	heights := w.store.ListSnapshots()
	for index, height := range slices.Backward(heights) {
		extents, err := w.store.listExtents(height)
		if err != nil {
			return err
		}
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
