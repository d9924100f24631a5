// Package blocksync serves finalized history to peers and fetches it from them:
// by replay, by state snapshot, and by backfill. It also schedules the store's
// background work. docs/sync.md describes it.
package blocksync

import (
	"io"
	"slices"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/blockbody"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/trust"
	"marlowe.example/marrow/internal/replica/tuning"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/prover"
	"marlowe.example/marrow/types"
)

// Chain is the finalized tip that sync advances.
type Chain interface {
	Finality() *types.Justification
	Registry() *ledger.Registry
	Import(blocks []*types.Block, certificates []types.Aggregate, done func(error))
	Rebase(restore func() error, finality *types.Justification, done func(error))
}

// Peers lists the connected peers and the heights that they claim.
type Peers interface {
	ListConnected() []wire.Peer
	GetHeight(peer wire.Peer) uint64
	FindDelivery(peer wire.Peer) *peers.Delivery
	IsQuorumVoting() bool
}

// NewPeers returns the components of table that implement Peers.
func NewPeers(table *peers.Table) Peers {
	return struct {
		*peers.Table
		*peers.Claims
		*peers.Deliveries
		*peers.Detector
	}{table, table.Claims, table.Deliveries, table.Detector}
}

// Ledger is the state that snapshots hold.
type Ledger interface {
	Snapshot() *ledger.Snapshot
	SnapshotParent() *ledger.Snapshot
	Restore(reader io.Reader, expectedRoot types.Hash) error
}

// Dependencies are the other components that sync uses.
type Dependencies struct {
	Chain    Chain
	Peers    Peers
	Store    *blockstore.Store
	Ledger   Ledger
	Prover   *prover.Prover
	Resolver *resolver.Resolver
	Bodies   *blockbody.Exchange
	// OnConflict is called when a peer claims a history that does not extend ours.
	OnConflict func(wire.Peer)
	// FindCheckpointAhead returns the trusted checkpoint while its era is ahead of the chain's.
	FindCheckpointAhead func() *trust.Checkpoint
	// Yield, unless nil, is called, off the loop, between the steps of writing a snapshot. See SnapshotStepsPerSlot.
	Yield func()
}

// Syncer is used on the loop only.
type Syncer struct {
	// SnapshotIntervalBlocks is the shortest distance between snapshots. It must be
	// the same on all nodes, so that their snapshots have common heights.
	SnapshotIntervalBlocks uint64
	// IncrementItemCount is the number of items after which the node stores the changes of the state.
	IncrementItemCount uint64
	// isSnapshotAwaited suspends the pacing of writes, while a probe waits for a snapshot.
	isSnapshotAwaited atomic.Bool

	ctx      *loop.Context
	chain    Chain
	peers    Peers
	store    *blockstore.Store
	ledger   Ledger
	prover   *prover.Prover
	resolver *resolver.Resolver
	bodies   *blockbody.Exchange
	tuning   *tuning.Fetch

	onConflict          func(wire.Peer)
	findCheckpointAhead func() *trust.Checkpoint
	yield               func()

	replay                     *replay
	stateSync                  *stateSync
	backfill                   *backfill
	snapshots                  snapshotSchedule
	maintenance                maintenance
	isHalted, isUpdatingProver bool
	provenHeader               *types.Header
	// chunks are the last served ones of snapshots. The cache is safe for concurrent use.
	chunks *lru.Cache[chunkKey, []byte]
}

// New registers the request handlers.
func New(ctx *loop.Context, d Dependencies) *Syncer {
	s := &Syncer{
		SnapshotIntervalBlocks: defaultSnapshotIntervalBlocks, IncrementItemCount: defaultIncrementItemCount,
		ctx: ctx, tuning: &ctx.Tuning().Fetch,
		chain: d.Chain, peers: d.Peers, store: d.Store, ledger: d.Ledger, prover: d.Prover, resolver: d.Resolver,
		bodies: d.Bodies, onConflict: d.OnConflict, findCheckpointAhead: d.FindCheckpointAhead, yield: d.Yield,
	}
	if s.yield == nil {
		s.yield = func() {}
	}
	s.replay, s.stateSync, s.backfill = newReplay(s), newStateSync(s), newBackfill(s)
	s.snapshots = snapshotSchedule{Syncer: s, startHeight: s.store.Tip().Header.Height}
	s.maintenance = maintenance{Syncer: s}
	s.chunks, _ = lru.New[chunkKey, []byte](maxCachedChunks) // Only a size below 1 fails.
	startServer(s)
	return s
}

// Start begins the work that cannot wait for the first HandleTick.
func (s *Syncer) Start() {
	s.updateProver()
	s.pollWhileBehindCheckpoint()
}

// Request reports that peer claims to have finalized height.
func (s *Syncer) Request(peer wire.Peer, height uint64) {
	if height > s.getTipHeight() {
		s.replay.claimedHeights[peer] = max(s.replay.claimedHeights[peer], height)
		s.replay.startReplay()
	}
}

// HandleFinalized takes a snapshot if one is due.
func (s *Syncer) HandleFinalized(event *ledger.Finalized) {
	s.stateSync.observeBlock(event.Block)
	s.snapshots.observeFinalized(event)
}

// Halt stops fetching blocks above the tip for good. Serving continues. The checkpoint
// records the last tip, so that a truncated copy of the journal cannot pass as an earlier backup.
func (s *Syncer) Halt() {
	s.isHalted = true
	s.ctx.RunChecked(loop.LaneSync, s.store.WriteCheckpoint, func(err error) {
		if err != nil {
			s.ctx.Logger.Warn("cannot write the block store's checkpoint after the halt", "error", err)
		}
	})
}

// Progress is the state of sync, for the node's status.
type Progress struct {
	// TargetHeight is the highest height that a responsive peer claims, or the tip.
	TargetHeight uint64
	// SnapshotHeight is zero unless a snapshot is being fetched.
	SnapshotHeight                        uint64
	SnapshotChunkCount, FetchedChunkCount int
	// MissingBlockCount is the number of heights that backfill has yet to check or fetch.
	MissingBlockCount uint64
}

// Progress returns the state of sync.
func (s *Syncer) Progress() Progress {
	progress := Progress{TargetHeight: max(s.getTipHeight(), s.replay.targetHeight), MissingBlockCount: s.countMissingBlocks()}
	if download := s.stateSync.download; download != nil {
		progress.SnapshotHeight = download.offer.getHeight()
		progress.SnapshotChunkCount = countChunks(len(download.offer.partHashes))
		progress.FetchedChunkCount = countChunks(download.writtenCount)
	}
	return progress
}

// IsCatchingUp reports whether the node is downloading the state or the blocks that it needs to vote. Old data would take the link from them.
func (s *Syncer) IsCatchingUp() bool {
	return (s.replay.isDownloading() && !s.replay.isStalled()) || s.stateSync.displacesReplay()
}

// IsFetchingBlock reports whether replay has verified the outline of the final block at height, and will import it.
func (s *Syncer) IsFetchingBlock(height uint64) bool {
	return slices.ContainsFunc(s.replay.ranges, func(planned *replayRange) bool {
		return planned.download != nil && planned.heights.First <= height && height <= planned.getLastHeight()
	})
}

// GetProvenHeader returns the highest block that a verified range or offer has shown to be final, or nil.
func (s *Syncer) GetProvenHeader() *types.Header { return s.provenHeader }

func (s *Syncer) recordProvenHeader(header *types.Header) {
	if s.provenHeader == nil || header.Height > s.provenHeader.Height {
		s.provenHeader = new(*header)
	}
}

func (s *Syncer) countMissingBlocks() (blockCount uint64) {
	heights, _ := s.store.ListMissing()
	for _, missing := range heights {
		blockCount += missing.Last - missing.First + 1
	}
	return blockCount
}

func (s *Syncer) getTipHeight() uint64 { return s.chain.Finality().Header.Height }

func (s *Syncer) getPeerHeight(peer wire.Peer) uint64 {
	return max(s.replay.claimedHeights[peer], s.peers.GetHeight(peer))
}

// listPeersAt returns the peers that claim to have finalized height.
func (s *Syncer) listPeersAt(height uint64) []wire.Peer {
	return slices.DeleteFunc(s.peers.ListConnected(), func(peer wire.Peer) bool {
		return s.getPeerHeight(peer) < height
	})
}

func (s *Syncer) isUsable(peer wire.Peer) bool {
	return s.peers.FindDelivery(peer) != nil && !s.ctx.IsBlocked(peer.Node)
}

// isReliable reports whether peer has failed no request since its last valid response.
func (s *Syncer) isReliable(peer wire.Peer) bool {
	return s.isUsable(peer) && s.peers.FindDelivery(peer).FailureCount == 0
}

// HandleTick must be called once per slot.
func (s *Syncer) HandleTick() {
	s.chunks.RemoveOldest()
	s.replay.handleTick()
	s.stateSync.advanceDownload()
	s.updateProver()
	s.maintenance.startStep(s.backfill.handleTick)
}

// pollWhileBehindCheckpoint replaces the calls of Request, since consensus is suspended.
func (s *Syncer) pollWhileBehindCheckpoint() {
	if s.findCheckpointAhead() != nil {
		s.replay.startReplay()
		s.ctx.After(s.ctx.Slot/16, s.pollWhileBehindCheckpoint)
	}
}

// getCheckpointHeight returns the height that fetched blocks need a history path to, or 0.
func (s *Syncer) getCheckpointHeight() uint64 {
	if checkpoint := s.findCheckpointAhead(); checkpoint != nil {
		return checkpoint.Header.Height
	}
	return 0
}

// reportConflict calls OnConflict, unless the sets that would judge the conflict are not trusted.
func (s *Syncer) reportConflict(peer wire.Peer) {
	if s.findCheckpointAhead() == nil {
		s.onConflict(peer)
	}
}

func (s *Syncer) updateProver() {
	if s.isUpdatingProver || !s.prover.IsUpdateDue() {
		return
	}
	s.isUpdatingProver = true
	s.ctx.RunChecked(loop.LaneSync, s.prover.UpdateCaches, func(err error) {
		s.isUpdatingProver = false
		s.handleStoreError(err)
	})
}
