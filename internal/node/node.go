// Package node drives a replica with real sockets, disks, timers and
// goroutines, and serves its HTTP API.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/node/api"
	"marlowe.example/marrow/internal/node/digeststore"
	"marlowe.example/marrow/internal/node/explorer"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/node/ingress"
	"marlowe.example/marrow/internal/node/p2p"
	"marlowe.example/marrow/internal/replica"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/archivenet"
	"marlowe.example/marrow/internal/storage/checkpointfile"
	"marlowe.example/marrow/internal/storage/history"
)

// Options replace parts of a node's environment in tests and in marrow-lab. The
// zero value is the production configuration.
type Options struct {
	Now     func() time.Time
	FS      vfs.FS
	WrapEnv func(loop.Env) loop.Env
	// WrapDigestStore, unless nil, replaces the persistent store.
	WrapDigestStore func(signer.DigestStore) signer.DigestStore
	// Checkpoint replaces the trusted checkpoint of a read-only home.
	Checkpoint checkpointfile.File
	// OnOpen is called with the replica before it starts.
	OnOpen func(*replica.Replica)
	// BlockGroupSize is replica.Config.BlockGroupSize.
	BlockGroupSize uint64
	Logger         *slog.Logger
}

type node struct {
	home      *home.Home
	options   Options
	loop      *eventLoop
	replica   *replica.Replica
	report    atomic.Pointer[report]
	diskUsage atomic.Pointer[vfs.DiskUsage]
	link      atomic.Pointer[apitypes.LinkStatus]
	suspicion forkSuspicion
	// persistentStore is nil if the home selects tmpfs.
	persistentStore *digeststore.Store
	// tmpfsErr points to the result of getTmpfsError.
	tmpfsErr atomic.Pointer[error]

	// The remaining fields belong to the loop.
	exchange          *blockExchange
	directoryRevision *uint64
	isDisconnecting   map[wire.Peer]bool
	throttleWarning   rate.Sometimes
	missedVoteCount   uint64
}

// Run runs the node of h until ctx ends or the node fails.
func Run(ctx context.Context, h *home.Home, options Options) (err error) {
	if options.Now == nil {
		options.Now = time.Now
	}
	if options.FS == nil {
		options.FS = vfs.Default
	}
	if options.Checkpoint.FS == nil {
		options.Checkpoint = h.LocateCheckpoint(options.FS)
	}
	if options.Logger == nil {
		var stopLogging func()
		options.Logger, stopLogging = startLogging(&h.Config)
		defer stopLogging()
	}
	lock, err := LockHome(h)
	if err != nil {
		return err
	}
	defer lock.Close()

	n := &node{home: h, options: options, loop: newEventLoop(ctx, options.Now), isDisconnecting: map[wire.Peer]bool{}}
	defer n.loop.cancel(nil)
	n.throttleWarning.Interval = time.Minute
	instanceID := n.loop.random.Uint64()
	defer n.closePersistentStore()
	if err := n.openReplica(instanceID); errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return fmt.Errorf("open %s: %w", h.DataDirectory(), err)
	}
	// After a storage failure, Close only repeats it.
	defer func() { err = cmp.Or(err, n.replica.Close()) }()
	inheritedIDs, err := n.home.OpenInheritedIDs()
	if err != nil {
		return err
	}
	defer inheritedIDs.Close()
	index, err := n.openHistory(inheritedIDs)
	if err != nil {
		return fmt.Errorf("open the history index: %w", err)
	}
	defer func() { err = errors.Join(err, index.Close()) }()
	if err := n.openMesh(instanceID); err != nil {
		return err
	}
	defer n.loop.Close()
	if err := n.serve(index); ctx.Err() == nil {
		return err
	}
	return nil
}

func (n *node) openReplica(instanceID uint64) (err error) {
	// The restore of a large state would otherwise let the heap grow to twice that state.
	followCollections()
	digest := n.openDigest()
	digestStores, err := n.openDigestStores()
	if err != nil {
		return err
	}
	finishStart, err := n.waitForStore(&digestStores)
	if err != nil {
		return err
	}
	defer finishStart()
	config := replica.Config{
		DigestStores: digestStores,
		Genesis:      n.home.Genesis, Scheme: bls.NewScheme(), TransportKey: n.home.TransportKey, InstanceID: instanceID,
		FS: n.options.FS, Directory: n.home.DataDirectory(), Digest: digest, Logger: n.options.Logger,
		Checkpoint: n.options.Checkpoint, GenesisFiles: os.DirFS(n.home.Directory), HaltMarkerPaths: listHaltMarkerPaths(n.home),
		BlockGroupSize: n.options.BlockGroupSize, OnTurn: n.handleTurn, OnRole: n.publishReport, Yield: n.paceSnapshot,
		CountThreadsPerCore: process.CountThreadsPerCore, OnDemand: n.updateDialPlan,
	}
	if n.home.ValidatorKey != nil {
		config.ValidatorKey = n.home.ValidatorKey
	}
	var env loop.Env = n.loop
	if n.options.WrapEnv != nil {
		env = n.options.WrapEnv(env)
	}
	if n.replica, err = replica.Open(env, config); err != nil {
		return err
	}
	n.replica.Context.ReadSuspendedDuration = process.ReadSuspendedDuration
	n.suspicion.loadHeight(n.options.FS, n.home.DataDirectory())
	n.replica.Peers.Halts.SetForkSuspected(n.GetSuspectedHeight() != 0)
	n.replica.Chain.Subscribe(func(finalized *ledger.Finalized) { n.updateSuspicion(finalized.Block.Header.Height) })
	n.replica.Chain.Subscribe(n.countMissedVote)
	n.replica.Chain.Subscribe(n.markAbsentVoters)
	n.replica.Chain.Subscribe(newProposalLogger(n.options.Logger, n.findOwnMember).handleFinalized)
	n.replica.Chain.Subscribe(func(*ledger.Finalized) { adjustGCPercent() })
	if n.options.OnOpen != nil {
		n.options.OnOpen(n.replica)
	}
	return nil
}

func (n *node) openMesh(instanceID uint64) error {
	listener, err := p2p.Listen(n.home.Config.PeerListen)
	if err != nil {
		return fmt.Errorf("peer_listen: %w", err)
	}
	n.loop.Mesh, err = p2p.New(p2p.Config{
		GenesisHash: n.replica.Context.GenesisHash, Key: n.home.TransportKey, Instance: instanceID, Listener: listener,
		DialOverrides: n.home.Config.DialOverrides, Handler: n, UnlistedHandler: n, Logger: n.options.Logger,
	})
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	return nil
}

// serve runs the loop and the API, and returns why they stopped.
func (n *node) serve(index *history.Index) error {
	r := n.replica
	submissions := ingress.New(ingress.Config{
		Genesis: n.home.Genesis, Scheme: r.Context.Scheme, Ledger: r.Ledger, History: index, Node: n,
		Store: r.Prover.WithBlocks(r.Headers.GetNonBlockingView()), Quota: r.Pool.Quota, Keeperless: r.Pool.Keeperless, Now: r.Context.Now,
		CapacityFactor: ingress.ComputeCapacityFactor(), GetAdmissionDelay: r.Pool.Admissions.GetDelay,
	})
	r.Context.IDs = index
	r.Chain.Subscribe(index.Publish)
	r.Chain.Subscribe(submissions.HandleFinalized)
	serveLookups(r.Resolver, r.Keeper.SelectShard, submissions.ServeLookup)
	n.exchange.serveBlocks(index.ReadOwnBlock, archivenet.NewServer(index.AnswerQuery).Serve, r.Keeper.SelectShard)
	r.AttestArchive(index, n.home.Config.FailureDomain)

	token, tokenErr := n.home.ReadAPIToken()
	tlsConfig, tlsErr := n.home.LoadAPITLS(n.options.Logger)
	if err := errors.Join(tokenErr, tlsErr); err != nil {
		return err
	}
	blocks := r.Headers.GetBlockingView()
	server, err := api.New(api.Config{
		Genesis: n.home.Genesis, Node: n, Votes: r.Enforcer.Votes(), Ledger: r.Ledger, History: index,
		Ingress: submissions, Store: blocks, Prover: r.Prover.WithBlocks(blocks),
		Token: token, TLS: tlsConfig, Explorer: explorer.NewHandler(), Yield: n.loop.yield,
		Version: process.ReadVersion(), Logger: n.options.Logger, Now: r.Context.Now,
	})
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", n.home.Config.APIListen)
	if err != nil {
		return fmt.Errorf("api_listen: %w", err)
	}
	n.options.Logger.Info("node started", "api", listener.Addr(), "peer", n.home.Config.PeerListen, "height", r.Chain.Finality().Header.Height)

	r.Start()
	r.Context.RunEvery(r.Context.Slot/2, func() {
		n.updateDialPlan()
		n.updateDirectory() // A sync can change the listed nodes without a view change.
		n.watchConfirmation(confirmationPollCount)
		n.updateSuspicion(r.Chain.Finality().Header.Height + 1)
		n.publishReport()
	})
	r.Context.RunEvery(r.Context.Slot, r.Trust.CheckFile)
	var services sync.WaitGroup
	services.Go(n.monitorDiskUsage)
	services.Go(n.monitorLink)
	services.Go(n.waitForTmpfs)
	services.Go(func() { submissions.Run(n.loop.ctx) })
	services.Go(func() { n.loop.Fail(server.Serve(n.loop.ctx, listener)) })
	n.loop.run()
	services.Wait()
	return context.Cause(n.loop.ctx)
}

// maxRecoveryYieldSlots lets the history index follow a long sync.
const maxRecoveryYieldSlots = 10

// yieldToConsensus also pauses the history index during recovery, when the node
// serves no reads and its CPU is needed for handshakes and queries.
func (n *node) yieldToConsensus() {
	for n.loop.ctx.Err() == nil && n.loop.Elapsed() < maxRecoveryYieldSlots*n.replica.Context.Slot {
		if published := n.report.Load(); published == nil || published.status.State != apitypes.StateRecovering {
			break
		}
		time.Sleep(yieldPollInterval)
	}
	n.loop.yield()
}

func (n *node) handleTurn(turn schedule.Turn) {
	if slot := n.replica.Context.Slot; n.replica.Peers.Role().CanVote() {
		n.loop.setCriticalWindow(turn.SealAt-slot/100, turn.SealAt+slot/4)
	} else {
		n.loop.setCriticalWindow(0, 0)
	}
	n.updateDialPlan()
	n.updateDirectory()
	n.publishReport()
}
