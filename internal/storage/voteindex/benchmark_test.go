package voteindex

import (
	"crypto/rand"
	"fmt"
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/types"
)

const (
	validatorCount = 640
	linksPerDay    = 86_400
	// scatterStride is a prime that visits rounds in no cache-friendly order.
	scatterStride = 1_000_003
)

func newSignerRange(first, end types.NodeID) (signers types.Bitmap) {
	for key := first; key < end; key++ {
		signers.Add(key)
	}
	return signers
}

// newUnsignedVotes is enough for the index, which checks no signature.
func newUnsignedVotes(link types.Link, signers types.Bitmap) types.Aggregate {
	return types.Aggregate{Link: link, Multisignature: types.Multisignature{Signers: signers}}
}

func openOnDisk(b *testing.B, directory string) *Slasher {
	s, err := Open(vfs.Default, directory, testScheme, discardLogger, acceptAnyKey)
	requireNoError(b, err)
	return s
}

// newChainedLink returns round -> round+1, whose source is the previous link's target.
func newChainedLink(round uint64) types.Link {
	return types.Link{Source: newLink(0, round, 0).Target, Target: newLink(0, round+1, 0).Target}
}

// addHistory adds the links round -> round+1, each as one aggregate per part.
func addHistory(b *testing.B, s *Slasher, linkCount uint64, origin Origin, parts ...types.Bitmap) {
	for round := range linkCount {
		for _, signers := range parts {
			if err := s.AddVotes(newUnsignedVotes(newChainedLink(round), signers), origin); err != nil {
				b.Fatal(err)
			}
		}
	}
	requireNoError(b, s.Sync())
}

// checkInjectedOffenses plants double and surround votes by 600 keys, at distances
// from the tip that grow geometrically from 3 links to the whole history.
func checkInjectedOffenses(b *testing.B, s *Slasher, linkCount uint64) {
	const offenderCount = 600
	for key := range types.NodeID(validatorCount) {
		round := linkCount - 2 - uint64(math.Pow(float64(linkCount-2), float64(key%offenderCount)/(offenderCount-1)))
		link := []types.Link{newLink(round, round+1, 1), newLink(round, linkCount+1, 0)}[key%2]
		if key >= offenderCount {
			link = newLink(linkCount-1, linkCount+5, 0)
		}
		requireNoError(b, s.AddVotes(newUnsignedVotes(link, types.NewBitmap(key)), Unsolicited))
		if expected := newSignerRange(0, min(key+1, offenderCount)); !slices.Equal(s.pool.offenders, expected) {
			b.Fatalf("after %v by key %d there are %d offenders, expected %d", link, key, s.pool.offenders.Count(), expected.Count())
		}
	}
}

func measureHeapMegabytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc) / 1e6
}

// measureChecks reports the mean duration of checkCount checks, and the median over
// 100 equal batches of them, which a preemption on a busy machine does not inflate.
func measureChecks(b *testing.B, s *Slasher, name string, checkCount uint64, key types.NodeID, buildLink func(uint64) types.Link) {
	const batchCount = 100
	signers, batchSize, start := types.NewBitmap(key), checkCount/batchCount, time.Now()
	var durations []time.Duration
	for batchIndex := range uint64(batchCount) {
		batchStart := time.Now()
		for index := range batchSize {
			votes := newUnsignedVotes(buildLink(batchIndex*batchSize+index), signers)
			if found, err := s.index.inspectVotes(&votes); err != nil || len(found.evidence) > 0 {
				b.Fatalf("legal vote %v gave evidence or the error %v", votes.Link, err)
			}
		}
		durations = append(durations, time.Since(batchStart))
	}
	b.ReportMetric(float64(time.Since(start))/float64(checkCount), name+"-ns")
	slices.Sort(durations)
	b.ReportMetric(float64(durations[batchCount/2])/float64(batchSize), name+"-median-ns")
}

func measureHistory(b *testing.B, linkCount uint64, origin Origin, parts ...types.Bitmap) {
	directory, start := b.TempDir(), time.Now()
	s := openOnDisk(b, directory)
	addHistory(b, s, linkCount, origin, parts...)
	b.ReportMetric(time.Since(start).Seconds(), "index-s")
	b.ReportMetric(float64(s.votes.file.Size()+s.index.pages.log.Size()+s.manifest.Size())/1e6, "disk-MB")
	requireNoError(b, s.Close())

	heapBefore, start := measureHeapMegabytes(), time.Now()
	s = openOnDisk(b, directory)
	b.ReportMetric(time.Since(start).Seconds()*1e3, "reopen-ms")
	b.ReportMetric(measureHeapMegabytes()-heapBefore, "heap-MB")

	measureChecks(b, s, "new-vote", 200_000, 300, func(index uint64) types.Link {
		return newLink(linkCount, linkCount+1+index, 0)
	})
	measureChecks(b, s, "old-vote", 200_000, 300, func(index uint64) types.Link {
		round := index * scatterStride % linkCount
		return newChainedLink(round)
	})
	measureChecks(b, s, "widest-vote", 100, validatorCount, func(uint64) types.Link {
		return newLink(0, math.MaxUint64, 0)
	})
	checkInjectedOffenses(b, s, linkCount)
	requireNoError(b, s.Close())
}

// BenchmarkHistory is meant for -cpu 1 -benchtime 1x.
func BenchmarkHistory(b *testing.B) {
	all := newSignerRange(0, validatorCount)
	var singles []types.Bitmap
	for key := range all.All() {
		singles = append(singles, types.NewBitmap(key))
	}
	for _, history := range []struct {
		name      string
		linkCount uint64
		origin    Origin
		parts     []types.Bitmap
	}{
		{"day", linksPerDay, Permitted, []types.Bitmap{all}},
		{"ten_days", 10 * linksPerDay, Permitted, []types.Bitmap{all}},
		// A node gets its own vote, the certificate and two late aggregates.
		{"day_in_node", linksPerDay, Permitted, []types.Bitmap{singles[7], newSignerRange(0, 430), newSignerRange(430, 600), newSignerRange(600, validatorCount)}},
		{"five_million_singles", 5_000_000/validatorCount + 1, Recorded, singles},
	} {
		b.Run(history.name, func(b *testing.B) {
			for b.Loop() {
				measureHistory(b, history.linkCount, history.origin, history.parts...)
			}
		})
	}
}

// BenchmarkSignatureCheck times what BenchmarkHistory leaves out.
func BenchmarkSignatureCheck(b *testing.B) {
	key, err := bls.GenerateKey(rand.Reader)
	requireNoError(b, err)
	for _, signerCount := range []int{1, validatorCount} {
		b.Run(fmt.Sprint(signerCount, "_signers"), func(b *testing.B) {
			scheme, keys := bls.NewScheme(), slices.Repeat([]bls.PublicKey{key.PublicKey()}, signerCount)
			// The surplus evicts the timed messages from the hash-to-curve cache.
			checks := make([]bls.Check, b.N+64)
			for index := range checks {
				message := newLink(0, uint64(index+1), 0).VoteMessage(testGenesisHash)
				signature, err := scheme.Aggregate(slices.Repeat([]bls.Share{key.Sign(message)}, signerCount))
				requireNoError(b, err)
				checks[index] = bls.Check{Keys: keys, Message: message, Signature: signature}
			}
			b.ResetTimer()
			for _, check := range checks[:b.N] {
				if !scheme.Verify(check) {
					b.Fatal("valid signature failed")
				}
			}
		})
	}
}
