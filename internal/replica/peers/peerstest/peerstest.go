// Package peerstest connects peer tables on a looptest.Network.
package peerstest

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/relay"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// Slot is that of the networks of ConnectNodes.
const Slot = 2 * time.Second

// Node is one instance with its table and its router.
type Node struct {
	*looptest.Node
	Table  *peers.Table
	Router *relay.Router
}

// ConnectNodes returns one recovering instance for each of ids, all connected.
func ConnectNodes(ids ...types.NodeID) (*looptest.Network, []Node) {
	return ConnectInstances(testnet.New(testnet.Config{Slot: Slot}), ids...)
}

// ConnectInstances is ConnectNodes for the validators of keys.
func ConnectInstances(keys *testnet.Network, ids ...types.NodeID) (*looptest.Network, []Node) {
	network := looptest.NewNetwork(0, keys.Genesis, keys.Scheme)
	var nodes []Node
	for _, id := range ids {
		node := network.AddNode(id)
		table := peers.NewTable(node.Context, node.Peer.Instance)
		transportKeys := relay.Keys{Own: keys.TransportKeys[id], FindPublicKey: keys.FindTransportKey}
		router := relay.AttachRouter(node.Context, table, transportKeys)
		table.SetSelf(id)
		table.SetFinalized(0, keys.Genesis.ValidatorSet())
		table.SetRole(peers.RoleRecovering)
		nodes = append(nodes, Node{Node: node, Table: table, Router: router})
	}
	for _, node := range nodes {
		for _, peer := range node.ListConnected() {
			node.Table.Add(peer)
		}
	}
	network.RunFor(Slot / 8)
	return network, nodes
}

// ExpectHealth compares the health of validators 1, 2 and so on with expected.
func ExpectHealth(t *testing.T, table *peers.Table, step string, expected ...peers.Health) {
	t.Helper()
	for index, health := range expected {
		if actual := table.Detector.GetHealth(types.NodeID(index + 1)); actual != health {
			t.Errorf("%s: validator %d is %v, expected %v", step, index+1, actual, health)
		}
	}
}
