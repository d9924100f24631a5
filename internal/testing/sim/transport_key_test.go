package sim

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/types"
)

func TestValidatorWithAReplacedTransportKeyBecomesAnObserver(t *testing.T) {
	s := startScript(t, Config{Stakes: EqualStakes(1), Exempt: []Property{PropertyLiveness, PropertyConvergence}})
	s.SubmitOperation(0, &types.Operation{Kind: types.OperationReplaceTransportKey, TransportKey: s.DeriveKey("replacement", 0).PublicKey()})
	s.WaitWithin(stepTimeout, "the next era", func() bool { return s.Registry().Set.Era() == 1 })
	if s.RunFor(4 * Slot); !s.Hosts[0].HasRole(peers.RoleObserver) {
		t.Error("the process with the replaced key is not an observer")
	}
}

func TestOnlyNodesWithoutAQuorumAcceptSyncSources(t *testing.T) {
	s := startScript(t, Config{})
	h := s.Hosts[0]
	needsSyncSources := func() bool { return h.Replica().BuildDialPlan().NeedsSyncSources }
	if needsSyncSources() {
		t.Error("a connected validator accepts sync sources")
	}
	heal := s.Isolate(h)
	s.WaitWithin(2*ackTimeout, "need for sync sources", needsSyncSources)
	heal()
	s.WaitWithin(finalityDeadline, "end of the need for sync sources", func() bool { return !needsSyncSources() })
}

// The process with the replaced key becomes an observer, and deletes its digest.
func TestLargeValidatorWithANewTransportKeyFinalizesWithoutAMissingValidator(t *testing.T) {
	knownissue.ExpectFailure(t, "A new transport key counts as a reboot.", "no finality within", func(t *testing.T) {
		s := startScript(t, Config{Stakes: []uint64{40, 30, 30}})
		s.Hosts[1].Kill()
		newKey := s.DeriveKey("replacement", 0)
		s.SubmitOperation(0, &types.Operation{Kind: types.OperationReplaceTransportKey, TransportKey: newKey.PublicKey()})
		s.WaitForRole(peers.RoleObserver, s.Hosts[0])
		s.RunFor(Slot)
		s.Hosts[0].Kill()
		s.TransportKeys = slices.Concat([]*types.PrivateKey{newKey}, s.TransportKeys[1:])
		s.RunFor(Slot)
		s.Hosts[0].Start()
		s.requireFinalityWithin(finalityDeadline)
	})
}
