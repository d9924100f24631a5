package mempool

import (
	"errors"
	"testing"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func checkEmpty(t *testing.T, p *Pool) {
	t.Helper()
	if p.Len() != 0 || p.Quota.getSizeBytes() != 0 || p.entriesByID.first.Len() != 0 || p.Quota.memberBytes.CountMembers() != 0 {
		t.Fatalf("pool retains %d transactions, %d bytes, %d IDs and %d members", p.Len(), p.Quota.getSizeBytes(), p.entriesByID.first.Len(), p.Quota.memberBytes.CountMembers())
	}
}

func TestOneOutcomeReleasesEveryTransactionWithItsID(t *testing.T) {
	c := newCluster(nil)
	n := c.getIngress(1)
	signAmount := func(amount uint64) types.RawTransaction {
		return parseTransaction(c.chain.SignTransfer(0, 1, "same", amount, 1))
	}
	for index := range uint64(2 * maxTransactionsPerID) {
		n.checkAdd(t, signAmount(1+index%maxTransactionsPerID), nil)
	}
	if n.pool.Len() != maxTransactionsPerID {
		t.Fatalf("pool has %d transactions, expected the %d distinct ones", n.pool.Len(), maxTransactionsPerID)
	}
	n.checkAdd(t, signAmount(100), ErrFull)
	if itemCount := len(c.finalizeView().Result.IDs); itemCount != 1 {
		t.Fatalf("block has %d items, expected 1", itemCount)
	}
	checkEmpty(t, n.pool)
}

func TestAddRefusesACheckBelowTheTip(t *testing.T) {
	c := newCluster(nil)
	c.finalizeView()
	if err := c.nodes[0].pool.Add([]types.RawTransaction{c.signTransfers(0, 1)}, 0)[0]; !errors.Is(err, ErrStaleCheck) {
		t.Fatalf("Add returned %v, expected ErrStaleCheck", err)
	}
	checkEmpty(t, c.nodes[0].pool)
}

func TestExpiryAndSkippedBlocksEndForwarding(t *testing.T) {
	for name, test := range map[string]struct {
		advanceChain    func(*cluster) *ledger.Finalized
		expectedRefusal error
	}{
		"expiry": {func(c *cluster) *ledger.Finalized { return c.chain.AppendBlockAt(1000, nil) }, ErrExpired},
		"snapshot sync": {func(c *cluster) *ledger.Finalized {
			c.chain.AppendBlock()
			return c.chain.AppendBlock()
		}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(nil)
			n, transaction := c.getIngress(1), c.signTransfers(0, 3)
			n.checkAdd(t, transaction, nil)
			n.pool.HandleFinalized(test.advanceChain(c))
			checkEmpty(t, n.pool)
			if c.RunFor(c.slot); len(c.orderBatches()) != 0 {
				t.Fatal("the released transaction was forwarded")
			}
			n.checkAdd(t, transaction, test.expectedRefusal)
		})
	}
}

func TestFullPoolAdmitsOnlyMembersBelowTheirShare(t *testing.T) {
	c := newCluster(nil)
	n := c.nodes[0]
	if err := c.addBacklog(n, 0, maxLimitBytes+maxForwardedBytes); !errors.Is(err, ErrFull) {
		t.Fatalf("pool took %d bytes of one member, expected ErrFull at %d", n.pool.Quota.getSizeBytes(), maxLimitBytes)
	}
	n.checkAdd(t, c.signTransfers(1, 1), nil)
}

func TestPoolStaysSmallDuringAHaltAndLosesNothing(t *testing.T) {
	c := newCluster(nil)
	n := c.nodes[0]
	c.RunFor(11 * c.slot)
	if err := c.addBacklog(n, 0, 2*minLimitBytes); !errors.Is(err, ErrFull) {
		t.Fatalf("pool took %d bytes during a halt, expected ErrFull at %d", n.pool.Quota.getSizeBytes(), minLimitBytes)
	}
	acceptedCount := n.pool.entriesByID.first.Len()
	c.enterNextView()
	if itemCount := len(c.finalizeView().Result.IDs); itemCount != acceptedCount {
		t.Fatalf("the block after the halt has %d of %d accepted transfers", itemCount, acceptedCount)
	}
	if err := c.addBacklog(n, 0, 2*minLimitBytes); err != nil {
		t.Fatalf("Add returned %v after finality resumed", err)
	}
}

func TestLaggingNodeDoesNotForwardASecondaryIDThatExecutionForgot(t *testing.T) {
	c := newCluster(nil)
	transfer := types.Transfer{ID: "first", From: testnet.NewAccount(0, 0), To: testnet.NewAccount(1, 0), Amount: 1}
	transfer.SecondaryIDs[0] = "uetr"
	c.chain.AppendBlock(c.chain.SignTransfers(0, 1, transfer))
	for range 2 * types.MaxProtocolVersion().Rules().IDRetention / c.slot {
		c.chain.AppendBlock()
	}
	n := c.getIngress(1)
	transfer.ID = "second"
	n.checkAdd(t, parseTransaction(c.chain.SignTransfers(0, c.chain.NextSlot(), transfer)), nil)
	for _, finalized := range c.chain.Blocks {
		n.pool.HandleFinalized(finalized)
	}
	checkEmpty(t, n.pool)
}

func TestRejectedTransferLeavesThePoolDespiteItsUnusedSecondaryID(t *testing.T) {
	c := newCluster(nil)
	transfer := types.Transfer{ID: "a", From: testnet.NewAccount(0, 0), To: testnet.NewAccount(1, 0), Amount: 2 * testnet.DefaultBalance}
	transfer.SecondaryIDs[0] = "uetr"
	n := c.getIngress(1)
	n.checkAdd(t, parseTransaction(c.chain.SignTransfers(0, c.chain.NextSlot(), transfer)), nil)
	c.checkItemCounts(t, 2)
	checkEmpty(t, n.pool)
}

// A node that lags accepts an ID whose outcome is in a block that it imports later.
func TestLaggingNodeDoesNotForwardAnIDThatExecutionForgot(t *testing.T) {
	c := newCluster(nil)
	settled := types.Transfer{ID: "settled", From: testnet.NewAccount(0, 0), To: testnet.NewAccount(1, 0), Amount: 1}
	unsettled := settled
	unsettled.ID = "unsettled"
	c.chain.AppendBlock(c.chain.SignTransfers(0, 1, settled))
	for range 2 * types.MaxProtocolVersion().Rules().IDRetention / c.slot {
		c.chain.AppendBlock()
	}
	n := c.getIngress(1)
	n.checkAdd(t, parseTransaction(c.chain.SignTransfers(0, c.chain.NextSlot(), settled, unsettled)), nil)
	for _, finalized := range c.chain.Blocks {
		n.pool.HandleFinalized(finalized)
	}
	if outcomes := c.finalizeView().Block.Results.Outcomes; len(outcomes) > 0 {
		t.Fatalf("block has outcomes %v, expected none: the first ID settled at height 1", outcomes)
	}
	checkEmpty(t, n.pool)
}
