// Package forkwatch implements rule 25: it detects finality that conflicts with
// the node's own history, halts the node, and writes the fork report.
package forkwatch

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/ratelimit"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/checkpointfile"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/types"
)

const (
	// recentHeaderCount covers the peers that are a little behind, without a read.
	recentHeaderCount = 8
	noticeFanOut      = 8
	// maxNoticeBytes bounds a branch that is passed on with its certificates. The
	// receivers of a proof alone fetch them from the other side.
	maxNoticeBytes = 64 << 10
	// retryFanOut is the peers asked per slot while a halted node has no complete report.
	retryFanOut = 2
	// storeRetrySlots paces the writes, and their errors, once a marker of the halt is durable.
	storeRetrySlots = 150
)

// Chain is the part of the chain that the watcher uses.
type Chain interface {
	Finality() *types.Justification
	Registry() *ledger.Registry
	Subscribe(callback func(*ledger.Finalized))
}

// Peers is the part of the peer table that the watcher uses.
type Peers interface {
	ListConnected() []wire.Peer
}

// Dependencies are the other components that the watcher uses.
type Dependencies struct {
	Chain    Chain
	Peers    Peers
	Resolver *resolver.Resolver
	Store    voteindex.ProvenHistory
	// FetchingStore, unless nil, is Store for building reports. A read of a pruned header makes it fetch that one.
	FetchingStore voteindex.ProvenHistory
	// Checkpoint locates the second copy of a halt. If its FS is nil, there is none.
	Checkpoint checkpointfile.File
	// TmpFS, unless nil, gets a marker of a halt beside each of TmpPaths, and the proof and the report beside the first.
	// They survive a restore of the whole home.
	TmpFS    vfs.FS
	TmpPaths []string
	// IsTmpFSMissing, unless nil, reports that TmpFS does not show its files yet. Any goroutine may call it.
	IsTmpFSMissing func() bool
	// HaltStore, unless nil, gets a copy that also survives a reboot.
	HaltStore HaltStore
	// OnEvidence gets the verified evidence of a fork that does not halt the node.
	OnEvidence func([]types.Evidence)
	// OnHalt is called once, when a new fork halts the node. After a restart
	// IsHalted reports the halt instead.
	OnHalt func()
}

// Watcher is used on the loop only.
type Watcher struct {
	ctx           *loop.Context
	chain         Chain
	peers         Peers
	store         voteindex.ProvenHistory
	fetchingStore voteindex.ProvenHistory
	resolver      *resolver.Resolver
	locations     []files
	haltStore     HaltStore
	onHalt        func()
	onEvidence    func([]types.Evidence)

	recentHeaders [recentHeaderCount]types.Header
	// reportStates bound the reports in notices apart from the searches, which a halted sender causes too.
	states, reportStates map[types.NodeID]*peerState
	requestLimiter       ratelimit.PerKey[types.NodeID]

	isHalted    bool
	isSuspended bool
	// conflict is the other branch of report, or nil if the node's own history does not show the fork.
	conflict *voteindex.Branch
	report   *types.ForkReport
	// nextStoreAt is 0 unless a write of the fork has failed.
	nextStoreAt time.Duration
	// haltedAt is the time of the halt, or of the start of a halted node. MayHaveLowerFork holds until lowerForkDeadline.
	haltedAt, lowerForkDeadline time.Duration
}

// Open loads a fork recorded in directory and registers the watcher's handlers.
func Open(ctx *loop.Context, fs vfs.FS, directory string, d Dependencies) (*Watcher, error) {
	w := &Watcher{
		ctx: ctx, chain: d.Chain, peers: d.Peers, resolver: d.Resolver, store: d.Store, onHalt: d.OnHalt,
		haltStore: d.HaltStore, fetchingStore: d.FetchingStore,
		onEvidence: d.OnEvidence, locations: listLocations(fs, directory, d.Checkpoint, ctx.GenesisHash),
		states: map[types.NodeID]*peerState{}, reportStates: map[types.NodeID]*peerState{},
	}
	if d.TmpFS != nil {
		for index, path := range d.TmpPaths {
			w.locations = append(w.locations, files{fs: d.TmpFS, directory: path + "-fork", isVolatile: true, holdsOnlyMarker: index > 0})
		}
	}
	if d.IsTmpFSMissing != nil && d.IsTmpFSMissing() {
		w.retryTmpFSLoad(d.IsTmpFSMissing)
	}
	recorded, err := readLocations(w.locations, ctx.Genesis, ctx.Scheme)
	if err != nil {
		return nil, err
	}
	w.adoptRecordedFork(w.mergeStoredHalt(recorded))
	w.chain.Subscribe(func(finalized *ledger.Finalized) {
		w.recentHeaders[finalized.Block.Header.Height%recentHeaderCount] = finalized.Block.Header
	})
	resolver.Serve(w.resolver, resolver.Service[request]{
		Kind: wire.KindForkRequest, Class: resolver.Live, MaxQueuedPerNode: maxRequestsPerSlot, Handle: w.serveRequest,
	})
	loop.Handle(ctx, wire.KindForkNotice, func(peer wire.Peer, received *notice) {
		if w.extendLowerForkWait(&received.Branch); len(received.report) > 0 {
			w.handleReportNotice(peer, received)
		} else {
			w.startInvestigation(peer, &received.Branch, true)
		}
	})
	return w, nil
}

func (w *Watcher) adoptRecordedFork(recorded *recordedFork) {
	if recorded.reportErr != nil {
		w.ctx.Logger.Warn("stored fork report is unusable", "error", recorded.reportErr)
	}
	if w.isHalted, w.conflict, w.report = recorded.isHalted, recorded.conflict, recorded.report; w.isHalted {
		// A location may lack the halt, or its writer may have been killed before the fsync.
		w.storeFork()
		w.startLowerForkWait()
	}
}

// IsHalted reports whether the node must neither sign nor settle.
func (w *Watcher) IsHalted() bool { return w.isHalted || w.isSuspended }

// HasVerifiedHalt is IsHalted without the effect of Suspend.
func (w *Watcher) HasVerifiedHalt() bool { return w.isHalted }

// Suspend records that another branch exists, of which the node has no proof. The watcher
// then searches the peers for one. Until that gives a report, it writes no marker of a halt.
func (w *Watcher) Suspend() { w.isSuspended = true }

// Report returns the immutable fork report, or nil.
func (w *Watcher) Report() *types.ForkReport { return w.report }

// ObserveFinality compares a peer's unverified finality proof with the node's
// history. One that may extend the tip is left to block sync.
func (w *Watcher) ObserveFinality(peer wire.Peer, finality *types.Justification) {
	header, tip := &finality.Header, w.chain.Finality()
	if *header == tip.Header || *header == w.recentHeaders[header.Height%recentHeaderCount] || !finality.IsFinal() {
		return
	}
	isAhead := header.Height > tip.Header.Height
	if isAhead && header.View > tip.Header.View && !header.ConflictsWith(&tip.Header) {
		return
	}
	w.startInvestigation(peer, &voteindex.Branch{Proof: types.FinalityProof{Justification: *finality}}, isAhead)
}

// Investigate searches for the first block at which peer's history differs.
func (w *Watcher) Investigate(peer wire.Peer) { w.startInvestigation(peer, nil, true) }

// isReported reports whether the node has halted with a complete report that has a
// branch from header.
func (w *Watcher) isReported(header *types.Header) bool {
	return w.isHalted && isComplete(w.report) && slices.ContainsFunc(w.report.Branches, func(branch types.FinalityProof) bool {
		return *branch.ProvenHeader() == *header
	})
}

// recordReport adopts a verified report unless the present one is as good, and reports
// whether it did. A fork that halts the node supersedes one that does not.
func (w *Watcher) recordReport(branch *voteindex.Branch, report *types.ForkReport, mustHalt bool) bool {
	startsHalt := mustHalt && !w.isHalted
	if !startsHalt && (mustHalt != w.isHalted || (w.report != nil && !isBetter(report, w.report))) {
		return false
	}
	w.ctx.Logger.Error("verified conflicting finality and built the fork report",
		"height", report.Height, "halted", mustHalt, "offender_stake", report.OffenderStake, "total_stake", report.TotalStake)
	w.isHalted, w.conflict, w.report = mustHalt, limitBranchSize(branch), report
	w.storeFork()
	w.sendNotices()
	if startsHalt {
		w.startLowerForkWait()
		w.onHalt()
	}
	return true
}

// ContinueHalt runs once per slot, so that peers that were cut off halt too, and
// the report is completed.
func (w *Watcher) ContinueHalt() {
	if !w.isHalted {
		if w.isSuspended {
			for _, peer := range w.samplePeers(retryFanOut) {
				w.Investigate(peer)
			}
		}
		return
	}
	if w.nextStoreAt != 0 && w.ctx.Elapsed() >= w.nextStoreAt {
		w.storeFork()
	}
	w.sendNotices()
	if !isComplete(w.report) {
		for _, peer := range w.samplePeers(retryFanOut) {
			w.startInvestigation(peer, w.conflict, true)
		}
	}
}

func (w *Watcher) sendNotices() {
	switch {
	case w.conflict != nil:
		payload := codec.Encode(w.conflict)
		for _, peer := range w.samplePeers(noticeFanOut) {
			w.ctx.Send(peer, wire.KindForkNotice, payload)
		}
	case w.report != nil:
		w.sendReportNotices(w.samplePeers(noticeFanOut))
	}
}

// limitBranchSize omits the certificates of a branch that exceeds maxNoticeBytes. branch can be nil.
func limitBranchSize(branch *voteindex.Branch) *voteindex.Branch {
	if branch != nil && len(codec.Encode(branch)) > maxNoticeBytes {
		return &voteindex.Branch{Proof: branch.Proof}
	}
	return branch
}

// samplePeers includes observers, standbys and halted nodes.
func (w *Watcher) samplePeers(count int) (sample []wire.Peer) {
	connected := w.peers.ListConnected()
	for _, index := range w.ctx.Random().Perm(len(connected))[:min(count, len(connected))] {
		sample = append(sample, connected[index])
	}
	return sample
}
