package consensus_test

import (
	"testing"

	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/sim"
	"marlowe.example/marrow/types"
)

// Peers that repeat the leader's request before it arrives must not displace the
// leader from the bounded list of those who get the reply.
func TestLeaderGetsItsReplyAfterManyRelayedCopies(t *testing.T) {
	s := sim.NewScript(t, sim.Config{Stakes: sim.EqualStakes(2)})
	view := s.Hosts[0].View()
	s.Drop(func(m *sim.Message) bool {
		if m.Kind != wire.KindProposal && m.Kind != wire.KindAnnouncement {
			return false
		}
		var senders []wire.Peer
		for index := range types.NodeID(16) {
			senders = append(senders, wire.Peer{Node: types.FirstObserverID + index})
		}
		for _, sender := range append(senders, m.From.Peer()) {
			if err := m.To.Replica().Context.Dispatch(sender, m.Kind, m.Payload); err != nil {
				t.Error(err)
			}
		}
		return true
	})
	s.WaitForView(view+1, s.Hosts...)
	if finalizedView := s.Hosts[0].Replica().Chain.Finality().Header.View; finalizedView != view {
		t.Errorf("the last finalized block is from view %d, expected view %d", finalizedView, view)
	}
}
