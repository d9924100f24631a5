package ingress

import (
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/types"
)

// BenchmarkApplyBlock measures the delay between finality and waking the
// waiters, for one of 16 nodes at 200,000 transfers/s.
func BenchmarkApplyBlock(b *testing.B) {
	const itemCount, nodeCount = 400_000, 16
	finalized := &ledger.Finalized{Block: &types.Block{Results: types.Results{Outcomes: make([]types.Outcome, itemCount)}}, Result: new(ledger.Result)}
	for index := range itemCount {
		finalized.Result.IDs = append(finalized.Result.IDs, types.NewIDDigest("acme", strconv.Itoa(index)))
	}
	for b.Loop() {
		b.StopTimer()
		table := newPendingTable(client.AtBlock{}, 1)
		for index := 0; index < itemCount; index += nodeCount {
			table.ids.Set(finalized.Result.IDs[index], new(pendingID))
		}
		b.StartTimer()
		table.applyBlock(finalized, client.AtBlock{Height: 1})
		if table.ids.Len() > 0 {
			b.Fatalf("%d IDs are unresolved", table.ids.Len())
		}
	}
}

func TestRequestThatMissedABlockWakesBeforeNewerOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newPendingTable(client.AtBlock{}, 1)
		startWaiting := func() (*pendingID, chan struct{}) {
			entry, finished := new(pendingID), make(chan struct{}, 1)
			go func() {
				s := &submission{items: []item{{transaction: new(transaction), pending: entry}}}
				table.waitForOutcomes(t.Context(), s, time.Now().Add(time.Minute))
				finished <- struct{}{}
			}()
			synctest.Wait()
			return entry, finished
		}
		older, olderFinished := startWaiting()
		missed := table.applyBlock(nil, client.AtBlock{Height: 1})
		newer, newerFinished := startWaiting()
		wakeCohorts(missed)
		synctest.Wait()
		older.block, newer.block = new(outcomeBlock), new(outcomeBlock)
		wakeCohorts(table.applyBlock(nil, client.AtBlock{Height: 2})[:1])
		if synctest.Wait(); len(olderFinished) != 1 || len(newerFinished) != 0 {
			t.Fatal("the first cohort is not exactly the older request")
		}
	})
}

func TestUpgradeEndsTheWaitWithItsBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, finished := newPendingTable(client.AtBlock{}, 1), make(chan struct{}, 1)
		go func() {
			s := &submission{items: []item{{transaction: new(transaction), pending: new(pendingID)}}}
			table.waitForOutcomes(t.Context(), s, time.Now().Add(time.Minute))
			finished <- struct{}{}
		}()
		table.recordUpgrade(2)
		for height := range 2 {
			wakeCohorts(table.applyBlock(nil, client.AtBlock{Height: uint64(height) + 1}))
			if synctest.Wait(); len(finished) != height {
				t.Fatalf("%d waits have ended at height %d, expected %d", len(finished), height+1, height)
			}
		}
	})
}

func TestWaitersWakeSoonAfterTheirOwnDeadlines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newPendingTable(client.AtBlock{}, 1)
		var group sync.WaitGroup
		for index := range 1000 {
			timeouts := []time.Duration{time.Second, time.Second, 20 * time.Millisecond, time.Minute}
			deadline := time.Now().Add(timeouts[index%len(timeouts)])
			group.Go(func() {
				s := &submission{items: []item{{transaction: new(transaction), pending: new(pendingID)}}}
				table.waitForOutcomes(t.Context(), s, deadline)
				if delay := time.Since(deadline); delay < 0 || delay > 2*maxDeadlineDelay {
					t.Errorf("waiter %d woke %v after its deadline, expected 0 to %v", index, delay, 2*maxDeadlineDelay)
				}
			})
			time.Sleep(time.Millisecond)
		}
		group.Wait()
	})
}

func TestFullBlockQueueKeepsTheLatestBlock(t *testing.T) {
	in := &Ingress{config: Config{Now: time.Now}, finalized: make(chan *ledger.Finalized, maxQueuedBlocks)}
	var expected, actual *ledger.Finalized
	for range maxQueuedBlocks + 1 {
		expected = new(ledger.Finalized)
		in.HandleFinalized(expected)
	}
	for len(in.finalized) > 0 {
		actual = <-in.finalized
	}
	if actual != expected {
		t.Fatal("the queue has dropped the latest block, so its transfers stay pending until another one")
	}
}
