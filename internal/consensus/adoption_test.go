package consensus_test

import (
	"testing"

	"marlowe.example/marrow/internal/sim"
	"marlowe.example/marrow/internal/wire"
)

func TestCertifiedBlockIsFetchedFromASignerIfTheSenderWithholdsIt(t *testing.T) {
	s := sim.NewScript(t, sim.Config{Stakes: sim.EqualStakes(7)})
	view := s.Hosts[0].View()
	others := s.ListOthers(s.FindLeader(view))
	victim, withholder := others[0], others[1]
	s.DropFinalizingVotes()
	s.Drop(func(m *sim.Message) bool {
		return m.To == withholder || m.To == victim && m.Kind != wire.KindCandidateResponse
	})
	certified := s.WaitForProof(view, sim.StepCertificateJ)
	s.Deliver(withholder, wire.KindAnnouncement, certified, victim)
	if !victim.Replica().Chain.IsHeld(certified.Header.Hash()) {
		t.Error("the certified block is not held")
	}
}
