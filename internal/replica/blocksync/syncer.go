// Package blocksync serves finalized history to peers and fetches it from them:
// by replay, by state snapshot, and by backfill. It also schedules the store's
// background work. docs/storage.md describes it.
package blocksync

import (
	"io"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/trust"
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
}

// Ledger is the state that snapshots hold.
type Ledger interface {
	Snapshot() *ledger.Snapshot
	Restore(reader io.Reader, expectedRoot types.Hash) error
}

// Syncer is used on the loop only. Its fields are set before the loop starts.
type Syncer struct {
	// OnConflict is called when a peer claims a history that does not extend ours.
	OnConflict func(wire.Peer)
	// FindCheckpointAhead returns the trusted checkpoint while its era is ahead of the chain's.
	FindCheckpointAhead func() *trust.Checkpoint
	// Yield is called, off the loop, between the writes of a snapshot.
	Yield func()
	// IsSaturated reports whether the node refuses clients for lack of capacity.
	IsSaturated func() bool
	// SnapshotIntervalBlocks is the shortest distance between snapshots. It must be
	// the same on all nodes, so that their snapshots have common heights.
	SnapshotIntervalBlocks uint64

	ctx    *loop.Context
	chain  Chain
	peers  Peers
	store  *blockstore.Store
	ledger Ledger
	prover *prover.Prover

	replay                     *replay
	stateSync                  *stateSync
	backfill                   *backfill
	snapshots                  snapshotSchedule
	maintenance                maintenance
	isHalted, isUpdatingProver bool
}

// New registers the request handlers and starts the background work.
func New(ctx *loop.Context, chain Chain, peers Peers, blocks *blockstore.Store, state Ledger, proofs *prover.Prover) *Syncer {
	s := &Syncer{
		OnConflict: func(wire.Peer) {}, Yield: func() {}, SnapshotIntervalBlocks: defaultSnapshotIntervalBlocks,
		IsSaturated: func() bool { return false }, FindCheckpointAhead: func() *trust.Checkpoint { return nil },
		ctx: ctx, chain: chain, peers: peers, store: blocks, ledger: state, prover: proofs,
	}
	s.replay, s.stateSync, s.backfill = newReplay(s), newStateSync(s), newBackfill(s)
	s.snapshots = snapshotSchedule{Syncer: s, startHeight: blocks.Tip().Header.Height}
	s.maintenance = maintenance{Syncer: s}
	startServer(s)
	ctx.RunEvery(ctx.Slot, s.handleTick)
	ctx.After(0, s.updateProver)
	ctx.After(0, s.pollWhileBehindCheckpoint)
	return s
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
	s.stateSync.observeHeader(&event.Block.Header)
	s.snapshots.observeFinalized(event)
}

// Halt stops fetching blocks above the tip for good. Serving continues.
func (s *Syncer) Halt() { s.isHalted = true }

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
		progress.SnapshotChunkCount, progress.FetchedChunkCount = len(download.offer.manifest.ChunkHashes), download.writtenCount
	}
	return progress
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

func (s *Syncer) handleTick() {
	for _, pool := range []*peerPool{s.replay.pool, s.stateSync.pool, s.backfill.pool} {
		deleteDisconnected(pool.states, s.peers)
	}
	s.replay.handleTick()
	s.stateSync.advanceDownload()
	s.updateProver()
	s.maintenance.startStep(s.backfill.handleTick)
}

// pollWhileBehindCheckpoint replaces the calls of Request, since consensus is suspended.
func (s *Syncer) pollWhileBehindCheckpoint() {
	if s.FindCheckpointAhead() != nil {
		s.replay.startReplay()
		s.ctx.After(s.ctx.Slot/16, s.pollWhileBehindCheckpoint)
	}
}

// getCheckpointHeight returns the height that fetched blocks need a history path to, or 0.
func (s *Syncer) getCheckpointHeight() uint64 {
	if checkpoint := s.FindCheckpointAhead(); checkpoint != nil {
		return checkpoint.Header.Height
	}
	return 0
}

// reportConflict calls OnConflict, unless the sets that would judge the conflict are not trusted.
func (s *Syncer) reportConflict(peer wire.Peer) {
	if s.FindCheckpointAhead() == nil {
		s.OnConflict(peer)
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
