package forkwatch

import (
	"cmp"
	"errors"
	"time"

	"marlowe.example/marrow/internal/base/backoff"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/types"
)

// maxBackoffSlots limits the pause after failed investigations.
const maxBackoffSlots = 16

var errNoResponse = errors.New("peer did not send the requested hashes or branch")

// peerState bounds the work that one node can cause.
type peerState struct {
	isInvestigated bool
	nextStartAt    time.Duration
	failureCount   int
}

// investigation compares one peer's history with the node's own. Each peer has
// its own, so one that stalls delays no other.
type investigation struct {
	*Watcher
	// callPeer calls next with a valid response, or else finishWithError.
	callPeer func(query *request, next func(*response))
	// finishWithError is called once. Its error is nil after a complete report, or without a conflict.
	finishWithError func(err error)
	// verifiedHeight is the height of the last report that the peer's proofs have given, or 0.
	verifiedHeight uint64
}

// beginWork returns the state of node among states, or nil if its work is running or paused. finishWork must follow.
func (w *Watcher) beginWork(states map[types.NodeID]*peerState, node types.NodeID) *peerState {
	if states[node] == nil {
		states[node] = new(peerState)
	}
	state := states[node]
	if state.isInvestigated || w.ctx.Elapsed() < state.nextStartAt {
		return nil
	}
	state.isInvestigated = true
	return state
}

// startInvestigation examines claimed, unless nil. If that yields no complete report
// it searches the peer's history, unless claimed agrees with the node's own and
// mustSearch is false.
func (w *Watcher) startInvestigation(peer wire.Peer, claimed *voteindex.Branch, mustSearch bool) {
	if claimed != nil && w.isReported(claimed.Proof.ProvenHeader()) {
		return
	}
	state := w.beginWork(w.states, peer.Node)
	if state == nil {
		return
	}
	i := &investigation{Watcher: w, finishWithError: func(err error) { w.finishWork(state, peer, err) }}
	i.callPeer = func(query *request, next func(*response)) { i.fetchResponse(peer, query, next) }
	if claimed == nil {
		i.startSearch()
		return
	}
	i.examineBranch(claimed, func(isConflicting bool, err error) {
		if err == nil || (!isConflicting && !mustSearch) {
			i.finishWithError(nil)
		} else {
			i.startSearch()
		}
	})
}

func (w *Watcher) finishWork(state *peerState, peer wire.Peer, err error) {
	pause := w.ctx.Slot / 2
	if err != nil {
		w.ctx.Logger.Debug("fork investigation ended without a report", "peer", peer, "error", err)
		pause = backoff.Policy{Initial: pause, Max: maxBackoffSlots * w.ctx.Slot}.GetDelay(state.failureCount)
		state.failureCount++
	}
	state.isInvestigated, state.nextStartAt = false, w.ctx.Elapsed()+pause
}

// examineBranch halts and reports on the proof alone. done gets an error unless the
// report is complete.
func (i *investigation) examineBranch(branch *voteindex.Branch, done func(isConflicting bool, err error)) {
	var report *types.ForkReport
	var isConflicting, mustHalt bool
	registry := i.chain.Registry()
	i.ctx.RunChecked(loop.LaneUnsolicited, func() (err error) {
		isConflicting = isExcluded(i.store, &branch.Proof.Header)
		store := cmp.Or(i.fetchingStore, i.store)
		if report, err = voteindex.BuildForkReport(i.ctx.Genesis, i.ctx.Scheme, store, branch); err == nil {
			mustHalt = requiresHalt(i.ctx.Genesis, i.store, registry, report)
		}
		return err
	}, func(err error) {
		if err == nil {
			if i.verifiedHeight = report.Height; !mustHalt {
				i.onEvidence(report.Evidence)
			}
		}
		if err == nil && (!i.recordReport(branch, report, mustHalt) || !isComplete(report)) {
			err = errors.New("the branch gives no new complete report")
		}
		done(isConflicting, err)
	})
}

func (i *investigation) fetchResponse(peer wire.Peer, query *request, next func(*response)) {
	resolver.Fetch(i.resolver, resolver.Request[response]{
		Class: resolver.Live, Origin: resolver.LocalOrigin, Kind: wire.KindForkRequest, Message: query,
		ListSources: func() []wire.Peer { return []wire.Peer{peer} }, UsesBlockedSources: true,
		Validate: func(_ wire.Peer, answer *response, finish func(error)) {
			if !answer.isAnswerTo(query) {
				finish(resolver.ErrUnusable)
				return
			}
			finish(nil)
			next(answer)
		},
		Timeout:   i.ctx.Tuning().Fetch.ForkTimeout,
		OnFailure: func() { i.finishWithError(errNoResponse) },
	})
}

func (i *investigation) startSearch() {
	i.callPeer(new(request), func(answer *response) {
		i.continueSearch(&voteindex.ForkSearch{High: min(answer.tipHeight, i.chain.Finality().Header.Height)})
	})
}

func (i *investigation) continueSearch(search *voteindex.ForkSearch) {
	heights := search.ListHeights()
	i.callPeer(&request{heights: heights}, func(answer *response) {
		var ownHashes []types.Hash
		i.ctx.Run(loop.LaneServe, func() { ownHashes = voteindex.ReadHashes(i.store, heights) }, func() {
			switch {
			case !search.NarrowRange(ownHashes, answer.hashes):
				i.finishWithError(voteindex.ErrNoConflict)
			case !search.IsDone():
				i.continueSearch(search)
			default:
				i.callPeer(&request{branchHeight: search.High}, func(answer *response) {
					i.examineBranch(answer.branch, func(_ bool, err error) { i.finishWithError(err) })
				})
			}
		})
	})
}
