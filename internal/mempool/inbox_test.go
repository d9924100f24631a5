package mempool

import (
	"bytes"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/codec"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/loop/looptest"
	"marlowe.example/marrow/internal/testnet"
	"marlowe.example/marrow/internal/wire"
	"marlowe.example/marrow/types"
)

func (c *cluster) deliverToLeader(t *testing.T, sender wire.Peer, message forwarded) {
	t.Helper()
	if err := c.getLeader().Context.Dispatch(sender, wire.KindTransactions, codec.Encode(&message)); err != nil {
		t.Fatal(err)
	}
}

func hasTransaction(candidates []ledger.Candidate, transaction types.RawTransaction) bool {
	return slices.ContainsFunc(candidates, func(candidate ledger.Candidate) bool { return bytes.Equal(candidate.Bytes, transaction.Bytes) })
}

func TestFloodingSenderIsBoundedAndDisplacesNobody(t *testing.T) {
	c := newCluster(nil)
	inbox, repeated := c.getLeader().inbox, c.signTransfers(0, 100).Bytes
	flood := bytes.Repeat(repeated, creditBytes/len(repeated))
	for range 2 * maxInboxBytes / creditBytes {
		c.deliverToLeader(t, c.getFollower(1).Peer, forwarded{view: c.turn.View, transactions: flood})
	}
	if sizeBytes := inbox.SizeBytes(); sizeBytes > maxInboxBytes+len(repeated) {
		t.Fatalf("inbox has %d bytes, the limit is %d", sizeBytes, maxInboxBytes)
	}
	transaction := c.signTransfers(1, 1)
	c.deliverToLeader(t, c.getFollower(2).Peer, forwarded{view: c.turn.View, transactions: transaction.Bytes})
	if !hasTransaction(inbox.Take(2*len(repeated)), transaction) {
		t.Fatal("the other sender's transaction waits behind the flood")
	}
}

func TestOnlyTheSenderOfAForgedTransactionIsIgnored(t *testing.T) {
	c := newCluster(nil)
	forged, valid := c.signTransfers(0, 1).Bytes, c.signTransfers(1, 1)
	forged[len(forged)-8]++
	c.deliverToLeader(t, c.getFollower(1).Peer, forwarded{view: c.turn.View, transactions: forged})
	c.Schedule(c.slot/2, func() {
		c.getFollower(1).checkAdd(t, c.signTransfers(0, 1), nil)
		c.getFollower(2).checkAdd(t, valid, nil)
	})
	if ids := c.finalizeView().Result.IDs; len(ids) != 1 || ids[0] != getFirstID(valid) {
		t.Fatalf("block has the IDs %x, expected only that of the correct sender", ids)
	}
}

func TestInboxKeepsNothingForDistantViews(t *testing.T) {
	c := newCluster(nil)
	for offset := range types.View(100) {
		c.deliverToLeader(t, c.getFollower(1).Peer, forwarded{view: 1000 + offset, transactions: c.signTransfers(0, 1).Bytes})
	}
	if queueCount := len(c.getLeader().inbox.queues); queueCount != 0 {
		t.Fatalf("inbox has %d queues, expected 0", queueCount)
	}
}

func TestUnusedCreditsDoNotBlockABacklog(t *testing.T) {
	c := newCluster(nil)
	for index := range types.NodeID(creditThresholdBytes / creditBytes) {
		c.deliverToLeader(t, wire.Peer{Node: types.FirstObserverID + index}, forwarded{view: c.turn.View, hasBacklog: true})
	}
	c.Filter = func(message *looptest.Message) bool {
		if sizeBytes := len(message.Payload); sizeBytes > creditBytes+types.MaxBatchBytes {
			t.Errorf("message has %d bytes, a credit allows %d", sizeBytes, creditBytes)
		}
		return true
	}
	n := c.getFollower(1)
	if err := c.addBacklog(n, 0, 3*creditBytes); err != nil {
		t.Fatal(err)
	}
	c.finalizeView()
	checkEmpty(t, n.pool)
}

func FuzzForwardedTransactions(f *testing.F) {
	c := newCluster(nil)
	valid := codec.Encode(&forwarded{view: c.turn.View, transactions: slices.Concat(c.signTransfers(0, 2).Bytes, c.signOperation(1, 0).Bytes)})
	f.Add(valid)
	f.Add(valid[:len(valid)-1])
	f.Fuzz(func(t *testing.T, payload []byte) {
		leader := c.getLeader()
		clear(leader.inbox.queues)
		// The transactions before a malformed one are kept.
		_ = leader.Context.Dispatch(c.getFollower(1).Peer, wire.KindTransactions, payload)
		for _, candidate := range leader.inbox.Take(maxInboxBytes) {
			if _, rest, err := types.ParseRawTransaction(candidate.Bytes); err != nil || len(rest) > 0 {
				t.Fatalf("candidate %x is not one transaction: %v", candidate.Bytes, err)
			}
		}
	})
}

func TestFloodAndUnusedCreditsDoNotStarveABacklog(t *testing.T) {
	c := newCluster(nil)
	repeated := c.signTransfers(1, 100).Bytes
	for range maxInboxBytes / creditBytes {
		c.deliverToLeader(t, c.getFollower(2).Peer, forwarded{view: c.turn.View, transactions: bytes.Repeat(repeated, creditBytes/len(repeated))})
	}
	for instance := range uint64(creditThresholdBytes / creditBytes) {
		c.deliverToLeader(t, wire.Peer{Node: types.FirstObserverID, Instance: instance}, forwarded{view: c.turn.View, hasBacklog: true})
	}
	n := c.getFollower(1)
	testnet.Must(0, c.addBacklog(n, 0, 3*creditBytes/2))
	c.finalizeView()
	checkEmpty(t, n.pool)
}

// Finding each invalid signature costs several times as much as a batch check.
func TestForgedSignatureExcludesOnlyItsSenderFromTheBlock(t *testing.T) {
	c := newCluster(nil)
	forged, valid := bytes.Clone(c.signTransfers(0, 1).Bytes), c.signTransfers(1, 1)
	forged[len(forged)-8] ^= 1
	c.deliverToLeader(t, c.getFollower(1).Peer, forwarded{view: c.turn.View, transactions: slices.Concat(forged, c.signTransfers(0, 1).Bytes)})
	c.getFollower(2).checkAdd(t, valid, nil)
	c.RunFor(c.slot / 4)
	if ids := c.finalizeView().Result.IDs; !slices.Equal(ids, []types.IDDigest{getFirstID(valid)}) {
		t.Fatalf("block has %d items, expected only that of the correct sender", len(ids))
	}
}
