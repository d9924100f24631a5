package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/consensus/recovery"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/types"
)

const newHomesIssue = "Validators that all run on new homes wait for a confirmation."

// cutAllPowerFor leaves all hosts stopped.
func (s *Script) cutAllPowerFor(duration time.Duration) {
	for _, h := range s.Hosts {
		h.CutPower()
	}
	s.RunFor(duration)
}

// requireWaitForLatestBlock checks that hosts sign nothing, and name expectedCause.
func (s *Script) requireWaitForLatestBlock(expectedCause string, hosts ...*Host) {
	s.t.Helper()
	defer s.DropKinds()() // The deadlines do not apply.
	s.requireNoSignatureFor(20*Slot, hosts...)
	for _, h := range hosts {
		s.requireWaitingReason(h, expectedCause)
	}
}

func TestFoundersWithOldDiskImagesWaitWithoutADial(t *testing.T) {
	for _, founderCount := range []int{1, 4} {
		t.Run(fmt.Sprint(founderCount), func(t *testing.T) {
			s := startScript(t, Config{Stakes: EqualStakes(founderCount)})
			founders := slices.Clone(s.Hosts)
			var restores []func()
			for _, h := range founders {
				restores = append(restores, planHomeRestore(h))
			}
			s.addValidator(0, 10)
			s.cutAllPowerFor(recovery.MaxOutage)
			for _, restore := range restores {
				restore()
			}
			s.requireWaitForLatestBlock("is older than", founders...)
		})
	}
}

// The last reboot is a short outage during the lead, which needs no confirmation.
func TestLeadOfBlockTimeDoesNotHideTheAgeOfADiskImage(t *testing.T) {
	requireWaitOnOldImage(t, 9*time.Minute, 18*time.Minute, 0, 0)
}

func TestClockCorrectionDoesNotHideTheAgeOfADiskImage(t *testing.T) {
	knownissue.ExpectFailure(t, restoredFoundersIssue, "has ended its first query", func(t *testing.T) { requireWaitOnOldImage(t, 9*time.Minute) })
}

// requireWaitOnOldImage reboots the only validator with each of clockOffsets, takes an image, and restores it after MaxOutage with a correct clock.
func requireWaitOnOldImage(t *testing.T, clockOffsets ...time.Duration) {
	s := startScript(t, Config{Stakes: EqualStakes(1)})
	founder := s.Hosts[0]
	s.DropKinds() // The deadlines do not apply.
	for _, clockOffset := range clockOffsets {
		founder.ClockOffset = clockOffset
		rebootHosts(s.Hosts)
		s.WaitForBlocks(3, founder)
	}
	restore := planHomeRestore(founder)
	s.WaitForBlocks(3, founder)
	s.cutAllPowerFor(recovery.MaxOutage)
	founder.ClockOffset = 0
	restore()
	s.requireWaitForLatestBlock("is older than", founder)
}

// Validator 3 has current state, but stopped before the later validator joined.
func TestIntactFounderThatLagsDoesNotEndTheWaitOfOldDiskImages(t *testing.T) {
	s := startScript(t, Config{})
	s.Hosts[3].Kill()
	restores := []func(){planHomeRestore(s.Hosts[0]), planHomeRestore(s.Hosts[1]), planHomeRestore(s.Hosts[2]), s.Hosts[3].Start}
	s.addValidator(0, 10)
	for _, h := range s.ListOthers(s.Hosts[3]) {
		h.CutPower()
	}
	s.RunFor(recovery.MaxOutage)
	for _, restore := range restores {
		restore()
	}
	s.requireWaitForLatestBlock("is older than", s.Hosts[:4]...)
}

func TestOneConfirmationEndsTheWaitAfterALongOutage(t *testing.T) {
	s := startScript(t, Config{})
	s.cutAllPowerFor(recovery.MaxOutage)
	rebootHosts(s.Hosts)
	s.Hosts[3].Replica().Consensus.ConfirmLatestBlock() // It has no replies yet, and so ignores this.
	s.requireWaitForLatestBlock("is older than", s.Hosts...)
	s.Hosts[3].Replica().Consensus.ConfirmLatestBlock()
	s.requireFinalityWithin(finalityTarget)
	s.WaitForRole(peers.RoleActive, s.Hosts...)

	// The confirmation of the running process does not apply to the next outage.
	for _, h := range s.Hosts[:3] {
		h.CutPower()
	}
	s.RunFor(recovery.MaxOutage)
	rebootHosts(s.Hosts[:3])
	s.requireWaitForLatestBlock("is older than", s.Hosts[:3]...)
}

func TestPowerLossBelowTheMaxOutageNeedsNoConfirmation(t *testing.T) {
	s := startScript(t, Config{})
	s.cutAllPowerFor(recovery.MaxOutage - 4*Slot)
	rebootHosts(s.Hosts)
	s.requireFinalityWithin(finalityTarget)
}

func TestSlowClockThatARebootCorrectsNeedsNoConfirmation(t *testing.T) {
	s := startScript(t, Config{Stakes: EqualStakes(1)})
	s.DropKinds() // The deadlines do not apply.
	s.Hosts[0].ClockOffset = -4 * time.Hour
	s.WaitForBlocks(3, s.Hosts...)
	s.Hosts[0].ClockOffset = 0
	rebootHosts(s.Hosts)
	s.requireFinalityWithin(finalityTarget)
}

func TestLateLaunchNeedsNoConfirmation(t *testing.T) {
	s := NewScriptAtGenesis(t, Config{})
	s.cutAllPowerFor(recovery.MaxOutage + 10*Slot)
	rebootHosts(s.Hosts)
	s.requireFinalityWithin(finalityTarget)
}

func TestLateRestartWithDigestsNeedsNoConfirmation(t *testing.T) {
	for _, validatorCount := range []int{1, 3} {
		s := NewScript(t, Config{Stakes: EqualStakes(validatorCount)})
		for _, h := range s.Hosts {
			h.Kill()
		}
		s.RunFor(recovery.MaxOutage)
		for _, h := range s.Hosts {
			h.Start()
		}
		s.requireFinalityWithin(finalityTarget)
	}
}

func TestValidatorsThatHaveAllDetectedARollbackWait(t *testing.T) {
	s := startScript(t, Config{})
	s.WaitForBlocks(2, s.Hosts...)
	restore := planRestore(s.Hosts...)
	s.WaitForBlocks(3, s.Hosts...)
	restore()
	s.requireWaitForLatestBlock("every validator was restored", s.Hosts...)
}

// The disks and the replies are those of TestFoundersWithOldDiskImagesWaitWithoutADial.
func TestRebootedNetworkResumesAfterALongOutage(t *testing.T) {
	knownissue.ExpectFailure(t, "A rebooted quorum waits for the other validators.", "no finality within", func(t *testing.T) {
		s := startScript(t, Config{})
		s.cutAllPowerFor(recovery.MaxOutage)
		rebootHosts(s.Hosts)
		s.requireFinalityWithin(finalityDeadline)
	})
}

// replaceOnlyVoteKey runs the new vote key of the only validator on hostCount new homes that do not connect to each other.
func replaceOnlyVoteKey(t *testing.T, hostCount int) (s *Script, newHosts []*Host) {
	s = startScript(t, Config{Stakes: EqualStakes(1)})
	node := s.replaceVoteKey(0)
	for range hostCount {
		h := s.AddHost(node)
		h.IsDataCopied = true
		s.Cut(newHosts, []*Host{h})
		newHosts = append(newHosts, h)
	}
	rebootHosts(newHosts)
	s.WaitForView(types.FirstView(1), s.Hosts...)
	return s, newHosts
}

// The ledger settles the activation of one host.
func TestTwoHostsOfTheOnlyValidatorsNewVoteKeyDoNotFork(t *testing.T) {
	s, newHosts := replaceOnlyVoteKey(t, 2)
	s.DropKinds() // The deadlines do not apply.
	s.RunFor(10 * Slot)
	waiting := slices.DeleteFunc(newHosts, func(h *Host) bool { return h.HasRole(peers.RoleActive) })
	if len(waiting) != 1 {
		t.Fatalf("%d hosts are not active, expected 1", len(waiting))
	}
	s.requireWaitForLatestBlock("every validator was restored", waiting...)
	s.requireFinalityWithin(finalityTarget)
}

func TestOnlyValidatorReplacesItsVoteKeyWithoutAConfirmation(t *testing.T) {
	s, _ := replaceOnlyVoteKey(t, 1)
	s.requireFinalityWithin(finalityTarget)
}

// One block activates both new keys, as it can the validators that replace a slashed set.
func TestSetOfOnlyNewValidatorsNeedsNoConfirmation(t *testing.T) {
	s := startScript(t, Config{Stakes: EqualStakes(2)})
	newHosts := []*Host{s.AddHost(s.replaceVoteKey(0)), s.AddHost(s.replaceVoteKey(1))}
	for _, h := range newHosts {
		h.IsDataCopied = true
		h.Start()
	}
	s.WaitForView(types.FirstView(1), s.Hosts...)
	if firstIndex := s.Registry().Set.Validators()[0].Index; firstIndex != 2 {
		t.Fatalf("the lowest index of era 1 is %d, expected 2", firstIndex)
	}
	s.requireFinalityWithin(finalityTarget)
}
