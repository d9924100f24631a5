package ledger_test

import (
	"bytes"
	"fmt"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const (
	benchmarkAccounts     = 10_000_000
	benchmarkOpenPayments = 1_000_000
	// unfundedAmount exceeds every balance of a workload.
	unfundedAmount = 1000 * testnet.DefaultBalance
)

// executeItems executes a block in the slot after the ledger's, with one transaction for each of items.
func (w *workload) executeItems(b *testing.B, l *ledger.Ledger, times callTimes, items []types.Transfer) *types.Results {
	slot, batches := l.Registry().Slot+1, [][]byte{nil}
	for index := range items {
		member := l.Registry().FindMember(items[index].From.Member)
		transaction := types.Transaction{Member: member.Name, Key: member.OwnerKey, Expiry: w.ComputeExpiry(slot), Transfers: items[index : index+1]}
		if len(batches[len(batches)-1]) >= benchmarkBatchBytes {
			batches = append(batches, nil)
		}
		batches[len(batches)-1] = append(batches[len(batches)-1], testnet.Must(transaction.Encode())...)
	}
	return executeBatches(b, l, times, batches)
}

// drawOpenPayment returns a payment with a new ID between two of the first accountCount accounts, in rounds of all members.
func (w *workload) drawOpenPayment(kind types.ItemKind, accountCount int, amount, deadlineSlot uint64) types.Transfer {
	drawAccount := func() types.Account {
		index := w.random.IntN(accountCount)
		return testnet.NewAccount(index%benchmarkMembers, uint32(index/benchmarkMembers))
	}
	return types.Transfer{
		Kind: kind, ID: testnet.DrawUUID(w.random), From: drawAccount(), To: drawAccount(), Amount: amount,
		Terms: types.Terms{Deadline: types.NewDeadline(w.Genesis.SlotEnd(deadlineSlot))},
	}
}

// newLedgerWithOpenPayments returns a ledger with paymentCount open payments among accountCount accounts, half of them
// holds. Whatever paymentCount, it has the same height.
func (w *workload) newLedgerWithOpenPayments(b *testing.B, paymentCount, accountCount int) *ledger.Ledger {
	const blockCount, deadlineSlot = 10, 40_000
	l := testnet.Must(ledger.New(w.Genesis, w.Scheme))
	for range blockCount {
		var items []types.Transfer
		for range paymentCount / blockCount / 2 {
			queued := w.drawOpenPayment(types.ItemQueued, accountCount, unfundedAmount+w.random.Uint64N(unfundedAmount), deadlineSlot)
			queued.To = treasury
			items = append(items, queued, w.drawOpenPayment(types.ItemHold, accountCount, 1, deadlineSlot))
		}
		w.executeItems(b, l, callTimes{}, items)
	}
	if openCount := len(l.ListAllOpenPayments()); openCount != paymentCount {
		b.Fatalf("%d payments are open, expected %d", openCount, paymentCount)
	}
	return l
}

func (c callTimes) sumDurations() (sum time.Duration) {
	for _, times := range c {
		sum += times.total
	}
	return sum
}

// BenchmarkTransfersBesideOpenPayments executes the same blocks of plain transfers, in alternating order, on a
// ledger without open payments and on one with a million. The goal is a ratio of at most 1.10.
func BenchmarkTransfersBesideOpenPayments(b *testing.B) {
	for _, payerCount := range []int{benchmarkMembers, 100 * benchmarkMembers, benchmarkAccounts} {
		for _, traffic := range []string{"skewed", "uniform"} {
			b.Run(fmt.Sprintf("payers=%d/%s", payerCount, traffic), func(b *testing.B) {
				w := newWorkload(benchmarkAccounts, traffic == "skewed")
				ledgers := []*ledger.Ledger{w.newLedgerWithOpenPayments(b, 0, 0), w.newLedgerWithOpenPayments(b, benchmarkOpenPayments, payerCount)}
				executeOnBoth := func(times []callTimes) {
					batches := w.generateBatches(ledgers[0].Registry().Slot + 1)
					// A collection would count for whichever ledger happens to run.
					runtime.GC()
					defer debug.SetGCPercent(debug.SetGCPercent(-1))
					first := int(ledgers[0].Registry().Slot % 2)
					for _, index := range []int{first, 1 - first} {
						requireSettled(b, executeBatches(b, ledgers[index], times[index], batches))
					}
				}
				for range *warmupBlocks {
					executeOnBoth([]callTimes{{}, {}})
				}
				times := []callTimes{{}, {}}
				for b.Loop() {
					executeOnBoth(times)
				}
				without, with := times[0].sumDurations().Seconds(), times[1].sumDurations().Seconds()
				b.ReportMetric(without*1e9/float64(b.N*w.transfersPerBlock), "ns/transfer-without")
				b.ReportMetric(with*1e9/float64(b.N*w.transfersPerBlock), "ns/transfer-with")
				b.ReportMetric(with/without, "ratio")
				b.ReportMetric(times[1]["finish"].total.Seconds()*1000/float64(b.N), "finish-ms")
			})
		}
	}
}

// runWithAndWithoutBacklog calls measure on a ledger without open payments, and on one with a million.
func runWithAndWithoutBacklog(b *testing.B, measure func(*testing.B, *workload, *ledger.Ledger, callTimes)) {
	for _, paymentCount := range []int{0, benchmarkOpenPayments} {
		b.Run(fmt.Sprint("open=", paymentCount), func(b *testing.B) {
			w, times := newWorkload(benchmarkAccounts, false), callTimes{}
			measure(b, w, w.newLedgerWithOpenPayments(b, paymentCount, benchmarkMembers), times)
			for name, call := range times {
				b.ReportMetric(call.total.Seconds()*1000/float64(b.N), name+"-ms")
			}
		})
	}
}

// BenchmarkTwoPhasePayments has blocks of 10,000 payments per second, each with the acceptances of the previous one.
func BenchmarkTwoPhasePayments(b *testing.B) {
	runWithAndWithoutBacklog(b, func(b *testing.B, w *workload, l *ledger.Ledger, times callTimes) {
		const paymentsPerBlock = 20_000
		var acceptances []types.Transfer
		executeBlock := func(times callTimes) {
			items, acceptedCount := acceptances, len(acceptances)
			acceptances = nil
			for range paymentsPerBlock {
				hold := w.drawOpenPayment(types.ItemHold, benchmarkAccounts, 1, l.Registry().Slot+4)
				items, acceptances = append(items, hold), append(acceptances, types.NewAccept(hold.To.Member, hold.From.Member, hold.ID, 1))
			}
			requireLaterOutcomes(b, w.executeItems(b, l, times, items), acceptedCount)
		}
		executeBlock(callTimes{})
		for b.Loop() {
			executeBlock(times)
		}
	})
}

// BenchmarkBlockAtTheBounds has no item but one credit, and as many timeouts and releases as a block can have.
func BenchmarkBlockAtTheBounds(b *testing.B) {
	runWithAndWithoutBacklog(b, func(b *testing.B, w *workload, l *ledger.Ledger, times callTimes) {
		for b.Loop() {
			slot, payer := l.Registry().Slot+1, testnet.NewAccount(0, uint32(100+l.Registry().Slot))
			draining := types.Transfer{ID: fmt.Sprint("draining-", slot), From: payer, To: testnet.NewAccount(0, 99), Amount: testnet.DefaultBalance}
			items := []types.Transfer{draining}
			for range rules.MaxTimeoutsPerBlock {
				items = append(items, w.drawOpenPayment(types.ItemHold, 99*benchmarkMembers, 1, slot))
			}
			for range rules.MaxReleasesPerBlock {
				queued := w.drawOpenPayment(types.ItemQueued, benchmarkMembers, 1, slot+1)
				queued.From = payer
				items = append(items, queued)
			}
			w.executeItems(b, l, callTimes{}, items)
			funding := types.Transfer{ID: fmt.Sprint("funding-", slot), From: draining.To, To: payer, Amount: draining.Amount}
			requireLaterOutcomes(b, w.executeItems(b, l, times, []types.Transfer{funding}), rules.MaxTimeoutsPerBlock+rules.MaxReleasesPerBlock)
		}
	})
}

func BenchmarkRestoreOpenPayments(b *testing.B) {
	runWithAndWithoutBacklog(b, func(b *testing.B, w *workload, l *ledger.Ledger, times callTimes) {
		// The snapshot then has neither the payments' deltas nor their IDs.
		for range 200 {
			w.executeItems(b, l, callTimes{}, nil)
		}
		snapshot := l.Snapshot()
		encoded := encodeSnapshot(snapshot)
		var memory runtime.MemStats
		runtime.GC()
		start := time.Now()
		runtime.GC()
		collectionTime := time.Since(start)
		runtime.ReadMemStats(&memory)
		for b.Loop() {
			restored := testnet.Must(ledger.OpenDeferred(w.Genesis, w.Scheme, nil, nil))
			times.timeCall(b, "restore", func() error { return restored.Restore(bytes.NewReader(encoded), snapshot.Root) })
		}
		b.ReportMetric(float64(len(encoded))/1e6, "snapshot-MB")
		b.ReportMetric(float64(int(memory.HeapAlloc)-cap(encoded))/1e6, "live-MB")
		b.ReportMetric(collectionTime.Seconds()*1000, "collection-ms")
		runtime.KeepAlive(l)
	})
}

func requireLaterOutcomes(b *testing.B, results *types.Results, expectedCount int) {
	if len(results.Later) != expectedCount {
		b.Fatalf("the block has %d later outcomes, expected %d", len(results.Later), expectedCount)
	}
}
