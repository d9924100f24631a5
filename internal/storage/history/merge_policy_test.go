package history

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/history/table"
)

var simulatedYears = flag.Float64("years", 0.02, "duration of the merge policy's simulation")

const (
	secondsPerYear = 365.25 * 86400
	// These are the flushes at 10,000 transfers/s.
	blocksPerFlush, transfersPerFlush, secondsPerFlush = 21, 21 * 20_000, 42
	simulatedPagesPerFlush                             = transfersPerFlush * 20 / 512
)

// mergeSimulation applies the real merge policy to runs that have only sizes. An ID run's size is its record count.
type mergeSimulation struct {
	*Index
	kind                     family
	random                   *rand.Rand
	flushedSize, writtenSize uint64
	// The remaining fields are maximums over time. readCount counts the runs without a resident filter that have one key.
	runCount, readCount          int
	filePages, residentIDs, size uint64
}

func newMergeSimulation(kind family, options Options) *mergeSimulation {
	options.limits = defaultLimits
	index := newIndex(&environment{source: new(fakeStore), ledger: testLedger, options: options})
	index.manifest = new(manifest)
	return &mergeSimulation{Index: index, kind: kind, random: rand.New(rand.NewPCG(1, 2))}
}

func (s *mergeSimulation) addRun(heights interval.Range, size uint64, plan *mergePlan) {
	added := &run{heights: heights, fileID: s.random.Uint64(), level: plan.level, firstKey: plan.prefix.FirstKey}
	if added.pageCount = size; s.kind.isHashed() {
		added.hashedIDs, added.pageCount = table.Hashed{RecordCount: size, Prefix: plan.prefix}, size*11/512
	}
	s.insertRun(s.kind, added)
	s.writtenSize, s.filePages = s.writtenSize+size, max(s.filePages, added.pageCount)
}

// flush adds the run of the next blocks, and performs the merges that are then due.
func (s *mergeSimulation) flush(size uint64) {
	size = size * (90 + s.random.Uint64N(21)) / 100
	s.coverage.Height, s.flushedSize = s.coverage.Height+blocksPerFlush, s.flushedSize+size
	s.addRun(interval.New(s.coverage.Height-blocksPerFlush+1, s.coverage.Height), size, new(mergePlan))
	for plan := s.planMerge(s.kind); plan != nil; plan = s.planMerge(s.kind) {
		s.recordMaximums()
		heights := plan.inputs[0].heights
		for _, input := range plan.inputs {
			heights = heights.Extend(input.heights)
		}
		if size, _ = sumPages(plan.inputs); s.kind.isHashed() {
			size = estimateIDs(plan.prefix, plan.inputs...)
		}
		s.manifest.runs[s.kind] = slices.DeleteFunc(s.manifest.runs[s.kind], plan.consumeKeys)
		s.addRun(heights, size, plan)
	}
}

func (s *mergeSimulation) recordMaximums() {
	runs, key := s.manifest.runs[s.kind], s.random.Uint64()
	readCount, residentIDs := 0, uint64(0)
	for _, r := range runs {
		if r.level == levelResident {
			residentIDs += r.hashedIDs.RecordCount
		} else if r.firstKey <= key && key <= r.getLastKey() {
			readCount++
		}
	}
	totalPages, _ := sumPages(runs)
	s.runCount, s.readCount = max(s.runCount, len(runs)), max(s.readCount, readCount)
	s.residentIDs, s.size = max(s.residentIDs, residentIDs), max(s.size, totalPages)
}

// runYears flushes for -years, and returns the writes per flushed unit.
func (s *mergeSimulation) runYears(t *testing.T, sizePerFlush uint64) (amplification float64) {
	flushCount := uint64(*simulatedYears * secondsPerYear / secondsPerFlush)
	loggedCounts := []uint64{86400 / secondsPerFlush, 30 * 86400 / secondsPerFlush, 365 * 86400 / secondsPerFlush, flushCount}
	for number := uint64(1); number <= flushCount; number++ {
		s.flush(sizePerFlush)
		if amplification = float64(s.writtenSize) / float64(s.flushedSize); slices.Contains(loggedCounts, number) {
			t.Logf("day %d: at most %d files of up to %.0f GiB, %d reads, %.1f million resident IDs; %.1f writes of each",
				(number+1)*secondsPerFlush/86400, s.runCount, float64(s.filePages)/(1<<21), s.readCount,
				float64(s.residentIDs)/1e6, amplification)
		}
	}
	return amplification
}

// The bounds of these tests also hold with -years 10, which takes minutes.
func TestSegmentCountStaysLogarithmic(t *testing.T) {
	t.Parallel()
	s := newMergeSimulation(familySegments, Options{})
	amplification := s.runYears(t, simulatedPagesPerFlush)
	maxAmplification := 1.5 * math.Log2(float64(s.coverage.Height/blocksPerFlush))
	if s.runCount > 130 || s.filePages > table.MaxFilePages || amplification > maxAmplification {
		t.Error("the segments exceed 130 runs, the size of a file, or a logarithmic write amplification")
	}
}

func TestKeptIDsNeedAtMostTwoReads(t *testing.T) {
	t.Parallel()
	// The shares are those of an archive node, a large member and an average one.
	for _, divisor := range []uint64{1, 7, 1000} {
		t.Run(fmt.Sprint("share=1:", divisor), func(t *testing.T) {
			t.Parallel()
			s := newMergeSimulation(familyMemberIDs, Options{})
			amplification := s.runYears(t, transfersPerFlush/divisor)
			residentLimit := max(defaultLimits.residentIDs, s.flushedSize/idsPerResidentID)
			maxAmplification := 10 + 1.2*math.Sqrt(2*float64(s.flushedSize)/float64(residentLimit))
			if s.readCount > 2 || s.residentIDs > 2*residentLimit || s.runCount > 600 || amplification > maxAmplification {
				t.Errorf("expected at most 2 reads, %d resident IDs, 600 files and %.1f writes", 2*residentLimit, maxAmplification)
			}
		})
	}
}

func TestExpiringSegmentsOutliveTheRetentionByAtMostAQuarter(t *testing.T) {
	t.Parallel()
	const retainedFlushes = 86400 / secondsPerFlush
	s := newMergeSimulation(familySegments, Options{Retention: 1})
	for number := range uint64(4 * retainedFlushes) {
		s.coverage.PrunedHeight = (max(number, retainedFlushes) - retainedFlushes) * blocksPerFlush
		isPruned := func(r *run) bool { return r.heights.Last <= s.coverage.PrunedHeight }
		s.manifest.runs[s.kind] = slices.DeleteFunc(s.manifest.runs[s.kind], isPruned)
		s.flush(simulatedPagesPerFlush)
	}
	if maxPages := uint64(retainedFlushes * simulatedPagesPerFlush * 5 / 4); s.size > maxPages || s.runCount > 130 {
		t.Fatalf("there were %d segments with %d pages, expected at most 130 and %d", s.runCount, s.size, maxPages)
	}
}
