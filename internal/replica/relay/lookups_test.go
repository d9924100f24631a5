package relay_test

import (
	"errors"
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

func TestLookupCrossesTheThirdSiteOnceEveryRelayKnowsItsResponse(t *testing.T) {
	for _, relaysLookups := range []bool{false, true} {
		s := newThreeSites()
		requester, keeper := s.nodes[0], s.nodes[1]
		loop.Serve(keeper.Context, wire.KindLookupRequest, func(_ wire.Peer, request *types.Hash, respond func(codec.Value)) {
			respond(request)
		})
		for _, node := range s.nodes {
			node.Table.RelaysLookups = relaysLookups
		}
		s.isDropped = cutSites(0)
		s.broadcastFor(1)
		requester.Table.Remove(keeper.Peer)
		keeper.Table.Remove(requester.Peer)
		s.broadcastFor(2)
		isAnswered := false
		for _, source := range requester.Table.ListRequestSources(keeper.Peer.Node, wire.KindLookupRequest) {
			loop.Call(requester.Context, source, wire.KindLookupRequest, new(types.Hash), slot, func(_ *types.Hash, err error) {
				isAnswered = err == nil
			})
		}
		if s.RunFor(slot); isAnswered != relaysLookups {
			t.Errorf("with RelaysLookups %t, the lookup is answered: %t", relaysLookups, isAnswered)
		}
	}
}

// Only the requester probes the connection, so the keeper still counts it as working.
func TestResponseToARelayedLookupAvoidsTheSilentConnection(t *testing.T) {
	s := newThreeSites()
	requester, keeper := s.nodes[0], s.nodes[1]
	loop.Serve(keeper.Context, wire.KindLookupRequest, func(_ wire.Peer, request *types.Hash, respond func(codec.Value)) {
		respond(request)
	})
	for _, node := range s.nodes {
		node.Table.RelaysLookups = true
	}
	s.isDropped = func(m *looptest.Message) bool {
		return (m.From == requester.Peer && m.To == keeper.Peer) || (m.From == keeper.Peer && m.To == requester.Peer)
	}
	for range 3 {
		requester.Table.Probes.Probe(keeper.Peer.Node)
		s.RunFor(slot)
	}
	lookupErr := errors.New("the lookup has not ended")
	loop.Call(requester.Context, keeper.Peer, wire.KindLookupRequest, new(types.Hash), slot/2, func(_ *types.Hash, err error) {
		lookupErr = err
	})
	if s.RunFor(slot); lookupErr != nil {
		t.Error(lookupErr)
	}
}
