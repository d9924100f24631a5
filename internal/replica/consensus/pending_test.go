package consensus_test

import (
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/sim"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestCertifiedBlockIsFetchedFromASignerIfTheSenderWithholdsIt(t *testing.T) {
	s := sim.NewScript(t, sim.Config{Stakes: sim.EqualStakes(7)})
	view := s.Hosts[0].View()
	others := s.ListOthers(s.FindLeader(view))
	victim, withholder := others[0], others[1]
	s.DropFinalizingVotes()
	s.Drop(func(m *sim.Message) bool {
		return m.To == withholder || (m.To == victim && m.Kind != wire.KindCandidateResponse)
	})
	certified := s.WaitForProof(view, sim.StepCertificateJ)
	s.Deliver(withholder, wire.KindAnnouncement, certified, victim)
	if !victim.Replica().Chain.HasExecutedBlock(certified.Header.Hash()) {
		t.Error("the certified block is not held")
	}
}

type failureCountingScheme struct {
	bls.Scheme
	failureCount int
}

func (s *failureCountingScheme) Verify(checks ...bls.Check) bool {
	isValid := s.Scheme.Verify(checks...)
	if !isValid {
		s.failureCount++
	}
	return isValid
}

func TestBurstOfForgedProofsCostsFewVerifications(t *testing.T) {
	const proofCount, maxFailureCount = 24, 4
	s := sim.NewScript(t, sim.Config{Stakes: sim.EqualStakes(4), Byzantine: types.NewBitmap(1)})
	victim := s.Hosts[0].Replica()
	scheme := &failureCountingScheme{Scheme: victim.Context.Scheme}
	victim.Context.Scheme = scheme
	finality := victim.Chain.Finality()
	forged := &protocol.Status{
		Finality: protocol.Proof{Justification: *finality},
		TimedOut: &protocol.TimeoutCertificate{View: s.Hosts[0].View() + 10, Multisignature: finality.Certificates[0].Multisignature},
	}
	for range proofCount {
		testnet.Must(0, victim.Context.Dispatch(s.Hosts[1].Peer(), wire.KindStatus, codec.Encode(forged)))
	}
	if s.RunFor(sim.Slot / 4); scheme.failureCount == 0 || scheme.failureCount > maxFailureCount {
		t.Errorf("%d forged proofs were verified, expected 1 to %d", scheme.failureCount, maxFailureCount)
	}
}
