package consensus_test

import (
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/sim"
	"marlowe.example/marrow/types"
)

// These tests are deleted with package recovery.

func startVersion4(t *testing.T, config sim.Config) *sim.Script {
	t.Helper()
	config.GenesisVersion, config.MaxVersion = 4, 4
	return sim.NewScript(t, config)
}

// Three of seven validators reply before they reach the active instance, two answer
// `duplicate` and one is down. Neither group decides until the three are asked again.
func TestInstanceWithEarlyRepliesStillBecomesAStandby(t *testing.T) {
	s := startVersion4(t, sim.Config{Stakes: sim.EqualStakes(7)})
	active, early := s.Hosts[0], slices.Clone(s.Hosts[1:4])
	heal := s.Cut([]*sim.Host{active}, early)
	for _, h := range early {
		h.Kill()
		h.Start()
	}
	s.WaitForRole(peers.RoleActive, early...)
	s.Hosts[6].Kill()
	second := s.AddHost(active.Node)
	second.Start()
	s.RunFor(sim.Slot)
	heal()
	s.WaitWithin(3*sim.Slot, "standby", func() bool { return second.HasRole(peers.RoleStandby) })
}

// Two of four validators have no current state. The first is cut off from the others, which have, and
// completes its query once the second has become active or relays their replies.
func TestQueryIsRepeatedToAReplierThatBecomesActive(t *testing.T) {
	s := startVersion4(t, sim.Config{Stakes: []uint64{25, 41, 17, 17}})
	waiting, replier := s.Hosts[0], s.Hosts[1]
	s.DropKinds() // The deadlines do not apply.
	s.Cut(s.Hosts[:1], s.Hosts[2:])
	heal := s.Cut(s.Hosts[1:2], s.Hosts[2:])
	for _, h := range s.Hosts[:2] {
		h.CutPower()
		h.Start()
	}
	s.RunFor(3 * sim.Slot)
	heal()
	s.WaitForRole(peers.RoleActive, replier)
	s.WaitWithin(6*sim.Slot, "recovery", func() bool { return waiting.HasRole(peers.RoleActive) })
}

// A validator that answers each nonce at once as a new instance is never counted. It
// must not restart the second query forever, before a slower validator can reply.
func TestUncountedReplierCannotStarveTheSecondQuery(t *testing.T) {
	s := startVersion4(t, sim.Config{Byzantine: types.NewBitmap(1)})
	victim, byzantinePeer := s.Hosts[0], s.Hosts[1]
	s.Hosts[2].ExtraDelay = sim.Slot / 40
	s.Drop(func(m *sim.Message) bool {
		var query protocol.Query
		if m.To != byzantinePeer || m.Kind != wire.KindQuery || codec.Decode(m.Payload, &query) != nil {
			return false
		}
		sender := wire.Peer{Node: byzantinePeer.Node, Instance: uint64(query.Nonce)}
		s.Schedule(0, func() {
			if err := victim.Replica().Context.Dispatch(sender, wire.KindQueryReply, codec.Encode(&protocol.QueryReply{Nonce: query.Nonce})); err != nil {
				t.Error(err)
			}
		})
		return true
	})
	victim.Kill()
	victim.Start()
	s.WaitWithin(4*sim.Slot, "recovery", func() bool { return victim.HasRole(peers.RoleActive) })
}

// startIsolatedRecovery restarts the first validator, and returns the nonce
// of its query, which reaches nobody.
func startIsolatedRecovery(t *testing.T, stakes []uint64) (*sim.Script, *sim.Host, protocol.Nonce) {
	t.Helper()
	s := startVersion4(t, sim.Config{Stakes: stakes})
	var query protocol.Query
	s.Drop(func(m *sim.Message) bool { return m.Kind == wire.KindQuery && codec.Decode(m.Payload, &query) == nil })
	s.Hosts[0].CutPower()
	s.Hosts[0].Start()
	s.RunFor(sim.Slot / 2)
	return s, s.Hosts[0], query.Nonce
}

func TestFirstQueryNeedsAQuorumOfFreshReplies(t *testing.T) {
	for name, test := range map[string]struct {
		replierCount, currentCount int
		nonceOffset                protocol.Nonce
		isComplete                 bool
	}{
		"quorum":        {replierCount: 4, currentCount: 3, isComplete: true},
		"no_quorum":     {replierCount: 3, currentCount: 3},
		"another_nonce": {replierCount: 4, currentCount: 4, nonceOffset: 2},
		"few_current":   {replierCount: 4, currentCount: 2},
	} {
		t.Run(name, func(t *testing.T) {
			s, victim, nonce := startIsolatedRecovery(t, sim.EqualStakes(7))
			for index, replier := range s.Hosts[1 : 1+test.replierCount] {
				reply := &protocol.QueryReply{Nonce: nonce + test.nonceOffset, IsCurrent: index < test.currentCount}
				reply.Status.Finality.Justification = *victim.Replica().Chain.Finality()
				s.Deliver(replier, wire.KindQueryReply, reply, victim)
			}
			if isComplete := !victim.HasRole(peers.RoleSyncing); isComplete != test.isComplete {
				t.Errorf("the query is complete: %t, expected %t", isComplete, test.isComplete)
			}
		})
	}
}

func TestDuplicateAnswersCountOnlyForTheCurrentNonce(t *testing.T) {
	s, victim, nonce := startIsolatedRecovery(t, sim.EqualStakes(4))
	for _, answered := range []protocol.Nonce{nonce + 2, nonce} {
		for _, sender := range s.Hosts[1:3] {
			s.Deliver(sender, wire.KindDuplicate, &answered, victim)
		}
		if isStandby := victim.HasRole(peers.RoleStandby); isStandby != (answered == nonce) {
			t.Errorf("after answers for nonce %d of query %d, the validator is a standby: %t", answered, nonce, isStandby)
		}
	}
}

func TestValidatorSignsNothingBeforeItsFirstQueryIsComplete(t *testing.T) {
	s, victim, _ := startIsolatedRecovery(t, sim.EqualStakes(4))
	shareCount, timeoutCount := countMessages(s, victim, wire.KindShares), countMessages(s, victim, wire.KindTimeout)
	s.WaitForBlocks(2, s.Hosts...)
	s.DropLeaderMessages()
	s.WaitForView(victim.View()+2, victim)
	if *shareCount > 0 || *timeoutCount > 0 {
		t.Errorf("the validator sent %d shares and %d timeouts, expected none", *shareCount, *timeoutCount)
	}
}

func TestStandbyInALargeSetQueriesASampleAndTakesOver(t *testing.T) {
	const validatorCount, slotCount, maxQueriesPerSlot = 32, 4, 8
	for name, stopInstance := range map[string]func(*sim.Host){"kill": (*sim.Host).Kill, "pause": (*sim.Host).Pause} {
		t.Run(name, func(t *testing.T) {
			s := startVersion4(t, sim.Config{Stakes: sim.EqualStakes(validatorCount)})
			standby, queryCount := s.AddHost(0), 0
			standby.Start()
			s.WaitForRole(peers.RoleStandby, standby)
			s.RunFor(sim.Slot / 2)
			stopCounting := s.Drop(func(m *sim.Message) bool {
				if m.Kind == wire.KindQuery {
					queryCount++
				}
				return false
			})
			if s.RunFor(slotCount * sim.Slot); queryCount == 0 || queryCount > slotCount*maxQueriesPerSlot {
				t.Errorf("%d queries were sent in %d slots, expected 1 to %d per slot", queryCount, slotCount, maxQueriesPerSlot)
			}
			stopCounting()
			for _, h := range s.Hosts[:validatorCount/4] {
				stopInstance(h)
			}
			s.WaitWithin(10*time.Second, "takeover", func() bool { return standby.HasRole(peers.RoleActive) })
		})
	}
}
