package history

import (
	"slices"
	"sort"
	"time"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/history/table"
	"marlowe.example/marrow/types"
)

const (
	// minDiskReadDuration tells a read from the disk from one from the page cache.
	minDiskReadDuration = 40 * time.Microsecond
	// probesPerStep bounds the reads that one search starts at once.
	probesPerStep = 256
)

// idQuery describes a search of the local disk.
type idQuery struct {
	ids []types.IDDigest
	// member, unless empty, has all of ids.
	member string
	// usesStoredFilters saves page cache, and costs a used ID one more read.
	usesStoredFilters bool
}

// candidate is a position whose ID has the same 64-bit key as a requested one.
type candidate struct {
	idIndex  int
	position Position
}

// idMatches is the result of an idQuery.
type idMatches struct {
	candidates []candidate
	coverage   Coverage
	// coveredHeight is the height through which the search has missed no use of the IDs.
	coveredHeight uint64
	// archived are the archived segments that have further IDs.
	archived []*run
}

// idSource is a retained ID run with the sorted keys that it may have. Their values are indexes of IDs.
type idSource struct {
	*run
	keys       []table.Record
	lastHeight uint64
}

// idSearcher finds IDs in the memtables and runs.
type idSearcher struct {
	*indexer
	absent absentKeys
}

// searchDisk reads no block and no archive.
func (x *idSearcher) searchDisk(query idQuery) (matches idMatches, _ error) {
	keys, sorted := make([]uint64, len(query.ids)), make([]table.Record, len(query.ids))
	for index := range query.ids {
		keys[index] = x.manifest.hasher.hashID(&query.ids[index])
		sorted[index] = table.Record{Key: keys[index], Value: uint64(index)}
	}
	sorted = new(table.Sorter).SortUniform(sorted, table.Prefix{})
	search := runSearch{usesStoredFilters: query.usesStoredFilters, visit: func(idIndex int, value uint64) {
		matches.candidates = append(matches.candidates, candidate{idIndex, unpackPosition(value)})
	}}

	var scope uint64
	if query.member != "" {
		scope = x.manifest.hasher.hashID(new(types.NewIDDigest(query.member, "")))
	}
	search.absentHeights = x.absent.findHeights(keys, scope)

	x.startup.Wait()
	x.indexPublished()
	x.mutex.RLock()
	matches.coverage, matches.coveredHeight = x.coverage, x.findCoveredHeight(query.member)
	if x.coverage.MissingIDHeight > 0 {
		matches.archived = filterRuns(x.manifest.runs[familyArchived], func(segment *run) bool {
			return x.archived.Covers(segment.heights) && !x.manifest.idHeights.Covers(segment.heights)
		})
	}
	search.retainSources(x.selectIDRuns(query.member), sorted)
	for _, memtable := range x.memtables {
		memtable.ids.Find(keys, search.visit)
	}
	x.mutex.RUnlock()
	defer search.releaseSources()
	failed, err := search.readSources()
	if err == nil && slices.ContainsFunc(search.sources, func(source idSource) bool { return source.filter == nil }) {
		x.absent.addKeys(keys, scope, matches.coveredHeight, matches.candidates)
	}
	return matches, wrapLookupError(x.checkDamage(err, failed))
}

// findCoveredHeight returns the height through which the disk has all IDs of member, or of all members
// if that is empty. It requires mutex.
func (x *idSearcher) findCoveredHeight(member string) uint64 {
	heights := x.listIDHeights()
	if x.manifest.isOwnMember(member) {
		heights = heights.Add(x.manifest.memberIDHeights...)
	}
	if gaps := heights.ListGaps(interval.New(1, x.coverage.Height)); len(gaps) > 0 {
		return gaps[0].First - 1
	}
	return x.coverage.Height
}

// selectIDRuns returns the fewest runs that have all local IDs of member, or of all members if that is
// empty. The result is read-only. It requires mutex.
func (x *idSearcher) selectIDRuns(member string) []*run {
	m := x.manifest
	shared, isComplete := m.runs[familyIDs], x.coverage.MissingIDHeight == 0
	if m.isOwnMember(member) {
		var gaps interval.Set
		for _, heights := range m.idHeights {
			gaps = gaps.Add(m.memberIDHeights.ListGaps(heights)...)
		}
		if len(gaps) == 0 {
			return m.runs[familyMemberIDs]
		} else if !isComplete || !x.hasShards(familyIDs) {
			shared = filterRuns(shared, func(r *run) bool { return slices.ContainsFunc(gaps, r.heights.Overlaps) })
			isComplete = false
		}
	}
	if isComplete {
		return shared
	}
	return slices.Concat(shared, m.runs[familyMemberIDs])
}

// runSearch looks keys up in ID runs.
type runSearch struct {
	usesStoredFilters bool
	visit             func(idIndex int, value uint64)
	sources           []idSource
	// absentHeights has, by the index of an ID, a height through which no run has it.
	absentHeights []uint64
}

// probe is one read of a run.
type probe struct {
	*run
	key table.Record
}

// retainSources requires catalog.mutex, which guards the runs' first keys.
func (s *runSearch) retainSources(runs []*run, sorted []table.Record) {
	for _, r := range runs {
		keys := sorted[sort.Search(len(sorted), func(index int) bool { return sorted[index].Key >= r.firstKey }):]
		keys = keys[:sort.Search(len(keys), func(index int) bool { return keys[index].Key > r.getLastKey() })]
		if len(keys) > 0 {
			s.sources = append(s.sources, idSource{r.retain(), keys, r.heights.Last})
		}
	}
}

func (s *runSearch) releaseSources() {
	for _, source := range s.sources {
		releaseRuns(source.run)
	}
}

// readSources returns the run that an error concerns.
func (s *runSearch) readSources() (failed *run, err error) {
	var probes []probe
	for _, source := range s.sources {
		keys := source.keys
		if source.filter != nil {
			keys = source.filter.AppendCandidates(nil, keys)
		}
		for _, key := range keys {
			if source.lastHeight <= s.absentHeights[key.Value] {
				continue
			}
			if probes = append(probes, probe{source.run, key}); len(probes) == probesPerStep {
				if failed, err = s.readProbes(probes); err != nil {
					return failed, err
				}
				probes = probes[:0]
			}
		}
	}
	return s.readProbes(probes)
}

// readProbes starts all remaining reads at once when one has waited for the disk, so their
// number hardly adds to the wait.
func (s *runSearch) readProbes(probes []probe) (failed *run, _ error) {
	startTime, previousDuration, isPrefetched := time.Now(), time.Duration(0), false
	for index, next := range probes {
		visit := func(value uint64) { s.visit(int(next.key.Value), value) }
		if err := next.file.FindHashed(&next.hashedIDs, next.key.Key, s.usesFilter(next), visit); err != nil {
			return next.run, err
		}
		duration := time.Since(startTime)
		if !isPrefetched && duration-previousDuration >= minDiskReadDuration {
			for _, later := range probes[index+1:] {
				later.file.PrefetchHashed(&later.hashedIDs, later.key.Key, s.usesFilter(later))
			}
			isPrefetched = true
		}
		previousDuration = duration
	}
	return nil, nil
}

func (s *runSearch) usesFilter(next probe) bool { return s.usesStoredFilters && next.filter == nil }
