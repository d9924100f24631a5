package consensus_test

import (
	"testing"

	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/sim"
	"marlowe.example/marrow/types"
)

func TestStreamContinuesWhenItsParentArrivesAfterTheSeal(t *testing.T) {
	s := sim.NewScript(t, sim.Config{Byzantine: types.NewBitmap(0)})
	leader, late := s.Hosts[0], s.Hosts[1]
	undo := s.Drop(func(m *sim.Message) bool {
		return (m.To == late || m.From == late) && m.Kind != wire.KindStatus && m.Kind != wire.KindPresence
	})
	s.WaitForBlocks(1, leader)
	s.DropLeaderMessages()
	s.StopAtViewLedBy(leader)
	undo()
	undo = s.DropKinds(wire.KindSyncResponse)
	proposal := s.ProposeChild(leader, 0, late)
	undo()
	s.WaitForBlocks(0, late)
	s.WaitWithin(sim.ReactionTime, "executed child", func() bool { return late.Replica().Chain.HasExecutedBlock(proposal.Header.Hash()) })
}
