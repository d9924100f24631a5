// Package replica composes consensus, the ledger, sync and the slasher into one
// deterministic state machine. The node and the simulator drive the same code
// through a loop.Env.
package replica

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/blockbody"
	"marlowe.example/marrow/internal/replica/blockstream/batchpool"
	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/internal/replica/blockstream/pipeline"
	"marlowe.example/marrow/internal/replica/blocksync"
	"marlowe.example/marrow/internal/replica/chain"
	"marlowe.example/marrow/internal/replica/consensus"
	"marlowe.example/marrow/internal/replica/frontier"
	"marlowe.example/marrow/internal/replica/keeper"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/mempool"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/relay"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/internal/replica/slashing/enforcer"
	"marlowe.example/marrow/internal/replica/slashing/forkwatch"
	"marlowe.example/marrow/internal/replica/trust"
	"marlowe.example/marrow/internal/replica/tuning"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/checkpointfile"
	"marlowe.example/marrow/internal/storage/prover"
	"marlowe.example/marrow/internal/storage/prunedheaders"
	"marlowe.example/marrow/types"
)

// The entries of a data directory.
const (
	BlocksDirectory  = "blocks"
	SlasherDirectory = "slasher"
	ForkDirectory    = "fork"
	HistoryTreeFile  = "history-tree"
	WatermarksFile   = "watermarks"
	PartnerFile      = "partner"
)

// Config is everything that distinguishes one process.
type Config struct {
	Genesis      *types.Genesis
	Scheme       bls.Scheme
	TransportKey *ed25519.PrivateKey
	// GenesisFiles is the directory of the genesis file. Only a successor network needs it.
	GenesisFiles fs.FS
	// ValidatorKey is nil for an observer.
	ValidatorKey bls.Signer
	InstanceID   uint64
	FS           vfs.FS
	Directory    string
	Digest       signer.Digest
	Logger       *slog.Logger
	// DigestStores keep the process's incarnation (rule 11).
	DigestStores signer.Stores
	// HaltMarkerPaths are the path prefixes, on Digest.FS, of the markers of a halt on a fork.
	HaltMarkerPaths []string
	// Tuning is nil except in tests, which replace the defaults with it.
	Tuning *tuning.Values
	// MaxVersion is zero except in tests, in which the node signals it instead of the newest version.
	MaxVersion types.ProtocolVersion
	// BlockGroupSize is zero except in tests; see blockstore.OpenWithGroupSize.
	BlockGroupSize uint64
	// Checkpoint is outside Directory. If its FS is nil, the node keeps no checkpoint.
	Checkpoint checkpointfile.File
	// OnTurn and OnRole, unless nil, are called after the view or the role changes.
	OnTurn func(schedule.Turn)
	OnRole func()
	// OnDemand, unless nil, is called soon after the replica has come to need a further connection.
	OnDemand func()
	// Yield, unless nil, is called off the loop between the writes of a snapshot.
	Yield func()
	// CountThreadsPerCore, unless nil, returns the number of the host's runnable threads for each core.
	CountThreadsPerCore func() float64
}

// Replica is used on the loop only, except where a component says otherwise. Its
// driver calls Peers.Add, Peers.Remove and Context.Dispatch.
type Replica struct {
	Context *loop.Context
	Store   *blockstore.Store
	Ledger  *ledger.Ledger
	Trust   *trust.CheckpointStore
	Prover  *prover.Prover
	// Headers is safe on any goroutine. The driver passes it to the history index.
	Headers   *prunedheaders.Pruner
	Peers     *peers.Table
	Resolver  *resolver.Resolver
	Chain     *chain.Chain
	Keeper    *keeper.Keeper
	Pool      *mempool.Pool
	Pipeline  *pipeline.Pipeline
	Batches   *batchpool.Pool
	Syncer    *blocksync.Syncer
	Fetcher   *chain.Fetcher
	Enforcer  *enforcer.Enforcer
	Forks     *forkwatch.Watcher
	Consensus *consensus.Engine

	bodies       *blockbody.Exchange
	config       Config
	frontier     *frontier.Fetcher
	disseminator *mempool.Disseminator
	closers      []func() error
	widening     widening
	// nextActivationHeight and nextSignalHeight pace the node's own operations.
	nextActivationHeight, nextSignalHeight uint64
}

// Open loads the data directory. It blocks, and sends nothing until Start.
func Open(env loop.Env, config Config) (*Replica, error) {
	r := &Replica{config: config}
	r.Context = &loop.Context{
		Env: env, Genesis: config.Genesis, GenesisHash: config.Genesis.Hash(), Slot: config.Genesis.SlotDuration(),
		DrawSeed: config.Genesis.ComputeDrawSeed(),
		Scheme:   config.Scheme, Logger: config.Logger, IgnoresKind: r.ignoresKind,
	}
	if config.Tuning != nil {
		*r.Context.Tuning() = *config.Tuning
	}
	for _, open := range []func() error{r.openChain, r.openTrust, r.openSlashing, r.checkCheckpoint, r.openSync, r.openConsensus} {
		if err := open(); err != nil {
			return nil, errors.Join(err, r.Close())
		}
	}
	return r, nil
}

func (r *Replica) joinPath(name string) string { return r.config.FS.PathJoin(r.config.Directory, name) }

func (r *Replica) openChain() (err error) {
	if r.Store, err = blockstore.OpenWithGroupSize(r.config.FS, r.joinPath(BlocksDirectory), r.config.Genesis, r.config.BlockGroupSize); err != nil {
		return err
	}
	r.closers = append(r.closers, r.Store.Close)
	r.Prover = prover.New(prover.Config{
		Genesis: r.config.Genesis, Scheme: r.config.Scheme, Blocks: r.Store,
		FS: r.config.FS, TreePath: r.joinPath(HistoryTreeFile),
		GetRegistry: func() *ledger.Registry { return r.Ledger.Registry() },
	})
	r.Ledger, err = ledger.OpenDeferred(r.config.Genesis, r.config.Scheme, r.config.GenesisFiles, r.Prover.ReadHistory)
	if err != nil {
		return err
	}
	getSlot := func() uint64 { return r.config.Genesis.LastEndedSlot(r.Context.Now()) }
	fetcher := prunedheaders.NewFetcher(r.Store, r.Prover, getSlot)
	expireVotes := func(height uint64) bool { return r.Enforcer.ExpireVotes(height) }
	r.Headers = prunedheaders.NewPruner(fetcher, r.config.Genesis, r.Ledger.Registry, expireVotes)
	if r.Chain, err = chain.Open(r.Context, r.Store, r.Ledger, r.handleChainChange); err != nil {
		return err
	}
	transportKeys := relay.Keys{Own: r.config.TransportKey, FindPublicKey: r.findTransportKey}
	r.Peers = peers.NewTable(r.Context, r.config.InstanceID)
	relay.AttachRouter(r.Context, r.Peers, transportKeys)
	r.Resolver = resolver.New(r.Context, resolver.NewPeers(r.Peers), func() bool { return r.Pool.Quota.IsSaturated() })
	r.frontier = frontier.Start(frontier.Dependencies{
		Context: r.Context, Resolver: r.Resolver, Chain: r.Chain, Prover: r.Prover, ListPeers: r.Peers.ListConnected,
	})
	repairer := broadcast.NewRepairer(broadcast.New(r.Context, r.Peers, r.config.TransportKey), r.Resolver)
	var batches *batchpool.Pool
	r.bodies = blockbody.New(r.Context, blockbody.Dependencies{
		Resolver: r.Resolver, Peers: blockbody.NewPeers(r.Peers), Chain: r.Chain, Store: r.Store,
		FindHeld: func(hashes []types.Hash) [][]byte { return batches.FindContents(hashes) },
	})
	batches = batchpool.New(r.Context, repairer, r.Chain.Registry(), r.bodies)
	r.Batches, batches.IsBehind = batches, func() bool { return r.Consensus.IsBehind() }
	r.Pipeline = pipeline.New(r.Context, pipeline.Dependencies{
		Peers: r.Peers, Chain: r.Chain, Repairer: repairer, Batches: batches,
		IsSynced: func(height uint64) bool { return r.Syncer.IsFetchingBlock(height) },
		Events: pipeline.Events{
			OnProgress: func(view types.View) { r.Consensus.HandleProgress(view) },
			OnPrologue: func(sender wire.Peer, prologue *chain.Prologue) { r.Consensus.HandlePrologue(sender, prologue) },
			OnFailure:  func(view types.View, err error) { r.Consensus.HandleStreamFailure(view, err) },
		},
	})
	r.disseminator = mempool.NewDisseminator(r.Context, r.Peers, batches)
	r.Keeper = keeper.New(r.Context, keeper.Dependencies{
		Chain: r.Chain, Peers: r.Peers, Resolver: r.Resolver, TransportKey: r.config.TransportKey,
	})
	r.Pool = mempool.NewPool(r.Context, r.Peers, batches, r.Keeper)
	r.Chain.Subscribe(func(finalized *ledger.Finalized) { r.Context.LastBlockBytes = finalized.Block.CountBatchBytes() })
	r.Chain.Subscribe(batches.HandleFinalized)
	r.Chain.Subscribe(r.Pipeline.HandleFinalized)
	r.Chain.Subscribe(r.Pool.HandleFinalized)
	r.Chain.Subscribe(r.activateIfPending)
	r.Chain.Subscribe(r.signalVersion)
	return nil
}

// syncKinds are the messages that a node handles while its checkpoint is ahead (rule 28).
var syncKinds = []wire.Kind{
	wire.KindPresence, wire.KindIncarnation, wire.KindPairNotice,
	wire.KindSyncRequest, wire.KindSyncResponse, wire.KindSnapshotRequest, wire.KindSnapshotResponse,
	wire.KindErasRequest, wire.KindErasResponse, wire.KindStepsRequest, wire.KindStepsResponse,
	wire.KindPieceRequest, wire.KindPieceResponse, wire.KindFrontierRequest, wire.KindFrontierResponse,
}

func (r *Replica) openTrust() (err error) {
	headers := r.Headers.GetNonBlockingView()
	r.Trust, err = trust.Open(r.Context, r.config.Checkpoint, r.Chain, headers, r.config.TransportKey.PublicKey())
	return err
}

func (r *Replica) ignoresKind(kind wire.Kind) bool {
	return r.isBehindCheckpoint() && !slices.Contains(syncKinds, kind) && !slices.Contains(enforcer.Kinds, kind)
}

func (r *Replica) findTransportKey(validator types.NodeID) types.PublicKey {
	return r.Chain.Registry().Validators[validator].TransportKey
}

func (r *Replica) isBehindCheckpoint() bool { return r.Trust.FindCheckpointAhead() != nil }

func (r *Replica) openSlashing() (err error) {
	directory := r.joinPath(SlasherDirectory)
	r.Enforcer, err = enforcer.Open(r.Context, r.config.FS, directory, enforcer.NewPeers(r.Peers), r.Store, r.Chain.Registry())
	if err != nil {
		return err
	}
	r.closers = append(r.closers, r.Enforcer.Close)
	r.Enforcer.EnableExpiry(r.Store)
	r.Chain.Subscribe(r.Enforcer.HandleFinalized)
	r.Forks, err = forkwatch.Open(r.Context, r.config.FS, r.joinPath(ForkDirectory), forkwatch.Dependencies{
		Chain: r.Chain, Peers: r.Peers, Resolver: r.Resolver, Store: r.Prover, OnHalt: r.halt,
		HaltStore: r.config.DigestStores.Persistent, FetchingStore: r.Prover.WithBlocks(r.Headers.GetNonBlockingView()),
		Checkpoint: r.config.Checkpoint, TmpFS: r.config.Digest.FS, TmpPaths: r.config.HaltMarkerPaths, OnEvidence: r.Enforcer.ObserveEvidence,
		IsTmpFSMissing: r.config.DigestStores.IsVolatileMissing,
	})
	return err
}

func (r *Replica) openSync() error {
	r.Syncer = blocksync.New(r.Context, blocksync.Dependencies{
		Chain: r.Chain, Peers: blocksync.NewPeers(r.Peers), Store: r.Store, Ledger: r.Ledger, Prover: r.Prover,
		Resolver: r.Resolver, Bodies: r.bodies, OnConflict: r.Forks.Investigate, FindCheckpointAhead: r.Trust.FindCheckpointAhead,
		Yield: r.config.Yield,
	})
	r.Chain.Subscribe(r.Syncer.HandleFinalized)
	r.Fetcher = chain.NewFetcher(r.Chain, r.bodies, r.Syncer.Request)
	return nil
}

func (r *Replica) openConsensus() error {
	guardedKey, stored, err := signer.Open(signer.Config{
		Stores: r.config.DigestStores, Seed: r.buildSignerSeed(),
		GenesisHash: r.Context.GenesisHash, Key: r.config.ValidatorKey,
		FS: r.config.FS, Path: r.joinPath(WatermarksFile), Digest: r.config.Digest, Headers: r.Store,
	})
	if err != nil {
		return err
	}
	r.closers = append(r.closers, guardedKey.Close)
	if stored.IsDamaged {
		r.config.Logger.Warn("the watermark file is damaged; the node treats it as a restored disk")
	}
	r.Consensus, err = consensus.New(r.Context, consensus.Dependencies{
		Peers: r.Peers, Chain: r.Chain, Signer: guardedKey, Enforcer: r.Enforcer, TransportKey: r.config.TransportKey,
		Pipeline: r.Pipeline, FS: r.config.FS, StandbysPath: r.joinPath("standbys"), PartnerPath: r.joinPath(PartnerFile),
		SyncBlocks: r.Store.Sync, RequestSync: r.Syncer.Request, ObserveFinality: r.Forks.ObserveFinality,
		GetCheckpointHeader: r.Trust.GetHeader, GetSyncedHeader: r.Syncer.GetProvenHeader, DurableHeight: r.Trust.ReadOwnHeight(),
		IsBehindCheckpoint: r.isBehindCheckpoint, OnTurn: r.handleTurn, FetchBlock: r.Fetcher.Fetch, SignOperation: r.signOperation,
		OnRole: func() {
			if r.config.OnRole != nil {
				r.config.OnRole()
			}
		},
	}, stored)
	return err
}

// buildSignerSeed returns a value that differs between processes, without a draw from the loop's random source.
func (r *Replica) buildSignerSeed() [32]byte {
	return sha256.Sum256(fmt.Appendf(nil, "signer seed %d %d", r.config.InstanceID, r.Context.Env.Now().UnixNano()))
}

func (r *Replica) handleChainChange() {
	r.Consensus.HandleChainChange()
	r.Pipeline.ResumeReceptions()
	r.frontier.CheckTip()
}

// Start begins recovery. The driver calls it before any other event.
func (r *Replica) Start() {
	if r.config.OnDemand != nil {
		r.Peers.Demand.OnGrowth = loop.NewTrigger(r.Context, r.config.OnDemand).RunSoon
	}
	r.Context.MonitorLag(r.config.CountThreadsPerCore)
	r.Consensus.Start(r.Forks.IsHalted())
	if r.Forks.IsHalted() {
		r.Syncer.Halt()
		r.Enforcer.Halt()
	}
	r.Syncer.Start()
	r.Syncer.ContinueIncrements(r.Chain.TakeRestoredState())
	r.Context.RunEvery(r.Context.Slot, r.handleTick)
}

// handleTick is all the work that repeats once per slot.
func (r *Replica) handleTick() {
	r.Peers.Dials.ExpireConnections()
	r.Peers.Sites.UpdateLandmark()
	r.Peers.Clock.CheckClockStep()
	r.Consensus.HandleTick()
	r.Syncer.HandleTick()
	r.bodies.ExpireBatches()
	r.Enforcer.HandleTick()
	r.Forks.ContinueHalt()
}

func (r *Replica) halt() {
	r.Consensus.Halt()
	r.Enforcer.Halt()
	r.Syncer.Halt()
}

// Close releases the files. The loop and its lanes must have stopped.
func (r *Replica) Close() error {
	var err error
	for _, closeComponent := range r.closers {
		err = errors.Join(err, closeComponent())
	}
	return err
}

func (r *Replica) handleTurn(turn schedule.Turn) {
	r.stopIfOutdated()
	r.disseminator.HandleTurn(turn)
	r.Pool.HandleTurn(turn)
	r.Enforcer.HandleView(turn.View, turn.Leader, turn.FindLeader(turn.View+1))
	if r.config.OnTurn != nil {
		r.config.OnTurn(turn)
	}
}
