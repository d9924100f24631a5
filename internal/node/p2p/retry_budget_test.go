package p2p

import (
	"testing"
	"time"
)

func TestRetryRateFallsWithThePeerCount(t *testing.T) {
	for peerCount, expectedCount := range map[int]int{0: 100, peersPerSlowdown: 100, 2 * peersPerSlowdown: 50, 640: 10} {
		var budget retryBudget
		now, retryCount := time.Unix(1, 0), 0
		if budget.advance(now, peerCount); budget.takeRetries(1000) != maxRetryCredit {
			t.Errorf("peerCount is %d: the first burst differs from %d retries", peerCount, maxRetryCredit)
		}
		for range 100 {
			now = now.Add(backgroundDialInterval + time.Microsecond)
			budget.advance(now, peerCount)
			retryCount += budget.takeRetries(1000)
		}
		if retryCount != expectedCount {
			t.Errorf("peerCount is %d: started %d retries, expected %d", peerCount, retryCount, expectedCount)
		}
	}
}

func TestReturnOfOneNodeCausesFewRetries(t *testing.T) {
	t.Parallel()
	startedAt, n, returning := time.Now(), startNode(t, 0, refuseDials), startNode(t, 1)
	entries := append(listDeadEntries(200), returning.entry)
	n.SetDirectory(entries)
	countRetries := func() int { return int(n.Stats().DialCount) - len(entries) - maxRetryCredit }
	n.waitUntil("the burst of retries", func() bool { return countRetries() > 0 })
	returning.listNodes(n)
	n.waitForPeers(1)
	expectedCount := countRetries() + retriesPerRecovery + 2
	n.waitUntil("further retries", func() bool { return countRetries() >= expectedCount })
	if retryCount, limit := countRetries(), 1+retriesPerRecovery+int(time.Since(startedAt)/backgroundDialInterval); retryCount > limit {
		t.Errorf("started %d retries after the burst, expected at most %d", retryCount, limit)
	}
}
