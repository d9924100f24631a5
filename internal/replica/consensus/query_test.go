package consensus_test

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/sim"
	"marlowe.example/marrow/types"
)

// Three of seven validators reply before they reach the active instance, two answer
// `duplicate` and one is down. Neither group decides until the three are asked again.
func TestInstanceWithEarlyRepliesStillBecomesAStandby(t *testing.T) {
	s := sim.NewScript(t, sim.Config{Stakes: sim.EqualStakes(7)})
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

// Two of four validators hold a quorum but have no current state, so the first can
// complete its query only by learning that the second has become active.
func TestQueryIsRepeatedToAReplierThatBecomesActive(t *testing.T) {
	s := sim.NewScript(t, sim.Config{Stakes: []uint64{30, 50, 10, 10}})
	waiting, replier := s.Hosts[0], s.Hosts[1]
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
	s := sim.NewScript(t, sim.Config{Byzantine: types.NewBitmap(1)})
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
