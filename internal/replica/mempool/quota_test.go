package mempool

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/tuning"
	"marlowe.example/marrow/types"
)

var (
	minLimitBytes = tuning.NewDefaults(time.Second).Admission.ReserveBytes
	maxLimitBytes = tuning.NewDefaults(time.Second).Admission.MaxPendingBytes
)

func TestOverloadKeepsBlocksFullAndTheBacklogShort(t *testing.T) {
	const blockTransfers = 8000
	c := newCluster(func(genesis *types.Genesis) { genesis.MaxBlockTransfers = blockTransfers })
	n := c.nodes[0]
	blockBytes := len(c.signTransfers(0, 250).Bytes) * blockTransfers / 250
	for blockCount := range 6 {
		if err := c.addBacklog(n, 0, 3*blockBytes); blockCount > 0 && (!errors.Is(err, ErrFull) || !n.pool.Quota.IsSaturated()) {
			t.Fatalf("after %d blocks, Add returned %v and IsSaturated %t", blockCount, err, n.pool.Quota.IsSaturated())
		}
		c.checkItemCounts(t, blockTransfers)
	}
	c.finalizeView()
	checkEmpty(t, n.pool)
	for range n.pool.Quota.tuning.SaturatedDuration / c.slot {
		c.finalizeView()
	}
	if err := c.addBacklog(n, 0, 4*blockBytes); err != nil || n.pool.Quota.IsSaturated() {
		t.Fatalf("after the overload, Add returned %v and IsSaturated %t", err, n.pool.Quota.IsSaturated())
	}
}

func TestVerificationBacklogClosesThePoolUntilItDrains(t *testing.T) {
	c := newCluster(nil)
	n := c.nodes[0]
	c.JobDuration, n.pool.Quota.tuning.MaxBlockedDuration = c.slot/2, c.slot
	c.nodes[1].publishUnchecked(0, c.buildFlood())
	if err := c.addBacklog(n, 0, 2*minLimitBytes); err != nil {
		t.Fatalf("Add returned %v before the backlog", err)
	}
	c.Filter = func(*looptest.Message) bool { return false }
	c.RunFor(c.slot / 4)
	n.checkAdd(t, c.signTransfers(0, 1), ErrFull)
	n.checkAdd(t, c.signTransfers(1, 1), nil)
	c.RunFor(c.slot / 2)
	n.checkAdd(t, c.signTransfers(0, 1), nil)
}

// linkModel is one of 64 equally loaded nodes, whose blocks carry a limited amount.
type linkModel struct {
	cluster *cluster
	quota   *Quota
	// slotInterval describes the next block.
	slotInterval time.Duration
}

func newLinkModel() *linkModel {
	c := newCluster(nil)
	return &linkModel{cluster: c, quota: newQuota(c.nodes[0].pool.ctx, c.nodes[0].batches)}
}

// runSlot offers offeredBytes, and finalizes a block that resolves at most capacityBytes.
func (m *linkModel) runSlot(offeredBytes, capacityBytes int) (admittedBytes, pendingBytes int) {
	const validatorCount, transactionBytes, member = 64, 200, "member"
	for ; admittedBytes < offeredBytes && m.quota.HasCapacity([]byte(member)); admittedBytes += transactionBytes {
		m.quota.addSize(member, transactionBytes)
	}
	m.cluster.RunFor(m.cluster.slot)
	pendingBytes = m.quota.getSizeBytes()
	resolvedBytes := min(pendingBytes, capacityBytes)
	m.quota.releaseBytes(member, resolvedBytes)
	m.quota.adjustLimit(blockLoad{
		overdueBytes: pendingBytes - resolvedBytes, validatorCount: validatorCount,
		fullBlockBytes: 60 << 20, peakBlockBytes: resolvedBytes * validatorCount, slotInterval: m.slotInterval,
	})
	m.slotInterval = m.cluster.slot
	return admittedBytes, pendingBytes
}

func TestPendingBytesFollowAFullLink(t *testing.T) {
	const capacityBytes, fileBytes = 40_000, 10_000_000
	m := newLinkModel()
	for slot := range 40 {
		// An occasional block takes the whole backlog, which must not reopen the pool.
		blockBytes := capacityBytes
		if slot%8 == 7 {
			blockBytes = 3 * capacityBytes / 2
		}
		_, pendingBytes := m.runSlot(2*capacityBytes, blockBytes)
		if slot > 3 && (pendingBytes < capacityBytes || pendingBytes > 2*capacityBytes) {
			t.Fatalf("%d bytes are pending in slot %d, expected 1 to 2 times %d", pendingBytes, slot, capacityBytes)
		}
	}
	for range 4 {
		m.runSlot(capacityBytes/4, capacityBytes)
	}
	if admittedBytes, _ := m.runSlot(fileBytes, fileBytes); admittedBytes != fileBytes {
		t.Fatalf("admitted %d of %d bytes after the overload", admittedBytes, fileBytes)
	}
}

func TestStepAndOneEmptyBlockCauseNoRefusal(t *testing.T) {
	const offeredBytes = 100_000
	m := newLinkModel()
	for range 10 {
		m.runSlot(0, 0)
	}
	for slot, capacityBytes := range []int{offeredBytes, 0, 2 * offeredBytes, offeredBytes, 0, 2 * offeredBytes} {
		if admittedBytes, _ := m.runSlot(offeredBytes, capacityBytes); admittedBytes != offeredBytes {
			t.Fatalf("admitted %d of %d bytes in slot %d", admittedBytes, offeredBytes, slot)
		}
	}
}

func TestBacklogOfAStallStartsNoOverload(t *testing.T) {
	const offeredBytes = 40_000
	m := newLinkModel()
	m.slotInterval = m.quota.tuning.StallDuration
	for slot, capacityBytes := range []int{offeredBytes / 8, offeredBytes / 2, 3 * offeredBytes} {
		if admittedBytes, _ := m.runSlot(offeredBytes, capacityBytes); admittedBytes != offeredBytes {
			t.Fatalf("admitted %d of %d bytes in slot %d", admittedBytes, offeredBytes, slot)
		}
	}
}

func TestQueuedOperationsLeaveThePaymentsTheirQuota(t *testing.T) {
	c := newCluster(nil)
	n := c.nodes[0]
	n.pool.Quota.tuning.MaxOperationBytes = 16 << 10
	operationCount := 0
	for ; operationCount < 1000 && n.addTransaction(c.signOperation(0, operationCount)) == nil; operationCount++ {
	}
	n.checkAdd(t, c.signOperation(0, operationCount), ErrFull)
	n.checkAdd(t, c.signOperation(1, 0), nil)
	c.checkItemCounts(t, 17, 16, 16)
	if err := c.addBacklog(n, 0, 2*minLimitBytes); err != nil {
		t.Fatalf("Add returned %v for a payment beside %d operations", err, operationCount)
	}
}

type fakeNetworkLoad struct {
	unorderedBytes, budgetBytes int
	isCatchingUp                bool
}

func (*fakeNetworkLoad) GetVerificationDelay() time.Duration { return time.Hour }
func (l *fakeNetworkLoad) GetReachedBudgetBytes() int        { return l.budgetBytes }
func (l *fakeNetworkLoad) IsCatchingUp() bool                { return l.isCatchingUp }
func (l *fakeNetworkLoad) GetUnorderedBytes() int            { return l.unorderedBytes }

func TestBusyNodeTakesAMovedMemberWhileTheLeaderKeepsUp(t *testing.T) {
	const ownBytes, blockBytes = 200_000, 64 * 200_000
	m, network := newLinkModel(), new(fakeNetworkLoad)
	m.quota.network = network
	for range 5 {
		m.runSlot(ownBytes, ownBytes)
	}
	if limitBytes := m.quota.getLimitBytes(); limitBytes != blockBytes/sharedBlockDivisor {
		t.Errorf("the limit is %d bytes, expected %d", limitBytes, blockBytes/sharedBlockDivisor)
	}
	network.unorderedBytes = blockBytes
	if limitBytes := m.quota.getLimitBytes(); limitBytes != 2*ownBytes {
		t.Errorf("the limit is %d bytes beside a block of unordered batches, expected %d", limitBytes, 2*ownBytes)
	}
}

func TestBacklogOfMissedSlotsIsAdmitted(t *testing.T) {
	const offeredBytes, missedSlotCount = 200_000, 4
	m := newLinkModel()
	for range 5 {
		m.runSlot(offeredBytes, offeredBytes)
	}
	m.cluster.RunFor(missedSlotCount * m.cluster.slot)
	m.slotInterval = (missedSlotCount + 1) * m.cluster.slot
	// A member with ten times the node's usual load arrives, and the first blocks are small.
	for slot, capacityBytes := range []int{0, offeredBytes / 8, offeredBytes, 50 * offeredBytes} {
		if admittedBytes, _ := m.runSlot(10*offeredBytes, capacityBytes); admittedBytes != 10*offeredBytes {
			t.Fatalf("admitted %d of %d bytes in slot %d after the stall", admittedBytes, 10*offeredBytes, slot)
		}
	}
}

func TestRestartedNodeAdmitsTwiceItsLastBlock(t *testing.T) {
	const blockBytes = 2_000_000
	m := newLinkModel()
	m.quota.ctx.LastBlockBytes = blockBytes
	quota := newQuota(m.quota.ctx, new(fakeNetworkLoad))
	if limitBytes := quota.getLimitBytes(); limitBytes != stallAllowanceBlocks*blockBytes {
		t.Errorf("the limit is %d bytes, expected %d", limitBytes, stallAllowanceBlocks*blockBytes)
	}
}

func TestOverloadCannotRenewTheStallAllowance(t *testing.T) {
	const blockBytes = 1_000_000
	var a stallAllowance
	a.recordBlock(false, blockBytes, false)
	for blockCount := 1; blockCount < 5*drainBlocks; blockCount++ {
		a.recordBlock(true, 10*blockBytes, true)
		expected := 0
		if blockCount <= drainBlocks {
			expected = stallAllowanceBlocks * blockBytes
		}
		if limitBytes := a.getLimitBytes(true); limitBytes != expected {
			t.Fatalf("the allowance is %d bytes after %d stalls, expected %d", limitBytes, blockCount, expected)
		}
	}
}

func TestLateBlocksOfAnOverloadKeepTheLimitLow(t *testing.T) {
	const capacityBytes = 40_000
	m := newLinkModel()
	m.runSlot(capacityBytes, capacityBytes)
	for slot := range 200 {
		m.slotInterval = 2 * m.cluster.slot
		if m.runSlot(10*capacityBytes, capacityBytes); slot > drainBlocks+2 && m.quota.getLimitBytes() > minLimitBytes {
			t.Fatalf("the limit is %d bytes after %d late blocks, expected at most %d", m.quota.getLimitBytes(), slot+1, minLimitBytes)
		}
	}
}

func TestLimitFollowsAReducedBudgetBeforeTheNextBlock(t *testing.T) {
	const ownBytes, budgetBytes = 2_000_000, 1_000_000
	m, network := newLinkModel(), new(fakeNetworkLoad)
	m.quota.network, m.quota.ctx.LastBlockBytes = network, 2*ownBytes
	for range 5 {
		m.runSlot(ownBytes, ownBytes)
	}
	network.budgetBytes = budgetBytes
	if limitBytes, expectedBytes := m.quota.getLimitBytes(), budgetBytes/2*3/2; limitBytes != expectedBytes {
		t.Errorf("the limit is %d bytes, expected %d", limitBytes, expectedBytes)
	}
}

func TestRefusalsOfANarrowLinkAreNotNetworkWideAfterAnOverload(t *testing.T) {
	const ownBytes = 100_000
	m, network := newLinkModel(), new(fakeNetworkLoad)
	m.quota.network = network
	floorBytes := m.quota.ctx.Tuning().Batches.FloorBytesPerSlot
	for _, phase := range []struct {
		budgetBytes, blockBytes int
		isNetworkWide           bool
	}{{floorBytes, floorBytes, true}, {0, floorBytes * 7 / 8, true}, {0, ownBytes, false}} {
		network.budgetBytes, m.quota.ctx.LastBlockBytes = phase.budgetBytes, phase.blockBytes
		for range 5 {
			m.runSlot(10*ownBytes, ownBytes)
		}
		if actual := m.quota.IsNetworkOverloaded(); actual != phase.isNetworkWide {
			t.Errorf("IsNetworkOverloaded is %t with blocks of %d bytes, expected %t", actual, phase.blockBytes, phase.isNetworkWide)
		}
	}
}

func TestManyNodesTogetherAdmitAtMostTwoBlocksOfAReachedBudget(t *testing.T) {
	const validatorCount, budgetBytes = 640, 4_400_000
	m := newLinkModel()
	m.quota.network = &fakeNetworkLoad{budgetBytes: budgetBytes}
	m.quota.adjustLimit(blockLoad{fullBlockBytes: 100 << 20, validatorCount: validatorCount})
	m.quota.stall = stallAllowance{}
	// Refused clients try other nodes, so each node gets the transfers of many members.
	for index := range 64 * 100 {
		if member := fmt.Sprint("member", index%64); m.quota.HasCapacity([]byte(member)) {
			m.quota.addSize(member, 180)
		}
	}
	if totalBytes := validatorCount * m.quota.getSizeBytes(); totalBytes > 2*budgetBytes {
		t.Errorf("nodes without a share of the last blocks admit %d bytes in all, expected at most %d", totalBytes, 2*budgetBytes)
	}
}

func TestManyBusyMembersDoNotShutOutASmallOne(t *testing.T) {
	const memberCount, memberBytes = 32, 100_000
	m := newLinkModel()
	m.quota.network = new(fakeNetworkLoad)
	for index := range memberCount {
		m.quota.addSize(fmt.Sprint("busy", index), memberBytes)
	}
	m.quota.addSize("small", 1000)
	if hasBusy, hasSmall := m.quota.HasCapacity([]byte("busy0")), m.quota.HasCapacity([]byte("small")); hasBusy || !hasSmall {
		t.Errorf("HasCapacity is %t for a busy member and %t for the small one, expected false and true", hasBusy, hasSmall)
	}
}

func TestNodeThatCatchesUpAdmitsOnlyItsFloor(t *testing.T) {
	const ownBytes = 2_000_000
	m, network := newLinkModel(), &fakeNetworkLoad{}
	m.quota.network = network
	for range 5 {
		m.runSlot(ownBytes, ownBytes)
	}
	if network.isCatchingUp = true; m.quota.getLimitBytes() != minLimitBytes {
		t.Errorf("the limit is %d bytes, expected %d", m.quota.getLimitBytes(), minLimitBytes)
	}
}
