package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// registerSecondHost gives node a second address, and returns a host that has not started.
func (s *Script) registerSecondHost(node types.NodeID) *Host {
	s.t.Helper()
	addresses := s.submitSecondAddress(node)
	s.WaitWithin(stepTimeout, "second address", func() bool { return slices.Equal(s.Registry().Validators[node].Addresses, addresses) })
	return s.AddHost(node)
}

// registerPairs gives each of nodes a second address and a standby, and returns the standbys.
func (s *Script) registerPairs(nodes ...types.NodeID) (standbys []*Host) {
	s.t.Helper()
	for _, node := range nodes {
		standbys = append(standbys, s.registerSecondHost(node))
		standbys[len(standbys)-1].Start()
	}
	s.WaitForRole(peers.RoleStandby, standbys...)
	s.WaitForBlocks(2, s.Hosts...)
	return standbys
}

// startStandbys is like registerPairs without second addresses in the ledger.
func (s *Script) startStandbys(nodes ...types.NodeID) (standbys []*Host) {
	s.t.Helper()
	for _, node := range nodes {
		standbys = append(standbys, s.AddHost(node))
	}
	applyToHosts(standbys, (*Host).Start)
	s.WaitForRole(peers.RoleStandby, standbys...)
	s.WaitForBlocks(2, s.Hosts...)
	return standbys
}

// takeoverDeadline is how long a standby may take to replace its primary.
const takeoverDeadline = 10 * time.Second

// moveToSecondHost stops validator 0, and runs its key on a copy of its disk.
func (s *Script) moveToSecondHost() (former, second *Host) {
	s.t.Helper()
	former, second = s.Hosts[0], s.AddHost(0)
	former.Kill()
	s.restoreAndRecover(second, former.TakeBackup())
	return former, second
}

// The former host keeps its incarnation, and reaches only a validator that lacks the later blocks. The two
// are a quorum of registered incarnations in an era that has ended.
func TestFormerHostDoesNotContinueItsEra(t *testing.T) {
	for name, stakes := range map[string][]uint64{"large": {40, 30, 10, 10, 10}, "equal": {10, 10, 10}} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, Config{Stakes: stakes})
			former, second := s.moveToSecondHost()
			heal := s.Isolate(former, s.Hosts[1])
			s.WaitForBlocks(3, second)
			second.Kill()
			s.allowRequiredWaits()
			for range 2 {
				former.Kill()
				former.Start()
				s.RunFor(10 * Slot)
			}
			heal()
			s.CheckConvergence()
		})
	}
}

var restartedPrimaryStakes = []uint64{25, 15, 30, 30}

// restartPrimaryBesideARestoredValidator lets the standby of validator 0 finalize blocks. It then isolates a quorum
// that lacks them: the primary, the lagging validator 1, and the restored validator 2.
func (s *Script) restartPrimaryBesideARestoredValidator() (heal func()) {
	s.t.Helper()
	primary, lagging, restored := s.Hosts[0], s.Hosts[1], s.Hosts[2]
	standby := s.registerPairs(0)[0]
	restore := planRestore(restored)
	primary.Kill()
	s.WaitForRole(peers.RoleActive, standby)
	heal = s.Isolate(primary, lagging)
	s.WaitForBlocks(3, standby, restored)
	heal()
	heal = s.Isolate(standby, s.Hosts[3])
	restore()
	primary.Start()
	return heal
}

func TestRestartedPrimaryAndARestoredValidatorDoNotFork(t *testing.T) {
	s := startScript(t, Config{Stakes: restartedPrimaryStakes})
	heal := s.restartPrimaryBesideARestoredValidator()
	s.requireWaitFor(20*Slot, s.Hosts[2])
	heal()
	s.CheckConvergence()
}

// Each side has a quorum of instances, and over a third of the stake is registered there.
func TestOnlyTheLargerSideOfAPartitionTakesOver(t *testing.T) {
	for name, addSecondHosts := range map[string]func(*Script) []*Host{
		"registered standbys":   func(s *Script) []*Host { return s.registerPairs(0, 1) },
		"unregistered standbys": func(s *Script) []*Host { return s.startStandbys(0, 1) },
		"cold hosts":            func(s *Script) []*Host { return []*Host{s.AddHost(0), s.AddHost(1)} },
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, Config{Stakes: []uint64{30, 30, 25, 15}})
			seconds := addSecondHosts(s)
			heal := s.Isolate(s.Hosts[0], seconds[1], s.Hosts[3])
			applyToHosts(seconds, (*Host).Start)
			s.requireActiveWithin(takeoverDeadline, seconds[:1])
			s.requireWaitFor(20*Slot, seconds[1])
			s.requireWaitingReason(seconds[1], noPermitReason)
			heal()
			s.CheckConvergence()
		})
	}
}

// Validator 1 has never seen the standby of the other side.
func TestValidatorThatHasMissedAStandbyDoesNotAllowAFork(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{30, 20, 25, 25}})
	s.Hosts[1].Kill()
	standbys := []*Host{s.AddHost(2), s.AddHost(3)}
	applyToHosts(standbys, (*Host).Start)
	s.WaitForRole(peers.RoleStandby, standbys...)
	heal := s.Isolate(s.Hosts[1], s.Hosts[3], standbys[0])
	s.Hosts[1].Start()
	s.requireWaitFor(20*Slot, standbys[0])
	heal()
	s.CheckConvergence()
}

// Each key of 60% of the stake gets a cold second host, and the partition puts each subset of the others beside them.
func TestColdSecondHostsOf60PercentCauseNoForkAndNoPenalty(t *testing.T) {
	t.Parallel()
	for otherCount := range 5 {
		s := NewScript(t, Config{Seed: uint64(otherCount), Stakes: []uint64{25, 20, 15, 10, 10, 10, 10}})
		s.allowRequiredWaits()
		side := slices.Clone(s.Hosts[3 : 3+otherCount])
		for node := range types.NodeID(3) {
			side = append(side, s.AddHost(node))
		}
		heal := s.Isolate(side...)
		applyToHosts(side, (*Host).Start)
		s.RunFor(16 * Slot)
		heal()
		s.CheckConvergence()
		if s.RunFor(penaltyDeadline); len(s.history.penalties) > 0 {
			t.Errorf("%d validators beside the second hosts: penalties are %v, expected none", otherCount,
				s.history.penalties)
		}
	}
}

// The primary is only disconnected during the first takeover.
func TestSecondTakeoverNeedsHalfOfTheNewRegistry(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{30, 30, 25, 15}})
	standbys := s.startStandbys(0, 1)
	heal := s.Isolate(s.Hosts[0])
	s.WaitForRole(peers.RoleActive, standbys[0])
	s.WaitForBlocks(10, standbys...)
	s.Isolate(standbys[0], standbys[1], s.Hosts[3])
	heal()
	s.requireWaitFor(20*Slot, standbys[1])
}

func TestMovedValidatorsRecoverFromARebootBesideOverHalfOfTheStake(t *testing.T) {
	s := startScript(t, Config{Stakes: EqualStakes(7)})
	s.Hosts[6].Kill()
	newHosts := []*Host{s.AddHost(0), s.AddHost(1)}
	for index, h := range newHosts {
		h.Start()
		s.WaitForRole(peers.RoleStandby, h)
		s.RunFor(Slot)
		s.Hosts[index].Kill()
		s.requireActiveWithin(takeoverDeadline, []*Host{h})
	}
	s.WaitForBlocks(3, newHosts...)
	rebootHosts(newHosts)
	s.requireActiveWithin(finalityTarget, newHosts)
}

// partitionRepeatedly lets both standbys take over and finalize blockCount blocks. It then connects the two
// former primaries to validator 3, the second one after delay. Those three are a quorum.
func (s *Script) partitionRepeatedly(standbys []*Host, blockCount uint64, delay time.Duration) {
	s.t.Helper()
	witness := s.Hosts[3]
	s.allowRequiredWaits()
	heal := s.Isolate(s.Hosts[:2]...)
	s.WaitForRole(peers.RoleActive, standbys...)
	s.WaitForBlocks(blockCount, witness)
	s.Isolate(s.Hosts[0], s.Hosts[1], witness)
	healSecond := s.Cut(s.Hosts[1:2], []*Host{witness})
	heal()
	s.RunFor(delay)
	healSecond()
	s.RunFor(20 * Slot)
	s.WaitForBlocks(1, standbys...)
}

func TestFormerPrimariesDoNotForkInASecondPartition(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, Slot, 5 * Slot} {
		for _, blockCount := range []uint64{0, 3} {
			s := NewScript(t, Config{Stakes: []uint64{20, 20, 28, 32}})
			s.partitionRepeatedly(s.registerPairs(0, 1), blockCount, delay)
		}
	}
}

// The primaries reach validator 3 at changing times, from before the takeover until after it.
func TestPartitionsThatChangeDuringATakeoverDoNotFork(t *testing.T) {
	t.Parallel()
	for step := range time.Duration(12) {
		s := NewScript(t, Config{Stakes: []uint64{20, 20, 28, 32}})
		standbys, primaries, witness := s.registerPairs(0, 1), s.Hosts[:2], s.Hosts[3]
		s.allowRequiredWaits()
		heal := s.Isolate(primaries...)
		s.RunFor(step * Slot / 3)
		healSecond := s.Isolate(primaries[0], primaries[1], witness)
		heal()
		s.RunFor(8 * Slot)
		healSecond()
		s.WaitForBlocks(2, standbys...)
	}
}

// requireTakeoverAfter applies fault to a pair's primary in several runs, so that either instance has the lower ID.
func requireTakeoverAfter(t *testing.T, fault func(s *Script, primary *Host)) {
	t.Parallel()
	for seed := range uint64(4) {
		s := NewScript(t, Config{Seed: seed, Stakes: []uint64{20, 20, 20, 15, 15, 10}})
		primary, standby := s.Hosts[5], s.AddHost(5)
		standby.Start()
		s.WaitForBlocks(6, s.Hosts...)
		fault(s, primary)
		s.WaitWithin(takeoverDeadline, "takeover", func() bool { return standby.HasRole(peers.RoleActive) })
		s.requireFinalityWithin(2 * Slot)
	}
}

func TestInstanceWithoutAQuorumDoesNotBlockTheStandby(t *testing.T) {
	requireTakeoverAfter(t, func(s *Script, primary *Host) {
		primary.Kill()
		s.Cut([]*Host{primary}, s.Hosts[:5])
		primary.Start()
	})
}

// Either relays reach the primary, or the standby takes over.
func TestPairWhosePrimaryLacksLinksTakesPartInFinality(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{20, 20, 20, 15, 15, 10}})
	primary := s.Hosts[5]
	s.startStandbys(5)
	applyToHosts(s.Hosts[3:6], (*Host).Kill)
	s.Cut([]*Host{primary}, s.Hosts[1:3])
	primary.Start()
	for range 8 {
		s.requireFinalityWithin(finalityDeadline)
	}
}

func TestInstanceThatSyncsDoesNotBlockTheStandby(t *testing.T) {
	requireTakeoverAfter(t, func(s *Script, primary *Host) {
		s.Drop(func(m *Message) bool {
			return m.From == primary && (m.Kind == wire.KindSyncRequest || m.Kind == wire.KindSnapshotRequest)
		})
		primary.Restore(Backup{})
		primary.Start()
	})
}

func TestPrimaryWithAHungDiskYieldsToItsStandby(t *testing.T) {
	requireTakeoverAfter(t, func(s *Script, primary *Host) {
		// The quorum then needs the pair.
		s.Hosts[3].Kill()
		s.Hosts[4].Kill()
		primary.process.lanes[loop.LaneDisk].workAt = s.Elapsed() + 10*Slot
	})
}

func TestStandbyTakesOverWithinTheDeadline(t *testing.T) {
	for name, fault := range map[string]func(*Script, *Host){
		"kill":      func(_ *Script, h *Host) { h.Kill() },
		"power cut": func(s *Script, h *Host) { s.Isolate(h); h.CutPower() },
		"pause":     func(_ *Script, h *Host) { h.Pause() },
		"isolation": func(s *Script, h *Host) { s.Isolate(h) },
		"kill of a needed key": func(s *Script, h *Host) {
			applyToHosts([]*Host{s.Hosts[3], s.Hosts[4], h}, (*Host).Kill)
		},
	} {
		t.Run(name, func(t *testing.T) { requireTakeoverAfter(t, fault) })
	}
}

func TestStandbyDoesNotReplaceAWorkingPrimary(t *testing.T) {
	s := startScript(t, Config{})
	primary, standby := s.Hosts[0], s.startStandbys(0)[0]
	for _, fault := range []func(){
		func() { rebootHosts([]*Host{standby}) }, func() { s.resetLink(s.Hosts[:1], s.Hosts[4:]) },
	} {
		fault()
		if s.RunUntil(16*Slot, func() bool { return !primary.HasRole(peers.RoleActive) }) {
			t.Fatalf("the primary has lost its registration%v", (*hostSummary)(s.Cluster))
		}
	}
}

// The primary's reboots use up the key's tokens, and then the block that validators without tokens share.
func TestStandbyTakesOverFromAKeyWithoutTokens(t *testing.T) {
	// The second takeover is later than catchUpDeadline, and the test checks its height instead.
	s := startScript(t, Config{Exempt: []Property{PropertyConvergence}})
	primary, rules := s.Hosts[0], s.Registry().Rules()
	for s.Registry().GetRegistrationHeight(0) == 0 {
		rebootHosts(s.Hosts[:1])
		s.WaitForRole(peers.RoleActive, primary)
	}
	standby := s.startStandbys(0)[0]
	primary.CutPower()
	s.requireActiveWithin(takeoverDeadline, []*Host{standby})

	sharedHeight := s.Registry().Validators[0].Incarnation.Height + rules.SharedIncarnationIntervalBlocks
	standby.CutPower()
	primary.Start()
	s.WaitForBlocks(2, primary)
	s.requireWaitingReason(primary, fmt.Sprint("waits for block ", sharedHeight))
	s.WaitForRole(peers.RoleActive, primary)
	if height := s.Registry().Validators[0].Incarnation.Height; height != sharedHeight {
		t.Errorf("the second takeover is at height %d, expected %d", height, sharedHeight)
	}
}

func TestInstanceThatReaches40PercentLeavesTheKeyWithAnActiveProcess(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		s := NewScript(t, Config{Seed: seed, Stakes: []uint64{20, 20, 20, 15, 15, 10}})
		primary, standby := s.Hosts[5], s.registerPairs(5)[0]
		primary.Kill()
		s.Cut([]*Host{primary}, s.Hosts[2:5])
		primary.Start()
		s.WaitWithin(takeoverDeadline, "active instance", func() bool {
			return primary.HasRole(peers.RoleActive) || standby.HasRole(peers.RoleActive)
		})
		s.requireSteadyFinality()
	}
}

// The primaries reach the west, and so a quorum. Their standbys reach only the east, whose leaders see no primary.
func TestNonTransitivePartitionMovesNoKeyToAnInstanceWithoutAQuorum(t *testing.T) {
	t.Parallel()
	for seed := range scaleSample(3) {
		s := NewScript(t, Config{Seed: seed, Stakes: EqualStakes(10), Trace: getTrace()})
		primaries, west, east := s.Hosts[:3:3], s.Hosts[3:7:7], s.Hosts[7:10:10]
		standbys, era := s.registerPairs(0, 1, 2), s.Registry().Set.Era()
		s.Cut(primaries, standbys)
		s.RunFor(6 * Slot)
		s.Cut(primaries, east)
		s.Cut(standbys, west)
		if gap := s.measureMaxFinalityGap(16 * Slot); gap > finalityTarget || s.Registry().Set.Era() != era {
			t.Errorf("seed %d: the longest gap is %v, and the era is %d, expected at most %v and %d",
				seed, gap, s.Registry().Set.Era(), finalityTarget, era)
		}
	}
}

// Relays reach the primary, but it reaches only 40%.
func TestStandbyReplacesARelayedPrimaryWithoutAQuorum(t *testing.T) {
	t.Parallel()
	for seed := range scaleSample(3) {
		s := NewScript(t, Config{Seed: seed, Stakes: EqualStakes(10), Trace: getTrace()})
		primary, standby := s.Hosts[0], s.registerPairs(0)[0]
		s.Cut([]*Host{primary}, s.Hosts[4:])
		s.WaitWithin(takeoverDeadline+Slot, "takeover", func() bool { return standby.HasRole(peers.RoleActive) })
	}
}

// The primary has lost its registration twice to incarnations that it has never reached, and that have ended.
func TestTwiceReplacedPrimaryRegistersAtOnceBesideItsStandby(t *testing.T) {
	s := startScript(t, Config{})
	primary, standby := s.Hosts[0], s.registerSecondHost(0)
	reconnect := s.Cut([]*Host{primary}, []*Host{standby})
	for range 2 {
		s.WaitForRole(peers.RoleActive, primary)
		heal := s.Isolate(primary)
		standby.Start()
		s.WaitForRole(peers.RoleActive, standby)
		standby.CutPower()
		heal()
		s.WaitForRole(peers.RoleRecovering, primary)
	}
	// Without a quorum, the standby yields.
	s.Cut([]*Host{standby}, s.Hosts[1:4])
	reconnect()
	standby.Start()
	s.requireActiveWithin(finalityTarget, s.Hosts[:1])
}

// Each time, the standby takes over and fails before the primary returns. The hosts reach each other in between.
func TestEarlierTakeoversDoNotDelayTheReturnOfAPrimary(t *testing.T) {
	s := startScript(t, Config{})
	primary, standby := s.Hosts[0], s.registerPairs(0)[0]
	for range 3 {
		heal := s.Isolate(primary)
		s.WaitForRole(peers.RoleActive, standby)
		standby.CutPower()
		s.RunFor(ackTimeout + Slot)
		heal()
		s.WaitForRole(peers.RoleRecovering, primary)
		s.requireActiveWithin(finalityTarget, s.Hosts[:1])
		standby.Start()
		s.WaitForRole(peers.RoleStandby, standby)
		s.WaitForBlocks(2, s.Hosts...)
	}
}

// The permit needs the pair, whose primary fails while the proposal is on its way. That lists the standby.
func TestStandbyThatTakesOverGetsTheCurrentProposal(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{40, 26, 26, 8}})
	primary := s.Hosts[0]
	s.registerPairs(0)
	undo := s.DropLeaderMessages()
	rebootHosts(s.Hosts[3:4])
	s.WaitForView(primary.View()+3, s.Hosts[:4]...)
	undo()
	var view types.View
	s.Drop(func(m *Message) bool {
		if m.Kind == wire.KindProposal && m.To == primary {
			view = m.From.View()
		}
		return m.Kind == wire.KindProposal && (m.To == primary || m.From == primary)
	})
	s.WaitWithin(stepTimeout, "proposal", func() bool { return view != 0 })
	primary.Kill()
	s.requireFinalityWithin(finalityTarget)
	s.WaitForAll(s.Hosts[1:2], "finality", func(h *Host) bool { return h.Height() == s.Height() })
	if finalView := s.Hosts[1].Replica().Chain.Finality().LastLink().View(); finalView != view {
		t.Errorf("the block became final in view %d, expected %d", finalView, view)
	}
}
