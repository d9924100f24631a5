package history

import (
	"sync"

	"marlowe.example/marrow/internal/base/interval"
)

// tieBreakBlocks lets another archive node notice a tie, and get its next attestation included.
const tieBreakBlocks = 32

// withdrawal has the heights that an archive node with a full disk leaves out of its attestation.
type withdrawal struct {
	mutex sync.Mutex
	// lastHeight is the highest withdrawn height, or 0.
	lastHeight uint64
	// pending has the heights of the attestations that a block may yet include.
	pending interval.Set
	// isPendingKnown is false until SetPendingHeights, which follows the start of the pruning task.
	isPendingKnown bool
	// tieHeight is the ledger's height at which too few other stores first had the withdrawn group,
	// or 0. It belongs to the pruning task.
	tieHeight uint64
}

// selectAttested returns the highest consecutive heights that are not withdrawn. They then count as pending.
func (w *withdrawal) selectAttested(heights interval.Set) interval.Range {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if heights = heights.Remove(interval.New(1, w.lastHeight)); len(heights) == 0 {
		return interval.New(1, 0)
	}
	attested := heights[len(heights)-1]
	w.pending = w.pending.Add(attested)
	return attested
}

// setLastHeight reports whether a pending attestation may have any of the withdrawn heights.
func (w *withdrawal) setLastHeight(height uint64) (isPending bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.lastHeight = height
	return !w.isPendingKnown || (len(w.pending) > 0 && w.pending[0].First <= height)
}

// SetPendingHeights tells the index the heights of all the node's attestations that a block may yet include.
// It must not be called concurrently with GetAttestation.
func (x *Index) SetPendingHeights(heights interval.Set) {
	w := &x.remote.withdrawal
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pending, w.isPendingKnown = heights, true
}

// withdrawGroup leaves the oldest group out of the attestation if enough other stores have it. It reports
// whether the ledger no longer counts the node's copy, and never will. If too many nodes have withdrawn the group
// at once, they attest it again one after the other, from the end of the list, until the rest can delete it.
func (x *Index) withdrawGroup(group interval.Range) (isWithdrawn bool) {
	w, role := &x.remote.withdrawal, x.getRole()
	isRedundant, laterWithdrawalCount := x.options.Network.AssessWithdrawal(group)
	if isRedundant || role.Attested.Overlaps(group) {
		w.tieHeight = 0
	} else if w.tieHeight == 0 {
		w.tieHeight = role.Height
	}
	awaitsOthers := w.tieHeight > 0 && role.Height < w.tieHeight+laterWithdrawalCount*tieBreakBlocks
	if !isRedundant && !awaitsOthers {
		w.setLastHeight(group.First - 1)
		return false
	}
	// An attestation is in the ledger before it stops being pending, so the role is read last.
	return !w.setLastHeight(group.Last) && !x.getRole().Attested.Overlaps(group)
}
