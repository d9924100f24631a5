package history

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/history/table"
)

var simulatedYears = flag.Float64("years", 0.1, "duration of the merge policy's simulation")

const secondsPerYear = 365.25 * 86400

// mergeSimulation applies the real merge policy to runs that have only sizes.
type mergeSimulation struct {
	*Index
	kind                                 family
	flushedPages, writtenPages, maxPages uint64
	maxRunCount, maxLargeRunCount        int
}

func (s *mergeSimulation) addRun(added *run) {
	runs := &s.manifest.runs[s.kind]
	*runs = append(*runs, added)
	s.flushedPages, s.writtenPages = s.flushedPages+added.pageCount, s.writtenPages+added.pageCount
	for inputs := s.selectMergeInputs(s.kind); inputs != nil; inputs = s.selectMergeInputs(s.kind) {
		merged := &run{heights: inputs[0].heights.Extend(inputs[len(inputs)-1].heights), hashedIDs: table.Hashed{RecordCount: countIDs(inputs)}}
		merged.pageCount, _ = sumPages(inputs)
		start := slices.Index(*runs, inputs[0])
		*runs = slices.Replace(*runs, start, start+len(inputs), merged)
		s.writtenPages, s.maxPages = s.writtenPages+merged.pageCount, max(s.maxPages, merged.pageCount)
		s.maxLargeRunCount = max(s.maxLargeRunCount, len(slices.DeleteFunc(slices.Clone(*runs), defaultLimits.isSmall)))
	}
	s.maxRunCount = max(s.maxRunCount, len(*runs))
}

// The bounds also hold with -years 30, which takes minutes.
func TestMergePolicyStaysLogarithmicAt12000TransfersPerSecond(t *testing.T) {
	t.Parallel()
	const blocksPerFlush, transfersPerFlush, secondsPerFlush, pagesPerFlush = 19, 19 * 24_000, 38, 19 * 24_000 * 20 / 512
	for kind, expectedRunCount := range map[family]int{familySegments: 130, familyIDs: 90} {
		s := mergeSimulation{Index: &Index{options: Options{limits: defaultLimits}, manifest: new(manifest)}, kind: kind}
		random, flushCount := rand.New(rand.NewPCG(1, 2)), uint64(*simulatedYears*secondsPerYear/secondsPerFlush)
		var amplification float64
		for number := uint64(1); number <= flushCount; number++ {
			heights := interval.New((number-1)*blocksPerFlush+1, number*blocksPerFlush)
			s.addRun(&run{heights: heights, pageCount: pagesPerFlush * (90 + random.Uint64N(21)) / 100, hashedIDs: table.Hashed{RecordCount: transfersPerFlush}})
			if amplification = float64(s.writtenPages) / float64(s.flushedPages); slices.Contains([]uint64{44, 440, 2274, 830_000, 8_300_000, flushCount}, number) {
				t.Logf("family %d after %.1e transfers: at most %d runs, %d of them large, and %.2f TiB in one; each page written %.1f times",
					kind, float64(number*transfersPerFlush), s.maxRunCount, s.maxLargeRunCount, float64(s.maxPages)/(1<<31), amplification)
			}
		}
		if s.maxRunCount > expectedRunCount || s.maxPages > table.MaxFilePages || amplification > 1.5*math.Log2(float64(flushCount)) {
			t.Errorf("family %d exceeds %d runs, the size of a file, or a logarithmic write amplification", kind, expectedRunCount)
		}
	}
}
