package node

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/resolver/resolvertest"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestLookupBacklogOfOnePeerDoesNotDelayAnother(t *testing.T) {
	keys := testnet.New(testnet.Config{})
	network := looptest.NewNetwork(1, keys.Genesis, keys.Scheme)
	server := network.AddNode(0)
	var served []byte
	service, _ := resolvertest.New(server)
	serveLookups(service, func(request []byte) []byte {
		served = append(served, request...)
		return nil
	})
	senders := append(slices.Repeat([]byte{1}, maxLookupsPerPeer), 2)
	for _, sender := range senders {
		const requestIDBytes = 8
		testnet.Must(0, server.Context.Dispatch(wire.Peer{Node: types.NodeID(sender)}, wire.KindLookupRequest, append(make([]byte, requestIDBytes), sender)))
	}
	network.RunFor(10 * server.Context.Slot)
	if index := slices.Index(served, 2); len(served) != len(senders) || index > 2 {
		t.Fatalf("served %d of %d lookups and the second peer's at index %d, expected all and at most index 2", len(served), len(senders), index)
	}
}
