package node

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/replica/loop"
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
	serveLookups(service, func(types.NodeID) int { return 0 }, func(request []byte) []byte {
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

func TestSlowLookupDelaysOnlyItsShard(t *testing.T) {
	keys := testnet.New(testnet.Config{})
	server := looptest.NewNetwork(1, keys.Genesis, keys.Scheme).AddNode(0)
	env := &laneRecorder{Env: server.Context.Env}
	server.Context.Env = env
	service, _ := resolvertest.New(server)
	serveLookups(service, func(node types.NodeID) int { return int(node) % 2 }, func([]byte) []byte { return nil })
	for sender := range types.NodeID(4) {
		const requestIDBytes = 8
		testnet.Must(0, server.Context.Dispatch(wire.Peer{Node: 1 + sender}, wire.KindLookupRequest, make([]byte, requestIDBytes)))
	}
	if expected := []loop.Lane{loop.LaneLookup + 1, loop.LaneLookup}; !slices.Equal(env.lanes, expected) {
		t.Errorf("lookups run on the lanes %v, expected %v", env.lanes, expected)
	}
}

// laneRecorder never finishes a job.
type laneRecorder struct {
	loop.Env
	lanes []loop.Lane
}

func (r *laneRecorder) Run(lane loop.Lane, _, _ func()) { r.lanes = append(r.lanes, lane) }
