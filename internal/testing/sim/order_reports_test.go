package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/blockstream/batchpool"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Each leader alone gets more than its link can send to the others in a view.
func TestLargePrivateBatchesCostNoViewOnSlowLinks(t *testing.T) {
	t.Parallel()
	for offset := range scaleSample(8) {
		t.Run(fmt.Sprint("seed ", *firstSeed+offset), func(t *testing.T) { checkLargePrivateBatches(t, *firstSeed+offset) })
	}
}

func checkLargePrivateBatches(t *testing.T, seed uint64) {
	const blockCount, batchCount, batchBytes = 5, 4, 512 << 10
	s := NewScript(t, Config{
		Seed: seed, Trace: getTrace(), Latency: 20 * time.Millisecond,
		Stakes: append(EqualStakes(6), 1), Byzantine: types.NewBitmap(6),
	})
	faulty, correct := s.Hosts[6], s.Hosts[:6]
	for _, h := range correct {
		h.Limits.LinkBitsPerSecond = 25e6
	}
	view := correct[0].View()
	for range blockCount {
		var batches []*ledger.Batch
		for range batchCount {
			transaction := s.SignTransfer(int(faulty.Node), 1, s.generateID(), 1, s.Registry().Slot)
			batches = append(batches, &ledger.Batch{Bytes: bytes.Repeat(transaction, batchBytes/len(transaction))})
		}
		faulty.publishBatchesTo(types.NewBitmap(s.FindLeader(correct[0].View()).Node), faulty.Height(), batches...)
		s.WaitForBlocks(1, correct...)
	}
	if viewCount := correct[0].View() - view; viewCount > blockCount {
		t.Errorf("%d blocks took %d views", blockCount, viewCount)
	}
}

func TestTransfersSettleWithoutAnyReport(t *testing.T) {
	const transferCount = 1500
	s := startScript(t, Config{})
	s.Drop(func(m *Message) bool { return m.Kind == wire.KindOrderReport })
	ingress := s.Hosts[0]
	for range transferCount {
		transaction := parseRequest(s.SignTransfer(0, 1, s.generateID(), 1, s.Registry().Slot)).transaction
		ingress.Replica().Pool.Add([]types.RawTransaction{transaction}, ingress.Height())
	}
	if gap := s.measureMaxFinalityGap(6 * Slot); gap > 2*Slot || ingress.Replica().Pool.Len() > 0 {
		t.Errorf("the longest gap is %.1f slots, and %d of %d transfers are pending", countSlots(gap), ingress.Replica().Pool.Len(), transferCount)
	}
}

// No report arrives before the seal of its view, as when every leader is late and a quorum is distant.
func TestBacklogBeyondTheAllowanceSettlesIfReportsMissEachSeal(t *testing.T) {
	const maxBlockCount = 2
	s := startScript(t, Config{})
	ingress := s.addUnreportedBacklog()
	if s.WaitForBlocks(maxBlockCount, s.Hosts...); ingress.Replica().Pool.Len() > 0 {
		t.Errorf("%d transactions are pending after %d blocks, expected 0", ingress.Replica().Pool.Len(), maxBlockCount)
	}
}

// Rebooted validators catch up one by one, so each block has a registration, and the next leader is one of a new era.
func TestBacklogBeyondTheAllowanceSettlesIfEachBlockEndsItsEra(t *testing.T) {
	const maxBlockCount = 2
	s := startScript(t, Config{Stakes: EqualStakes(16)})
	rebootHosts(s.Hosts[1:2])
	s.WaitForBlocks(1, s.Hosts[0])
	ingress := s.addUnreportedBacklog()
	for index := range maxBlockCount {
		rebootHosts(s.Hosts[2+index:][:1])
		if s.WaitForBlocks(1, ingress); !ingress.Replica().Chain.Finality().Header.EndsEra {
			t.Fatalf("block %d does not end its era", ingress.Height())
		}
	}
	if pendingCount := ingress.Replica().Pool.Len(); pendingCount > 0 {
		t.Errorf("%d transactions are pending after %d blocks, expected 0", pendingCount, maxBlockCount)
	}
}

// addUnreportedBacklog drops all reports from now on, and gives ingress far more than an allowance.
func (s *Script) addUnreportedBacklog() (ingress *Host) {
	const backlogBytes = 1 << 20
	s.t.Helper()
	s.DropKinds(wire.KindOrderReport)
	ingress = s.Hosts[0]
	for sizeBytes := 0; sizeBytes < backlogBytes; {
		signed := s.signRandomTransfers(8, true)
		if sizeBytes += len(signed); !ingress.addTransaction(parseRequest(signed)) {
			s.t.Fatalf("%v refuses a transaction after %d bytes", ingress, sizeBytes)
		}
	}
	return ingress
}

// The private batches fill the signer's window at the leader and get no quorum. The leader therefore
// refuses the batch for which the other validators are waiting.
func TestPrivateBatchesDoNotMakeACorrectLeaderAppearSlow(t *testing.T) {
	s, faulty, correct := startWithSmallFaultyValidator(t, 4, time.Millisecond)
	buildBatch := func(sizeBytes int) *ledger.Batch {
		transaction := s.SignTransfer(int(faulty.Node), 1, s.generateID(), 1, s.Registry().Slot)
		return &ledger.Batch{Bytes: bytes.Repeat(transaction, sizeBytes/len(transaction))}
	}
	s.WaitForBlocks(1, s.Hosts...)
	view := correct[0].View()
	leader := types.NewBitmap(s.FindLeader(view).Node)
	for range 2*batchpool.WindowBytes/types.MaxBatchBytes + 1 {
		faulty.publishBatchesTo(leader, faulty.Height(), buildBatch(types.MaxBatchBytes))
	}
	faulty.publishBatchesTo(types.NewBitmap(0, 1, 2, 3).Subtract(leader), faulty.Height(), buildBatch(64<<10))
	s.WaitForBlocks(1, correct...)
	if actual := correct[0].Replica().Chain.Finality().Header.View; actual != view {
		t.Errorf("the next block is from view %d, expected %d", actual, view)
	}
}

// The private batches are announced, and no validator can fetch them. A later batch needs a repair.
func TestAnnouncedPrivateBatchesDoNotDelayTheRepairOfAnOrderedBatch(t *testing.T) {
	const privateBatchCount = 256
	s, faulty, correct := startWithSmallFaultyValidator(t, 6, time.Millisecond)
	s.WaitForBlocks(1, s.Hosts...)
	view := correct[0].View()
	leader := s.FindLeader(view)
	faulty.publishBatchesTo(types.NewBitmap(leader.Node), faulty.Height(), s.buildEmptyBatches(privateBatchCount)...)
	s.RunFor(Slot / 4)
	s.Drop(func(m *Message) bool { return m.Kind == wire.KindBatch && m.To != leader })
	leader.addTransaction(parseRequest(s.signRandomTransfers(1, false)))
	s.WaitForBlocks(1, correct...)
	if header := leader.Replica().Chain.Finality().Header; header.View != view || header.OutcomeCount != 1 {
		t.Errorf("the next block is from view %d and has %d items, expected %d and 1", header.View, header.OutcomeCount, view)
	}
}
