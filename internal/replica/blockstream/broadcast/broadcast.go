// Package broadcast delivers signed items to every validator: the batches of the
// disseminators, and the segments in which a leader orders them. Items travel down
// pseudo-random trees, and missing ones are pulled from peers.
package broadcast

import (
	"maps"
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// droppedItemCostBytes is charged, besides its size, for an item that is not needed.
const droppedItemCostBytes = 1 << 10

// Key identifies an item. That of a batch is a truncated digest: a collision could only
// make a view fail, because the header commits to the full digests.
type Key [16]byte

// Code defines the binary layout.
func (k *Key) Code(c *codec.Coder) { c.Fixed(k[:]) }

// heldItem is an item that peers can request.
type heldItem struct {
	kind    wire.Kind
	encoded []byte
	// senders have sent a copy, and recipients have requested one in this view.
	senders, recipients []types.NodeID
}

// recordCopy reports whether this is sender's first copy.
func (i *heldItem) recordCopy(sender types.NodeID) bool { return addIfAbsent(&i.senders, sender) }

func addIfAbsent[T comparable](list *[]T, value T) bool {
	if slices.Contains(*list, value) {
		return false
	}
	*list = append(*list, value)
	return true
}

// Broadcaster sends, relays and repairs items. Relaying waits for no lane.
type Broadcaster struct {
	// Segments and Batches must be set before the first message.
	Segments SegmentHandler
	Batches  BatchHandler

	ctx     *loop.Context
	peers   *peers.Table
	key     *ed25519.PrivateKey
	turn    schedule.Turn
	held    map[Key]*heldItem
	streams map[types.View]*stream
	repair  repairState
	sites   siteList
	// healthy caches the failure detector's verdicts until healthyExpiresAt.
	healthy          types.Bitmap
	healthyExpiresAt time.Duration
}

// New returns a broadcaster that signs with the transport key.
func New(ctx *loop.Context, table *peers.Table, key *ed25519.PrivateKey) *Broadcaster {
	b := &Broadcaster{ctx: ctx, peers: table, key: key, held: map[Key]*heldItem{}, streams: map[types.View]*stream{}, repair: newRepairState()}
	b.repair.timer = loop.NewTrigger(ctx, b.retryRepairs)
	ctx.HandlePayload(wire.KindSegment, b.handleSegment)
	ctx.HandlePayload(wire.KindBatch, b.handleBatch)
	loop.Handle(ctx, wire.KindRepairInquiry, b.handleInquiry)
	loop.Handle(ctx, wire.KindRepairOffer, b.handleOffer)
	loop.Handle(ctx, wire.KindRepairRequest, b.handleRequest)
	loop.Handle(ctx, wire.KindBatchReminder, b.handleReminder)
	return b
}

// HandleTurn drops the streams and repairs of views that have passed.
func (b *Broadcaster) HandleTurn(turn schedule.Turn) {
	b.turn = turn
	maps.DeleteFunc(b.streams, func(view types.View, s *stream) bool {
		if turn.IsNear(view) && turn.FindLeader(view) == s.leader {
			return false
		}
		for index := range s.payloads {
			b.Forget(newSegmentKey(view, index))
		}
		return true
	})
	for _, item := range b.held {
		item.recipients = nil
	}
	b.repair.handleTurn(turn)
}

// Forget releases the item with key.
func (b *Broadcaster) Forget(key Key) { delete(b.held, key) }

func (b *Broadcaster) listHealthy() types.Bitmap {
	if now := b.ctx.Elapsed(); now >= b.healthyExpiresAt {
		b.healthy, b.healthyExpiresAt = nil, now+b.ctx.Slot/100
		for node := range b.peers.ListValidators(peers.Healthy).All() {
			if !b.ctx.IsBlocked(node) {
				b.healthy.Add(node)
			}
		}
	}
	return b.healthy
}

func (b *Broadcaster) relayItem(key Key, path *route) {
	if self, isRegistered := b.peers.Self(); isRegistered {
		item := b.held[key]
		for _, child := range path.listChildren(b.turn.Set, key, self) {
			b.peers.SendTo(child, item.kind, item.encoded)
		}
	}
}
