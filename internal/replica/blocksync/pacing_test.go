package blocksync

import (
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestWindowShrinksWithLatencyButOutpacesTheChain(t *testing.T) {
	t.Parallel()
	pool := newCluster(t, 1, getTestChain()).startNodes(1, 0)[0].replay.pool
	slot := pool.ctx.Slot
	for latency, expected := range map[time.Duration]int{slot / 8: maxReplayRanges, slot / 3: 1, slot: 3, 8 * slot: maxReplayRanges} {
		for range maxReplayRanges {
			pool.recordLatency(latency)
		}
		if pool.window != expected {
			t.Errorf("window is %d at a latency of %v, expected %d", pool.window, latency, expected)
		}
	}
}

func TestServerOfALargeNetworkPacesOnlyCatchUp(t *testing.T) {
	t.Parallel()
	const tipHeight = 6
	c := newCluster(t, 1, buildChain(testnet.New(testnet.Config{Stakes: slices.Repeat([]uint64{1}, minSpreadingValidators)}), tipHeight, "main"))
	source := c.startNodes(1, tipHeight)[0]
	s := newServer(source.Syncer)
	for index, step := range []struct {
		delay       time.Duration
		firstHeight uint64
		expected    bool
	}{{0, 1, true}, {0, 1, false}, {0, tipHeight - recentBlockCount, true}, {source.ctx.Slot / 2, 1, true}} {
		c.RunFor(step.delay)
		if isAdmitted := s.admitCatchUp(1, &blocksRequest{heights: blockstore.Range{First: step.firstHeight, Last: tipHeight}}); isAdmitted != step.expected {
			t.Errorf("admission of request %d is %v, expected %v", index, isAdmitted, step.expected)
		}
	}
	for _, client := range c.startNodes(3, 0) {
		c.requireHeight(client, tipHeight, 3)
	}
}

func TestPeerThatUsesEveryPacedResponseDoesNotStopCatchUp(t *testing.T) {
	t.Parallel()
	const tipHeight = 6
	c := newCluster(t, 1, buildChain(testnet.New(testnet.Config{Stakes: slices.Repeat([]uint64{1}, minSpreadingValidators)}), tipHeight, "main"))
	servers, flooder := c.startNodes(3, tipHeight), c.AddNode(9)
	flooder.Context.RunEvery(flooder.Context.Slot/20, func() {
		for _, server := range servers {
			request := &blocksRequest{heights: blockstore.Range{First: 1, Last: 1}}
			loop.Call(flooder.Context, server.Peer, wire.KindSyncRequest, request, time.Second, func(*response[blockRange, *blockRange], error) {})
		}
	})
	c.RunFor(flooder.Context.Slot / 7)
	c.requireHeight(c.startNodes(1, 0)[0], tipHeight, 6)
}
