package sim

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/replica/peers"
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

// installNewTransportKey makes later processes of validator 0 use a new key, and returns the operation that registers it.
func (s *Script) installNewTransportKey() *types.Operation {
	newKey := s.DeriveKey("replacement", 0)
	s.TransportKeys = slices.Concat([]*types.PrivateKey{newKey}, s.TransportKeys[1:])
	return &types.Operation{Kind: types.OperationReplaceTransportKey, TransportKey: newKey.PublicKey()}
}

func TestLargeValidatorWithANewTransportKeyFinalizesWithoutAMissingValidator(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{40, 30, 30}})
	s.Hosts[1].Kill()
	s.SubmitOperation(0, s.installNewTransportKey())
	s.WaitForRole(peers.RoleObserver, s.Hosts[0])
	s.RunFor(Slot)
	s.Hosts[0].Kill()
	s.RunFor(Slot)
	s.Hosts[0].Start()
	s.requireFinalityWithin(finalityDeadline)
}

func TestLargeValidatorThatStopsBeforeItsNewTransportKeyIsFinalKeepsItsDigest(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{40, 30, 30}})
	s.Hosts[1].Kill()
	s.stopBeforeEraEnd(s.installNewTransportKey())
	s.Hosts[0].Start()
	s.requireFinalityWithin(finalityDeadline)
}

// The process with the replaced key follows the blocks of the second host, and later gets the new key.
func TestFormerHostWithAReplacedTransportKeyIsNotRegistered(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{40, 30, 30}})
	former := s.Hosts[0]
	s.SubmitOperation(0, s.installNewTransportKey())
	s.WaitForRole(peers.RoleObserver, former)
	second := s.AddHost(0)
	former.Pause() // The mesh would refuse its connections.
	s.restoreAndRecover(second, former.TakeBackup())
	former.Resume()
	s.WaitForBlocks(3, s.Hosts...)
	heal := s.Isolate(former, s.Hosts[1])
	s.WaitForBlocks(3, second)
	second.Kill()
	former.Kill()
	former.Start()
	s.requireWaitFor(10*Slot, former)
	heal()
	s.CheckConvergence()
}
