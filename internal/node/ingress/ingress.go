// Package ingress admits clients' transactions exactly once, tracks each
// accepted ID until it has a final status, and proves outcomes.
//
// History decides whether an ID has an outcome. The pending table only adds what
// history cannot know: that an ID is in flight, or expired while it was.
package ingress

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/mempool"
	"marlowe.example/marrow/internal/storage/history"
	"marlowe.example/marrow/types"
)

const (
	// maxQueuedBlocks bounds the blocks that wait for Run. The table treats a
	// dropped block like one that a snapshot sync skipped.
	maxQueuedBlocks         = 8
	maxCachedFinalityProofs = 32
)

// Node is what ingress needs from the replica's loop. Its methods are called concurrently.
type Node interface {
	// AddTransactions calls mempool.Pool.AddPrepared on the loop. It fails only if that call did not happen.
	AddTransactions(ctx context.Context, transactions []*mempool.Transaction, checkedHeight uint64) ([]error, error)
	// CallPeers sends all requests at once, and returns the reply of each node's ServeLookup, or nil if
	// there is none in time. It may return once it has as many replies as requests that are not spare.
	CallPeers(ctx context.Context, requests []PeerRequest) ([][]byte, error)
}

// Quota is the part of mempool.Quota that ingress reads.
type Quota interface {
	GetRemainingBytes() int
	HasCapacity(member []byte) bool
	RecordRefusal()
	AdmitRetry(member string, sizeBytes int) bool
	IsNetworkOverloaded() bool
}

// KeeperlessMembers is implemented by mempool.KeeperlessMembers.
type KeeperlessMembers interface {
	IsFull() bool
	IsRefused(member string) bool
}

// History is the part of history.Index that ingress reads.
type History interface {
	Coverage() history.Coverage
	PeekCoverage() history.Coverage
	WaitForHeight(ctx context.Context, height uint64) error
	ReadIDPage(request history.IDPageRequest) ([]byte, error)
	ImportIDPage(fetchPage func(history.IDPageRequest) ([]byte, error)) (hasProgress bool, err error)
	FindOutcomes(ctx context.Context, ids []types.IDDigest) ([]history.Position, history.Coverage, error)
	FindMemberOutcomes(
		ctx context.Context, member string, ids []types.IDDigest,
	) ([]history.Position, history.Coverage, error)
	MatchArchivedIDs(ids []types.IDDigest) (indexes []int)
	FindOutcomesWithArchive(ctx context.Context, ids []types.IDDigest) ([]history.Position, history.Coverage, error)
	ReadOutcomes(ctx context.Context, positions []history.Position) ([]history.Outcome, error)
	ReadReceipts(ctx context.Context, positions []history.Position) ([]*types.Receipt, error)
}

// Store is the part of prover.Prover that ingress reads.
type Store interface {
	ReadHeader(height uint64) (*types.Header, error)
	Tip() types.Justification
	ReadSet(era uint64) (*types.ValidatorSet, error)
	ReadHistoryPath(height, laterHeight uint64) (types.HistoryPath, error)
}

// Config holds the dependencies of an Ingress. All but the last three are required.
type Config struct {
	Genesis *types.Genesis
	Scheme  bls.Scheme
	Ledger  *ledger.Ledger
	History History
	Store   Store
	Node    Node
	Quota   Quota
	Now     func() time.Time
	// CapacityFactor multiplies the limits on pending transfers. 0 means 1.
	CapacityFactor int
	// After MaxQueueDelay a queued submission is refused, so that its client tries another node. 0 means a second.
	MaxQueueDelay time.Duration
	// GetAdmissionDelay, unless nil, is mempool.AdmissionSchedule.GetDelay.
	GetAdmissionDelay func() time.Duration
	Keeperless        KeeperlessMembers
}

// Ingress is safe for concurrent use.
type Ingress struct {
	config        Config
	genesisHash   types.Hash
	signingPrefix []byte
	queue         *admissionQueue
	pending       *pendingTable
	finalized     chan *ledger.Finalized
	tipReceivedAt atomic.Pointer[time.Time]
	// waitingCount is the number of submissions that wait for finality.
	waitingCount atomic.Int64
	// hasRemoteIDs tells that the last probe of the archive and the peers succeeded.
	hasRemoteIDs atomic.Bool
	// finalityProofs maps heights to JSON.
	finalityProofs *lru.Cache[uint64, []byte]
}

// New returns an Ingress. The caller runs Run, and passes every later block to HandleFinalized.
func New(config Config) *Ingress {
	genesisHash, coverage := config.Genesis.Hash(), config.History.Coverage()
	finalityProofs, _ := lru.New[uint64, []byte](maxCachedFinalityProofs) // Only a size below 1 fails.
	in := &Ingress{
		config: config, genesisHash: genesisHash, signingPrefix: types.BuildSigningPrefix(genesisHash),
		queue:          newAdmissionQueue(cmp.Or(config.MaxQueueDelay, defaultMaxQueueDelay)),
		finalized:      make(chan *ledger.Finalized, maxQueuedBlocks),
		finalityProofs: finalityProofs,
	}
	in.pending = newPendingTable(in.describeBlock(coverage.Height, coverage.Slot), in.GetCapacityFactor())
	in.tipReceivedAt.Store(new(config.Now()))
	return in
}

func (in *Ingress) describeBlock(height, slot uint64) apitypes.AtBlock {
	return apitypes.AtBlock{Height: height, BlockTime: in.config.Genesis.SlotEnd(slot)}
}

// HandleFinalized queues a block that history has published. It never blocks.
func (in *Ingress) HandleFinalized(finalized *ledger.Finalized) {
	in.tipReceivedAt.Store(new(in.config.Now()))
	for {
		select {
		case in.finalized <- finalized:
			return
		default:
		}
		// Only a block wakes the waiting requests, so the latest one is never dropped.
		select {
		case <-in.finalized:
		default:
		}
	}
}

// Run admits submissions and resolves pending IDs until ctx ends.
func (in *Ingress) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	defer in.queue.close()
	// Half of the cores remain for consensus under any offered load.
	workers.Go(func() { in.runWorkers(ctx, max(1, runtime.GOMAXPROCS(0)/2)) })
	var probes errgroup.Group
	probes.SetLimit(1)
	for {
		select {
		case finalized := <-in.finalized:
			in.ApplyBlock(finalized)
			if in.hasLocalIDs() {
				in.hasRemoteIDs.Store(false)
				probes.TryGo(func() error { return in.CopyMissingIDs(ctx) })
			} else {
				probes.TryGo(func() error { return errors.Join(in.probeRemoteIDs(ctx), in.CopyMissingIDs(ctx)) })
			}
		case <-ctx.Done():
			_ = probes.Wait() // CheckHistoryReadiness reports the result of a probe.
			return
		}
	}
}

// ApplyBlock is the synchronous form of HandleFinalized, for a caller that does not run Run.
func (in *Ingress) ApplyBlock(finalized *ledger.Finalized) {
	header := &finalized.Block.Header
	if finalized.Result.Registry.NextVersion().Rules() != header.Rules() {
		in.pending.recordUpgrade(header.Height)
	}
	wakeCohorts(in.pending.applyBlock(finalized, in.describeBlock(header.Height, header.Slot)))
}

// CountPending returns the number of accepted IDs without a final status.
func (in *Ingress) CountPending() int { return int(in.pending.count.Load()) }
