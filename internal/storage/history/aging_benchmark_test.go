//go:build linux

package history

import (
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func getWrittenBytes() uint64 { return testnet.Must(testnet.Must(procfs.Self()).IO()).WChar }

func sumFileBytes(directory string) (sizeBytes int64) {
	for _, entry := range testnet.Must(os.ReadDir(directory)) {
		if info, err := entry.Info(); err == nil {
			sizeBytes += info.Size()
		}
	}
	return sizeBytes
}

// measureAttestation returns the CPU nanoseconds per ID of a keeper's searches for bundles of new IDs.
func measureAttestation(b *testing.B, x *Index) float64 {
	const idsPerBundle, bundleCount = 500, 1000
	ids := make([]types.IDDigest, idsPerBundle*bundleCount)
	for index := range ids {
		cryptorand.Read(ids[index][:])
	}
	startTime := getProcessCPUTime(b)
	for bundle := range slices.Chunk(ids, idsPerBundle) {
		_, _, err := x.FindKeptIDs("", bundle)
		requireNoError(b, err)
	}
	return float64(getProcessCPUTime(b)-startTime) / float64(len(ids))
}

// BenchmarkAging indexes b.N transfers, and reports the costs in each quarter of them. The ordinary
// node retains 10 million transfers, and its member has 0.3% of the accounts' activity.
func BenchmarkAging(b *testing.B) {
	const transfersPerBlock, retainedBlockCount = 40_000, 250
	for _, role := range []string{"archive", "ordinary"} {
		b.Run("role="+role, func(b *testing.B) {
			options := Options{GetMember: func() string { return "member-20" }}
			if role == "ordinary" {
				options.Retention, options.Network = retainedBlockCount, unreachableNetwork{}
			}
			directory, source := b.TempDir(), new(fakeStore)
			x, generate := openOnDisk(b, directory, source, options), newRecyclingGenerator(b, transfersPerBlock)
			blockCount := max(b.N/transfersPerBlock/4, 1)
			for quarter := range 4 {
				startTime, startBytes := getProcessCPUTime(b), getWrittenBytes()
				for range blockCount {
					finalized := generate(source.Tip().Header.Height + 1)
					source.update(func() { source.chain = append(source.chain, finalized) })
					source.publishThrough(x, finalized.Block.Header.Height)
					waitUntilIdle(b, x)
				}
				transferCount := float64(blockCount * transfersPerBlock)
				report := func(value float64, unit string) { b.ReportMetric(value, fmt.Sprint(unit, "-", quarter+1)) }
				report(float64(getProcessCPUTime(b)-startTime)/transferCount, "cpu-ns/transfer")
				report(float64(getWrittenBytes()-startBytes)/transferCount, "written-B/transfer")
				report(float64(sumFileBytes(directory))/1e6, "disk-MB")
				report(getResidentMegabytes(), "memory-MB")
				report(measureAttestation(b, x), "attest-ns/ID")
			}
		})
	}
}

// BenchmarkInPlaceTable is the I/O of a rejected design: one hash table that is updated in place, and
// is much larger than both the page cache and a buffer of new IDs. See journal/id-index-two-reads.md.
func BenchmarkInPlaceTable(b *testing.B) {
	const pageBytes, pageCount, idsPerSync = 4096, 1 << 19, 20_000
	file, page := testnet.Must(os.Create(filepath.Join(b.TempDir(), "table"))), make([]byte, pageBytes)
	defer file.Close()
	for range pageCount {
		testnet.Must(file.Write(page))
	}
	evictPages := func() {
		requireNoError(b, file.Sync())
		requireNoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	}
	evictPages()
	requireNoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM))
	startTime, startBytes := getProcessCPUTime(b), getWrittenBytes()
	for index := 1; b.Loop(); index++ {
		offset := rand.Int64N(pageCount) * pageBytes
		testnet.Must(file.ReadAt(page, offset))
		page[0]++
		if testnet.Must(file.WriteAt(page, offset)); index%idsPerSync == 0 {
			evictPages()
		}
	}
	b.ReportMetric(float64((getProcessCPUTime(b)-startTime)/time.Duration(b.N)), "cpu-ns/id")
	b.ReportMetric(float64(getWrittenBytes()-startBytes)/float64(b.N), "written-B/id")
}
