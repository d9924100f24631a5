package sim

import (
	"fmt"
	"testing"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// isolateBeforeEraEnd cuts off validator 0 after its last vote for the block with operation, which the others then finalize.
func (s *Script) isolateBeforeEraEnd(operation *types.Operation) (heal func()) {
	s.t.Helper()
	view, lagging := s.proposeEraEnd(operation).View, s.Hosts[0]
	undo := s.DropFinalizingVotes()
	finality := s.WaitForProof(view, StepCertificateF)
	heal = s.Isolate(lagging)
	s.Deliver(s.Hosts[1], wire.KindAnnouncement, finality, s.Hosts[2:]...)
	undo()
	if s.WaitForBlocks(4, s.Hosts[1:]...); lagging.View().Era() != view.Era() {
		s.t.Fatalf("%v is in view %d, expected era %d", lagging, lagging.View(), view.Era())
	}
	return heal
}

// Validator 0 is registered with over a third of the ended era, and is in no certificate of the next one.
func TestRestoredValidatorDoesNotRecoverInAnEndedEra(t *testing.T) {
	for withdrawal, stakes := range map[uint64][]uint64{300: {3400, 3100, 3500}, 3600: {5200, 1600, 1600, 1600}} {
		t.Run(fmt.Sprint(stakes), func(t *testing.T) {
			s := startScript(t, Config{Stakes: stakes})
			s.restoreInAnEndedEra(withdrawal)
		})
	}
}

func (s *Script) restoreInAnEndedEra(withdrawal uint64) {
	s.t.Helper()
	restored := s.Hosts[2]
	restore := planHomeRestore(restored)
	heal := s.isolateBeforeEraEnd(&types.Operation{Kind: types.OperationWithdraw, Amount: withdrawal})
	healIntact := s.Isolate(s.Hosts[0], restored)
	restore()
	heal()
	s.requireWaitFor(20*Slot, restored)
	healIntact()
	s.requireFinalityWithin(finalityDeadline)
	s.CheckConvergence()
}

// rebootBeforeAnActivation stops validator 3 and reboots validator 0. That is needed to finalize the era's last block,
// and a joining validator with deposit for a quorum of the next era.
func (s *Script) rebootBeforeAnActivation(deposit uint64) {
	s.t.Helper()
	s.Hosts[3].CutPower()
	joining := s.AddHost(s.registerValidator(0, deposit))
	joining.Start()
	s.WaitWithin(stepTimeout, "era-ending proposal", func() bool { return s.getLatestProposal().Header.EndsEra })
	undo := s.DropFinalizingVotes()
	s.RunFor(Slot)
	rebootHosts(s.Hosts[:1])
	undo()
	if s.Registry().Set.Find(joining.Node) != nil {
		s.t.Fatal("the era has ended before the reboot")
	}
}

func TestRebootBeforeAnEraEndNeedsNoMissingValidator(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{1600, 2600, 2600, 3200}})
	s.rebootBeforeAnActivation(900)
	s.requireSteadyFinality()
}

// activateVoteKeyWithoutValidator2 replaces the vote key of validator 1 of three, and returns the new key's host.
func (s *Script) activateVoteKeyWithoutValidator2() *Host {
	s.t.Helper()
	s.Hosts[2].CutPower()
	h := s.AddHost(s.replaceVoteKey(1))
	h.Start()
	s.WaitWithin(stepTimeout, "activation", func() bool { return s.Registry().Set.Era() == 1 })
	return h
}

// Validators 3 and 4 are down, and the withdrawal leaves the others no quorum of the next era.
func TestRestartWithADigestNeedsNoQuorumOfTheNextEra(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{2000, 2400, 2400, 1600, 1600}})
	s.Hosts[3].CutPower()
	s.Hosts[4].CutPower()
	s.proposeEraEnd(&types.Operation{Kind: types.OperationWithdraw, Amount: 500})
	undo := s.DropFinalizingVotes()
	s.RunFor(Slot)
	s.restartAndRecover(s.Hosts[0])
	undo()
	s.requireFinalityWithin(finalityDeadline)
}

func TestNewVoteKeyNeedsNoMissingValidator(t *testing.T) {
	for _, stakes := range [][]uint64{EqualStakes(3), {3000, 4000, 3000}} {
		t.Run(fmt.Sprint(stakes), func(t *testing.T) {
			s := startScript(t, Config{Stakes: stakes})
			s.activateVoteKeyWithoutValidator2()
			s.requireSteadyFinality()
		})
	}
}

// A partition at the activation leaves each host of the new key in a quorum.
func TestOnlyOneHostOfANewVoteKeyIsRegistered(t *testing.T) {
	for _, stakes := range [][]uint64{EqualStakes(1), {4000, 3000, 3000}} {
		for _, areHostsConnected := range []bool{true, false} {
			t.Run(fmt.Sprint(stakes, areHostsConnected), func(t *testing.T) {
				s := startScript(t, Config{Stakes: stakes})
				node := s.replaceVoteKey(0)
				pair := []*Host{s.AddHost(node), s.AddHost(node)}
				if !areHostsConnected {
					s.Cut(pair[:1], pair[1:])
				}
				applyToHosts(pair, (*Host).Start)
				s.WaitForView(types.FirstView(1), s.Hosts...)
				s.Isolate(s.Hosts[len(stakes)-1], pair[0])
				s.RunFor(10 * Slot)
				s.requireFinalityWithin(finalityDeadline)
				if pair[0].HasRole(peers.RoleActive) == pair[1].HasRole(peers.RoleActive) {
					t.Errorf("expected exactly one active host of the new key%v", (*hostSummary)(s.Cluster))
				}
			})
		}
	}
}

// One block activates both new keys, as it can the validators that replace a slashed set.
func TestSetOfOnlyNewValidatorsNeedsNoConfirmation(t *testing.T) {
	t.Parallel()
	for founderCount := 1; founderCount <= 2; founderCount++ {
		s := NewScript(t, Config{Stakes: EqualStakes(founderCount)})
		var newHosts []*Host
		for founder := range types.NodeID(founderCount) {
			newHosts = append(newHosts, s.AddHost(s.replaceVoteKey(founder)))
		}
		applyToHosts(newHosts, (*Host).Start)
		s.WaitForView(types.FirstView(1), s.Hosts...)
		if firstIndex := s.Registry().Set.Validators()[0].Index; int(firstIndex) != founderCount {
			t.Fatalf("the lowest index of era 1 is %d, expected %d", firstIndex, founderCount)
		}
		s.requireFinalityWithin(finalityTarget)
	}
}
