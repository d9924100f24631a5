// Package enforcer runs the slasher on the replica's loop: it feeds it every
// vote (rule 15), carries stray votes and evidence to leaders (rules 17 and 20),
// and withholds approval from blocks that omit evidence (rule 21).
package enforcer

import (
	"errors"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/types"
)

const (
	// maxBlocksPerJob bounds how long indexing stored blocks delays a new vote.
	maxBlocksPerJob = 256
	// maxForwardsPerSlot coalesces a burst of offenses into few messages.
	maxForwardsPerSlot = 16
)

// Kinds are the messages that the enforcer handles. Votes and evidence verify under any registry that
// lists their signers, so a node handles them also while it is behind its checkpoint.
var Kinds = []wire.Kind{wire.KindEvidence, wire.KindStrayVotes, wire.KindVoteCheckRequest, wire.KindVoteCheckResponse}

// Peers is the part of the peer table that the enforcer uses.
type Peers interface {
	Self() (types.NodeID, bool)
	IsSyncing() bool
	IsActive() bool
	ListConnected() []wire.Peer
	GetHeight(peer wire.Peer) uint64
	SampleLive(count int) []wire.Peer
	SendTo(node types.NodeID, kind wire.Kind, payload []byte)
	Broadcast(kind wire.Kind, payload []byte)
	// RequestAll has the node dial all others, and reports whether any dial may still be in progress.
	RequestAll() (isDialing bool)
	IsSparse() bool
	MeasureLinkQueueing(maxQueueing time.Duration, done func(queueing time.Duration))
}

// NewPeers returns the components of table that implement Peers.
func NewPeers(table *peers.Table) Peers {
	return peerTable{table, table.Claims, table.Detector, table.Dials, table.Timing}
}

type peerTable struct {
	*peers.Table
	*peers.Claims
	*peers.Detector
	*peers.Dials
	*peers.Timing
}

func (t peerTable) IsActive() bool { return t.Role() == peers.RoleActive }

// Enforcer is used on the loop only, except for Votes.
type Enforcer struct {
	ctx   *loop.Context
	peers Peers
	store voteindex.VoteSource
	// slasher belongs to LaneSlasher, and pending is its latest durable result.
	slasher  *voteindex.Slasher
	pending  *voteindex.Pending
	checkLog *checkLog
	// registry is that of the finalized tip.
	registry *ledger.Registry
	// tipReceivedAt is the elapsed time at which the tip was finalized, or 0 for that of the start.
	tipReceivedAt time.Duration

	known          knownVotes
	deferredCounts map[types.NodeID]int
	// unregisteredVotes are each peer's latest votes with a signer that registry does not list.
	unregisteredVotes    map[types.NodeID][]types.Aggregate
	isIndexing, isHalted bool

	view            types.View
	leaders         []types.NodeID
	forwardTimer    *loop.Trigger
	voteChecks      voteChecks
	voteCheckServer voteCheckServer
	copies          evidenceCopies
	heldCopies      heldCopies
	expiry          voteExpiry
	approvals       payoutApprovals
	inboxes
	evidenceRelay
	strayRelay
	replicator
}

// Open opens the slasher in directory and registers the enforcer's handlers.
// store supplies the votes of the blocks that HandleFinalized did not deliver.
func Open(ctx *loop.Context, fs vfs.FS, directory string, peers Peers, store voteindex.VoteSource, registry *ledger.Registry) (*Enforcer, error) {
	opened, err := voteindex.Open(fs, directory, ctx.Scheme, ctx.Logger, newDepositPredicate(registry))
	if err != nil {
		return nil, err
	}
	pending, err := opened.CommitPending()
	if err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	checks, err := openCheckLog(fs, directory)
	if err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	e := &Enforcer{
		ctx: ctx, peers: peers, store: store, slasher: opened, checkLog: checks, pending: new(voteindex.Pending), registry: registry,
		deferredCounts: map[types.NodeID]int{}, unregisteredVotes: map[types.NodeID][]types.Aggregate{},
		copies:        evidenceCopies{received: map[types.NodeID]types.Bitmap{}, responses: map[types.NodeID]waitingResponse{}},
		heldCopies:    heldCopies{},
		approvals:     payoutApprovals{heights: map[types.NodeID]uint64{}},
		inboxes:       newInboxes(),
		voteChecks:    voteChecks{recent: map[sender][]waitingVotes{}, isEnded: map[*loggedCheck]bool{}},
		evidenceRelay: evidenceRelay{holdings: map[types.NodeID]*holding{}},
		strayRelay:    strayRelay{forwarded: map[bls.Signature]bool{}, relayed: map[types.NodeID][]types.Aggregate{}},
	}
	e.forwardTimer = loop.NewTrigger(ctx, e.forwardPending)
	e.setPending(pending)
	e.recordForeignApprovals()
	for _, votes := range opened.ListStrayVotes(math.MaxInt) {
		e.scheduleVoteCheck(sender{client: "stored"}, &votes, nil)
	}
	for _, check := range checks.running {
		if check.sender.client == "" {
			e.enqueueCopy(check)
		} else {
			e.scheduleVoteCheck(check.sender, &check.votes, check)
		}
	}
	loop.Serve(ctx, wire.KindVoteCheckRequest, e.serveVoteCheck)
	loop.Handle(ctx, wire.KindEvidence, e.handleEvidence)
	loop.Handle(ctx, wire.KindStrayVotes, e.handleStrayVotes)
	e.indexStoredBlocks()
	return e, nil
}

// newDepositPredicate also passes keys that registry does not list yet, so that
// a node whose chain was rewound keeps its evidence against them.
func newDepositPredicate(registry *ledger.Registry) func(types.NodeID) bool {
	return func(key types.NodeID) bool { return int(key) >= len(registry.Keys) || registry.HasDeposit(key) }
}

// areRegistered reports whether registry lists all signers, in constant time.
func areRegistered(registry *ledger.Registry, signers types.Bitmap) bool {
	return len(signers) > 0 && 8*(len(signers)-1)+bits.Len8(signers[len(signers)-1]) <= len(registry.Keys)
}

// Votes returns the log of all votes, which is safe on any goroutine.
func (e *Enforcer) Votes() *voteindex.Log { return e.slasher.Votes() }

// Pending returns the evidence and stray votes that wait for a block.
func (e *Enforcer) Pending() *voteindex.Pending { return e.pending }

// Close closes the files. The loop and its lanes must have stopped.
func (e *Enforcer) Close() error { return errors.Join(e.slasher.Close(), e.checkLog.file.Close()) }

// runSlasher runs work on LaneSlasher, adopts what is then pending, and calls
// done unless nil.
func (e *Enforcer) runSlasher(work func(*voteindex.Slasher) error, done func()) {
	var pending *voteindex.Pending
	e.ctx.RunOrFail(loop.LaneSlasher, func() (err error) {
		if err = work(e.slasher); err == nil {
			pending, err = e.slasher.CommitPending()
		}
		return err
	}, func() {
		e.setPending(pending)
		e.sendDueResponses()
		if done != nil {
			done()
		}
	})
}

func (e *Enforcer) setPending(pending *voteindex.Pending) {
	if pending == e.pending {
		return
	}
	e.updateHoldings(pending.Offenders)
	e.pending = pending
	if len(pending.Evidence)+len(pending.StrayVotes) > 0 {
		e.forwardTimer.RunBy(e.ctx.Elapsed() + e.ctx.Slot/maxForwardsPerSlot)
	}
}

func (e *Enforcer) forwardPending() {
	e.offerToLeaders()
	e.broadcastUrgentEvidence()
	e.forwardStrayVotes()
}

func (e *Enforcer) sendToLeaders(kind wire.Kind, message codec.Value) {
	self, isRegistered := e.peers.Self()
	payload := codec.Encode(message)
	for _, leader := range e.leaders {
		if !isRegistered || leader != self {
			e.peers.SendTo(leader, kind, payload)
		}
	}
}

// HandleView sends what is pending to both leaders. A leader selects at the
// start of its view, so it is normally the next one that includes it.
func (e *Enforcer) HandleView(view types.View, leader, nextLeader types.NodeID) {
	e.view, e.leaders = view, slices.Compact([]types.NodeID{leader, nextLeader})
	e.offered, e.hasRefused = nil, false
	clear(e.forwarded)
	e.forwardPending()
}

// Halt tells that the node finalizes no further block.
func (e *Enforcer) Halt() { e.isHalted = true }

// isDetached reports whether the node is halted or far behind its peers. Its views and blocks then
// cannot pace what it sends, and it does not know the leaders.
func (e *Enforcer) isDetached() bool {
	return e.isHalted || ((e.peers.IsSyncing() || !e.hasRecentBlock()) && e.hasPeerAbove(e.registry.Height+1))
}

// HandleTick must be called once per slot.
func (e *Enforcer) HandleTick() {
	if !e.peers.IsActive() {
		e.recordForeignApprovals()
	}
	isDetached := e.isDetached()
	if e.spreadOverdueEvidence(isDetached); isDetached {
		e.spreadStrayVotes()
	}
	e.removeEndedChecks()
	e.advanceExpiry()
	e.indexStoredBlocks()
}

// HandleFinalized indexes the block's votes and drops what it made obsolete.
func (e *Enforcer) HandleFinalized(finalized *ledger.Finalized) {
	height, votes := finalized.Block.Header.Height, finalized.Block.Votes
	keyCount := len(e.registry.Keys)
	e.tipReceivedAt = e.ctx.Elapsed()
	e.approvals.removeThrough(height)
	e.observeIncarnation(finalized.Result.Registry)
	if e.registry = finalized.Result.Registry; len(e.registry.Keys) > keyCount {
		e.retryUnregisteredVotes()
	}
	for _, aggregate := range slices.Concat(votes.Certificates, votes.LateVotes, votes.StrayVotes) {
		e.known.addVotes(&aggregate)
		e.recorded.addVotes(&aggregate)
	}
	hasDeposit := newDepositPredicate(e.registry)
	e.runSlasher(func(s *voteindex.Slasher) error {
		s.SetDeposits(hasDeposit)
		return s.AddBlock(height, &votes)
	}, func() {
		e.advanceVoteChecks()
		e.removeRecordedCopies()
		e.answerFinalizedRequests()
	})
}

// indexStoredBlocks indexes the blocks that a restart, a snapshot sync or a
// damaged file has left out, as far as the store has them.
func (e *Enforcer) indexStoredBlocks() {
	if e.isIndexing {
		return
	}
	e.isIndexing = true
	tipHeight, blockCount := e.registry.Height, 0
	e.runSlasher(func(s *voteindex.Slasher) (err error) {
		blockCount, err = s.AddStoredBlocks(e.store, tipHeight, maxBlocksPerJob)
		return err
	}, func() {
		if e.isIndexing = false; blockCount == maxBlocksPerJob {
			e.indexStoredBlocks()
		}
	})
}
