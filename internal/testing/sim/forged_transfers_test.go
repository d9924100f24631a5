package sim

import (
	"testing"

	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

func TestLeaderCannotSpendAnotherMembersMoney(t *testing.T) {
	for name, viewParity := range map[string]types.View{"invalid signature": 0, "unauthorized key": 1} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, Config{Byzantine: types.NewBitmap(3)})
			leader, correct := s.Hosts[3], s.Hosts[:3]
			s.DropLeaderMessages()
			for undo := s.StopAtViewLedBy(leader); leader.View()%2 != viewParity; undo = s.StopAtViewLedBy(leader) {
				undo()
			}
			var proposal *protocol.Proposal
			leader.BuildForgedBlock(leader.View(), types.NewBitmap(0, 1, 2), func(built *protocol.Proposal) { proposal = built })
			s.WaitWithin(ReactionTime, "block", func() bool { return proposal != nil })
			s.Deliver(leader, wire.KindProposal, proposal, correct...)
			s.RunFor(2 * Slot)
			for _, h := range correct {
				if block, _ := h.Replica().Chain.FindUnfinalized(proposal.Header.Hash()); block != nil {
					t.Errorf("%v has accepted the forged block", h)
				}
			}
		})
	}
}
