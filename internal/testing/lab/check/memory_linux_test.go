package check

import (
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"testing"

	"github.com/prometheus/procfs"

	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/internal/testing/lab/report"
	"marlowe.example/marrow/internal/testing/testnet"
)

const (
	peakTransfersPerSecond = 12_000
	peakValidatorCount     = 640
	peakAccountCount       = 10_000_000
)

// writePeakHistory generates a valid history with one transfer per transaction, and holds one block at a time.
func writePeakHistory(b *testing.B, seconds int) (directory string) {
	streamDirectory := b.TempDir()
	writer := testnet.Must(record.NewWriter(streamDirectory))
	p := newPlan()
	p.validatorCount, p.accountsPerShard = peakValidatorCount, peakAccountCount/peakValidatorCount
	p.slotCount = uint64(seconds/2) + p.nextBlockSlot - p.pauseSlot - 1
	p.requestsPerBlock, p.transfersPerRequest = 400, 2*peakTransfersPerSecond/400
	p.afterBlock = func(f *fixture) {
		s := &f.shards[0]
		var group sync.WaitGroup
		group.Go(func() { record.Transactions.Append(writer, s.transactions...) })
		group.Go(func() { record.Requests.Append(writer, s.requests...) })
		group.Go(func() { record.Entries.Append(writer, s.entries...) })
		group.Go(func() { record.Statuses.Append(writer, f.statuses...) })
		group.Go(func() { record.Votes.Append(writer, f.votes...) })
		group.Wait()
		f.statuses, f.votes = f.statuses[:0], f.votes[:0]
		s.transactions, s.requests, s.entries = s.transactions[:0], s.requests[:0], s.entries[:0]
	}
	directory = buildFixture(p).writeShards(b)[0]
	testnet.Must(0, writer.Close())
	for _, file := range testnet.Must(os.ReadDir(streamDirectory)) {
		testnet.Must(0, os.Rename(filepath.Join(streamDirectory, file.Name()), filepath.Join(directory, file.Name())))
	}
	return directory
}

// measureUsage reports the process's peak RSS and CPU time during run.
func measureUsage(b *testing.B, run func()) {
	debug.FreeOSMemory()
	// The value 5 resets VmHWM: see proc_pid_clear_refs(5).
	testnet.Must(0, os.WriteFile("/proc/self/clear_refs", []byte("5"), 0))
	process := testnet.Must(procfs.Self())
	startSeconds := testnet.Must(process.Stat()).CPUTime()
	for b.Loop() {
		run()
	}
	b.ReportMetric((testnet.Must(process.Stat()).CPUTime()-startSeconds)/float64(b.N), "cpu-s/op")
	b.ReportMetric(float64(testnet.Must(process.NewStatus()).VmHWM>>20), "peak-RSS-MiB")
}

func BenchmarkPeakLoad(b *testing.B) {
	for _, size := range []struct {
		name    string
		seconds int
	}{{"6_minutes", 360}, {"60_minutes", 3600}} {
		b.Run(size.name, func(b *testing.B) {
			directory, transferCount := writePeakHistory(b, size.seconds), size.seconds*peakTransfersPerSecond
			b.Run("check", func(b *testing.B) {
				measureUsage(b, func() {
					results := testnet.Must(Run(directory))
					requirePass(b, results, accountability, expiry, openPayments)
					if actual := results[agreement].Figures["receipt_count"]; actual != float64(transferCount) {
						b.Errorf("receipt_count is %v, expected %d", actual, transferCount)
					}
				})
			})
			b.Run("summarize", func(b *testing.B) {
				measureUsage(b, func() {
					summary, _, err := report.Summarize(directory, report.Filter{})
					if actual := testnet.Must(summary, err).SettledCount; actual != uint64(transferCount) {
						b.Errorf("settled_count is %d, expected %d", actual, transferCount)
					}
				})
			})
		})
	}
}
