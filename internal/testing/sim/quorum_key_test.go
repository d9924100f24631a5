package sim

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/types"
)

// startSecondHosts registers a second host for each of nodes, and lets it follow the chain. It suspends the deadlines.
// Unless isLinked is true, the two hosts of a key cannot connect to each other.
func (s *Script) startSecondHosts(isLinked bool, nodes ...types.NodeID) (secondHosts []*Host) {
	s.t.Helper()
	s.DropKinds()
	for _, node := range nodes {
		second := s.registerSecondHost(node)
		if !isLinked {
			s.Cut([]*Host{s.Hosts[node]}, []*Host{second})
		}
		second.Start()
		secondHosts = append(secondHosts, second)
	}
	s.WaitForBlocks(6, s.Hosts...)
	return secondHosts
}

// confirmTakeover confirms the latest block on standby, whose primary has just failed.
func (s *Script) confirmTakeover(standby *Host) {
	s.t.Helper()
	s.WaitWithin(5*Slot, "takeover", func() bool {
		standby.Replica().Consensus.ConfirmLatestBlock()
		return standby.HasRole(peers.RoleActive)
	})
}

// switchOnlyValidator stops the first host of the only validator, and lets the second take over.
func switchOnlyValidator(t *testing.T, seed uint64) (s *Script, first, second *Host) {
	s = NewScript(t, Config{Seed: seed, Stakes: EqualStakes(1)})
	first, second = s.Hosts[0], s.registerSecondHost(0)
	s.DropKinds() // The deadlines do not apply.
	second.IsDataCopied = true
	second.Start()
	s.WaitForBlocks(4, s.Hosts...)
	first.Kill()
	s.confirmTakeover(second)
	s.WaitForBlocks(3, second)
	return s, first, second
}

func TestFormerPrimaryOfTheOnlyValidatorBecomesAStandby(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s, first, second := switchOnlyValidator(t, seed)
		first.Start()
		s.WaitWithin(3*Slot, "standby", func() bool {
			if role := first.Replica().Peers.Role(); role.CanVote() {
				t.Fatalf("seed %d: the first host votes in role %v, expected standby", seed, role)
			}
			return first.HasRole(peers.RoleStandby)
		})
		s.WaitForBlocks(3, first, second)
		s.Isolate(second) // The connection becomes silent.
		second.Kill()
		s.confirmTakeover(first)
		s.WaitForBlocks(3, first)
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

// Both homes were last active, so neither needs a confirmation.
func TestHostsOfTheOnlyValidatorThatStartTogetherSelectOneSigner(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		s, first, second := switchOnlyValidator(t, seed)
		second.Kill()
		second.IsDataCopied = false
		first.Start()
		second.Start()
		s.RunFor(10 * Slot)
		s.CheckConvergence()
	}
}

func TestSecondHostsOfAQuorumThatFollowTheChainWaitInAPartition(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		stakes   []uint64
		pairs    []types.NodeID
		isLinked bool
	}{
		"one linked pair":    {[]uint64{70, 15, 15}, []types.NodeID{0}, true},
		"one unlinked pair":  {[]uint64{70, 15, 15}, []types.NodeID{0}, false},
		"two unlinked pairs": {[]uint64{55, 20, 25}, []types.NodeID{0, 1}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, Config{Stakes: test.stakes})
			secondHosts := s.startSecondHosts(test.isLinked, test.pairs...)
			primaries := slices.Clone(s.Hosts[:len(test.pairs)])
			s.Isolate(primaries...)
			s.RunFor(20 * Slot)
			for _, h := range secondHosts {
				s.requireWaitingReason(h, "failover pairs hold two thirds")
			}
		})
	}
}

// The first host has the same files and messages as after a reboot while its standby is down.
func TestFormerPrimaryThatRestartsInAPartitionDoesNotFork(t *testing.T) {
	knownissue.ExpectFailure(t, "Failover pairs with a third of the stake can fork the ledger.", "promise 1, agreement", func(t *testing.T) {
		s, first, _ := switchOnlyValidator(t, 0)
		s.Isolate(first)
		first.Start()
		s.RunFor(20 * Slot)
	})
}

// The second host never becomes a standby, so no node counts its key as a pair.
func TestUnregisteredUnlinkedHostOfAQuorumKeyDoesNotFork(t *testing.T) {
	knownissue.ExpectFailure(t, "Failover pairs with a third of the stake can fork the ledger.", "promise 1, agreement", func(t *testing.T) {
		s := startScript(t, Config{Stakes: []uint64{70, 15, 15}})
		second := s.AddHost(0)
		s.DropKinds() // The deadlines do not apply.
		s.Cut(s.Hosts[:1], []*Host{second})
		second.Start()
		s.WaitForBlocks(6, s.Hosts...)
		s.Isolate(s.Hosts[0])
		s.RunFor(20 * Slot)
	})
}
