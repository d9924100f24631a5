package forkwatch

import (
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
	peer  wire.Peer
	state *peerState
}

func (w *Watcher) ensureState(node types.NodeID) *peerState {
	if w.states[node] == nil {
		w.states[node] = new(peerState)
	}
	return w.states[node]
}

// startInvestigation examines claimed, unless nil. If that yields no complete report
// it searches the peer's history, unless claimed agrees with the node's own and
// mustSearch is false.
func (w *Watcher) startInvestigation(peer wire.Peer, claimed *voteindex.Branch, mustSearch bool) {
	i := &investigation{Watcher: w, peer: peer, state: w.ensureState(peer.Node)}
	if i.state.isInvestigated || w.ctx.Elapsed() < i.state.nextStartAt || (claimed != nil && w.isReported(claimed.Proof.ProvenHeader())) {
		return
	}
	i.state.isInvestigated = true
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

func (i *investigation) finishWithError(err error) {
	pause := i.ctx.Slot / 2
	if err != nil {
		i.ctx.Logger.Debug("fork investigation ended without a report", "peer", i.peer, "error", err)
		pause = backoff.Policy{Initial: pause, Max: maxBackoffSlots * i.ctx.Slot}.GetDelay(i.state.failureCount)
		i.state.failureCount++
	}
	i.state.isInvestigated, i.state.nextStartAt = false, i.ctx.Elapsed()+pause
}

// examineBranch halts and reports on the proof alone. done gets an error unless the
// report is complete.
func (i *investigation) examineBranch(branch *voteindex.Branch, done func(isConflicting bool, err error)) {
	var report *types.ForkReport
	var isConflicting, mustHalt bool
	i.ctx.RunChecked(loop.LaneUnsolicited, func() (err error) {
		isConflicting = isExcluded(i.store, &branch.Proof.Header)
		if report, err = voteindex.BuildForkReport(i.ctx.Genesis, i.ctx.Scheme, i.store, branch); err == nil {
			// Keys may have been paid out before a proposal raised the period from its floor in genesis.
			mustHalt = isBonded(i.store, report.Era, i.ctx.Genesis.UnbondingBlocks)
		}
		return err
	}, func(err error) {
		if err == nil && (!i.recordReport(branch, report, mustHalt) || !isComplete(report)) {
			err = errors.New("the branch gives no new complete report")
		}
		done(isConflicting, err)
	})
}

func (i *investigation) callPeer(query *request, next func(*response)) {
	resolver.Fetch(i.resolver, resolver.Request[response]{
		Class: resolver.Live, Origin: resolver.LocalOrigin, Kind: wire.KindForkRequest, Message: query,
		ListSources: func() []wire.Peer { return []wire.Peer{i.peer} }, AsksBlockedSources: true,
		Validate: func(_ wire.Peer, answer *response, finish func(error)) {
			if len(answer.hashes) != len(query.heights) || (answer.branch == nil) != (query.branchHeight == 0) {
				finish(resolver.ErrUnusable)
				return
			}
			finish(nil)
			next(answer)
		},
		Timeout:   i.ctx.Tuning().Fetch.ForkTimeout,
		OnFailure: func() { i.finishWithError(errors.New("peer did not send the requested hashes or branch")) },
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
