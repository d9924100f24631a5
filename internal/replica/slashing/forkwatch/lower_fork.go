package forkwatch

import "marlowe.example/marrow/internal/storage/voteindex"

const (
	// lowerForkWaitSlots covers the notices of halted peers, which send them once per slot.
	lowerForkWaitSlots = 4
	// maxLowerForkWaitSlots outlasts a peer's backoff, and bounds the effect of a false notice.
	maxLowerForkWaitSlots = 2 * maxBackoffSlots
)

// MayHaveLowerFork reports whether a halted node still waits for proofs of a fork below that of its
// report. With three branches, the first conflict that it verifies need not be the lowest.
func (w *Watcher) MayHaveLowerFork() bool { return w.ctx.Elapsed() < w.lowerForkDeadline }

func (w *Watcher) startLowerForkWait() {
	w.haltedAt = w.ctx.Elapsed()
	w.lowerForkDeadline = w.haltedAt + lowerForkWaitSlots*w.ctx.Slot
}

// extendLowerForkWait gives the node time to verify notice, if that starts below the disputed height.
func (w *Watcher) extendLowerForkWait(notice *voteindex.Branch) {
	if w.isHalted && notice.Proof.ProvenHeader().Height < w.report.FindDisputedHeight() {
		w.lowerForkDeadline = min(w.ctx.Elapsed()+lowerForkWaitSlots*w.ctx.Slot, w.haltedAt+maxLowerForkWaitSlots*w.ctx.Slot)
	}
}
