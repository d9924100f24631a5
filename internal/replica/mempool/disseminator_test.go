package mempool

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/blockstream/batchpool"
	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func (c *cluster) buildForwarded(transactions []byte) *forwarded {
	return &forwarded{
		timeoutMillis: math.MaxUint32, bundles: []forwardedBundle{{transactions: transactions}},
		records: ledger.BundleList{Bundles: c.chain.NewAttestedBatch(transactions).Bundles},
	}
}

func (c *cluster) encodeBundle(transactions []byte) []byte {
	return codec.Encode(c.buildForwarded(transactions))
}

func (c *cluster) deliverBundle(sender *testNode, transactions []byte) {
	testnet.Must(0, c.getDisseminator().Context.Dispatch(sender.Peer, wire.KindTransactions, c.encodeBundle(transactions)))
}

func (n *testNode) publishUnchecked(height uint64, transactions []byte) broadcast.Key {
	return n.broadcaster.PublishBatch(height, []*ledger.Batch{n.chain.NewAttestedBatch(transactions)}, broadcast.ShapeDirect).Key
}

func (c *cluster) getNonLeader(offset int) *testNode {
	return c.nodes[(int(c.turn.Leader)+offset)%len(c.nodes)]
}

func (c *cluster) forgeTransfer() []byte {
	forged := c.signTransfers(0, 1).Bytes
	forged[len(forged)-8]++
	return forged
}

func (c *cluster) buildFlood() []byte {
	repeated := c.signTransfers(0, 1000).Bytes
	return bytes.Repeat(repeated, types.MaxBatchBytes/len(repeated))
}

func (c *cluster) checkOnlyID(t *testing.T, expected types.RawTransaction) {
	t.Helper()
	if ids := c.finalizeView().Result.IDs; !slices.Equal(ids, []types.IDDigest{getFirstID(expected)}) {
		t.Fatalf("block has the IDs %x, expected only that of the correct sender", ids)
	}
}

func TestWideAreaBatchesGrowWithTheLoadUntilTheSealIsNear(t *testing.T) {
	c := newCluster(nil)
	n := c.getDisseminator()
	minBytes := n.Context.Tuning().Batches.WideAreaBatchBytes
	checkBatchBytes := func(blockBytes, expected int) {
		t.Helper()
		n.Context.LastBlockBytes = blockBytes
		if actual := n.disseminator.selectWideAreaBatchBytes(); actual != expected {
			t.Errorf("batches have %d bytes after a block of %d, expected %d", actual, blockBytes, expected)
		}
	}
	checkBatchBytes(4<<20, minBytes)
	checkBatchBytes(8<<20, minBytes+32<<10)
	checkBatchBytes(200<<20, 3*minBytes)
	c.RunFor(n.disseminator.getTimeUntilDeadline())
	checkBatchBytes(200<<20, minBytes)
	for blockBytes, expected := range map[int]int{4 << 20: n.Context.Tuning().Batches.BundleBytes, 8 << 20: minBytes} {
		n.Context.LastBlockBytes = blockBytes
		if actual, _ := n.disseminator.planBatches(1); actual != expected {
			t.Errorf("urgent batches have %d bytes after a block of %d, expected %d", actual, blockBytes, expected)
		}
	}
}

func TestFloodingSenderIsBoundedAndDisplacesNobody(t *testing.T) {
	c := newCluster(nil)
	for range 32 {
		c.deliverBundle(c.getIngress(1), c.buildFlood())
	}
	if sizeBytes := c.getDisseminator().disseminator.sizeBytes; sizeBytes > 3*maxForwardedBytes {
		t.Fatalf("disseminator has queued %d bytes of one sender, the limit is %d", sizeBytes, 3*maxForwardedBytes)
	}
	transaction := c.signTransfers(1, 1)
	c.deliverBundle(c.getIngress(2), transaction.Bytes)
	if ids := c.finalizeView().Result.IDs; !slices.Contains(ids[:len(ids)-1], getFirstID(transaction)) {
		t.Fatal("the other sender's transaction waits behind the flood")
	}
}

func TestFloodingDisseminatorIsBoundedAndDisplacesNobody(t *testing.T) {
	c := newCluster(nil)
	flooder, leader := c.getNonLeader(1), c.getLeader().batches
	for range 16 {
		flooder.publishUnchecked(0, c.buildFlood())
	}
	transaction := c.signTransfers(1, 1)
	c.getNonLeader(2).publishUnchecked(0, transaction.Bytes)
	c.RunFor(c.slot / 8)
	if sizeBytes, limit := leader.CountUnorderedBytes(flooder.Peer.Node), 2*batchpool.WindowBytes+types.MaxBatchBytes; sizeBytes > limit {
		t.Fatalf("leader holds %d bytes of one disseminator, the limit is %d", sizeBytes, limit)
	}
	if first := c.orderBatches()[0]; !bytes.Equal(first.Bytes, transaction.Bytes) {
		t.Fatal("the other disseminator's batch waits behind the flood")
	}
}

func TestBatchOfADistantHeightIsDropped(t *testing.T) {
	c := newCluster(nil)
	key := c.getNonLeader(1).publishUnchecked(1000, c.signTransfers(0, 1).Bytes)
	if c.RunFor(c.slot / 8); c.getLeader().batches.Find(key) != nil {
		t.Fatal("leader holds a batch of height 1000 at height 0")
	}
}

func TestOnlyTheSenderOfAForgedTransactionIsIgnored(t *testing.T) {
	c := newCluster(nil)
	valid := c.signTransfers(1, 1)
	c.deliverBundle(c.getIngress(1), c.forgeTransfer())
	c.deliverBundle(c.getIngress(2), valid.Bytes)
	c.Schedule(c.slot/2, func() { c.deliverBundle(c.getIngress(1), c.signTransfers(0, 1).Bytes) })
	c.checkOnlyID(t, valid)
}

func TestForgedBatchIsNotOrderedAndBlocksOnlyItsSender(t *testing.T) {
	c := newCluster(nil)
	forger, valid := c.getNonLeader(1), c.signTransfers(1, 1)
	forger.publishUnchecked(0, slices.Concat(c.signTransfers(0, 1).Bytes, c.forgeTransfer()))
	c.getNonLeader(2).publishUnchecked(0, valid.Bytes)
	c.Schedule(c.slot/2, func() { forger.publishUnchecked(0, c.signTransfers(0, 1).Bytes) })
	c.checkOnlyID(t, valid)
}

func FuzzForwardedTransactions(f *testing.F) {
	c := newCluster(nil)
	valid := c.encodeBundle(slices.Concat(c.signTransfers(0, 2).Bytes, c.signOperation(1, 0).Bytes))
	f.Add(valid)
	f.Add(valid[:len(valid)-1])
	f.Fuzz(func(t *testing.T, payload []byte) {
		c := newCluster(nil)
		_ = c.getDisseminator().Context.Dispatch(c.getIngress(1).Peer, wire.KindTransactions, payload)
		for _, batch := range c.finalizeView().Block.Batches {
			if transaction := parseTransaction(batch); !transaction.VerifySignature(c.chain.GenesisHash) {
				t.Fatalf("block has the forged transaction %x", transaction.Bytes)
			}
		}
	})
}

func TestFinalizedBatchCannotBeReplayed(t *testing.T) {
	c := newCluster(nil)
	var encoded []byte
	c.Filter = func(message *looptest.Message) bool {
		if message.Kind == wire.KindBatch {
			encoded = message.Payload
		}
		return true
	}
	c.getNonLeader(1).publishUnchecked(0, c.signTransfers(0, 1).Bytes)
	for c.checkItemCounts(t, 1); c.chain.Tip.Header.Height < 8; c.finalizeView() {
		testnet.Must(0, c.getLeader().Context.Dispatch(c.getNonLeader(1).Peer, wire.KindBatch, encoded))
		if len(c.orderBatches()) > 0 {
			t.Fatalf("the batch of block 1 was ordered again at height %d", c.chain.Tip.Header.Height)
		}
	}
}

func TestDisseminatorDiscardsABundleAfterItsTimeout(t *testing.T) {
	c := newCluster(nil)
	expired := c.buildForwarded(c.signTransfers(0, 1).Bytes)
	expired.timeoutMillis = 1
	testnet.Must(0, c.getDisseminator().Context.Dispatch(c.getIngress(1).Peer, wire.KindTransactions, codec.Encode(expired)))
	timely := c.signTransfers(1, 1)
	c.deliverBundle(c.getIngress(2), timely.Bytes)
	c.checkOnlyID(t, timely)
}

// The previous release cannot decode a batch with bundles.
func TestDisseminatorPublishesNoAttestationInVersion4(t *testing.T) {
	c := newCluster(func(genesis *types.Genesis) { genesis.Version = 4 })
	transaction := c.signTransfers(0, 1)
	message := c.buildForwarded(transaction.Bytes)
	message.records.Bundles = []ledger.Bundle{{TransactionCount: 1}}
	testnet.Must(0, c.getDisseminator().Context.Dispatch(c.getIngress(1).Peer, wire.KindTransactions, codec.Encode(message)))
	c.RunFor(c.slot / 2)
	if batches := c.orderBatches(); len(batches) != 1 || batches[0].Bundles != nil {
		t.Fatalf("the leader has the batches %v, expected one without bundles", batches)
	}
}

func TestInvalidAttestationBlocksOnlyItsSender(t *testing.T) {
	c := newCluster(nil)
	forged, valid := c.buildForwarded(c.signTransfers(0, 1).Bytes), c.signTransfers(1, 1)
	forged.records.Bundles[0].Attestations[0].Signature[40]++
	testnet.Must(0, c.getDisseminator().Context.Dispatch(c.getIngress(1).Peer, wire.KindTransactions, codec.Encode(forged)))
	c.deliverBundle(c.getIngress(2), valid.Bytes)
	c.Schedule(c.slot/2, func() { c.deliverBundle(c.getIngress(1), c.signTransfers(0, 1).Bytes) })
	c.checkOnlyID(t, valid)
}
