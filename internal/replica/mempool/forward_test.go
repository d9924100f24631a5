package mempool

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

const smallBlockTransfers = 2000

func limitBlockTransfers(genesis *types.Genesis) { genesis.MaxBlockTransfers = smallBlockTransfers }

// checkItemCounts finalizes one view per element of expectedCounts.
func (c *cluster) checkItemCounts(t *testing.T, expectedCounts ...int) {
	t.Helper()
	for index, expectedCount := range expectedCounts {
		if itemCount := len(c.finalizeView().Result.IDs); itemCount != expectedCount {
			t.Fatalf("block %d has %d items, expected %d", index, itemCount, expectedCount)
		}
	}
}

func (c *cluster) signOperation(memberIndex, index int) types.RawTransaction {
	operation := &types.Operation{ID: fmt.Sprint("open-", index), Kind: types.OperationOpenAccounts, AccountCount: 1}
	return parseTransaction(c.chain.SignOperation(memberIndex, 1, operation))
}

func TestTransactionAddedJustBeforeTheSealIsInThatBlock(t *testing.T) {
	c := newCluster(nil)
	for _, n := range c.nodes {
		c.Schedule(c.slot-c.slot/32, func() { n.checkAdd(t, c.signTransfers(0, 1), nil) })
	}
	c.checkItemCounts(t, len(c.nodes), 0)
}

func TestFailedDisseminatorIsReplacedWithinTheSlot(t *testing.T) {
	for name, isLost := range map[string]func(message *looptest.Message, failed wire.Peer) bool{
		"cut off": func(m *looptest.Message, failed wire.Peer) bool { return m.To == failed || m.From == failed },
		"drops bundles": func(m *looptest.Message, failed wire.Peer) bool {
			return m.To == failed && m.Kind == wire.KindTransactions
		},
		"sends no batch": func(m *looptest.Message, failed wire.Peer) bool { return m.From == failed && m.Kind == wire.KindBatch },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(nil)
			for c.finalizeView(); c.getLeader() == c.getDisseminator(); {
				c.finalizeView()
			}
			failed := c.getDisseminator().Peer
			c.Filter = func(message *looptest.Message) bool { return !isLost(message, failed) }
			c.getIngress(2).checkAdd(t, c.signTransfers(0, 1), nil)
			c.checkItemCounts(t, 1, 0)
		})
	}
}

func TestViewChangesCauseNoFurtherCopy(t *testing.T) {
	c := newCluster(nil)
	counts := map[wire.Kind]int{}
	c.Filter = func(message *looptest.Message) bool {
		counts[message.Kind]++
		return true
	}
	c.getIngress(1).checkAdd(t, c.signTransfers(0, 1), nil)
	for range 10 {
		c.RunFor(c.slot)
		c.enterNextView()
	}
	c.checkItemCounts(t, 1, 0)
	if counts[wire.KindTransactions] != 1 || counts[wire.KindBatch] != len(c.nodes)-1 {
		t.Fatalf("message counts are %v, expected one bundle and one batch per other validator", counts)
	}
}

func TestRateLimitedOperationsAreForwardedAgain(t *testing.T) {
	limit := types.MaxProtocolVersion().Rules().MaxMemberOperationsPerBlock
	c := newCluster(nil)
	n := c.getIngress(1)
	for index := range 2*limit + 1 {
		n.checkAdd(t, c.signOperation(0, index), nil)
	}
	n.checkAdd(t, c.signTransfers(0, 1), nil)
	c.checkItemCounts(t, limit+1, limit, 1)
	checkEmpty(t, n.pool)
}

func TestOperationThatMissesAFullBlockIsForwardedAgain(t *testing.T) {
	const half = smallBlockTransfers / 2
	// After one full block, the operation precedes the backlog.
	for backlogCount, expectedCounts := range map[int][]int{2: {2 * half, 1}, 4: {2 * half, half + 1, half}} {
		c := newCluster(limitBlockTransfers)
		n := c.getIngress(1)
		for range backlogCount {
			n.checkAdd(t, c.signTransfers(0, half), nil)
		}
		n.checkAdd(t, c.signOperation(0, 0), nil)
		c.checkItemCounts(t, expectedCounts...)
		checkEmpty(t, n.pool)
	}
}

func TestBacklogOfOneMemberDelaysNoOther(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			checkBacklogDelaysNoOther(t, seed)
		})
	}
}

func checkBacklogDelaysNoOther(t *testing.T, seed uint64) {
	c := newSeededCluster(seed, limitBlockTransfers)
	busy := c.nodes[0]
	if err := c.addBacklog(busy, 0, 5*maxForwardedBytes/2); err != nil {
		t.Fatal(err)
	}
	for range 6 {
		// Member 1 shares the node with the backlog, and member 2 does not.
		transactions := []types.RawTransaction{c.signTransfers(1, 1), c.signTransfers(2, 1)}
		for index, transaction := range transactions {
			c.nodes[index].checkAdd(t, transaction, nil)
		}
		// The backlog may have filled the current block already.
		ids := slices.Concat(c.finalizeView().Result.IDs, c.finalizeView().Result.IDs)
		for _, transaction := range transactions {
			if !slices.Contains(ids, getFirstID(transaction)) {
				t.Fatalf("the transfer of %s is not in the two blocks before view %d", transaction.Member, c.turn.View)
			}
		}
	}
	if busy.pool.Len() == 0 {
		t.Fatal("the backlog ended before the test")
	}
}

func TestLimitFollowsTheThroughputOfSaturatedLeaders(t *testing.T) {
	c := newCluster(limitBlockTransfers)
	n := c.nodes[0]
	if err := c.addBacklog(n, 0, 2*maxForwardedBytes); err != nil {
		t.Fatal(err)
	}
	c.checkItemCounts(t, smallBlockTransfers, smallBlockTransfers, smallBlockTransfers)
	n.checkAdd(t, c.signTransfers(0, 1), ErrFull)
	n.checkAdd(t, c.signTransfers(1, 1), nil)
	for range 30 {
		c.finalizeView()
	}
	checkEmpty(t, n.pool)
	if err := c.addBacklog(n, 0, 2*maxForwardedBytes); err != nil {
		t.Fatalf("Add returned %v after the overload ended", err)
	}
}

func TestOldestTransactionsGetMostOfAFullBlock(t *testing.T) {
	const transfersPerTransaction = 50
	c := newCluster(limitBlockTransfers)
	n := c.nodes[0]
	for memberIndex := range testMemberCount {
		for range smallBlockTransfers / transfersPerTransaction / 2 {
			n.checkAdd(t, c.signTransfers(memberIndex, transfersPerTransaction), nil)
		}
	}
	oldestMember := n.pool.entries[0].transaction.MemberName
	c.enterNextView()
	if c.finalizeView(); n.pool.Quota.memberBytes.GetAmount(oldestMember) > 0 {
		t.Fatalf("%d bytes of the oldest transactions remain", n.pool.Quota.memberBytes.GetAmount(oldestMember))
	}
}

func TestLateBlockStopsTheGrowthOfThePool(t *testing.T) {
	c := newCluster(nil)
	c.RunFor(2 * c.slot)
	if c.addBacklog(c.nodes[0], 0, 2*minLimitBytes) == nil {
		t.Fatalf("pool took %d bytes, expected ErrFull at %d", c.nodes[0].pool.Quota.getSizeBytes(), minLimitBytes)
	}
}

func TestRetryAtAnotherNodeCausesNoFurtherCopy(t *testing.T) {
	c := newCluster(nil)
	transactions := []types.RawTransaction{c.signTransfers(0, 1000), c.signTransfers(0, 1000)}
	for _, n := range []*testNode{c.getIngress(1), c.getIngress(2)} {
		n.pool.Add(transactions, 0)
		c.RunFor(c.slot / 2)
		c.Filter = func(message *looptest.Message) bool {
			if message.Kind == wire.KindTransactions {
				t.Errorf("node %d forwards what a pending batch has", message.From.Node)
			}
			return true
		}
	}
	c.checkItemCounts(t, 2000, 0)
	checkEmpty(t, c.getIngress(2).pool)
}

func TestBundleThatIsLostDuringCongestionIsForwardedAgainWithinFourSlots(t *testing.T) {
	const maxBlockCount = 4
	c := newCluster(nil)
	n := c.getIngress(2)
	// The long delay stands for the round trips of a congested network.
	n.pool.failureCount, n.pool.tuning = 2, new(*n.pool.tuning)
	n.pool.tuning.ProcessingDelay = c.slot
	c.Filter = func(m *looptest.Message) bool { return m.Kind != wire.KindTransactions || c.turn.View > 1 }
	n.checkAdd(t, c.signTransfers(0, 1), nil)
	for range maxBlockCount {
		c.finalizeView()
	}
	checkEmpty(t, n.pool)
}

func TestBundleThatAHealthyDisseminatorLosesGoesToNoFurtherOne(t *testing.T) {
	c := newCluster(nil)
	n, forwardedCount := c.getIngress(3), 0
	c.Filter = func(m *looptest.Message) bool {
		if m.Kind == wire.KindTransactions {
			forwardedCount++
		}
		return m.Kind != wire.KindTransactions
	}
	n.checkAdd(t, c.signTransfers(0, 1), nil)
	if c.checkItemCounts(t, 1); forwardedCount != 1 {
		t.Errorf("the bundle went to %d other nodes, expected 1", forwardedCount)
	}
}

// With 640 validators at 4,000 transfers per second, each gets about 12 per slot.
func TestFewTransactionsShareAttestationsAndMissNoBlock(t *testing.T) {
	const transferCount, maxMessageCount = 12, 4
	c := newCluster(nil)
	n, messageCount := c.getIngress(1), 0
	c.Filter = func(m *looptest.Message) bool {
		if m.Kind == wire.KindTransactions {
			messageCount++
		}
		return true
	}
	for index := range time.Duration(transferCount) {
		c.Schedule(index*c.slot/(transferCount+2), func() { n.checkAdd(t, c.signTransfers(int(n.Peer.Node), 1), nil) })
	}
	if c.checkItemCounts(t, transferCount); messageCount > maxMessageCount {
		t.Errorf("the node has sent %d messages, expected at most %d", messageCount, maxMessageCount)
	}
}

func TestLargeSubmissionEndsTheLongerCollection(t *testing.T) {
	c := newCluster(nil)
	n := c.getIngress(1)
	n.checkAdd(t, c.signTransfers(int(n.Peer.Node), 1), nil)
	n.checkAdd(t, c.signTransfers(int(n.Peer.Node), 100), nil)
	if c.RunFor(c.slot * 3 / 16); n.pool.lastSequence == 0 {
		t.Error("the node has forwarded nothing after its collection delay")
	}
}

func TestWindowOfABusyNetworkGrowsAndItsMessagesStayWithinTheirLimit(t *testing.T) {
	c := newCluster(nil)
	for _, n := range c.nodes {
		n.Context.LastBlockBytes = 160 << 20
	}
	ingress, forwardedBytes := c.getIngress(1), 0
	ingress.pool.window.creditBytes = 32 << 20
	for _, disseminator := range c.nodes {
		if disseminator != c.getDisseminator() {
			ingress.Context.BlockNode(disseminator.Peer.Node, ErrFull)
		}
	}
	c.Filter = func(message *looptest.Message) bool {
		if message.Kind == wire.KindTransactions {
			if forwardedBytes += len(message.Payload); len(message.Payload) > message.Kind.MaxBytes() {
				t.Errorf("a message has %d bytes, the limit is %d", len(message.Payload), message.Kind.MaxBytes())
			}
		}
		return message.Kind != wire.KindAcknowledgments
	}
	const backlogBytes = 6 << 20
	if err := c.addBacklog(ingress, int(ingress.Peer.Node), backlogBytes); err != nil {
		t.Fatal(err)
	}
	if c.RunFor(c.slot / 4); forwardedBytes < backlogBytes {
		t.Errorf("%d bytes are forwarded without an acknowledgment, expected at least %d", forwardedBytes, backlogBytes)
	}
}

func TestBundleOfASilentDisseminatorIsInTheSameBlock(t *testing.T) {
	c := newCluster(nil)
	for c.getLeader() == c.getDisseminator() {
		c.enterNextView()
	}
	n, silent := c.getIngress(3), c.getDisseminator()
	isSilent := false
	c.Filter = func(m *looptest.Message) bool {
		isSilent = isSilent || m.Kind == wire.KindTransactions
		return !isSilent || m.To != silent.Peer
	}
	c.Schedule(c.slot*2/3, func() { n.checkAdd(t, c.signTransfers(0, 60), nil) })
	c.checkItemCounts(t, 60)
	if n.table.Duties.IsSuspended(silent.Peer.Node, peers.DutyDisseminate) {
		t.Error("the disseminator is suspended before its timeout")
	}
}
