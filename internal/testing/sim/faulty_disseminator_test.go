package sim

import (
	"bytes"
	"testing"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// faultyDisseminator is validator 3 at the start of a correct leader's view.
type faultyDisseminator struct {
	*Script
	host, leader *Host
	view         types.View
	broadcaster  *broadcast.Broadcaster
	batchCount   uint64
}

func startFaultyDisseminator(t *testing.T) *faultyDisseminator {
	s := startScript(t, Config{Byzantine: types.NewBitmap(3)})
	h := s.Hosts[3]
	for s.WaitForBlocks(2, s.Hosts...); s.FindLeader(h.View()) == h; {
		s.WaitForBlocks(1, s.Hosts...)
	}
	ctx := &loop.Context{Env: h.process, Genesis: s.Genesis, GenesisHash: s.GenesisHash, Slot: Slot}
	broadcaster := broadcast.New(ctx, h.Replica().Peers, s.TransportKeys[h.Node])
	broadcaster.HandleTurn(h.process.turn)
	return &faultyDisseminator{Script: s, host: h, leader: s.FindLeader(h.View()), view: h.View(), broadcaster: broadcaster}
}

// publishCopies publishes a batch with copyCount copies of one valid transfer.
func (d *faultyDisseminator) publishCopies(copyCount int) {
	d.batchCount++
	transactions := bytes.Repeat(d.SignTransfer(3, 1, "repeated", 1, d.Registry().Slot), copyCount)
	batch := d.host.attestBatch(&ledger.Batch{Bytes: transactions, CheckedHeight: d.batchCount})
	d.broadcaster.PublishBatch(d.host.Height(), []*ledger.Batch{batch}, broadcast.ShapeDirect)
}

func (d *faultyDisseminator) checkLeaderFinalizes(t *testing.T) {
	t.Helper()
	d.WaitForBlocks(1, d.leader)
	if view := d.leader.Replica().Chain.Finality().Header.View; view != d.view {
		t.Errorf("the next block is from view %d, expected the correct leader's view %d", view, d.view)
	}
}

func TestEmptyBatchesDoNotCostACorrectLeaderItsView(t *testing.T) {
	d := startFaultyDisseminator(t)
	for range 2 {
		for range types.MaxBatchesPerBlock / 2 {
			d.publishCopies(0)
		}
		d.RunFor(Slot / 8)
	}
	d.publishCopies(200)
	d.checkLeaderFinalizes(t)
}

func TestSmallBatchesOfOneDisseminatorDoNotCloseTheBlock(t *testing.T) {
	d := startFaultyDisseminator(t)
	for range 2 {
		for range types.MaxBatchesPerBlock / 2 {
			d.publishCopies(1)
		}
		d.RunFor(Slot / 8)
	}
	submitted := parseRequest(d.SignTransfer(0, 1, d.generateID(), 1, d.Registry().Slot))
	d.leader.addTransaction(submitted)
	if d.WaitForBlocks(1, d.leader); d.history.outcomeHeights[submitted.id] == 0 {
		t.Error("the block lacks a transfer that was submitted over half a slot before its seal")
	}
}

func TestDisseminatorThatOnlyTheLeaderIgnoresDoesNotCostItsView(t *testing.T) {
	d := startFaultyDisseminator(t)
	// One invalid share or bundle, sent only to the leader, has this effect.
	d.leader.Replica().Context.BlockNode(d.host.Node, types.ErrInvalidSignature)
	d.publishCopies(200)
	d.checkLeaderFinalizes(t)
}

func TestBatchWithheldFromTheLeaderDoesNotCostItsView(t *testing.T) {
	d := startFaultyDisseminator(t)
	d.RunFor(Slot / 3)
	d.Drop(func(m *Message) bool { return m.Kind == wire.KindBatch && m.From == d.host && m.To == d.leader })
	d.publishCopies(200)
	d.checkLeaderFinalizes(t)
}

func TestResultCountsRepeatedTransactionsAsSkipped(t *testing.T) {
	const copyCount = 10
	d := startFaultyDisseminator(t)
	var finalized *ledger.Finalized
	d.leader.Replica().Chain.Subscribe(func(event *ledger.Finalized) { finalized = event })
	d.publishCopies(copyCount)
	d.checkLeaderFinalizes(t)
	actual := finalized.Result.SkippedBytes[finalized.Result.BatchHashes[0]]
	if expected := (copyCount - 1) * finalized.Block.CountBatchBytes(); actual != expected || expected == 0 {
		t.Errorf("the block has skipped %d bytes of the batch, expected %d", actual, expected)
	}
}
