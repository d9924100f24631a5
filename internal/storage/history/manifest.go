package history

import (
	"cmp"
	"math"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

// manifestNames are two copies, so that damage to one costs no rebuild.
var manifestNames = []string{"manifest", "manifest-copy"}

var manifestFormat = recordlog.Format{
	Name: "marrow-history-manifest", Version: 5,
	Migrations: map[uint32]recordlog.Migration{3: migrateManifestVersion3, 4: migrateManifestVersion4},
}

// manifest lists the index's runs.
type manifest struct {
	genesisHash types.Hash
	hasher      idHasher
	// runs ascend by first height in each family.
	runs [familyCount][]*run
	// idHeights are the heights of which familyIDs holds every ID. They include those of
	// all segments. memberIDHeights is the same for familyMemberIDs and member.
	idHeights, memberIDHeights interval.Set
	member                     string
}

// Code defines the binary layout.
func (m *manifest) Code(c *codec.Coder) {
	var families []family
	for kind := range familyCount {
		families = append(families, kind)
	}
	m.codeFamilies(c, families, func(r *run) { r.Code(c) })
}

func (m *manifest) codeFamilies(c *codec.Coder, families []family, codeRun func(*run)) {
	m.genesisHash.Code(c)
	m.hasher.Code(c)
	for _, kind := range families {
		codec.SliceFunc(c, &m.runs[kind], math.MaxInt32, func(listed **run) {
			if c.IsDecoding() {
				*listed = new(run)
			}
			codeRun(*listed)
		})
	}
	m.idHeights.Code(c)
	m.memberIDHeights.Code(c)
	c.String(&m.member, types.MaxMemberNameBytes)
}

func (m *manifest) getIDHeights(kind family) *interval.Set {
	if kind == familyMemberIDs {
		return &m.memberIDHeights
	}
	return &m.idHeights
}

// editManifest runs edit under mutex. A background task then saves the manifest.
func (x *catalog) editManifest(edit func()) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	edit()
	x.isManifestDirty = true
	x.recomputeCoverage()
	x.wakeTasks()
}

// insertRun is called within editManifest.
func (x *catalog) insertRun(kind family, inserted *run) {
	runs := append(x.manifest.runs[kind], inserted)
	slices.SortStableFunc(runs, func(left, right *run) int { return cmp.Compare(left.heights.First, right.heights.First) })
	x.manifest.runs[kind] = runs
}

// dropRuns removes the matching runs. It is called within editManifest.
func (x *catalog) dropRuns(kind family, isMatch func(*run) bool) {
	x.manifest.runs[kind] = slices.DeleteFunc(x.manifest.runs[kind], func(listed *run) bool {
		if !isMatch(listed) {
			return false
		}
		if releaseRuns(listed); kind != familyArchived {
			x.obsoleteFileIDs = append(x.obsoleteFileIDs, listed.fileID)
		}
		return true
	})
}

func matchAnyRun(*run) bool { return true }

// dropSegmentsWithoutIDs makes the indexer read their blocks again. It is called within editManifest.
func (x *catalog) dropSegmentsWithoutIDs() {
	x.dropRuns(familySegments, func(segment *run) bool {
		return !x.manifest.idHeights.Covers(segment.heights.Intersect(interval.New(x.coverage.PrunedHeight+1, math.MaxUint64)))
	})
}

// dropHeightsAbove is called within editManifest. ID runs can keep records of higher
// heights, which lookups compare with the blocks like all others. The ID lists stay.
func (x *catalog) dropHeightsAbove(height uint64) {
	for _, kind := range []family{familySegments, familyMemberEntries, familyArchived} {
		x.dropRuns(kind, func(listed *run) bool { return listed.heights.Last > height })
	}
	for _, kind := range []family{familyIDs, familyMemberIDs} {
		x.dropRuns(kind, func(listed *run) bool { return listed.heights.First > height })
		x.forgetIDHeights(kind, interval.New(height+1, math.MaxUint64))
	}
}

func (x *catalog) forgetIDHeights(kind family, forgotten interval.Range) {
	heights := x.manifest.getIDHeights(kind)
	*heights = heights.Remove(forgotten)
}

// commitManifest saves the manifest if it has changed, and then removes the files
// that it no longer lists.
func (x *catalog) commitManifest() error {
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

	for _, name := range manifestNames {
		if err := recordlog.WriteFile(x.fs, x.joinPath(name), manifestFormat, encoded); err != nil {
			x.mutex.Lock()
			defer x.mutex.Unlock()
			// The stored manifest may list the files, and the IDs of pruned blocks cannot be rebuilt.
			x.obsoleteFileIDs, x.isManifestDirty = append(x.obsoleteFileIDs, obsoleteFileIDs...), true
			return err
		}
	}
	for _, fileID := range obsoleteFileIDs {
		x.removeFile(formatTableName(fileID))
	}
	return nil
}
