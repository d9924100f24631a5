// Package looptest is a deterministic in-memory network of event loops with a
// virtual clock, for tests of components that take a loop.Context. All callbacks
// and lane jobs run on the goroutine that calls RunFor or RunUntil.
package looptest

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Message is one message in transit.
type Message struct {
	From, To wire.Peer
	Kind     wire.Kind
	// Payload is shared with the sender: replace it instead of modifying it.
	Payload []byte
	Delay   time.Duration
}

// Network is a full mesh of nodes.
type Network struct {
	Scheduler
	// Latency is the one-way delay of a message.
	Latency time.Duration
	// JobDuration is the time that one job occupies its lane.
	JobDuration time.Duration
	// Filter, unless nil, is called for each sent message and may modify it. The
	// message is dropped if Filter returns false.
	Filter func(*Message) bool

	genesis     *types.Genesis
	scheme      bls.Scheme
	random      *rand.Rand
	nodes       []*Node
	nodesByPeer map[wire.Peer]*Node
}

// NewNetwork returns an empty network whose clock starts at the genesis time.
func NewNetwork(seed uint64, genesis *types.Genesis, scheme bls.Scheme) *Network {
	return &Network{
		Latency: time.Millisecond, JobDuration: 100 * time.Microsecond,
		genesis: genesis, scheme: scheme, random: rand.New(rand.NewPCG(seed, 0)), nodesByPeer: map[wire.Peer]*Node{},
	}
}

// AddNode starts a process of node id that is connected to all other nodes.
func (n *Network) AddNode(id types.NodeID) *Node {
	node := &Node{Peer: wire.Peer{Node: id, Instance: n.random.Uint64()}, network: n}
	node.Context = &loop.Context{
		Env: node, Genesis: n.genesis, GenesisHash: n.genesis.Hash(), Slot: n.genesis.SlotDuration(),
		DrawSeed: n.genesis.ComputeDrawSeed(),
		Scheme:   n.scheme, Logger: slog.New(slog.DiscardHandler),
	}
	n.nodes, n.nodesByPeer[node.Peer] = append(n.nodes, node), node
	return node
}
