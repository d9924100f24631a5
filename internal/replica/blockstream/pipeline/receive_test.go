package pipeline

import (
	"testing"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/blockstream/batchpool"
	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/relay"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// newTestPipeline returns that of validator 0 in view 5, without a chain. It is connected to validator 1.
func newTestPipeline() (*Pipeline, *looptest.Network) {
	keys := testnet.New(testnet.Config{Stakes: []uint64{1, 1000}})
	registry := testnet.Must(ledger.New(keys.Genesis, keys.Scheme)).Registry()
	network := looptest.NewNetwork(1, keys.Genesis, keys.Scheme)
	ctx, key := network.AddNode(0).Context, keys.TransportKeys[0]
	table := peers.NewTable(ctx, 1)
	relay.AttachRouter(ctx, table, relay.Keys{Own: key, FindPublicKey: keys.FindTransportKey})
	table.SetFinalized(0, registry.Set)
	table.Add(network.AddNode(1).Peer)
	repairer := broadcast.NewRepairer(broadcast.New(ctx, table, key), resolver.New(ctx, resolver.NewPeers(table), nil))
	p := New(ctx, Dependencies{Peers: table, Repairer: repairer, Batches: batchpool.New(ctx, repairer, registry, nil)})
	p.HandleTurn(schedule.Turn{Schedule: schedule.New(keys.DrawSeed, registry), View: 5, Leader: 1})
	return p, network
}

// A faulty leader announces the largest batches, and seals its block before they arrive.
func TestAnnouncedBatchesAreLimitedAfterTheSeal(t *testing.T) {
	p, network := newTestPipeline()
	heldCount := p.batches.GetMaxOrderedBytes()/types.MaxBatchBytes + 1
	inquiryCount := 0
	network.Filter = func(message *looptest.Message) bool {
		if message.Kind == wire.KindRepairInquiry {
			inquiryCount++
		}
		return true
	}
	r, keys := p.getReception(p.turn.View), make([]broadcast.Key, heldCount+1)
	for index := range keys {
		keys[index] = broadcast.Key{1, byte(index), byte(index >> 8)}
	}
	r.waitingParts = []Part{{Announced: keys}}
	p.endReception(r, p.addParts(r))
	if network.RunFor(p.ctx.Slot); inquiryCount == 0 {
		t.Fatal("no inquiry was sent below GetMaxOrderedBytes")
	}
	content := &ledger.Batch{Bytes: make([]byte, types.MaxBatchBytes), Sender: 1}
	for _, key := range keys[:heldCount] {
		p.batches.AdmitBatch(broadcast.SignedBatch{Batch: content, Key: key}, true)
	}
	network.RunFor(p.tuning.ProcessingDelay)
	inquiryCount = 0
	if network.RunFor(p.ctx.Slot); inquiryCount > 0 {
		t.Errorf("%d inquiries were sent above GetMaxOrderedBytes, expected 0", inquiryCount)
	}
}
