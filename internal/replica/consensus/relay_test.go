package consensus_test

import (
	"testing"

	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/sim"
	"marlowe.example/marrow/types"
)

// A recipient ignores the sender of an invalid proof. If relays passed on unverified
// proposals, a leader could make correct validators ignore each other.
func TestProposalWithAForgedSourceIsNotRelayed(t *testing.T) {
	s := sim.NewScript(t, sim.Config{Byzantine: types.NewBitmap(0)})
	leader, relay, cutOff := s.Hosts[0], s.Hosts[1], s.Hosts[2]
	s.Cut([]*sim.Host{leader}, []*sim.Host{cutOff})
	s.Drop(func(m *sim.Message) bool { return m.From == leader && m.IsFromLeader() })
	view := s.FindViewLedBy(leader, relay.View()+4)
	s.WaitForView(view, relay, cutOff)
	s.RunFor(sim.ReactionTime)
	s.Drop(func(m *sim.Message) bool {
		if m.From == relay && m.Kind == wire.KindProposal {
			t.Errorf("%v relayed the proposal to %v", relay, m.To)
		}
		return false
	})
	s.Deliver(leader, wire.KindProposal, leader.SignProposal(view, sim.ForgeSource(*relay.Replica().Chain.Finality()), 0), relay)
}
