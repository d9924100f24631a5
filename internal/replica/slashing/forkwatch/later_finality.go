package forkwatch

import (
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// FetchLaterFinality asks an unlisted dialer for the proof of the block after the tip, which the tip's set
// verifies. Validators that joined after a restored disk was written are such dialers. done gets the
// verified proof of that block or a descendant, or nil.
func (w *Watcher) FetchLaterFinality(call Call, done func(*types.Justification)) {
	query, set := &request{branchHeight: w.chain.Finality().Header.Height + 1}, w.chain.Registry().Set
	if w.ignoresForks() {
		done(nil)
		return
	}
	call(wire.KindForkRequest, codec.Encode(query), func(payload []byte, err error) {
		answer := new(response)
		if err != nil || codec.Decode(payload, answer) != nil || !answer.isAnswerTo(query) {
			done(nil)
			return
		}
		proof := &answer.branch.Proof
		w.ctx.RunChecked(loop.LaneUnsolicited, func() error { return proof.Verify(w.ctx.Scheme, w.ctx.GenesisHash, set) }, func(err error) {
			if err != nil || proof.ProvenHeader().Height != query.branchHeight {
				done(nil)
			} else {
				done(&proof.Justification)
			}
		})
	})
}
