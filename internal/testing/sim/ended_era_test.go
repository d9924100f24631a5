package sim

import (
	"fmt"
	"testing"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/types"
)

// planHomeRestore takes a backup of h with its checkpoint, and returns a function that restores it and reboots h.
func planHomeRestore(h *Host) (restore func()) {
	backup, home := h.TakeBackup(), cloneSynced(h.home)
	return func() {
		h.CutPower()
		h.Restore(backup)
		h.home = cloneSynced(home)
		h.Start()
	}
}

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

// Validator 0 has current state with over a third of the ended era, and is in no certificate of the next one.
func TestRestoredValidatorDoesNotRecoverInAnEndedEra(t *testing.T) {
	for withdrawal, stakes := range map[uint64][]uint64{300: {3400, 3100, 3500}, 3600: {5200, 1600, 1600, 1600}} {
		t.Run(fmt.Sprint(stakes), func(t *testing.T) {
			s := startScript(t, Config{Stakes: stakes})
			restored := s.Hosts[2]
			restore := planHomeRestore(restored)
			heal := s.isolateBeforeEraEnd(&types.Operation{Kind: types.OperationWithdraw, Amount: withdrawal})
			healIntact := s.Isolate(s.Hosts[0], restored)
			restore()
			heal()
			s.requireNoSignatureFor(20*Slot, restored)
			s.requireWaitingReason(restored, "era 1")
			s.requireWaitingReason(restored, "largest missing: [1")
			healIntact()
			s.requireFinalityWithin(finalityDeadline)
			s.CheckConvergence()
		})
	}
}

// The restarted validator is needed to finalize the era's last block, and the joining one for a quorum of the next era.
func TestRecoveryBeforeAnEraEndCountsTheRepliesOfJoiningValidators(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{2000, 2400, 2400, 3200}})
	s.Hosts[3].CutPower()
	joining := s.AddHost(s.registerValidator(0, 1000))
	joining.Start()
	s.WaitWithin(stepTimeout, "era-ending proposal", func() bool { return s.getLatestProposal().Header.EndsEra })
	undo := s.DropFinalizingVotes()
	s.RunFor(Slot)
	rebootHosts(s.Hosts[:1])
	undo()
	if s.Registry().Set.Find(joining.Node) != nil {
		t.Fatal("the era has ended before the reboot")
	}
	s.WaitWithin(Slot, "end of the first query", func() bool { return s.Hosts[0].HasRole(peers.RoleRecovering) })
	s.requireSteadyFinality()
}

// Validator 1 replaces its vote key, so the next era's validators with current state exceed a third only with the new key.
func TestJoiningValidatorHasCurrentStateUnlessItStartsAfterThePermit(t *testing.T) {
	for _, name := range []string{"running", "rebooted", "two hosts"} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, Config{})
			restore := planHomeRestore(s.Hosts[0])
			s.Hosts[3].CutPower()
			joining := s.AddHost(s.replaceVoteKey(1))
			if joining.Start(); name == "two hosts" {
				s.AddHost(joining.Node).Start()
			}
			s.WaitWithin(stepTimeout, "era-ending proposal", func() bool { return s.getLatestProposal().Header.EndsEra })
			undo := s.DropFinalizingVotes()
			if s.RunFor(Slot); name == "rebooted" {
				rebootHosts([]*Host{joining})
			}
			restore()
			if undo(); name != "running" {
				s.requireNoSignatureFor(20*Slot, s.Hosts[0])
				s.Hosts[3].Start()
			}
			s.requireSteadyFinality()
		})
	}
}

// replaceVoteKey returns the index of the pending successor of validator.
func (s *Script) replaceVoteKey(validator types.NodeID) types.NodeID {
	s.t.Helper()
	node := types.NodeID(len(s.Signers))
	replacement := s.NewRegistration("", 0)
	replacement.Kind, replacement.Node = types.OperationReplaceVoteKey, validator
	s.SubmitOperation(int(validator), replacement)
	s.WaitWithin(stepTimeout, "registration", func() bool { return s.Registry().FindValidator(node) != nil })
	return node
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

// The new key's host gets the replies of either host in TestTwoHostsOfANewVoteKeyHaveNoCurrentState.
func TestNewVoteKeyNeedsNoMissingValidator(t *testing.T) {
	knownissue.ExpectFailure(t, largeValidatorIssue, "no finality within", func(t *testing.T) {
		s := startScript(t, Config{Stakes: EqualStakes(3)})
		s.activateVoteKeyWithoutValidator2()
		s.requireFinalityWithin(finalityDeadline)
	})
}

func TestConfirmedNewVoteKeyNeedsNoMissingValidator(t *testing.T) {
	for _, stakes := range [][]uint64{EqualStakes(3), {3000, 4000, 3000}} {
		t.Run(fmt.Sprint(stakes), func(t *testing.T) {
			s := startScript(t, Config{Stakes: stakes})
			s.WaitWithin(Slot, "confirmation", s.activateVoteKeyWithoutValidator2().ConfirmIntactDisk)
			s.requireSteadyFinality()
		})
	}
}

// A partition at the activation leaves each host of the new key in a quorum.
func TestTwoHostsOfANewVoteKeyHaveNoCurrentState(t *testing.T) {
	for name, areHostsConnected := range map[string]bool{"connected hosts": true, "unconnected hosts": false} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, Config{Stakes: []uint64{3000, 4000, 3000}})
			node := s.replaceVoteKey(1)
			pair := []*Host{s.AddHost(node), s.AddHost(node)}
			if !areHostsConnected {
				s.Cut(pair[:1], pair[1:])
				s.Cut(pair[1:], pair[:1])
			}
			rebootHosts(pair)
			s.WaitForRole(peers.RoleObserver, pair...)
			undo := s.DropKinds(wire.KindQuery)
			s.WaitForView(types.FirstView(1), s.Hosts...)
			s.Isolate(s.Hosts[0], pair[0])
			undo()
			s.requireNoSignatureFor(20*Slot, pair...)
		})
	}
}

// Validators 3 and 4 are down, and the withdrawal leaves the others no quorum of the next era.
func TestRestartWithADigestNeedsNoRepliesOfTheNextEra(t *testing.T) {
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
