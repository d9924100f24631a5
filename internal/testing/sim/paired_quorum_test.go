package sim

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/types"
)

// pairedQuorum describes a network whose first pairCount validators have standbys.
type pairedQuorum struct {
	stakes    []uint64
	pairCount int
}

var pairedQuorums = map[string]pairedQuorum{
	"only validator": {[]uint64{100}, 1},
	"one pair":       {[]uint64{70, 15, 15}, 1},
	"two pairs":      {[]uint64{40, 30, 30}, 2},
	"only pairs":     {[]uint64{50, 50}, 2},
}

// startPairs returns in the middle of a slot, when every node has the last block.
func (q pairedQuorum) startPairs(t *testing.T, seed uint64) (s *Script, primaries, standbys []*Host) {
	s = NewScript(t, Config{Seed: seed, Stakes: q.stakes, Trace: getTrace()})
	s.allowRequiredWaits()
	primaries = slices.Clone(s.Hosts[:q.pairCount])
	standbys = s.registerPairs([]types.NodeID{0, 1}[:q.pairCount]...)
	s.RunFor(Slot / 4)
	return s, primaries, standbys
}

func runForPairedQuorums(t *testing.T, run func(s *Script, primaries, standbys []*Host)) {
	t.Parallel()
	for name, quorum := range pairedQuorums {
		t.Run(name, func(t *testing.T) { run(quorum.startPairs(t, 0)) })
	}
}

// replacePrimaries confirms standbys until they can finalize, and waits for their first blocks.
func (s *Script) replacePrimaries(standbys []*Host) {
	s.t.Helper()
	for _, h := range standbys {
		s.WaitWithin(10*Slot, "takeover", func() bool { return h.HasRole(peers.RoleActive) || h.ConfirmIntactDisk() })
		s.RunFor(Slot)
	}
	s.WaitForBlocks(3, standbys...)
}

// If they could approve without their primaries, the standbys and the other validators would be a mass restart.
func TestStandbysOfAQuorumWaitInAPartition(t *testing.T) {
	runForPairedQuorums(t, func(s *Script, primaries, standbys []*Host) {
		heal := s.Isolate(primaries...)
		for range 2 {
			s.requireWaitFor(10*Slot, standbys...)
			s.requireWaitingReason(standbys[0], noPermitReason)
			rebootHosts(standbys)
		}
		heal()
		s.CheckConvergence()
	})
}

func TestStandbysOfAQuorumTakeOverAfterConfirmations(t *testing.T) {
	runForPairedQuorums(t, func(s *Script, primaries, standbys []*Host) {
		applyToHosts(primaries, (*Host).CutPower) // Their incarnations cannot resume.
		s.requireWaitFor(6*Slot, standbys...)
		s.replacePrimaries(standbys)
		applyToHosts(primaries, (*Host).Start)
		s.WaitForRole(peers.RoleStandby, primaries...)
		s.WaitForBlocks(3, s.Hosts...)

		// The roles are now reversed.
		s.Isolate(standbys...)
		applyToHosts(standbys, (*Host).CutPower)
		s.requireWaitFor(6*Slot, primaries...)
		s.replacePrimaries(primaries)
	})
}

// The confirmation was false, because the primary has kept its incarnation. It reaches the standby when it starts.
func TestRestartedPrimariesOfAQuorumLearnOfTheirReplacement(t *testing.T) {
	runForPairedQuorums(t, func(s *Script, primaries, standbys []*Host) {
		applyToHosts(primaries, (*Host).Kill)
		s.replacePrimaries(standbys)
		applyToHosts(primaries, (*Host).Start)
		s.WaitForRole(peers.RoleStandby, primaries...)
		s.WaitForBlocks(3, s.Hosts...)
	})
}

func TestPausedPrimariesOfAQuorumResumeWithoutAConfirmation(t *testing.T) {
	runForPairedQuorums(t, func(s *Script, primaries, standbys []*Host) {
		applyToHosts(s.ListOthers(slices.Concat(primaries, standbys)...), (*Host).Kill)
		applyToHosts(primaries, (*Host).Pause)
		s.RunFor(5 * Slot)
		applyToHosts(primaries, (*Host).Resume)
		s.requireFinalityWithin(finalityTarget)
		s.WaitForBlocks(2, slices.Concat(primaries, standbys)...)
	})
}

func TestPrimariesWhoseStandbysFailDuringAPauseResume(t *testing.T) {
	runForPairedQuorums(t, func(s *Script, primaries, standbys []*Host) {
		applyToHosts(primaries, (*Host).Pause)
		applyToHosts(standbys, (*Host).Kill)
		s.RunFor(5 * Slot)
		applyToHosts(primaries, (*Host).Resume)
		s.requireFinalityWithin(finalityTarget)
	})
}

// The seeds vary which instances have the lower IDs.
func TestPairsThatAreAQuorumResumeAfterAReboot(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		s, primaries, standbys := pairedQuorums["two pairs"].startPairs(t, seed)
		for _, hosts := range [][]*Host{slices.Concat(primaries, standbys), primaries, primaries[:1]} {
			rebootHosts(hosts)
			s.requireFinalityWithin(finalityTarget)
			s.WaitForBlocks(4, s.Hosts...)
		}
	}
}

// 70% of the stake is connected and registered.
func TestInterruptedPrimaryWithoutItsStandbyResumes(t *testing.T) {
	t.Parallel()
	s, primaries, standbys := pairedQuorum{[]uint64{20, 20, 30, 30}, 2}.startPairs(t, 0)
	standbys[0].Kill()
	s.WaitForBlocks(5, primaries...)
	heal := s.Isolate(primaries[0])
	s.WaitForBlocks(5, primaries[1])
	s.Hosts[3].Kill()
	heal()
	s.requireFinalityWithin(finalityDeadline)
}

// The confirmation is false, because the primary can resume. That is the way to fork with unmodified software.
func TestConfirmationBesideARunningPrimaryForks(t *testing.T) {
	t.Parallel()
	s, primaries, standbys := pairedQuorums["one pair"].startPairs(t, 0)
	s.config.Exempt = BeyondExemptions
	heal := s.Isolate(primaries...)
	s.replacePrimaries(standbys)
	if !s.history.hasFork {
		t.Fatal("the two hosts have not finalized conflicting blocks")
	}
	heal()
	s.CheckForkReports(finalityDeadline)
}

// The second host has the messages of a power cut of 70%, after which it must resume.
func TestUnmarkedSecondHostOfAQuorumDoesNotFork(t *testing.T) {
	knownissue.ExpectFailure(t, pairsIssue, "promise 1, agreement", func(t *testing.T) {
		startColdHostOfAQuorum(t, false)
	})
}

func TestUnmarkedSecondHostOfAQuorumWaitsWithoutMassRestarts(t *testing.T) {
	startColdHostOfAQuorum(t, true)
}

func startColdHostOfAQuorum(t *testing.T, disablesMassRestart bool) {
	s := startScript(t, Config{Stakes: []uint64{70, 15, 15}, DisablesMassRestart: disablesMassRestart})
	second := s.AddHost(0)
	s.Isolate(s.Hosts[0])
	second.Start()
	s.RunFor(20 * Slot)
}

const pairsIssue = "Second hosts can fork the ledger beside Byzantine stake, or with 61%."

// No standby has taken over before the fault ends. The seeds vary which instances have the lower IDs.
func TestInterruptedPairsResumeWithoutAConfirmation(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		stakes                   []uint64
		isThirdDown, isPartition bool
	}{
		"pause":                         {[]uint64{40, 55, 5}, false, false},
		"partition":                     {[]uint64{55, 40, 5}, false, true},
		"pause without validator 2":     {[]uint64{40, 30, 30}, true, false},
		"partition without validator 2": {[]uint64{40, 30, 30}, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(4) {
				s, primaries, standbys := pairedQuorum{test.stakes, 2}.startPairs(t, seed)
				if test.isThirdDown {
					s.Hosts[2].Kill()
				}
				site := []*Host{primaries[0], standbys[0]}
				for range 3 {
					endFault := func() { applyToHosts(site, (*Host).Resume) }
					if test.isPartition {
						endFault = s.Isolate(site...)
					} else {
						applyToHosts(site, (*Host).Pause)
					}
					s.RunFor(6 * Slot)
					endFault()
					s.requireFinalityWithin(finalityDeadline)
					s.RunFor(3 * Slot)
				}
			}
		})
	}
}

func TestPauseDuringAnFsyncDoesNotMarkThePrimaryAsSlow(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s, primaries, _ := pairedQuorums["only pairs"].startPairs(t, seed)
		s.onVote = func(h *Host, link types.Link) {
			if h == primaries[1] && link.IsFinalizing() {
				h.Pause()
			}
		}
		s.WaitWithin(2*Slot, "vote for F", func() bool { return !primaries[1].isResponsive() })
		s.onVote = nil
		s.RunFor(4 * Slot)
		primaries[1].Resume()
		s.requireFinalityWithin(finalityDeadline)
		s.WaitForBlocks(2, s.Hosts...)
	}
}

func TestPrimariesOfAQuorumStayActiveThroughARelay(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s, primaries, standbys := pairedQuorum{[]uint64{35, 35, 30}, 2}.startPairs(t, seed)
		s.Cut([]*Host{primaries[0], standbys[0]}, []*Host{primaries[1], standbys[1]})
		for range 15 {
			s.requireFinalityWithin(finalityDeadline)
		}
	}
}

func TestStandbyOfTheOnlyValidatorForwardsTransfers(t *testing.T) {
	s := startScript(t, Config{Stakes: EqualStakes(1)})
	standby := s.registerPairs(0)[0]
	transfer := parseRequest(s.signRandomTransfers(1, false))
	if !standby.addTransaction(transfer) {
		t.Fatal("the standby has refused the transfer")
	}
	s.WaitWithin(3*Slot, "settlement", func() bool { return s.history.usedIDs[transfer.id] })
}

func TestStandbyNamesTheFinalBlockThatItLacks(t *testing.T) {
	t.Parallel()
	s, primaries, standbys := pairedQuorums["only validator"].startPairs(t, 0)
	s.Drop(func(m *Message) bool { return m.Kind.Priority() != wire.PriorityConsensus })
	s.SubmitTransfer()
	s.RunFor(2 * Slot)
	primaries[0].Kill()
	s.RunFor(8 * Slot)
	s.requireWaitingReason(standbys[0], "final")
}
