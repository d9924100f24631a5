package batchpool

import (
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/relay"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const testValidatorCount = 2 * schedule.MaxDisseminators

func newTestPool() *Pool {
	keys := testnet.New(testnet.Config{Stakes: slices.Repeat([]uint64{1000}, testValidatorCount)})
	registry := testnet.Must(ledger.New(keys.Genesis, keys.Scheme)).Registry()
	ctx := looptest.NewNetwork(1, keys.Genesis, keys.Scheme).AddNode(0).Context
	table := peers.NewTable(ctx, 1)
	relay.AttachRouter(ctx, table, relay.Keys{Own: keys.TransportKeys[0], FindPublicKey: keys.FindTransportKey})
	fetches := resolver.New(ctx, resolver.NewPeers(table), func() bool { return false })
	p := New(ctx, broadcast.NewRepairer(broadcast.New(ctx, table, keys.TransportKeys[0]), fetches), registry, nil)
	p.HandleTurn(schedule.Turn{Schedule: schedule.New(keys.DrawSeed, registry)})
	return p
}

func newTestBatch(sender types.NodeID) broadcast.SignedBatch {
	return broadcast.SignedBatch{Batch: &ledger.Batch{Bytes: []byte{byte(sender)}, Sender: sender}, Key: broadcast.Key{byte(sender)}}
}

func TestOnlyDisseminatorsCanSendUnorderedBatches(t *testing.T) {
	p := newTestPool()
	for sender := range types.NodeID(testValidatorCount) {
		if actual, expected := p.AdmitBatch(newTestBatch(sender), false), slices.Contains(p.ListDisseminatorsAt(0), sender); actual != expected {
			t.Errorf("AdmitBatch returned %t for validator %d, expected %t", actual, sender, expected)
		}
	}
}

func TestAbandonedBlockReturnsItsBatchesToTheNextLeader(t *testing.T) {
	p := newTestPool()
	for sender := range types.NodeID(testValidatorCount) {
		batch := newTestBatch(sender)
		batch.MarkVerified()
		p.AdmitBatch(batch, true)
	}
	p.OrderVerified(testValidatorCount, func(*PooledBatch) bool { return true })
	inAncestor := newTestBatch(p.ListDisseminatorsAt(0)[0])
	p.OpenBlock([]*ledger.Result{{BatchHashes: []types.Hash{inAncestor.Hash()}}})
	if count := len(p.OrderVerified(testValidatorCount, func(*PooledBatch) bool { return true })); count != schedule.MaxDisseminators-1 {
		t.Errorf("the next leader ordered %d batches, expected the disseminators' %d outside the ancestor", count, schedule.MaxDisseminators-1)
	}
}

func TestSmallBatchesAreLimitedExceptAfterAStall(t *testing.T) {
	const batchCount = 300
	for ageSlots, expectedCounts := range map[int][]int{0: {256, 128, 64, 32, 32, 32}, stallSlots + 1: {batchCount, batchCount}} {
		p := newTestPool()
		for position, expectedCount := range expectedCounts {
			for index := range batchCount {
				batch := newTestBatch(p.ListDisseminatorsAt(0)[position])
				batch.Key[1], batch.Key[2] = byte(index), byte(index>>8)
				batch.MarkVerified()
				p.AdmitBatch(batch, false)
				p.Find(batch.Key).waitingSince -= time.Duration(ageSlots) * p.ctx.Slot
			}
			if count := len(p.OrderVerified(types.MaxBatchesPerBlock, func(*PooledBatch) bool { return true })); count != expectedCount {
				t.Errorf("%d batches of disseminator %d were ordered at an age of %d slots, expected %d", count, position, ageSlots, expectedCount)
			}
		}
	}
}

// The leader gets no reminder while it distrusts the sender, so it needs the whole delay afterwards.
func TestBatchOfADistrustedSenderLosesItsAgeFromEarlierViews(t *testing.T) {
	p := newTestPool()
	batch := newTestBatch(p.ListDisseminatorsAt(0)[0])
	p.AdmitBatch(batch, false)
	p.Find(batch.Key).waitingSince -= p.ctx.Slot
	p.OpenBlock(nil)
	if sizeBytes := p.CountOverdueBytes(p.ctx.Slot); sizeBytes != len(batch.Bytes) {
		t.Errorf("%d bytes of a trusted sender are overdue, expected %d", sizeBytes, len(batch.Bytes))
	}
	p.distrusted = types.NewBitmap(batch.Sender)
	if sizeBytes := p.CountOverdueBytes(p.ctx.Slot); sizeBytes != 0 {
		t.Errorf("%d bytes are overdue as soon as their sender is trusted again, expected 0", sizeBytes)
	}
}

func TestBatchesAreNotVerifiedWhileTheNodeIsBehind(t *testing.T) {
	p, isBehind := newTestPool(), true
	p.IsBehind = func() bool { return isBehind }
	if p.AdmitBatch(newTestBatch(0), true); p.CountUnverifiedBytes() != 0 {
		t.Fatalf("%d bytes wait for the verifier, expected 0", p.CountUnverifiedBytes())
	}
	isBehind = false
	if p.AdmitBatch(newTestBatch(1), true); p.CountUnverifiedBytes() != 2 {
		t.Fatalf("%d bytes wait for the verifier, expected both batches", p.CountUnverifiedBytes())
	}
}

// The leader's stream names the batches in the order of the calls, and the leader executes them in the order of the result.
func TestFullBlocksOrderSmallBatchesFirstInTheOrderOfTheCalls(t *testing.T) {
	p := newTestPool()
	p.history.recordBlock(0, p.EstimateFullBlockBytes())
	for position, sender := range p.ListDisseminatorsAt(0)[:4] {
		batch := newTestBatch(sender)
		if position%2 == 0 {
			batch.Bytes = slices.Repeat(batch.Bytes, smallContentBytes)
		}
		batch.MarkVerified()
		p.AdmitBatch(batch, false)
	}
	var tried []*PooledBatch
	ordered := p.OrderVerified(types.MaxBatchesPerBlock, func(batch *PooledBatch) bool {
		tried = append(tried, batch)
		return true
	})
	if len(ordered) != 4 || len(ordered[1].Bytes) != 1 || len(ordered[2].Bytes) == 1 || !slices.Equal(ordered, tried) {
		t.Errorf("the result is %v and the calls had %v, expected the same 4 batches with the 2 small ones first", ordered, tried)
	}
}
