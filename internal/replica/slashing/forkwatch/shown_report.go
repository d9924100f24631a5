package forkwatch

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/strictjson"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/types"
)

// A report proves a fork also to a node whose own history ends below it, or does not show it.

// notice passes a fork on. It has a report only if the sender's history does not show the fork.
type notice struct {
	voteindex.Branch
	// report is JSON.
	report []byte
}

func (n *notice) Code(c *codec.Coder) {
	if n.Branch.Code(c); c.HasInput() || len(n.report) > 0 {
		c.Bytes(&n.report, wire.KindForkNotice.MaxBytes())
	}
}

func newReportNotice(report *types.ForkReport) *notice {
	encoded, _ := json.Marshal(report.OmitSetProofs()) // The report was decoded from JSON, or verified.
	return &notice{Branch: voteindex.Branch{Proof: report.Branches[0]}, report: encoded}
}

// sendReportNotices first sends each of peers the branch that its history contradicts, on which it halts even if
// it reads no report. It has to ask, because a peer pauses its investigations after a branch that it shares.
func (w *Watcher) sendReportNotices(peers []wire.Peer) {
	branches, payload, query := listBranches(w.report), codec.Encode(newReportNotice(w.report)), new(request)
	for _, branch := range branches {
		query.heights = append(query.heights, branch.Proof.ProvenHeader().Height)
	}
	for _, peer := range peers {
		i := &investigation{Watcher: w, finishWithError: func(error) { w.ctx.Send(peer, wire.KindForkNotice, payload) }}
		i.fetchResponse(peer, query, func(answer *response) {
			for index, hash := range answer.hashes {
				if branch := branches[index]; hash != (types.Hash{}) && hash != branch.Proof.ProvenHeader().Hash() {
					w.ctx.Send(peer, wire.KindForkNotice, codec.Encode(limitBranchSize(branch)))
					break
				}
			}
			i.finishWithError(nil)
		})
	}
}

func (w *Watcher) handleReportNotice(peer wire.Peer, received *notice) {
	if w.isReported(received.Proof.ProvenHeader()) {
		return
	}
	state := w.beginWork(w.reportStates, peer.Node)
	if state == nil {
		return
	}
	previous, shown := w.report, new(types.ForkReport)
	if err := strictjson.Decode(received.report, shown); err != nil {
		w.finishWork(state, peer, err)
		return
	}
	w.ExamineReport(shown, func(err error) {
		if err == nil && w.report == previous {
			err = errors.New("the notice has no better report")
		}
		w.finishWork(state, peer, err)
	})
}

// ExamineReport verifies an untrusted report, and treats its fork like one that the node has found. done
// runs after the files of a halt are written. Its error wraps voteindex.ErrUnknownEra if a retry can succeed.
func (w *Watcher) ExamineReport(shown *types.ForkReport, done func(error)) {
	if w.ignoresForks() {
		done(fmt.Errorf("%w: it is behind its trusted checkpoint", voteindex.ErrUnknownEra))
		return
	}
	var report *types.ForkReport
	var conflict *voteindex.Branch
	var mustHalt bool
	registry := w.chain.Registry()
	w.ctx.RunChecked(loop.LaneUnsolicited, func() (err error) {
		if report, err = voteindex.VerifyShownReport(w.ctx.Genesis, w.ctx.Scheme, w.store, shown); err == nil {
			mustHalt = requiresHalt(w.ctx.Genesis, w.store, registry, report)
			conflict, report = w.findOwnConflict(report)
		}
		return err
	}, func(err error) {
		if err != nil {
			done(err)
			return
		}
		if !mustHalt {
			w.onEvidence(report.Evidence)
		}
		w.recordReport(conflict, report, mustHalt)
		// The lane keeps the order of its jobs.
		w.ctx.Run(loop.LaneDisk, func() {}, func() { done(nil) })
	})
}

// listBranches returns the branches of report, each with the votes of its evidence.
func listBranches(report *types.ForkReport) (branches []*voteindex.Branch) {
	var certificates []types.Aggregate
	for _, record := range report.Evidence {
		certificates = append(certificates, record.First, record.Second)
	}
	for _, proof := range report.Branches {
		branches = append(branches, &voteindex.Branch{Proof: proof, Certificates: certificates})
	}
	return branches
}

// findOwnConflict returns the branch of verified that conflicts with the node's history, or nil. It returns
// verified too, or the node's own report if its history has left both branches below their fork.
func (w *Watcher) findOwnConflict(verified *types.ForkReport) (*voteindex.Branch, *types.ForkReport) {
	for _, branch := range listBranches(verified) {
		own, err := voteindex.BuildForkReport(w.ctx.Genesis, w.ctx.Scheme, cmp.Or(w.fetchingStore, w.store), branch)
		switch {
		case err != nil:
		case own.FindDisputedHeight() < verified.FindDisputedHeight():
			return branch, own
		default:
			return branch, verified
		}
	}
	return nil, verified
}
