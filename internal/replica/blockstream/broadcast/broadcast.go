// Package broadcast delivers signed items to every validator: the batches of the
// disseminators, and the segments in which a leader orders them. A Broadcaster sends items
// down pseudo-random trees, the receivers check them, and a Repairer fetches missing ones.
package broadcast

import (
	"maps"
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/internal/replica/tuning"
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

// item is a batch or a segment as it is sent.
type item struct {
	kind    wire.Kind
	encoded []byte
}

func (i *item) Code(c *codec.Coder) {
	c.Uint8((*uint8)(&i.kind))
	c.Rest(&i.encoded)
}

// heldItem is an item that peers can request.
type heldItem struct {
	item
	// segment is nil for a batch, and batch for a segment. Its transactions are not compressed.
	segment *segment
	batch   *batchMessage
	// senders have sent a copy.
	senders []types.NodeID
	// isFetched is set from a repair until the tree's copy arrives.
	isFetched bool
}

func addIfAbsent[T comparable](list *[]T, value T) bool {
	if slices.Contains(*list, value) {
		return false
	}
	*list = append(*list, value)
	return true
}

// Broadcaster signs, holds and relays items. Relaying waits for no lane.
type Broadcaster struct {
	ctx          *loop.Context
	tuning       *tuning.Batches
	peers        *peers.Table
	key          *ed25519.PrivateKey
	turn         schedule.Turn
	held         map[Key]*heldItem
	dictionaries dictionaries
	// ownPayloads are those of the segments that this validator has published in the current view.
	ownPayloads [][]byte
	// leaderRelays are from the latest segments of the current and the previous view.
	leaderRelays [2]types.Bitmap
	sites        siteList
	// healthy caches the failure detector's verdicts until healthyExpiresAt.
	healthy          types.Bitmap
	healthyExpiresAt time.Duration
	// signedBytes has, by signer, the large batches of the current and the previous view.
	signedBytes [2]map[types.NodeID]int
}

// New returns a broadcaster that signs with the transport key.
func New(ctx *loop.Context, table *peers.Table, key *ed25519.PrivateKey) *Broadcaster {
	return &Broadcaster{
		ctx: ctx, tuning: &ctx.Tuning().Batches, peers: table, key: key, held: map[Key]*heldItem{},
		signedBytes: [2]map[types.NodeID]int{{}},
	}
}

// HandleTurn drops the segments of views that have passed.
func (b *Broadcaster) HandleTurn(turn schedule.Turn) {
	if turn.View != b.turn.View {
		b.ownPayloads = nil
		b.leaderRelays, b.signedBytes = [2]types.Bitmap{1: b.leaderRelays[0]}, [2]map[types.NodeID]int{{}, b.signedBytes[0]}
	}
	b.turn = turn
	maps.DeleteFunc(b.held, func(_ Key, held *heldItem) bool {
		return held.segment != nil && !turn.IsExpected(held.segment.view, held.segment.signer)
	})
}

// HandleRegistry takes the registry of each finalized tip. Until the first, no batch is compressed.
func (b *Broadcaster) HandleRegistry(registry *ledger.Registry) { b.dictionaries.addRegistry(registry) }

// Forget releases the batch with key.
func (b *Broadcaster) Forget(key Key) { delete(b.held, key) }

// GetLeaderRelays returns the validators that the current leader last stated to be healthy
// and not blocked, or nil.
func (b *Broadcaster) GetLeaderRelays() types.Bitmap { return b.leaderRelays[0] }

func (b *Broadcaster) listHealthy() types.Bitmap {
	if now := b.ctx.Elapsed(); now >= b.healthyExpiresAt {
		b.healthy, b.healthyExpiresAt = nil, now+b.tuning.PublishMargin
		for node := range b.peers.Version4.ListRelays().All() {
			if !b.ctx.IsBlocked(node) {
				b.healthy.Add(node)
			}
		}
	}
	return b.healthy
}

func (b *Broadcaster) listChildren(path *route, key Key, self types.NodeID) []types.NodeID {
	if set := b.turn.Set; !b.peers.Dials.IsSparse() {
		return path.listFullMeshChildren(set, selectVersion4Hubs(set, b.peers.ListByStake()), key, self)
	}
	return path.listChildren(b.peers.Demand.Graph(), b.turn.Set, key, self)
}

func (b *Broadcaster) relayItem(key Key, relayed item, path *route) {
	if self, isRegistered := b.peers.Self(); isRegistered {
		for _, child := range b.listChildren(path, key, self) {
			// What is queued for a silent peer would compete with its catch-up when it returns.
			if !b.peers.Routes.IsSilentOnAllPaths(child) {
				b.peers.SendTo(child, relayed.kind, relayed.encoded)
			}
		}
	}
}
