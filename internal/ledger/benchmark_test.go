package ledger_test

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/google/uuid"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const (
	benchmarkMembers    = 640
	benchmarkBatchBytes = 64 << 10
	// benchmarkHotRatio is the additional share of the busiest account in a skewed workload.
	benchmarkHotRatio = 0.2
)

var (
	benchmarkRate = flag.Int("rate", 100_000, "transfers per second of the benchmarks")
	warmupBlocks  = flag.Int("warmup-blocks", 20, "untimed blocks of the benchmarks; the ID window is full after 165")
)

// workload generates blocks of unsigned single transfers with random UUIDs, among accounts that all have a balance.
type workload struct {
	*testnet.Network
	accountCount      uint64
	transfersPerBlock int
	source            *rand.ChaCha8
	random            *rand.Rand
	// zipf is nil for uniform traffic.
	zipf   *rand.Zipf
	buffer []byte
}

func newWorkload(accountCount uint64, isSkewed bool) *workload {
	stakes := make([]uint64, benchmarkMembers)
	for index := range stakes {
		stakes[index] = uint64(1+index%100) * 10_000_00
	}
	config := testnet.Config{Stakes: stakes, AccountsPerMember: uint32(accountCount / benchmarkMembers)}
	config.Edit = func(g *types.Genesis) {
		g.MaxBlockBytes, g.MaxBlockSignatures, g.MaxBlockTransfers = types.MaxBlockBytesLimit, 1<<21, 1<<21
	}
	w := &workload{Network: testnet.New(config), accountCount: accountCount, transfersPerBlock: 2 * *benchmarkRate}
	w.source = rand.NewChaCha8([32]byte{})
	if w.random = rand.New(w.source); isSkewed {
		w.zipf = rand.NewZipf(w.random, 1.01, 1, accountCount-1)
	}
	return w
}

// drawAccount scatters the ranks, so that busy accounts do not share pages.
func (w *workload) drawAccount() (*types.GenesisMember, types.Account) {
	var rank uint64
	if w.zipf == nil {
		rank = w.random.Uint64N(w.accountCount)
	} else if w.random.Float64() >= benchmarkHotRatio {
		rank = w.zipf.Uint64()
	}
	index := rank * 2_654_435_761 % w.accountCount
	member := &w.Genesis.Members[index%benchmarkMembers]
	return member, types.Account{Member: member.Name, Number: uint32(index / benchmarkMembers)}
}

// generateBatches returns batches that are valid until the next call.
func (w *workload) generateBatches(slot uint64) (batches [][]byte) {
	transaction := types.Transaction{Expiry: w.ComputeExpiry(slot), Transfers: make([]types.Transfer, 1)}
	w.buffer = w.buffer[:0]
	for count, batchStart := 1, 0; count <= w.transfersPerBlock; count++ {
		member, from := w.drawAccount()
		_, to := w.drawAccount()
		id := testnet.Must(uuid.NewRandomFromReader(w.source)).String()
		transaction.Member, transaction.Key = member.Name, member.OwnerKey
		transaction.Transfers[0] = types.Transfer{ID: id, From: from, To: to, Amount: 1 + w.random.Uint64N(100)}
		w.buffer = append(w.buffer, testnet.Must(transaction.Encode())...)
		if len(w.buffer)-batchStart >= benchmarkBatchBytes || count == w.transfersPerBlock {
			batches, batchStart = append(batches, w.buffer[batchStart:]), len(w.buffer)
		}
	}
	return batches
}

// callTimes has the total and the longest duration of each named call.
type callTimes map[string]struct{ total, longest time.Duration }

func (c callTimes) timeCall(b *testing.B, name string, call func() error) {
	start := time.Now()
	if err := call(); err != nil {
		b.Fatal(err)
	}
	times, elapsed := c[name], time.Since(start)
	times.total, times.longest = times.total+elapsed, max(times.longest, elapsed)
	c[name] = times
}

func (w *workload) executeBlock(b *testing.B, l *ledger.Ledger, times callTimes) {
	b.StopTimer()
	batches := w.generateBatches(l.Registry().Slot + 1)
	b.StartTimer()
	requireSettled(b, executeBatches(b, l, times, batches))
}

// executeBatches commits a block in the slot after the ledger's.
func executeBatches(b *testing.B, l *ledger.Ledger, times callTimes, batches [][]byte) *types.Results {
	slot := l.Registry().Slot + 1
	votes := &types.Votes{Certificates: make([]types.Aggregate, 1)}
	votes.Certificates[0].Signers = bytes.Repeat([]byte{0xff}, benchmarkMembers/8)
	var execution *ledger.Execution
	var result *ledger.Result
	times.timeCall(b, "begin", func() (err error) { execution, err = l.Begin(nil, slot, nil, false); return err })
	times.timeCall(b, "batches", func() error { return execution.ApplyBatches(batches) })
	times.timeCall(b, "finish", func() (err error) { result, err = execution.Finish(votes); return err })
	times.timeCall(b, "finish", func() error { return l.Commit(execution) })
	return &result.Results
}

func requireSettled(b *testing.B, results *types.Results) {
	for index, outcome := range results.Outcomes {
		if outcome != types.OutcomeSettled {
			b.Fatalf("transfer %d has outcome %v", index, outcome)
		}
	}
}

// runWorkloads calls measure for each number of accounts and each traffic, after the warmup.
func runWorkloads(b *testing.B, measure func(*testing.B, *workload, *ledger.Ledger)) {
	for _, millions := range []uint64{10, 100} {
		for _, traffic := range []string{"skewed", "uniform"} {
			b.Run(fmt.Sprintf("accounts=%dM/%s", millions, traffic), func(b *testing.B) {
				w := newWorkload(millions*1_000_000, traffic == "skewed")
				l := testnet.Must(ledger.New(w.Genesis, w.Scheme))
				for range *warmupBlocks {
					w.executeBlock(b, l, callTimes{})
				}
				measure(b, w, l)
			})
		}
	}
}

// BenchmarkExecute measures everything except signatures. One iteration is one block. For the steady state, use
// -cpu 1 -benchtime 50x -warmup-blocks 170.
func BenchmarkExecute(b *testing.B) {
	runWorkloads(b, func(b *testing.B, w *workload, l *ledger.Ledger) {
		times := callTimes{}
		for b.Loop() {
			w.executeBlock(b, l, times)
		}
		transferCount := float64(b.N * w.transfersPerBlock)
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/transferCount, "ns/transfer")
		b.ReportMetric(float64(times["begin"].total.Nanoseconds())/transferCount, "begin-ns/transfer")
		b.ReportMetric(times["begin"].longest.Seconds()*1000, "max-begin-ms")
		b.ReportMetric(times["finish"].longest.Seconds()*1000, "max-finish-ms")
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		b.ReportMetric(float64(memory.HeapAlloc)/1e6, "live-MB")
		_, account := w.drawAccount()
		b.ReportMetric(float64(len(codec.Encode(l.GetBalanceProof(types.SelectAccount(account)))))/1e6, "proof-MB")
	})
}

// BenchmarkSnapshot takes a snapshot, executes two blocks, writes the snapshot to memory, and restores it.
func BenchmarkSnapshot(b *testing.B) {
	runWorkloads(b, func(b *testing.B, w *workload, l *ledger.Ledger) {
		times := callTimes{}
		for b.Loop() {
			snapshot := l.Snapshot()
			w.executeBlock(b, l, times)
			w.executeBlock(b, l, times)
			times.timeCall(b, "write", func() error { _, err := snapshot.WriteTo(io.Discard); return err })
			encoded := encodeSnapshot(snapshot)
			restored := testnet.Must(ledger.OpenDeferred(w.Genesis, w.Scheme, nil, nil))
			times.timeCall(b, "restore", func() error { return restored.Restore(bytes.NewReader(encoded), snapshot.Root) })
			b.ReportMetric(float64(len(encoded))/1e6, "snapshot-MB")
			b.ReportMetric(float64(len(encodeIncrement(l.Snapshot(), snapshot)))/1e6, "increment-MB")
		}
		for _, name := range []string{"begin", "write", "restore"} {
			b.ReportMetric(times[name].longest.Seconds()*1000, "max-"+name+"-ms")
		}
	})
}

func BenchmarkNew(b *testing.B) {
	w := newWorkload(100_000_000, false)
	for b.Loop() {
		testnet.Must(ledger.New(w.Genesis, w.Scheme))
	}
}

func encodeSnapshot(snapshot *ledger.Snapshot) []byte {
	var buffer bytes.Buffer
	testnet.Must(snapshot.WriteTo(&buffer))
	return buffer.Bytes()
}
