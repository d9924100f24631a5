package history

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/archive"
	"marlowe.example/marrow/internal/storage/history/table"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

// startupRecovery fills a new catalog.
type startupRecovery struct{ *catalog }

// recoverFiles loads the manifest and reconciles it with the directory and the store.
func (x *startupRecovery) recoverFiles() error {
	if err := recordlog.MakeDirectory(x.fs, x.directory); err != nil {
		return err
	}
	genesisHash := x.genesis.Hash()
	unlisted, err := x.fs.List(x.directory)
	if err == nil {
		x.manifest, err = readManifest(x.fs, x.directory, genesisHash, x.options.Logger)
		// The error can be temporary, and the tables of pruned blocks cannot be rebuilt.
		if recordlog.IsMediaError(err) && !x.source.MayHavePruned() {
			err = nil
		}
	}
	if err != nil {
		return err
	}
	if x.manifest == nil {
		x.manifest = &manifest{genesisHash: genesisHash, hasher: idHasher{x.drawRandom(), x.drawRandom()}}
	}
	verifiedHeight, hasConflict := x.findVerifiedHeight()
	x.editManifest(func() {
		// A store that has lost blocks gets the same ones again, but not the bodies that all peers have pruned.
		if x.dropHeightsAbove(verifiedHeight); hasConflict {
			x.dropRuns(familyIDLists, func(listed *run) bool { return listed.heights.Last > verifiedHeight })
		}
		x.dropSegmentsWithoutIDs()
	})
	for _, listed := range slices.Concat(x.manifest.runs[:familyArchived]...) {
		unlisted = slices.DeleteFunc(unlisted, func(name string) bool { return name == formatTableName(listed.fileID) })
		// Other errors, such as too many open files, are temporary.
		if err := x.openRun(listed); errors.Is(err, os.ErrNotExist) || x.isUnreadable(listed, err) || (recordlog.IsMediaError(err) && x.canRebuild(listed)) {
			x.discardRun(listed, err)
		} else if err != nil {
			return err
		}
	}
	slices.Sort(unlisted)
	for _, name := range unlisted {
		if strings.HasSuffix(name, tableSuffix) {
			x.removeFile(name)
		}
	}
	return nil
}

// readManifest returns the first intact copy of the manifest, or else nil and any media error.
// It refuses a newer version, whose IDs of pruned blocks may be irreplaceable.
func readManifest(fs vfs.FS, directory string, genesisHash types.Hash, logger *slog.Logger) (_ *manifest, mediaErr error) {
	for _, name := range manifestNames {
		encoded, err := recordlog.ReadFile(fs, fs.PathJoin(directory, name), manifestFormat)
		stored := new(manifest)
		switch {
		case errors.Is(err, os.ErrNotExist):
			continue
		case err == nil:
			err = codec.Decode(encoded, stored)
		case recordlog.IsMediaError(err):
			mediaErr = err
		case !errors.Is(err, recordlog.ErrDamaged):
			return nil, err
		}
		if err == nil && stored.genesisHash != genesisHash {
			err = fmt.Errorf("manifest has genesis hash %v, expected %v", stored.genesisHash, genesisHash)
		}
		if err == nil {
			return stored, nil
		}
		logger.Warn("a manifest of the history index is unusable", "name", name, "error", err)
	}
	return nil, mediaErr
}

// findVerifiedHeight returns the height up to which the index describes the store's
// blocks. The hash chain vouches for everything below a segment whose last block matches.
// hasConflict tells that the store has another block than the index.
func (x *startupRecovery) findVerifiedHeight() (_ uint64, hasConflict bool) {
	// A migrated manifest has no segments to compare.
	fallbackHeight := x.coverage.Height
	for _, segment := range slices.Backward(x.manifest.runs[familySegments]) {
		// Blocks are pruned only after their IDs were indexed from the same store.
		fallbackHeight = min(fallbackHeight, x.coverage.PrunedHeight)
		if header, err := x.source.ReadHeader(segment.heights.Last); err == nil && header.Hash() == segment.lastHash {
			return max(segment.heights.Last, fallbackHeight), hasConflict
		} else if err == nil {
			fallbackHeight, hasConflict = 0, true
		}
	}
	return fallbackHeight, hasConflict
}

// isUnreadable reports whether err shows that r has damage that parity cannot repair. An
// I/O error can be temporary, so it counts only if the node can rebuild r.
func (x *catalog) isUnreadable(r *run, err error) bool {
	failure, isReadError := errors.AsType[*table.ReadError](err)
	if !isReadError || failure.FileID != r.fileID {
		return false
	}
	isStored := r.heights.First > x.source.PrunedHeight()
	return errors.Is(err, recordlog.ErrDamaged) || (x.canRebuild(r) && (isStored || r.hashedIDs.RecordCount == 0 || recordlog.IsMediaError(err)))
}

// canRebuild reports whether the store, the ID lists, the archive or the archive nodes have the content of r.
func (x *catalog) canRebuild(r *run) bool {
	pruned := r.heights.Intersect(interval.New(1, x.source.PrunedHeight()))
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	lists := x.manifest.runs[familyIDLists]
	isOnlyCopy := slices.Contains(lists, r) || slices.Contains(x.manifest.runs[familyMemberEntries], r)
	return !isOnlyCopy && (r.hashedIDs.RecordCount == 0 || listHeights(lists).Add(x.archived...).Add(x.getRole().Archived).Covers(pruned))
}

// checkDamage returns err, after it has started the repair of those of runs that err concerns.
func (x *catalog) checkDamage(err error, runs ...*run) error {
	if err == nil {
		return nil
	}
	for _, r := range runs {
		switch {
		case r.file != nil && x.isUnreadable(r, err):
			x.discardRun(r, err)
		case r.file == nil && errors.Is(err, archive.ErrDamaged):
			x.setSuspect(r, true)
		case r.file != nil && recordlog.IsMediaError(err):
			if failure, isReadError := errors.AsType[*table.ReadError](err); isReadError && failure.FileID == r.fileID {
				x.setMediaError(r, failure)
			}
		}
	}
	return err
}

// discardRun drops a damaged run, so that its heights are indexed again.
func (x *catalog) discardRun(damaged *run, cause error) {
	x.options.Logger.Warn("a history index file is unreadable; rebuilding it from the blocks",
		"first_height", damaged.heights.First, "last_height", damaged.heights.Last, "error", cause)
	x.editManifest(func() {
		for kind := range familyCount {
			if slices.Contains(x.manifest.runs[kind], damaged) {
				x.dropRunAndHeights(kind, damaged)
			}
		}
		x.dropSegmentsWithoutIDs()
	})
}

// dropRunAndHeights drops a run whose content no other run replaces. It is called within editManifest.
func (x *catalog) dropRunAndHeights(kind family, dropped *run) {
	x.dropRuns(kind, func(listed *run) bool { return listed == dropped })
	if kind.isHashed() {
		x.forgetIDHeights(kind, dropped.heights)
	}
}

func (x *catalog) setSuspect(segment *run, isSuspect bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	segment.isSuspect = isSuspect
	x.wakeTasks()
}

// listSuspectSegments requires mutex.
func (x *ownArchive) listSuspectSegments() []*run {
	segments := slices.Clone(x.manifest.runs[familyArchived])
	return slices.DeleteFunc(segments, func(segment *run) bool { return !segment.isSuspect })
}

func (x *ownArchive) checkSuspectSegments() (hasProgress bool, err error) {
	x.mutex.RLock()
	suspects := x.listSuspectSegments()
	x.mutex.RUnlock()
	for _, segment := range suspects {
		err = cmp.Or(err, x.checkSuspectSegment(segment))
	}
	return len(suspects) > 0, err
}

// checkSuspectSegment discards an archived segment if it is still damaged while the
// archive serves intact blocks, from which it is then rebuilt.
func (x *ownArchive) checkSuspectSegment(segment *run) error {
	damage := x.options.Archive.CheckBlob(x.lifetime, segment.blob)
	if !errors.Is(damage, archive.ErrDamaged) {
		x.setSuspect(segment, damage != nil)
		return damage
	}
	if _, err := x.readArchivedBlock(segment.heights.First + x.drawRandom()%segment.heights.Count()); err != nil {
		return err
	}
	x.discardRun(segment, damage)
	return nil
}
