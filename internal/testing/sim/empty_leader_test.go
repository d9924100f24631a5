package sim

import (
	"testing"

	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

func TestLeaderThatOrdersNothingLosesItsSlot(t *testing.T) {
	const transferCount = 400
	for name, isLate := range map[string]bool{"from the slot's start": false, "after the slot's end": true} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, Config{Byzantine: types.NewBitmap(3)})
			faulty, ingress := s.Hosts[3], s.Hosts[0]
			// The next view is the faulty leader's, or else the one after a leader that never proposes.
			for (s.FindLeader(ingress.View()+1) == faulty) == isLate || (isLate && s.FindLeader(ingress.View()+2) != faulty) {
				s.WaitForBlocks(1, s.Hosts...)
			}
			faulty.Behavior = RelayNothing
			s.WaitForBlocks(1, s.Hosts...)
			view := ingress.View()
			s.Drop(func(m *Message) bool { return isLate && m.Kind == wire.KindProposal && m.From.View() == view })
			for range transferCount {
				transaction := parseRequest(s.SignTransfer(0, 1, s.generateID(), 1, s.Registry().Slot)).transaction
				ingress.Replica().Pool.Add([]types.RawTransaction{transaction}, ingress.Height())
			}
			s.WaitForBlocks(1, ingress)
			if header := ingress.Replica().Chain.Finality().Header; header.OutcomeCount != transferCount {
				t.Errorf("the block of view %d has %d of %d waiting transfers", header.View, header.OutcomeCount, transferCount)
			}
		})
	}
}
