// Package resolver fetches data from peers, and answers their requests. It owns the part of the
// node's link that requests control: it selects sources, hedges, backs off, blocks the senders of
// invalid data, and paces responses. Its callers only produce and validate values.
package resolver

import (
	"math"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/ratelimit"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/tuning"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Class is the urgency of a fetch.
type Class uint8

// The classes, most urgent first.
const (
	// Blocking data delays a signature. Fetches of other classes never make it wait.
	Blocking Class = iota
	// Live data will be needed soon. It gets at least a fixed share of the window.
	Live
	// Background data gets the rest of the window, and at least a fixed share.
	Background
	classCount
)

// The origins of the fetches that no single node's claim has caused. Their callers bound them.
const (
	// HeightClaimOrigin is for blocks whose existence any peers claim.
	HeightClaimOrigin types.NodeID = math.MaxUint32 - 3
	// BackfillOrigin is for old blocks, behind which newer ones must not queue.
	BackfillOrigin types.NodeID = math.MaxUint32 - 2
	// ClientOrigin is for the requests of the node's clients.
	ClientOrigin types.NodeID = math.MaxUint32 - 1
	// LocalOrigin is for the node's own needs.
	LocalOrigin types.NodeID = math.MaxUint32
)

// Peers is the part of the peer table that the resolver uses.
type Peers interface {
	ListConnected() []wire.Peer
	FindDelivery(peer wire.Peer) *peers.Delivery
	GetHealth(node types.NodeID) peers.Health
	IsSilent(node types.NodeID) bool
	IsQuorumVoting() bool
	IsSameSite(node types.NodeID) bool
	ProbeUnmeasured()
	EstimatePropagation(peer wire.Peer) time.Duration
	MeasureLinkQueueing(maxQueueing time.Duration, done func(queueing time.Duration))
}

// NewPeers returns the components of table that implement Peers.
func NewPeers(table *peers.Table) Peers {
	return struct {
		*peers.Table
		*peers.Deliveries
		*peers.Detector
		*peers.Probes
		*peers.Sites
		*peers.Timing
	}{table, table.Deliveries, table.Detector, table.Probes, table.Sites, table.Timing}
}

// Resolver is used on the loop only.
type Resolver struct {
	ctx    *loop.Context
	peers  Peers
	tuning *tuning.Fetch

	classes    [classCount]classQueue
	window     window
	dispatcher *loop.Trigger
	uplink     uplink
	link       linkActivity
	// throttledTasks are queued again by the next response of a slow source.
	throttledTasks []*Task
}

// New returns an idle resolver. isSaturated reports whether the node refuses clients for lack of
// capacity, in which case it serves peers at its lowest rate.
func New(ctx *loop.Context, table Peers, isSaturated func() bool) *Resolver {
	values := &ctx.Tuning().Fetch
	r := &Resolver{
		ctx: ctx, peers: table, tuning: values, window: window{tuning: values},
		uplink: uplink{
			ctx: ctx, peers: table, tuning: values,
			// Without a quorum, the clients wait for the peers that catch up.
			isSaturated: func() bool { return isSaturated() && table.IsQuorumVoting() },
			nodeBudgets: map[types.NodeID]ratelimit.Budget{},
		},
	}
	r.dispatcher = loop.NewTrigger(ctx, r.dispatchTasks)
	return r
}

// GetWindowBytes returns how many requested bytes the node's link and sources currently sustain.
func (r *Resolver) GetWindowBytes() int { return r.window.getBytes() }

// Envelope is the payload of every response.
type Envelope struct {
	// WaitMicroseconds is the time that the request has spent at the server.
	WaitMicroseconds uint32
	// IsRefused says that the server is busy or lacks the data.
	IsRefused bool
	Body      []byte
}

// Code defines the binary layout.
func (e *Envelope) Code(c *codec.Coder) {
	c.Uint32(&e.WaitMicroseconds)
	c.Bool(&e.IsRefused)
	c.Rest(&e.Body)
}

func (e *Envelope) getServerWait() time.Duration {
	return time.Duration(e.WaitMicroseconds) * time.Microsecond
}

// Encoded is a value that is already encoded, for example by a lane.
type Encoded []byte

// Code defines the binary layout.
func (e *Encoded) Code(c *codec.Coder) { c.Rest((*[]byte)(e)) }
