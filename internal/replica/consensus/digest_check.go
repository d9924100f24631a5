package consensus

import (
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/types"
)

// digestCheck decides, during the first query, whether the key may have signed on another host (rule 12). A digest
// shows only that this disk is unchanged, and a third of the stake can be all that two quorums have in common.
type digestCheck struct {
	// initialView is the last view in which this disk may have signed. Another host's second query
	// proves a view above lastOwnQueryView, and none of this disk's queries has to.
	initialView, lastOwnQueryView types.View
	// initialSet is the tip's set at the start.
	initialSet *types.ValidatorSet
	// attesters have answered no second query of this key above lastOwnQueryView.
	attesters types.Bitmap
}

// newDigestCheck takes the proofs of the last view that the key has entered on this disk.
func newDigestCheck(status *protocol.Status, set *types.ValidatorSet) *digestCheck {
	return &digestCheck{initialView: status.GetView(), lastOwnQueryView: getConsecutiveView(status), initialSet: set}
}

// getConsecutiveView returns the view that status would prove if its finalized block ended no era.
func getConsecutiveView(status *protocol.Status) types.View {
	if view := status.GetView(); view != types.FirstView(view.Era()) {
		return view
	}
	return status.Finality.LastLink().View() + 1
}

// recordReply takes a reply to a query of this process.
func (c *digestCheck) recordReply(replier types.NodeID, reply *protocol.QueryReply) {
	if reply.LastQueryView != 0 && reply.LastQueryView <= c.lastOwnQueryView {
		c.attesters.Add(replier)
	}
}

// excludesOtherHost reports whether status and the replies are consistent with no recovery of self on another
// host. That host would have skipped two views, and every quorum of its era includes a replier to its second query.
func (c *digestCheck) excludesOtherHost(self types.NodeID, status *protocol.Status, set *types.ValidatorSet) bool {
	if status.GetView() <= c.initialView+1 {
		return true
	}
	if era := c.initialView.Era(); c.initialSet.Era() != era || set.Era() > era+1 {
		return false
	}
	view, signingSet := getConsecutiveView(status), set
	if view.Era() != set.Era() {
		signingSet = c.initialSet
	}
	own := types.NewBitmap(self)
	if view > c.initialView+1 && !signingSet.IsQuorum(signingSet.TotalStake()-signingSet.SumStake(own)) {
		return false
	}
	group := c.attesters.Union(own)
	return set.IsQuorum(set.SumStake(group)) && c.initialSet.IsQuorum(c.initialSet.SumStake(group))
}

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
	self, _ := e.Peers.Self()
	if isCurrent := e.storage.digestCheck.excludesOtherHost(self, e.status.Content(), e.turn.Set); isCurrent != e.storage.isCurrent {
		e.storage.setCurrent(isCurrent)
	}
}

// getLastQueryView returns QueryReply.LastQueryView for node. An earlier process of the own key has stored no
// proof above the last skipped view. The other instance of a pair may have answered any query.
func (e *Engine) getLastQueryView(node types.NodeID) types.View {
	self, _ := e.Peers.Self()
	validator := e.turn.Set.Find(node)
	isNeeded := validator != nil && e.turn.Set.ReachesThird(validator.Stake) && e.Chain.Finality().Header.Rules().HasLastQueryView
	if !isNeeded || e.Peers.Role() != peers.RoleActive || e.pairs.Has(self) {
		return 0
	}
	return max(e.storage.secondQueryViews[node], e.recovery.GetLastSkippedView())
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
