package voteindex

import (
	"fmt"
	"math"
	"testing"
	"time"

	"marlowe.example/marrow/types"
)

// BenchmarkPairwise measures the reference detector. See journal/vote-index.md.
func BenchmarkPairwise(b *testing.B) {
	for _, dayCount := range []uint64{1, 10} {
		b.Run(fmt.Sprint(dayCount, "_days"), func(b *testing.B) {
			history := make([]types.Aggregate, dayCount*linksPerDay)
			all := newSignerRange(0, validatorCount)
			for round := range uint64(len(history)) {
				history[round] = newUnsignedVotes(newLink(round, round+1, 0), all)
			}
			votes := newUnsignedVotes(newLink(dayCount*linksPerDay, math.MaxUint32, 0), types.NewBitmap(300))
			for b.Loop() {
				if len(findOffendersPairwise(history, votes)) > 0 {
					b.Fatal("legal vote gave an offender")
				}
			}
		})
	}
}

// spanArrays is one validator's min-max spans: for each round, the lowest target
// among votes with a higher source, and the highest among those with a lower one.
// It detects only surround votes, and keeps no evidence.
type spanArrays struct{ minTargets, maxTargets []uint32 }

func (s *spanArrays) isSurround(source, target uint32) bool {
	return (s.minTargets[source] != 0 && s.minTargets[source] < target) || s.maxTargets[source] > target
}

func (s *spanArrays) addVote(source, target uint32) {
	for round := int(source) - 1; round >= 0 && (s.minTargets[round] == 0 || s.minTargets[round] > target); round-- {
		s.minTargets[round] = target
	}
	for round := source + 1; round < target && s.maxTargets[round] < target; round++ {
		s.maxTargets[round] = target
	}
}

// BenchmarkMinMaxSpans measures one day in memory. See journal/vote-index.md.
func BenchmarkMinMaxSpans(b *testing.B) {
	heapBefore, start := measureHeapMegabytes(), time.Now()
	spans := make([]spanArrays, validatorCount)
	for key := range spans {
		spans[key] = spanArrays{make([]uint32, linksPerDay+1), make([]uint32, linksPerDay+1)}
	}
	for round := range uint32(linksPerDay) {
		for key := range spans {
			if spans[key].isSurround(round, round+1) {
				b.Fatal("legal vote is a surround vote")
			}
			spans[key].addVote(round, round+1)
		}
	}
	indexSeconds, heapMegabytes := time.Since(start).Seconds(), measureHeapMegabytes()-heapBefore
	for index := uint64(0); b.Loop(); index++ {
		if !spans[index%validatorCount].isSurround(uint32(index*scatterStride%(linksPerDay-1)), linksPerDay+1) {
			b.Fatal("surround vote was missed")
		}
	}
	b.ReportMetric(indexSeconds, "index-s")
	b.ReportMetric(heapMegabytes, "heap-MB")
}
