package consensus

import (
	"marlowe.example/marrow/types"
)

// digestCheck decides, during the first query, whether the key may have signed on another host (rule 12). A digest
// shows only that this disk is unchanged, and a third of the stake can be all that two quorums have in common.
type digestCheck struct {
	// initialView is the last view in which this disk may have signed.
	initialView types.View
}

// excludesOtherHost reports whether view precedes any recovery on another host, which would have skipped two views.
// No statement of the repliers can excuse a later view, because a confirmation lets that host recover without them.
func (c *digestCheck) excludesOtherHost(view types.View) bool { return view <= c.initialView+1 }

// needsDigestCheck reports whether the own current state depends on the result of the digestCheck.
func (e *Engine) needsDigestCheck() bool {
	self, isRegistered := e.Peers.Self()
	return isRegistered && e.storage.digestCheck != nil && e.turn.Set.ReachesThird(e.turn.Set.SumStake(types.NewBitmap(self)))
}

// applyDigestCheck deletes the digest while the check fails, because a restart would forget the missed views.
func (e *Engine) applyDigestCheck() {
	if !e.needsDigestCheck() {
		return
	}
	if isCurrent := e.storage.digestCheck.excludesOtherHost(e.status.GetView()); isCurrent != e.storage.isCurrent {
		e.storage.setCurrent(isCurrent)
	}
}

// limitDigest runs for each new tip, before the process enters its view. A process whose transport key the tip
// does not list for its vote key can follow views in which another host signs, so its digest must not cover their proofs.
func (e *Engine) limitDigest(isListed bool) {
	switch s, view := e.storage, e.status.GetView(); {
	case isListed:
		s.maxDigestView = nil
	case s.maxDigestView != nil:
	case s.digestCheck != nil:
		s.maxDigestView = new(s.digestCheck.initialView)
	case view == types.FirstView(e.turn.Set.Era()+1):
		s.maxDigestView = new(view)
	default:
		s.maxDigestView = new(e.turn.View)
	}
}
