package ledger_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"
	"time"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const (
	benchmarkMembers           = 640
	benchmarkAccountsPerMember = 15_625
	benchmarkBatchBytes        = 64 << 10
)

// workload generates blocks of new, unsigned transfers among 10 million accounts.
type workload struct {
	*testnet.Network
	transfersPerBlock, transfersPerTransaction int
	drawRank                                   func() uint64
	nextID                                     uint64
	buffer                                     []byte
}

func newWorkload(transfersPerSecond, transfersPerTransaction int, isSkewed bool) *workload {
	stakes := make([]uint64, benchmarkMembers)
	for index := range stakes {
		stakes[index] = uint64(1+index%100) * 10_000_00
	}
	random := rand.New(rand.NewPCG(1, 2))
	w := &workload{
		Network:           testnet.New(testnet.Config{Stakes: stakes, AccountsPerMember: benchmarkAccountsPerMember}),
		transfersPerBlock: 2 * transfersPerSecond, transfersPerTransaction: transfersPerTransaction, nextID: 1 << 60,
		drawRank: func() uint64 { return random.Uint64N(benchmarkMembers * benchmarkAccountsPerMember) },
	}
	if isSkewed {
		w.drawRank = rand.NewZipf(random, 1.01, 1, benchmarkMembers*benchmarkAccountsPerMember-1).Uint64
	}
	return w
}

// drawAccount scatters the ranks, so that busy accounts do not share pages.
func (w *workload) drawAccount() types.Account {
	index := w.drawRank() * 7_368_787 % (benchmarkMembers * benchmarkAccountsPerMember)
	return types.Account{Member: w.Genesis.Members[index%benchmarkMembers].Name, Number: uint32(index / benchmarkMembers)}
}

// generateBatches returns batches that are valid until the next call.
func (w *workload) generateBatches(slot uint64) (batches [][]byte) {
	transaction := types.Transaction{Expiry: w.ComputeExpiry(slot), Transfers: make([]types.Transfer, w.transfersPerTransaction)}
	w.buffer = w.buffer[:0]
	for count, batchStart := 0, 0; count < w.transfersPerBlock; {
		from := w.drawAccount()
		memberIndex := testnet.Must(strconv.Atoi(from.Member[len("member-"):]))
		transaction.Member, transaction.Key = from.Member, w.Genesis.Members[memberIndex].OwnerKey
		for index := range transaction.Transfers {
			w.nextID++
			transaction.Transfers[index] = types.Transfer{ID: strconv.FormatUint(w.nextID, 16), From: from, To: w.drawAccount(), Amount: 1 + w.nextID%4}
			from.Number = w.drawAccount().Number
		}
		w.buffer = append(w.buffer, testnet.Must(transaction.Encode())...)
		if count += w.transfersPerTransaction; len(w.buffer)-batchStart >= benchmarkBatchBytes || count >= w.transfersPerBlock {
			batches, batchStart = append(batches, w.buffer[batchStart:]), len(w.buffer)
		}
	}
	return batches
}

// latencyRecorder keeps the longest duration of each named call.
type latencyRecorder map[string]time.Duration

func (r latencyRecorder) timeCall(b *testing.B, name string, call func() error) {
	start := time.Now()
	if err := call(); err != nil {
		b.Fatal(err)
	}
	r[name] = max(r[name], time.Since(start))
}

func (w *workload) executeBlock(b *testing.B, l *ledger.Ledger, latencies latencyRecorder) {
	b.StopTimer()
	slot := l.Registry().Slot + 1
	batches := w.generateBatches(slot)
	votes := &types.Votes{Certificates: make([]types.Aggregate, 1)}
	votes.Certificates[0].Signers = bytes.Repeat([]byte{0xff}, benchmarkMembers/8)
	b.StartTimer()
	var execution *ledger.Execution
	var result *ledger.Result
	latencies.timeCall(b, "begin", func() (err error) { execution, err = l.Begin(nil, slot, nil, false); return err })
	for _, batch := range batches {
		latencies.timeCall(b, "batch", func() error { return execution.ApplyBatch(batch) })
	}
	latencies.timeCall(b, "finish", func() (err error) { result, err = execution.Finish(votes); return err })
	latencies.timeCall(b, "commit", func() error { return l.Commit(execution) })
	for index := range w.transfersPerBlock {
		if outcome := result.Results.Outcomes[index]; outcome != types.OutcomeSettled {
			b.Fatalf("transfer %d has outcome %v", index, outcome)
		}
	}
}

// BenchmarkExecute measures everything except signatures. One iteration is one
// block, and the remembered IDs reach their steady size after 165: use
// -cpu 1 -benchtime 300x.
func BenchmarkExecute(b *testing.B) {
	for _, setting := range []struct {
		rate, transfersPerTransaction int
		isSkewed                      bool
	}{{12_000, 1, true}, {20_000, 1, true}, {20_000, 1, false}, {60_000, 1, true}, {200_000, 1000, true}} {
		b.Run(fmt.Sprintf("rate=%d/size=%d/skewed=%t", setting.rate, setting.transfersPerTransaction, setting.isSkewed), func(b *testing.B) {
			w := newWorkload(setting.rate, setting.transfersPerTransaction, setting.isSkewed)
			l, latencies := testnet.Must(ledger.New(w.Genesis, w.Scheme)), latencyRecorder{}
			for b.Loop() {
				w.executeBlock(b, l, latencies)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*w.transfersPerBlock), "ns/transfer")
			for name, latency := range latencies {
				b.ReportMetric(latency.Seconds()*1000, "max-"+name+"-ms")
			}
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			b.ReportMetric(float64(memory.HeapAlloc)/1e6, "live-MB")
			testnet.Must(l.SumSupply())
		})
	}
}

func BenchmarkNew(b *testing.B) {
	w := newWorkload(0, 1, true)
	for b.Loop() {
		testnet.Must(ledger.New(w.Genesis, w.Scheme))
	}
}

// BenchmarkSnapshot uses the steady state of 12,000 transfers per second.
func BenchmarkSnapshot(b *testing.B) {
	w := newWorkload(12_000, 1, true)
	l := testnet.Must(ledger.New(w.Genesis, w.Scheme))
	for range 170 {
		w.executeBlock(b, l, latencyRecorder{})
	}
	b.Run("take-and-execute-two-blocks", func(b *testing.B) {
		latencies := latencyRecorder{}
		for b.Loop() {
			latencies.timeCall(b, "snapshot", func() error { l.Snapshot(); return nil })
			w.executeBlock(b, l, latencies)
			w.executeBlock(b, l, latencies)
		}
		b.ReportMetric(latencies["snapshot"].Seconds()*1000, "max-snapshot-ms")
		b.ReportMetric(latencies["begin"].Seconds()*1000, "max-begin-ms")
	})
	snapshot := l.Snapshot()
	b.Run("write", func(b *testing.B) {
		for b.Loop() {
			b.SetBytes(testnet.Must(snapshot.WriteTo(io.Discard)))
		}
	})
	b.Run("restore", func(b *testing.B) {
		encoded := encodeSnapshot(snapshot)
		for b.Loop() {
			if err := l.Restore(bytes.NewReader(encoded), snapshot.Root); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric(float64(len(encoded))/1e6, "snapshot-MB")
	})
}

func encodeSnapshot(snapshot *ledger.Snapshot) []byte {
	var buffer bytes.Buffer
	testnet.Must(snapshot.WriteTo(&buffer))
	return buffer.Bytes()
}
