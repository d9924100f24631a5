package history

import (
	"math"
	"math/rand/v2"
	"slices"

	"marlowe.example/marrow/internal/codec"
	"marlowe.example/marrow/internal/recordlog"
	"marlowe.example/marrow/types"
)

const manifestName = "manifest"

var manifestFormat = recordlog.Format{Name: "marrow-history-manifest", Version: 3}

// manifest lists the index's files. Invariant: the runs hold the ID of every
// outcome in the segments. They may hold further records, which lookups ignore.
type manifest struct {
	genesisHash types.Hash
	hasher      idHasher
	members     memberTable
	// segments ascend by height and do not overlap.
	segments []segment
	runs     []idRun
}

func newManifest(genesisHash types.Hash) *manifest {
	return &manifest{genesisHash: genesisHash, hasher: idHasher{rand.Uint64(), rand.Uint64()}}
}

// Code defines the binary layout.
func (m *manifest) Code(c *codec.Coder) {
	m.genesisHash.Code(c)
	c.Uint64(&m.hasher[0])
	c.Uint64(&m.hasher[1])
	m.members.Code(c)
	codec.Slice(c, &m.segments, math.MaxInt32)
	codec.Slice(c, &m.runs, math.MaxInt32)
}

// dropSegments removes the matching segments. It requires mutex.
func (x *Index) dropSegments(isMatch func(*segment) bool) {
	x.manifest.segments = slices.DeleteFunc(x.manifest.segments, func(s segment) bool {
		if !isMatch(&s) {
			return false
		}
		x.markObsolete(s.fileID)
		return true
	})
	x.recomputeCoverage()
}

// dropRuns removes and closes the matching runs. It requires mutex.
func (x *Index) dropRuns(isMatch func(*idRun) bool) {
	x.manifest.runs = slices.DeleteFunc(x.manifest.runs, func(run idRun) bool {
		if !isMatch(&run) {
			return false
		}
		if run.file != nil {
			run.file.Close()
		}
		x.markObsolete(run.fileID)
		return true
	})
}

// markObsolete requires mutex.
func (x *Index) markObsolete(fileID uint64) {
	x.obsoleteFileIDs, x.isManifestDirty = append(x.obsoleteFileIDs, fileID), true
}

// checkDamage returns err, after it has discarded the file if err reports damage.
func (x *Index) checkDamage(fileID uint64, err error) error {
	if isDamage(err) {
		x.discardFile(fileID, err)
	}
	return err
}

// discardFile drops a damaged file, so that its heights are indexed again.
func (x *Index) discardFile(fileID uint64, cause error) {
	x.options.Logger.Warn("history index file is unreadable; rebuilding it from the block store", "error", cause)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	var lostIDHeights heightRange
	x.dropRuns(func(run *idRun) bool {
		if run.fileID == fileID {
			lostIDHeights = run.heights
		}
		return run.fileID == fileID
	})
	x.dropSegments(func(s *segment) bool { return s.fileID == fileID || s.heights.overlaps(lostIDHeights) })
	sendSignal(x.indexSignal)
}

// commitManifest saves the manifest if it has changed, and then removes the files
// that it no longer lists.
func (x *Index) commitManifest() error {
	x.commitMutex.Lock()
	defer x.commitMutex.Unlock()
	x.mutex.Lock()
	if !x.isManifestDirty {
		x.mutex.Unlock()
		return nil
	}
	encoded, obsoleteFileIDs := codec.Encode(x.manifest), x.obsoleteFileIDs
	x.obsoleteFileIDs, x.isManifestDirty = nil, false
	x.mutex.Unlock()

	err := recordlog.WriteFile(x.fs, x.fs.PathJoin(x.directory, manifestName), manifestFormat, encoded)
	if err != nil {
		x.mutex.Lock()
		x.isManifestDirty = true
		x.mutex.Unlock()
	}
	// Even after an error: a full disk needs the space, and Open treats a file
	// that an older manifest lists in vain as damaged.
	for _, fileID := range obsoleteFileIDs {
		x.removeFile(formatTableName(fileID))
	}
	return err
}
