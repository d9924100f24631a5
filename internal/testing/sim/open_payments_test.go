package sim

import (
	"fmt"
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func (s *Script) newOpenPayment(kind types.ItemKind, id string, slotCount uint64) types.Transfer {
	return types.Transfer{
		Kind: kind, ID: id, From: testnet.NewAccount(1, 0), To: testnet.NewAccount(2, 0), Amount: 1,
		Terms: types.Terms{Deadline: types.NewDeadline(s.Genesis.SlotEnd(s.Registry().Slot + slotCount))},
	}
}

// Both deadlines pass on every clock while nothing becomes final. One hold has its acceptance in a block from before that.
func TestOnlyAFinalBlockDecidesAHoldWhoseDeadlinePassesInAHalt(t *testing.T) {
	t.Parallel()
	const holdSlots = 8
	s := NewScript(t, Config{})
	s.WaitForBlocks(2, s.Hosts...)
	submit := func(member int, items ...types.Transfer) {
		s.Hosts[member].submitRequest(parseRequest(s.SignTransfers(member, s.Registry().Slot, items...)))
	}
	submit(1, s.newOpenPayment(types.ItemHold, "early", holdSlots))
	submit(1, s.newOpenPayment(types.ItemHold, "late", holdSlots))
	s.WaitForBlocks(2, s.Hosts...)
	undo := s.DropFinalizingVotes()
	submit(2, types.NewAccept("member-2", "member-1", "early", 1))
	s.RunFor(2 * holdSlots * Slot)
	submit(2, types.NewAccept("member-2", "member-1", "late", 1))
	if s.RunFor(Slot); len(s.history.openPayments) != 2 {
		t.Fatalf("%d holds are open during the halt, expected 2", len(s.history.openPayments))
	}
	undo()
	s.WaitWithin(8*Slot, "the end of both holds", func() bool { return len(s.history.openPayments) == 0 })
	if settledCount, timedOutCount := s.Counters["hold_settled"], s.Counters["hold_timed_out"]; settledCount != 1 || timedOutCount != 1 {
		t.Errorf("%d holds have settled and %d timed out, expected one each", settledCount, timedOutCount)
	}
}

func TestBurstAboveTheLimitOfABlockDrainsAndDelaysNoTransfer(t *testing.T) {
	t.Parallel()
	s := NewScript(t, Config{})
	s.WaitForBlocks(2, s.Hosts...)
	itemCount := s.Registry().Rules().MaxMemberExtendedItemsPerBlock + types.MaxTransfersPerTransaction
	for first := 0; first < itemCount; first += types.MaxTransfersPerTransaction {
		items := make([]types.Transfer, types.MaxTransfersPerTransaction)
		for index := range items {
			items[index] = s.newOpenPayment(types.ItemQueued, fmt.Sprint(first+index), 100)
		}
		s.Hosts[1].addTransaction(parseRequest(s.SignTransfers(1, s.Registry().Slot, items...)))
	}
	plain := parseRequest(s.SignTransfer(3, 0, "plain", 1, s.Registry().Slot))
	s.Hosts[1].addTransaction(plain)
	for _, expectedCount := range []int{itemCount - types.MaxTransfersPerTransaction + 1, itemCount + 1} {
		s.WaitForBlocks(1, s.Hosts...)
		if count := s.Counters["entry_transfer"]; count != expectedCount || s.history.outcomeHeights[plain.id] == 0 {
			t.Fatalf("%d payments have settled at height %d, expected %d with the plain transfer", count, s.Height(), expectedCount)
		}
	}
}
