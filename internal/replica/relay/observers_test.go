package relay_test

import (
	"errors"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// checkAttestationAcrossACut asks the last node, which has no stake unless validatorCount includes it.
func checkAttestationAcrossACut(t *testing.T, validatorCount int) {
	s := newThreeSites()
	set := testnet.New(testnet.Config{Slot: slot, Stakes: slices.Repeat([]uint64{1000}, validatorCount)}).Genesis.ValidatorSet()
	for _, node := range s.nodes {
		node.Table.SetFinalized(0, set)
	}
	requester, keeper := s.nodes[1], s.nodes[len(s.nodes)-1]
	loop.Serve(keeper.Context, wire.KindAttestationRequest, func(_ wire.Peer, request *types.Hash, respond func(codec.Value)) {
		respond(request)
	})
	s.isDropped = cutSites(keeper.Peer.Node % siteCount)
	for range 3 {
		requester.Table.Probes.Probe(keeper.Peer.Node)
		s.RunFor(slot)
	}
	callErr := errors.New("the call has not ended")
	loop.Call(requester.Context, keeper.Peer, wire.KindAttestationRequest, new(types.Hash), slot/2, func(_ *types.Hash, err error) {
		callErr = err
	})
	if s.RunFor(slot); callErr != nil {
		t.Errorf("the keeper has not attested: %v", callErr)
	}
}

func TestValidatorAttestsAcrossACut(t *testing.T) { checkAttestationAcrossACut(t, siteCount*siteSize) }

func TestObserverAttestsAcrossACut(t *testing.T) {
	knownissue.ExpectFailure(t, "Observers use no relays.", "the keeper has not attested", func(t *testing.T) {
		checkAttestationAcrossACut(t, siteCount*siteSize-1)
	})
}
