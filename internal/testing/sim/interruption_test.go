package sim

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/types"
)

const pairsIssue = "Failover pairs with a third of the stake can fork the ledger."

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

// startPairs returns in the middle of a slot, when every node has the last block. It suspends the deadlines.
func (q pairedQuorum) startPairs(t *testing.T, seed uint64) (s *Script, primaries, standbys []*Host) {
	s = NewScript(t, Config{Seed: seed, Stakes: q.stakes})
	primaries = slices.Clone(s.Hosts[:q.pairCount])
	standbys = s.startSecondHosts(true, []types.NodeID{0, 1}[:q.pairCount]...)
	s.RunFor(Slot / 4)
	return s, primaries, standbys
}

func runForPairedQuorums(t *testing.T, run func(s *Script, primaries, standbys []*Host)) {
	t.Parallel()
	for name, quorum := range pairedQuorums {
		t.Run(name, func(t *testing.T) { run(quorum.startPairs(t, 0)) })
	}
}

func applyToHosts(hosts []*Host, action func(*Host)) {
	for _, h := range hosts {
		action(h)
	}
}

// replacePrimaries confirms the takeover of standbys, and waits for their first blocks.
func (s *Script) replacePrimaries(standbys []*Host) {
	s.t.Helper()
	s.WaitWithin(10*Slot, "takeover", func() bool {
		standbys[0].Replica().Consensus.ConfirmLatestBlock()
		return !slices.ContainsFunc(standbys, func(h *Host) bool { return !h.HasRole(peers.RoleActive) })
	})
	s.WaitForBlocks(3, standbys...)
}

func TestResumedPrimariesOfAQuorumBecomeStandbys(t *testing.T) {
	runForPairedQuorums(t, func(s *Script, primaries, standbys []*Host) {
		applyToHosts(primaries, (*Host).Pause)
		s.replacePrimaries(standbys)
		applyToHosts(primaries, (*Host).Resume)
		s.WaitForRole(peers.RoleStandby, primaries...)
		s.WaitForBlocks(3, s.Hosts...)
	})
}

func TestPrimariesOfAQuorumThatResumeInAPartitionWait(t *testing.T) {
	runForPairedQuorums(t, func(s *Script, primaries, standbys []*Host) {
		applyToHosts(primaries, (*Host).Pause)
		s.replacePrimaries(standbys)
		heal := s.Isolate(standbys...)
		applyToHosts(primaries, (*Host).Resume)
		s.requireNoSignatureFor(20*Slot, primaries...)
		heal()
		s.WaitForBlocks(3, s.Hosts...)
	})
}

// A primary would not notice a shorter pause.
func TestStandbyAcceptsNoConfirmationInTheFirstSlotWithoutItsPrimary(t *testing.T) {
	t.Parallel()
	s, primaries, standbys := pairedQuorums["only validator"].startPairs(t, 0)
	applyToHosts(primaries, (*Host).Kill) // That closes the connections sooner than a pause does.
	if s.RunUntil(Slot, func() bool { return standbys[0].Replica().Consensus.GetBackupIndication() != "" }) {
		t.Fatal("the standby accepts a confirmation within a slot of the failure, expected none")
	}
}

func TestPausedPrimariesOfAQuorumResumeWithoutAConfirmation(t *testing.T) {
	runForPairedQuorums(t, func(s *Script, primaries, standbys []*Host) {
		for _, h := range s.ListOthers(slices.Concat(primaries, standbys)...) {
			h.Kill() // Recovery then needs the current state of the primaries.
		}
		applyToHosts(primaries, (*Host).Pause)
		s.RunFor(5 * Slot)
		applyToHosts(primaries, (*Host).Resume)
		s.requireFinalityWithin(finalityTarget)
		s.WaitForBlocks(2, slices.Concat(primaries, standbys)...)
	})
}

func TestPrimaryWhoseStandbyFailsDuringItsPauseResumesAfterAConfirmation(t *testing.T) {
	t.Parallel()
	s, primaries, standbys := pairedQuorums["only validator"].startPairs(t, 0)
	primaries[0].Pause()
	standbys[0].Kill()
	s.RunFor(5 * Slot)
	primaries[0].Resume()
	s.RunFor(5 * Slot)
	s.requireWaitingReason(primaries[0], "was paused or disconnected")
	s.replacePrimaries(primaries)
}

// The process has started on copied data, which no longer counts once it has been active.
func TestPausedPrimaryWithAStoppedStandbyNeedsNoConfirmation(t *testing.T) {
	t.Parallel()
	s, _, second := switchOnlyValidator(t, 0)
	second.Pause()
	s.RunFor(5 * Slot)
	second.Resume()
	s.requireFinalityWithin(finalityTarget)
}

// interruptPrimaryWithoutItsStandby leaves 70% of the stake connected, of which 50% has current state.
func interruptPrimaryWithoutItsStandby(t *testing.T) (s *Script, primary *Host) {
	s, primaries, standbys := pairedQuorum{[]uint64{20, 20, 30, 30}, 2}.startPairs(t, 0)
	standbys[0].Kill()
	s.WaitForBlocks(5, primaries...)
	heal := s.Isolate(primaries[0])
	s.WaitForBlocks(5, primaries[1])
	s.Hosts[3].Kill()
	heal()
	s.RunFor(3 * Slot)
	return s, primaries[0]
}

func TestInterruptedPrimaryWithoutItsStandbyResumes(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "An interrupted primary can wait while its standby is down.", "no finality within", func(t *testing.T) {
		s, _ := interruptPrimaryWithoutItsStandby(t)
		s.requireFinalityWithin(finalityDeadline)
	})
}

func TestInterruptedPrimaryWithoutItsStandbyResumesAfterAConfirmation(t *testing.T) {
	t.Parallel()
	s, primary := interruptPrimaryWithoutItsStandby(t)
	s.requireWaitingReason(primary, "more than half of the stake")
	s.WaitWithin(Slot, "confirmation", primary.ConfirmIntactDisk)
	s.requireFinalityWithin(finalityDeadline)
}

func TestPausedOnlyValidatorWithoutAStandbyStaysActive(t *testing.T) {
	s := startScript(t, Config{Stakes: EqualStakes(1)})
	h, height := s.Hosts[0], s.Hosts[0].Height()
	h.Pause()
	s.RunFor(5 * Slot)
	h.Resume()
	s.WaitWithin(2*Slot, "two blocks", func() bool {
		if !h.HasRole(peers.RoleActive) {
			t.Fatalf("the role is %v, expected active", h.Replica().Peers.Role())
		}
		return h.Height() > height+1
	})
}

// suspendPrimary lets the standby take over while the monotonic clock of the only validator's primary stands still.
func suspendPrimary(t *testing.T, stopsWallClock bool) {
	s, primaries, standbys := pairedQuorums["only validator"].startPairs(t, 0)
	primary, pausedAt := primaries[0], s.Elapsed()
	primary.Pause()
	s.replacePrimaries(standbys)
	s.Isolate(primary)
	primary.process.startedAt += s.Elapsed() - pausedAt
	if stopsWallClock {
		primary.ClockOffset = pausedAt - s.Elapsed()
	}
	primary.Resume()
	s.RunFor(10 * Slot)
}

func TestPrimaryNoticesASuspensionByItsWallClock(t *testing.T) {
	t.Parallel()
	suspendPrimary(t, false)
}

// The primary has the clocks and messages of a run in which its standby fails.
func TestPrimaryWhoseClocksAllStopDoesNotFork(t *testing.T) {
	knownissue.ExpectFailure(t, pairsIssue, "promise 1, agreement", func(t *testing.T) { suspendPrimary(t, true) })
}

func TestResumedPrimaryDropsTheVoteThatItsSignerHasCompleted(t *testing.T) {
	t.Parallel()
	s, primaries, standbys := pairedQuorums["only validator"].startPairs(t, 0)
	s.config.Exempt = []Property{PropertyVotes, PropertyPermits} // These include signatures that never leave the process.
	primary := primaries[0]
	s.onVote = func(h *Host, link types.Link) {
		if h == primary && link.IsFinalizing() {
			primary.Pause()
		}
	}
	s.WaitWithin(2*Slot, "vote for F", func() bool { return !primary.isResponsive() })
	s.replacePrimaries(standbys)
	primary.Resume()
	s.WaitForRole(peers.RoleStandby, primary)
	s.WaitForBlocks(8, s.Hosts...)
	if penalty := s.Registry().Validators[0].Penalty; penalty != nil {
		t.Fatalf("validator 0 has the penalty %+v, expected none", penalty)
	}
}

// The standby lacks a block that is final, so the confirmation is false. A kill at that time has the same result.
func TestPrimaryThatIsPausedInACommitDoesNotFork(t *testing.T) {
	knownissue.ExpectFailure(t, pairsIssue, "promise 1, agreement", func(t *testing.T) {
		s, primaries, standbys := pairedQuorums["only validator"].startPairs(t, 0)
		s.WaitWithin(2*Slot, "commit", primaries[0].Replica().Chain.IsFinalizing)
		primaries[0].Pause()
		s.config.Exempt = []Property{PropertyVotes, PropertyPermits}
		s.replacePrimaries(standbys)
		primaries[0].Resume()
		s.RunFor(2 * Slot)
	})
}

func TestDisconnectedPrimariesOfAQuorumWaitAfterATakeover(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"two pairs", "only pairs"} {
		s, primaries, standbys := pairedQuorums[name].startPairs(t, 0)
		healAll, healPrimaries := s.Isolate(primaries...), s.Cut(primaries[:1], primaries[1:])
		s.replacePrimaries(standbys)
		healPrimaries()
		s.requireNoSignatureFor(20*Slot, primaries...)
		healAll()
		s.WaitForBlocks(3, s.Hosts...)
	}
}

// The primary has the messages of a run in which all other nodes fail, and the confirmation is false.
func TestDisconnectedPrimaryThatIsAQuorumDoesNotFork(t *testing.T) {
	knownissue.ExpectFailure(t, pairsIssue, "promise 1, agreement", func(t *testing.T) {
		s, primaries, standbys := pairedQuorums["one pair"].startPairs(t, 0)
		s.Isolate(primaries...)
		s.replacePrimaries(standbys)
	})
}

func TestRecoveringInstanceThatHasMissedATakeoverReturnsToItsFirstQuery(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{20, 20, 28, 32}})
	first, second := s.Hosts[0], s.registerPairs(0, 1)[0]
	s.DropKinds() // The deadlines do not apply to the first host.
	second.Kill()
	rebootHosts([]*Host{first})
	s.WaitForRole(peers.RoleRecovering, first)
	heal := s.Isolate(first)
	second.Start()
	s.WaitForRole(peers.RoleActive, second)
	s.WaitForBlocks(3, second)
	s.Isolate(first, s.Hosts[3])
	heal()
	s.WaitWithin(5*Slot, "first query", func() bool { return first.HasRole(peers.RoleSyncing) })
}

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
