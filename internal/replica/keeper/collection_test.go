package keeper

import (
	"math"
	"testing"

	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// stalledEnv never finishes a job of loop.LaneIDs, as if the first one waited for the disk.
type stalledEnv struct{ loop.Env }

func (e stalledEnv) Run(lane loop.Lane, work, done func()) {
	if lane != loop.LaneIDs {
		e.Env.Run(lane, work, done)
	}
}

func TestArchiveNodesReplaceAStalledSearchOfTheOwnIndex(t *testing.T) {
	const self = 5
	chain := newTestChain(5)
	network := looptest.NewNetwork(1, chain.Genesis, chain.Scheme)
	var nodes []*looptest.Node
	var keepers []*Keeper
	for id := range types.NodeID(self + 1) {
		nodes = append(nodes, network.AddNode(id))
		keepers = append(keepers, startTestKeeper(chain, nodes[id], fixedIDs{usedHeight: math.MaxUint64, coveredHeight: testHeight}))
	}
	for id, node := range nodes[:self] {
		keepers[self].Peers.Add(node.Peer)
		keepers[id].Peers.Add(nodes[self].Peer)
	}
	nodes[self].Context.Env = stalledEnv{nodes[self]}
	var result Result
	keepers[self].Collect(testnet.FormatMemberName(self), []types.IDDigest{{1}}, func(actual Result) { result = actual })
	if network.RunFor(chain.Genesis.SlotDuration()); len(result.Attestations) != 3 {
		t.Errorf("the collection has %d attestations after a slot, expected those of 3 archive nodes", len(result.Attestations))
	}
}
