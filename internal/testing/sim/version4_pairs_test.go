package sim

import (
	"testing"

	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
)

// These tests run the failover of protocol version 4, and can be deleted with its recovery.

// requireWaitOnFormerHost lets the second host of validator 0 finalize blocks without validator 1, and then
// restarts the former one.
func (s *Script) requireWaitOnFormerHost(second *Host) {
	s.t.Helper()
	former := s.Hosts[0]
	heal := s.Isolate(former, s.Hosts[1])
	s.WaitForBlocks(3, second)
	second.Kill()
	for range 2 {
		former.Kill()
		former.Start()
		s.requireNoSignatureFor(20*Slot, former)
	}
	heal()
	s.CheckConvergence()
}

func TestFormerHostOfALargeValidatorDoesNotRelyOnItsDigest(t *testing.T) {
	s := startVersion4Script(t, Config{Stakes: []uint64{40, 30, 10, 10, 10}})
	_, second := s.moveToSecondHost()
	s.requireWaitOnFormerHost(second)
}

func TestRestartedPrimaryClaimsNoCurrentState(t *testing.T) {
	s := startVersion4Script(t, Config{Stakes: restartedPrimaryStakes})
	heal := s.restartPrimaryBesideARestoredValidator()
	s.requireNoSignatureFor(20*Slot, s.Hosts[0], s.Hosts[2])
	heal()
	s.CheckConvergence()
}

// The second hosts are not registered, and so do not connect to each other.
// Each side has over a third of the stake that is active.
func TestUnregisteredPairsWithAThirdOfTheStakeDoNotFork(t *testing.T) {
	s := startVersion4Script(t, Config{Stakes: []uint64{30, 30, 25, 15}})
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

func TestFormerHostOfAQuorumDoesNotFinalizeAlone(t *testing.T) {
	s := startVersion4Script(t, Config{Stakes: []uint64{70, 20, 10}})
	former, second := s.Hosts[0], s.AddHost(0)
	former.Kill()
	second.Restore(former.TakeBackup())
	second.Start()
	s.confirmDisks(second)
	s.WaitForBlocks(3, second)
	second.Kill()
	heal := s.Isolate(former)
	former.Start()
	s.requireNoSignatureFor(20*Slot, former)
	heal()
	s.WaitForBlocks(0, former)
}

func TestStandbyOfVersion4TakesOver(t *testing.T) {
	s := startVersion4Script(t, Config{})
	standbys := s.registerPairs(0)
	s.Hosts[0].Kill()
	s.requireActiveWithin(takeoverDeadline, standbys)
}

func TestFormerPrimariesOfVersion4DoNotForkInASecondPartition(t *testing.T) {
	s := startVersion4Script(t, Config{Stakes: []uint64{20, 20, 28, 32}})
	s.DropKinds() // The deadlines do not apply to the former primaries.
	s.partitionRepeatedly(s.registerPairs(0, 1), 3, Slot)
}

func TestResumedPrimaryOfVersion4ThatIsAQuorumBecomesAStandby(t *testing.T) {
	s := startVersion4Script(t, Config{Stakes: []uint64{70, 15, 15}})
	primary, standbys := s.Hosts[0], s.registerPairs(0)
	s.DropKinds() // The deadlines do not apply.
	s.RunFor(Slot / 4)
	primary.Pause()
	s.replacePrimaries(standbys)
	primary.Resume()
	s.WaitForRole(peers.RoleStandby, primary)
}

// The primary stays active behind validator 1, while validators 2 and 3 complete the query of the standby.
func TestRelayedPrimaryDoesNotDisplaceAConnectedInstanceThatVotes(t *testing.T) {
	s := startVersion4Script(t, Config{})
	s.DropKinds() // The deadlines do not apply.
	primary, validator := s.Hosts[0], s.Hosts[2]
	standby := s.registerPairs(0)[0]
	prefersInstance := func(h *Host) bool {
		peer, _ := validator.Replica().Peers.Routes.FindReachable(0)
		return peer == h.Replica().Peers.SelfPeer()
	}
	s.resetLink([]*Host{primary}, []*Host{validator, standby})
	s.RunFor(Slot)
	s.WaitWithin(finalityDeadline, "route to the primary", func() bool { return prefersInstance(primary) })
	s.resetLink([]*Host{primary}, s.Hosts[3:4])
	s.WaitWithin(finalityDeadline, "takeover", func() bool { return standby.Replica().Peers.Role().CanVote() })
	s.RunFor(Slot / 4)
	if s.RunUntil(16*Slot, func() bool { return standby.Replica().Peers.Role().CanVote() && !prefersInstance(standby) }) {
		t.Fatal("validator 2 prefers the relayed primary, expected the connected instance that votes")
	}
	s.requireSteadyFinality()
}

// The process with the replaced key follows the blocks of the second host, so its tip shows no missed view.
func TestFormerHostWithAReplacedTransportKeyDoesNotRelyOnItsDigest(t *testing.T) {
	for name, receivesQueries := range map[string]bool{"stores later proofs": true, "stores only blocks": false} {
		t.Run(name, func(t *testing.T) {
			s := startVersion4Script(t, Config{Stakes: []uint64{40, 30, 30}})
			former := s.Hosts[0]
			s.SubmitOperation(0, s.installNewTransportKey())
			s.WaitForRole(peers.RoleObserver, former)
			s.Drop(func(m *Message) bool { return m.To == former && m.Kind == wire.KindQuery })
			second := s.AddHost(0)
			former.Pause()
			s.restoreAndRecover(second, former.TakeBackup())
			former.Resume()
			s.WaitForBlocks(3, s.Hosts...)
			if receivesQueries {
				s.Deliver(s.Hosts[1], wire.KindQuery, &protocol.Query{Nonce: 1}, former)
			}
			s.requireWaitOnFormerHost(second)
		})
	}
}
