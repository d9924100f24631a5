package forkwatch

import (
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/voteindex"
)

// Each branch of a fork can replace transport keys, and its nodes are then no peers of the other
// branch. Finality proofs need no authenticated sender, so a node also compares its history with
// that of an unlisted dialer.

// Call sends one message to an unlisted node. It calls done once, on the loop, with the
// response or an error.
type Call func(kind wire.Kind, payload []byte, done func(response []byte, err error))

// InvestigateUnlisted searches the history of an unlisted dialer, and then calls done. The dialer learns
// only heights, unless it proves a fork: it then gets the node's own branch, so that it halts too.
func (w *Watcher) InvestigateUnlisted(call Call, done func()) {
	if w.ignoresForks() {
		done()
		return
	}
	i := &investigation{Watcher: w}
	i.callPeer = func(query *request, next func(*response)) {
		call(wire.KindForkRequest, codec.Encode(query), func(payload []byte, err error) {
			if answer := new(response); err == nil && codec.Decode(payload, answer) == nil && answer.isAnswerTo(query) {
				next(answer)
			} else {
				i.finishWithError(errNoResponse)
			}
		})
	}
	i.finishWithError = func(error) {
		if i.verifiedHeight == 0 || !w.isHalted {
			done()
		} else {
			w.sendOwnBranch(call, i.verifiedHeight, done)
		}
	}
	i.startSearch()
}

func (w *Watcher) sendOwnBranch(call Call, height uint64, done func()) {
	var own *voteindex.Branch
	w.ctx.RunChecked(loop.LaneServe, func() (err error) {
		own, err = voteindex.ReadBranch(w.store, height)
		return err
	}, func(err error) {
		if err != nil {
			done()
			return
		}
		call(wire.KindForkNotice, codec.Encode(own), func([]byte, error) { done() })
	})
}

// ServeUnlisted answers a message of InvestigateUnlisted from the node at a listed address. It calls
// respond once, with nil for a notice or an invalid message.
func (w *Watcher) ServeUnlisted(kind wire.Kind, payload []byte, respond func([]byte)) {
	query, branch := new(request), new(voteindex.Branch)
	switch {
	case kind == wire.KindForkRequest && codec.Decode(payload, query) == nil:
		var encoded []byte
		tipHeight := w.chain.Finality().Header.Height
		w.ctx.Run(loop.LaneServe, func() { encoded = codec.Encode(w.readResponse(query, tipHeight)) }, func() { respond(encoded) })
	case kind == wire.KindForkNotice && !w.ignoresForks() && codec.Decode(payload, branch) == nil && !w.isReported(branch.Proof.ProvenHeader()):
		(&investigation{Watcher: w}).examineBranch(branch, func(bool, error) { respond(nil) })
	default:
		respond(nil)
	}
}

// ignoresForks reports whether rule 28 applies: the keys that the ledger lists may have been withdrawn.
func (w *Watcher) ignoresForks() bool {
	return w.ctx.IgnoresKind != nil && w.ctx.IgnoresKind(wire.KindForkNotice)
}
