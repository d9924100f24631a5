package looptest

import (
	"math/rand/v2"
	"time"

	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Node is one process. It implements loop.Env and the queries of the peer table.
type Node struct {
	Peer    wire.Peer
	Context *loop.Context
	// Height is what GetHeight returns for this node on other nodes.
	Height uint64
	// IsUnsynced is what IsSyncing returns.
	IsUnsynced bool
	// ClockOffset is added to the wall clock.
	ClockOffset time.Duration
	// Failure is the error that was passed to Fail.
	Failure error
	// DispatchErrors are the errors that handlers returned for received messages.
	DispatchErrors []error
	// Disconnected lists the arguments of Disconnect. The connections stay open.
	Disconnected []wire.Peer
	// ReceivedBytes is what GetReceivedBytes returns for every peer.
	ReceivedBytes uint64

	network       *Network
	isStopped     bool
	laneDeadlines [loop.LaneCount]time.Duration
}

// Stop ends the process: none of its pending events runs.
func (n *Node) Stop() { n.isStopped = true }

// Now implements loop.Env.
func (n *Node) Now() time.Time {
	return n.network.genesis.SlotEnd(0).Add(n.network.elapsed + n.ClockOffset)
}

// Elapsed implements loop.Env.
func (n *Node) Elapsed() time.Duration { return n.network.elapsed }

// Random implements loop.Env.
func (n *Node) Random() *rand.Rand { return n.network.random }

// After implements loop.Env.
func (n *Node) After(delay time.Duration, callback func()) {
	n.network.Schedule(delay, func() {
		if !n.isStopped {
			callback()
		}
	})
}

// Run implements loop.Env.
func (n *Node) Run(lane loop.Lane, work, done func()) {
	n.laneDeadlines[lane] = max(n.laneDeadlines[lane], n.Elapsed()) + n.network.JobDuration
	delay := n.laneDeadlines[lane] - n.Elapsed()
	n.After(delay, work)
	if done != nil {
		n.After(delay, done)
	}
}

// OccupyLane lets no further job start on lane for duration.
func (n *Node) OccupyLane(lane loop.Lane, duration time.Duration) {
	n.laneDeadlines[lane] = max(n.laneDeadlines[lane], n.Elapsed()+duration)
}

// Send implements loop.Env.
func (n *Node) Send(peer wire.Peer, kind wire.Kind, payload []byte) {
	message := &Message{From: n.Peer, To: peer, Kind: kind, Payload: payload, Delay: n.network.Latency}
	if n.isStopped || (n.network.Filter != nil && !n.network.Filter(message)) {
		return
	}
	if receiver := n.network.nodesByPeer[message.To]; receiver != nil {
		receiver.After(message.Delay, func() {
			if err := receiver.Context.Dispatch(message.From, message.Kind, message.Payload); err != nil {
				receiver.DispatchErrors = append(receiver.DispatchErrors, err)
			}
		})
	}
}

// Disconnect implements loop.Env.
func (n *Node) Disconnect(peer wire.Peer) { n.Disconnected = append(n.Disconnected, peer) }

// GetReceivedBytes implements loop.Env.
func (n *Node) GetReceivedBytes(wire.Peer) uint64 { return n.ReceivedBytes }

// Fail implements loop.Env.
func (n *Node) Fail(err error) { n.Failure, n.isStopped = err, true }

// Self returns the node's ID.
func (n *Node) Self() (types.NodeID, bool) { return n.Peer.Node, true }

// ListConnected returns the other running processes, in the order of AddNode.
func (n *Node) ListConnected() []wire.Peer {
	var peers []wire.Peer
	for _, node := range n.network.nodes {
		if node != n && !node.isStopped {
			peers = append(peers, node.Peer)
		}
	}
	return peers
}

// IsConnected reports whether ListConnected has peer.
func (n *Node) IsConnected(peer wire.Peer) bool {
	other := n.network.nodesByPeer[peer]
	return other != nil && other != n && !other.isStopped
}

// SampleLive returns at most count random connected peers.
func (n *Node) SampleLive(count int) []wire.Peer {
	peers := n.ListConnected()
	n.Random().Shuffle(len(peers), func(left, right int) { peers[left], peers[right] = peers[right], peers[left] })
	return peers[:min(count, len(peers))]
}

// SendTo sends payload to each connected process of node id.
func (n *Node) SendTo(id types.NodeID, kind wire.Kind, payload []byte) {
	for _, peer := range n.ListConnected() {
		if peer.Node == id {
			n.Send(peer, kind, payload)
		}
	}
}

// Broadcast sends payload to all connected validators.
func (n *Node) Broadcast(kind wire.Kind, payload []byte) {
	for _, peer := range n.ListConnected() {
		if peer.Node < types.FirstObserverID {
			n.Send(peer, kind, payload)
		}
	}
}

// IsActive is the opposite of IsSyncing.
func (n *Node) IsActive() bool { return !n.IsUnsynced }

// IsSyncing returns the IsUnsynced field.
func (n *Node) IsSyncing() bool { return n.IsUnsynced }

// GetHeight returns the Height field of peer's node.
func (n *Node) GetHeight(peer wire.Peer) uint64 {
	if node := n.network.nodesByPeer[peer]; node != nil {
		return node.Height
	}
	return 0
}

// IsSparse is false, because the network has a full mesh.
func (n *Node) IsSparse() bool { return false }

// RequestAll reports that no dial is in progress.
func (n *Node) RequestAll() (isDialing bool) { return false }

// MeasureLinkQueueing finds none after a round trip, because links have no capacity limit.
func (n *Node) MeasureLinkQueueing(maxQueueing time.Duration, done func(queueing time.Duration)) {
	n.Context.After(2*n.network.Latency+maxQueueing, func() { done(0) })
}
