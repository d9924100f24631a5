package mempool

import (
	"testing"

	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestTransactionIsNotForwardedWhileItsKeyIsRevoked(t *testing.T) {
	c := newCluster(nil)
	n, key := c.getIngress(1), c.chain.DeriveKey("payment", 0)
	keys := []types.PublicKey{key.PublicKey()}
	changeKeys := func(operation types.Operation) {
		t.Helper()
		operation.Kind = types.OperationChangeKeys
		c.getIngress(2).checkAdd(t, parseTransaction(c.chain.SignOperation(0, c.chain.NextSlot(), &operation)), nil)
		c.checkItemCounts(t, 1)
	}
	changeKeys(types.Operation{ID: "add", PaymentKeys: keys})
	changeKeys(types.Operation{ID: "revoke", RemovedKeys: keys})
	messageCount := 0
	c.Filter = func(m *looptest.Message) bool {
		if m.Kind == wire.KindTransactions || m.Kind == wire.KindBatch || m.Kind == wire.KindCompressedBatch {
			messageCount++
		}
		return true
	}
	n.checkAdd(t, parseTransaction(c.chain.SignTransaction(key, types.Transaction{
		Member: testnet.NewAccount(0, 0).Member, Expiry: c.chain.ComputeExpiry(c.chain.NextSlot()),
		Transfers: []types.Transfer{{ID: "invoice", From: testnet.NewAccount(0, 0), To: testnet.NewAccount(1, 0), Amount: 1}},
	})), nil)
	c.checkItemCounts(t, 0)
	firstCount := messageCount
	if c.checkItemCounts(t, 0, 0, 0, 0, 0, 0); firstCount == 0 || messageCount != firstCount {
		t.Errorf("the transaction took %d messages before its first block and %d after it, expected some and none", firstCount, messageCount-firstCount)
	}
	for _, other := range c.nodes {
		if failureCount := n.table.Duties.CountFailures(other.Peer.Node, peers.DutyDisseminate); failureCount != 0 {
			t.Errorf("disseminator %d has %d failures, expected none", other.Peer.Node, failureCount)
		}
	}
	changeKeys(types.Operation{ID: "add-again", PaymentKeys: keys})
	c.checkItemCounts(t, 1)
	checkEmpty(t, n.pool)
}
