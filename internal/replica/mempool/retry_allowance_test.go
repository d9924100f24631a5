package mempool

import "testing"

const testCapacityBytes, testRetryBytes, testBlockBytes = 1_200_000, 1000, 2_000_000

var overloadedSlot = slotSummary{
	admittedBytes: testCapacityBytes, deliveredBytes: testCapacityBytes, wasFull: true, wasCongested: true,
	networkBytes: 2 * testBlockBytes,
}

// offerRetries returns how much of twice the capacity a admits.
func offerRetries(a *retryAllowance, isBehind bool) (admittedBytes int) {
	for admittedBytes < 2*testCapacityBytes && a.admitRetry("flood", testRetryBytes, isBehind, 1) {
		admittedBytes += testRetryBytes
	}
	return admittedBytes
}

func checkRetries(t *testing.T, a *retryAllowance, step string, minRatio, maxRatio float64) (admittedBytes int) {
	t.Helper()
	admittedBytes = offerRetries(a, false)
	if ratio := float64(admittedBytes) / testCapacityBytes; ratio < minRatio || ratio > maxRatio {
		t.Fatalf("%s, retries get %.2f of the capacity, expected %.2f to %.2f", step, ratio, minRatio, maxRatio)
	}
	return admittedBytes
}

func newOverloadedAllowance() *retryAllowance {
	a := new(retryAllowance)
	for range minOverloadedBlocks {
		a.renewLimit(overloadedSlot)
	}
	return a
}

func TestRetriesAreUnlimitedAfterAFaultOrAStall(t *testing.T) {
	a := new(retryAllowance)
	for range 3 {
		for range minOverloadedBlocks - 1 {
			a.renewLimit(overloadedSlot)
			checkRetries(t, a, "after a late block", 2, 2)
		}
		a.renewLimit(slotSummary{})
	}
	a = newOverloadedAllowance()
	a.renewLimit(slotSummary{wasFull: true, wasCongested: true, endsStall: true})
	checkRetries(t, a, "after a stall", 2, 2)
}

func TestRetriesGetWhatNewRequestsLeave(t *testing.T) {
	const newBytes = testCapacityBytes / 6
	a := newOverloadedAllowance()
	retryBytes := checkRetries(t, a, "during the overload", 0.12, 0.13)
	if !a.admitRetry("small", testRetryBytes, false, 1) {
		t.Fatal("one member's retries exclude another's")
	}
	a.renewLimit(slotSummary{blockBytes: testBlockBytes, admittedBytes: newBytes + retryBytes})
	if admittedBytes := offerRetries(a, true); admittedBytes != retryBytes-2*testRetryBytes {
		t.Fatalf("a node that is behind admits %d bytes of retries, expected %d minus the two beyond the last limit", admittedBytes, retryBytes)
	}
	retryBytes += checkRetries(t, a, "beyond the minimum after the overload", 0.36, 0.39)
	a.renewLimit(slotSummary{blockBytes: testBlockBytes, admittedBytes: newBytes + retryBytes, lateBytes: testCapacityBytes / 20})
	retryBytes = checkRetries(t, a, "after a block that left transfers late", 0.27, 0.30)
	for range 30 {
		a.renewLimit(slotSummary{blockBytes: testBlockBytes, admittedBytes: newBytes + retryBytes})
		retryBytes = offerRetries(a, false)
	}
	if retryBytes < 2*testCapacityBytes {
		t.Fatalf("retries get %d bytes after 30 timely blocks, expected twice the estimated capacity", retryBytes)
	}
}

func TestAllowanceEndsWithTheBacklog(t *testing.T) {
	a := newOverloadedAllowance()
	for range minIdleBlocks {
		a.renewLimit(slotSummary{})
	}
	checkRetries(t, a, "after blocks without a refusal", 2, 2)
}

// After a power loss, a node is congested for a few blocks that deliver almost nothing.
func TestBacklogDrainsOnAnIdleNetworkWhateverTheEstimatedCapacity(t *testing.T) {
	const backlogBytes, newBytes, maxBlockCount = 6000 * 140, 70 * 140, 3
	a := new(retryAllowance)
	for range minOverloadedBlocks {
		a.renewLimit(slotSummary{deliveredBytes: 8000, networkBytes: 100_000, wasFull: true, wasCongested: true})
	}
	retryBytes, drainedBytes := 0, 0
	for range maxBlockCount {
		a.renewLimit(slotSummary{admittedBytes: retryBytes, blockBytes: newBytes + retryBytes})
		retryBytes = offerRetries(a, false)
		drainedBytes += retryBytes
	}
	if drainedBytes < backlogBytes {
		t.Fatalf("%d blocks admit %d bytes of retries, expected at least %d", maxBlockCount, drainedBytes, backlogBytes)
	}
}

func TestRetriesFillHalfOfTheOverloadsBlockWithinAFewBlocks(t *testing.T) {
	const nodeCount, fullBlockBytes, blockCount = 10, 12_000_000, 5
	a := new(retryAllowance)
	for range minOverloadedBlocks {
		a.renewLimit(slotSummary{deliveredBytes: 100_000, networkBytes: fullBlockBytes, wasFull: true, wasCongested: true})
	}
	retryBytes := 0
	for range blockCount {
		a.renewLimit(slotSummary{admittedBytes: retryBytes, blockBytes: nodeCount * retryBytes})
		retryBytes = offerRetries(a, false)
	}
	if ratio := float64(nodeCount*retryBytes) / fullBlockBytes; ratio < 0.49 || ratio > 0.52 {
		t.Fatalf("the retries fill %.2f of the overload's block, expected half", ratio)
	}
}

// Each node's allowance is smaller than one request, and the nodes themselves have refused nothing.
func TestRetriesOfManyNodesStayBelowTheBudget(t *testing.T) {
	const nodeCount, budgetBytes, requestBytes, blockCount = 400, 4_000_000, 5000, 20
	allowances := make([]retryAllowance, nodeCount)
	slot := slotSummary{isAtBudget: true, deliveredBytes: budgetBytes / nodeCount, networkBytes: budgetBytes, blockBytes: budgetBytes}
	runSlot := func(newBytes int) (retriedBytes int) {
		for index := range allowances {
			a := &allowances[index]
			slot.admittedBytes = newBytes + a.usedBytes.GetTotal()
			for a.renewLimit(slot); a.capacityBytes > 0 && a.admitRetry("member", requestBytes, false, 1); {
				retriedBytes += requestBytes
			}
		}
		return retriedBytes
	}
	for range minOverloadedBlocks {
		runSlot(budgetBytes / nodeCount)
	}
	retriedBytes := 0
	for range blockCount {
		retriedBytes += runSlot(budgetBytes / nodeCount)
	}
	if ratio := float64(retriedBytes) / blockCount / budgetBytes; ratio < 0.1 || ratio > 0.15 {
		t.Errorf("retries take %.2f of the budget in the overload, expected an eighth", ratio)
	}
	slot.isAtBudget, retriedBytes = false, 0
	for range blockCount {
		slot.blockBytes = runSlot(0)
		retriedBytes += slot.blockBytes
	}
	if ratio := float64(retriedBytes) / blockCount / budgetBytes; ratio < 0.8 || ratio > 1 {
		t.Errorf("retries take %.2f of the budget after the overload, expected 0.8 to 1", ratio)
	}
}

func TestAllowanceIsReleasedOverTheSlot(t *testing.T) {
	a := newOverloadedAllowance()
	a.renewLimit(slotSummary{blockBytes: testBlockBytes})
	for _, ratio := range []float64{0.25, 0.5, 1} {
		for a.admitRetry("flood", testRetryBytes, false, ratio*pacingSlots) {
		}
		if usedRatio := float64(a.usedBytes.GetTotal()) / float64(a.limitBytes); usedRatio < ratio || usedRatio > ratio+0.01 {
			t.Errorf("retries have used %.2f of the limit, expected %.2f", usedRatio, ratio)
		}
	}
}
