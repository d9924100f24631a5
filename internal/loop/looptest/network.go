// Package looptest is a deterministic in-memory network of event loops with a
// virtual clock, for tests of components that take a loop.Context. All callbacks
// and lane jobs run on the goroutine that calls RunFor or RunUntil.
package looptest

import (
	"cmp"
	"container/heap"
	"log/slog"
	"math/rand/v2"
	"time"

	"marlowe.example/marrow/internal/crypto/bls"
	"marlowe.example/marrow/internal/loop"
	"marlowe.example/marrow/internal/wire"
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

type event struct {
	deadline time.Duration
	sequence uint64
	node     *Node
	callback func()
}

// eventHeap orders events by deadline, then by insertion.
type eventHeap []*event

func (h eventHeap) Len() int { return len(h) }

func (h eventHeap) Less(left, right int) bool {
	return cmp.Or(cmp.Compare(h[left].deadline, h[right].deadline), cmp.Compare(h[left].sequence, h[right].sequence)) < 0
}

func (h eventHeap) Swap(left, right int) { h[left], h[right] = h[right], h[left] }

func (h *eventHeap) Push(value any) { *h = append(*h, value.(*event)) }

func (h *eventHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	return last
}

// Network is a full mesh of nodes.
type Network struct {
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
	elapsed     time.Duration
	nodes       []*Node
	nodesByPeer map[wire.Peer]*Node
	events      eventHeap
	eventCount  uint64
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
		Scheme: n.scheme, Logger: slog.New(slog.DiscardHandler),
	}
	n.nodes, n.nodesByPeer[node.Peer] = append(n.nodes, node), node
	return node
}

// Elapsed returns the virtual time since NewNetwork.
func (n *Network) Elapsed() time.Duration { return n.elapsed }

// RunFor runs all events of the next duration.
func (n *Network) RunFor(duration time.Duration) {
	n.RunUntil(duration, func() bool { return false })
}

// RunUntil runs events until condition holds or timeout has elapsed, and reports
// whether condition holds.
func (n *Network) RunUntil(timeout time.Duration, condition func() bool) bool {
	deadline := n.elapsed + timeout
	for !condition() {
		if len(n.events) == 0 || n.events[0].deadline > deadline {
			n.elapsed = deadline
			return condition()
		}
		next := heap.Pop(&n.events).(*event)
		n.elapsed = next.deadline
		if !next.node.isStopped {
			next.callback()
		}
	}
	return true
}

func (n *Network) scheduleEvent(node *Node, delay time.Duration, callback func()) {
	n.eventCount++
	heap.Push(&n.events, &event{deadline: n.elapsed + max(delay, 0), sequence: n.eventCount, node: node, callback: callback})
}
