package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/types"
)

func TestFormerHostOfALargeValidatorDoesNotRelyOnItsDigest(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{40, 30, 10, 10, 10}})
	former, lagging, second := s.Hosts[0], s.Hosts[1], s.AddHost(0)
	former.Kill()
	second.Restore(former.TakeBackup())
	second.Start()
	s.WaitForRole(peers.RoleActive, second)
	heal := s.Isolate(former, lagging)
	s.WaitForBlocks(3, second)
	second.Kill()
	former.Start()
	s.requireNoSignatureFor(20*Slot, former)
	heal()
	s.CheckConvergence()
}

// registerSecondHost gives node a second address, and returns a host that has not started.
func (s *Script) registerSecondHost(node types.NodeID) *Host {
	s.t.Helper()
	addresses := []string{fmt.Sprintf("a%d.example:7601", node), fmt.Sprintf("b%d.example:7601", node)}
	s.SubmitOperation(int(node), &types.Operation{Kind: types.OperationUpdateAddresses, Node: node, Addresses: addresses})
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

func TestRestartedPrimaryClaimsNoCurrentState(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{25, 15, 30, 30}})
	primary, lagging, restored := s.Hosts[0], s.Hosts[1], s.Hosts[2]
	standby := s.registerPairs(0)[0]
	restore := planRestore(restored)
	primary.Kill()
	s.WaitForRole(peers.RoleActive, standby)
	heal := s.Isolate(primary, lagging)
	s.WaitForBlocks(3, standby, restored)
	heal()
	heal = s.Isolate(standby, s.Hosts[3])
	restore()
	primary.Start()
	s.requireNoSignatureFor(20*Slot, primary, restored)
	heal()
	s.CheckConvergence()
}

// Each side has a quorum of instances, and over a third of the stake is active there.
func TestOnlyTheLargerSideOfAPartitionTakesOver(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{30, 30, 25, 15}})
	standbys := s.registerPairs(0, 1)
	s.DropKinds() // The deadlines do not apply to the smaller side.
	heal := s.Isolate(s.Hosts[0], standbys[1], s.Hosts[3])
	s.WaitForRole(peers.RoleActive, standbys[0])
	if s.RunFor(20 * Slot); !standbys[1].HasRole(peers.RoleStandby) {
		t.Fatalf("the standby beside 45%% of the stake has role %v", standbys[1].Replica().Peers.Role())
	}
	s.requireWaitingReason(standbys[1], "more than half of the stake")
	heal()
	s.CheckConvergence()
}

// The second hosts are not registered, and so do not connect to each other. Each side has over a third of the stake that is active.
func TestUnregisteredPairsWithAThirdOfTheStakeDoNotFork(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{30, 30, 25, 15}})
	standbys := []*Host{s.AddHost(0), s.AddHost(1)}
	s.DropKinds() // The deadlines do not apply to the smaller side.
	s.Cut(standbys[:1], standbys[1:])
	rebootHosts(standbys)
	s.WaitForRole(peers.RoleStandby, standbys...)
	s.RunFor(Slot)
	s.Isolate(s.Hosts[0], standbys[1], s.Hosts[3])
	s.WaitForRole(peers.RoleActive, standbys[0])
	s.RunFor(20 * Slot)
	s.requireWaitingReason(standbys[1], "more than half of the stake")
}

// After the pair of validator 1 has ended, the current 45% of the stake suffice for the other pair.
func TestEndedPairNoLongerCountsTowardAThird(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{30, 30, 25, 15}})
	standbys := []*Host{s.AddHost(0), s.AddHost(1)}
	rebootHosts(standbys)
	s.WaitForRole(peers.RoleStandby, standbys...)
	s.RunFor(Slot)
	standbys[1].Kill()
	s.WaitForBlocks(70, s.Hosts[:4]...)
	s.Hosts[0].Kill()
	s.Hosts[2].Kill()
	s.WaitWithin(5*Slot, "takeover", func() bool { return standbys[0].HasRole(peers.RoleActive) })
}

// No node has seen both hosts of a key.
func TestSecondHostsThatStartDuringAPartitionDoNotFork(t *testing.T) {
	knownissue.ExpectFailure(t, "Failover pairs with a third of the stake can fork the ledger.", "promise 1, agreement", func(t *testing.T) {
		s := startScript(t, Config{Stakes: []uint64{30, 30, 25, 15}})
		secondHosts := []*Host{s.AddHost(0), s.AddHost(1)}
		s.Isolate(s.Hosts[0], secondHosts[1], s.Hosts[3])
		rebootHosts(secondHosts)
		s.RunFor(20 * Slot)
	})
}

// partitionUnregisteredPairs starts a partition while the unpaired validator 1 is absent, which lasts from startOutage until
// the call of its result. The other replier on its side holds less than a third. It returns the standby of that side.
func partitionUnregisteredPairs(t *testing.T, startOutage func(s *Script, replier *Host) (endOutage func())) (*Script, *Host) {
	s := startScript(t, Config{Stakes: []uint64{30, 20, 25, 25}, SnapshotIntervalBlocks: 1024}) // A sync replays each block.
	standbys := s.startUnregisteredStandbys(2, 3)
	endOutage := startOutage(s, s.Hosts[1])
	s.Isolate(s.Hosts[1], s.Hosts[3], standbys[0])
	undo := s.DropKinds(wire.KindQuery) // Validator 1 replies only after its sync.
	endOutage()
	s.RunFor(4 * Slot)
	undo()
	s.WaitForRole(peers.RoleActive, standbys[1])
	s.RunFor(20 * Slot)
	return s, standbys[0]
}

// startUnregisteredStandbys returns two standbys that do not connect to each other, and suspends the deadlines.
func (s *Script) startUnregisteredStandbys(first, second types.NodeID) []*Host {
	s.t.Helper()
	standbys := []*Host{s.AddHost(first), s.AddHost(second)}
	s.DropKinds()
	s.Cut(standbys[:1], standbys[1:])
	rebootHosts(standbys)
	s.WaitForRole(peers.RoleStandby, standbys...)
	s.RunFor(Slot)
	return standbys
}

func TestReplierRemembersUnregisteredPairsAfterAnOutage(t *testing.T) {
	for name, startOutage := range map[string]func(*Script, *Host) func(){
		"restart": func(_ *Script, replier *Host) func() {
			replier.Kill()
			return replier.Start
		},
		"restart and sync": func(s *Script, replier *Host) func() {
			replier.Kill()
			s.WaitForBlocks(70, s.Hosts[3])
			return replier.Start
		},
		"isolation and sync": func(s *Script, replier *Host) func() {
			heal := s.Isolate(replier)
			s.WaitForBlocks(70, s.Hosts[3])
			return heal
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, standby := partitionUnregisteredPairs(t, startOutage)
			s.requireWaitingReason(standby, "more than half of the stake")
		})
	}
}

// Validator 1 has never seen the standby of the other side.
func TestReplierThatHasMissedAStandbyDoesNotAllowAFork(t *testing.T) {
	knownissue.ExpectFailure(t, "Failover pairs with a third of the stake can fork the ledger.", "promise 1, agreement", func(t *testing.T) {
		s := startScript(t, Config{Stakes: []uint64{30, 20, 25, 25}})
		s.Hosts[1].Kill()
		standbys := s.startUnregisteredStandbys(2, 3)
		s.Isolate(s.Hosts[1], s.Hosts[3], standbys[0])
		s.Hosts[1].Start()
		s.RunFor(20 * Slot)
	})
}

// To its repliers, the first takeover equals a move to a new host. But the primary is only disconnected.
func TestPairStillCountsAfterItsTakeover(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{30, 30, 25, 15}})
	standbys := []*Host{s.AddHost(0), s.AddHost(1)}
	s.DropKinds() // The deadlines do not apply to the smaller side.
	rebootHosts(standbys)
	s.WaitForBlocks(4, s.Hosts...)
	heal := s.Isolate(s.Hosts[0])
	s.WaitForRole(peers.RoleActive, standbys[0])
	s.WaitForBlocks(10, standbys...)
	s.Isolate(standbys[0], standbys[1], s.Hosts[3])
	heal()
	s.RunFor(20 * Slot)
	s.requireWaitingReason(standbys[1], "more than half of the stake")
}

func TestMovedValidatorsRecoverFromARebootBesideHalfOfTheStake(t *testing.T) {
	knownissue.ExpectFailure(t, "Validators that have just changed hosts can wait after a reboot.", "no finality within", func(t *testing.T) {
		s := startScript(t, Config{Stakes: EqualStakes(6)})
		s.Hosts[5].Kill()
		newHosts := []*Host{s.AddHost(0), s.AddHost(1)}
		for index, h := range newHosts {
			h.Start()
			s.WaitForRole(peers.RoleStandby, h)
			s.RunFor(Slot)
			s.Hosts[index].Kill()
			s.WaitForRole(peers.RoleActive, h)
		}
		s.WaitForBlocks(3, newHosts...)
		rebootHosts(newHosts)
		s.requireFinalityWithin(finalityDeadline)
	})
}

// installStandbysForAll gives each validator a standby that is the first process of its home.
func installStandbysForAll(t *testing.T) (s *Script, primaries, standbys []*Host) {
	s = startScript(t, Config{})
	primaries = slices.Clone(s.Hosts)
	for _, primary := range primaries {
		standby := s.AddHost(primary.Node)
		standby.IsDataCopied = true
		standby.Start()
		standbys = append(standbys, standby)
	}
	s.WaitForRole(peers.RoleStandby, standbys...)
	s.WaitForBlocks(3, s.Hosts...)
	return s, primaries, standbys
}

func TestNewStandbysOfAllValidatorsDoNotTakeOverInAPartition(t *testing.T) {
	s, _, standbys := installStandbysForAll(t)
	s.DropKinds() // The deadlines do not apply to the standbys.
	s.Isolate(standbys...)
	s.RunFor(20 * Slot)
	s.requireWaitingReason(standbys[0], "every validator was restored")
}

// The standbys receive the same messages as in TestNewStandbysOfAllValidatorsDoNotTakeOverInAPartition.
func TestNewStandbysTakeOverFromAllPrimaries(t *testing.T) {
	knownissue.ExpectFailure(t, newHomesIssue, "no finality within", func(t *testing.T) {
		s, primaries, _ := installStandbysForAll(t)
		for _, h := range primaries {
			h.Kill()
		}
		s.RunFor(Slot)
		s.requireFinalityWithin(finalityDeadline)
	})
}

// partitionRepeatedly lets both standbys take over and finalize blockCount blocks. It then connects the two
// former primaries to validator 3, the second one after delay. Those three are a quorum.
func (s *Script) partitionRepeatedly(standbys []*Host, blockCount uint64, delay time.Duration) {
	s.t.Helper()
	witness := s.Hosts[3]
	s.DropKinds() // The deadlines do not apply to the former primaries.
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

// Validator 3 has forgotten the standbys by the second partition.
func TestFormerPrimariesOfUnregisteredPairsDoNotForkInASecondPartition(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{20, 20, 28, 32}})
	standbys := []*Host{s.AddHost(0), s.AddHost(1)}
	rebootHosts(standbys)
	s.WaitForRole(peers.RoleStandby, standbys...)
	s.RunFor(Slot)
	s.partitionRepeatedly(standbys, 70, 0)
}

// The primaries reach validator 3 in each view that the standbys skip, and so miss none.
func TestPartitionsThatChangeDuringATakeoverDoNotFork(t *testing.T) {
	knownissue.ExpectFailure(t, pairsIssue, "promise 1, agreement", func(t *testing.T) {
		s := startScript(t, Config{Stakes: []uint64{20, 20, 28, 32}})
		standbys, primaries, witness := s.registerPairs(0, 1), s.Hosts[:2], s.Hosts[3]
		s.RunFor(Slot / 4)
		s.DropKinds() // The deadlines do not apply.
		view, undoProposals := witness.View(), s.DropLeaderMessages()
		s.Cut(primaries, s.ListOthers(primaries[0], primaries[1], witness))
		heal, undo := s.Cut(primaries, []*Host{witness}), s.dropTimeoutsFrom(view)
		s.WaitForRole(peers.RoleRecovering, standbys...)
		undo()
		undo = s.dropTimeoutsFrom(view + 1)
		s.WaitForView(view+1, witness)
		heal()
		s.WaitForView(view+1, primaries...)
		heal = s.Cut(primaries, []*Host{witness})
		undo()
		undo = s.dropTimeoutsFrom(view + 2)
		s.WaitForRole(peers.RoleActive, standbys...)
		s.Isolate(primaries[0], primaries[1], witness)
		heal()
		undo()
		undoProposals()
		s.RunFor(20 * Slot)
	})
}

// pairQuorum gives standbys to validators 0 and 1, which are a quorum.
func pairQuorum(t *testing.T, seed uint64) (s *Script, standbys []*Host) {
	s = NewScript(t, Config{Seed: seed, Stakes: []uint64{40, 30, 30}})
	return s, s.registerPairs(0, 1)
}

// All validators reply to the standbys, while the primaries finalize alone.
func TestStandbysOfAQuorumTakeOverOnlyAfterAConfirmation(t *testing.T) {
	t.Parallel()
	s, standbys := pairQuorum(t, 0)
	s.DropKinds() // The deadlines do not apply to the standbys.
	s.Isolate(s.Hosts[:2]...)
	for range 2 {
		s.RunFor(10 * Slot)
		s.requireWaitingReason(standbys[0], "failover pairs hold two thirds")
		rebootHosts(standbys)
	}

	s, standbys = pairQuorum(t, 0)
	s.DropKinds()
	s.Hosts[0].Kill()
	s.Hosts[1].Kill()
	s.RunFor(4 * Slot)
	standbys[0].Replica().Consensus.ConfirmLatestBlock()
	s.requireFinalityWithin(finalityTarget)
	s.WaitForBlocks(2, standbys...)
	rebootHosts(standbys) // They are the primaries now.
	s.requireFinalityWithin(finalityTarget)
}

// The seeds vary which instances have the lower IDs.
func TestPairsThatAreAQuorumResumeAfterAReboot(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		s, _ := pairQuorum(t, seed)
		for _, hosts := range [][]*Host{s.Hosts, s.Hosts[:2], s.Hosts[:1]} {
			rebootHosts(hosts)
			s.requireFinalityWithin(finalityTarget)
			s.WaitForBlocks(4, s.Hosts...)
		}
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
		s.WaitWithin(5*Slot, "takeover", func() bool { return standby.HasRole(peers.RoleActive) })
		s.requireFinalityWithin(2 * Slot)
	}
}

func TestInstanceWithoutAQuorumDoesNotBlockTheStandby(t *testing.T) {
	requireTakeoverAfter(t, func(s *Script, primary *Host) {
		primary.Kill()
		s.Cut([]*Host{primary}, s.Hosts[2:5])
		primary.Start()
	})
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
