package pipeline

import (
	"maps"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/chain"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Only Rules.ChecksForgottenIDs uses this file. See ledger/version4_ids.go for when to delete it.

// A validator that lacks old IDs approves only empty blocks, and tells the others in each view. While
// a quorum needs such a validator, leaders order no batch, because their views would time out.

const (
	// idNoticeViews is for how many views a notice applies, unless its sender repeats or revokes it.
	idNoticeViews = 4
	// A validator without a vote in the last recentVoteBlocks is not expected to approve the next one.
	recentVoteBlocks = 4
)

// idNotice is not signed. A false one stops payments only if its sender could do that by not approving.
type idNotice struct {
	view      types.View
	isMissing bool
}

func (n *idNotice) Code(c *codec.Coder) {
	n.view.Code(c)
	c.Bool(&n.isMissing)
}

// exchangeIDNotices runs on entering a view.
func (p *Pipeline) exchangeIDNotices() {
	maps.DeleteFunc(p.missingIDViews, func(_ types.NodeID, view types.View) bool { return view+idNoticeViews < p.turn.View })
	if !p.peers.Role().CanVote() {
		return
	}
	self, _ := p.peers.Self()
	_, wasMissing := p.missingIDViews[self]
	notice := &idNotice{view: p.turn.View, isMissing: !p.chain.CanCheckIDs(p.chain.Registry().NextVersion().Rules())}
	if notice.isMissing || wasMissing {
		p.handleIDNotice(p.peers.SelfPeer(), notice)
		p.peers.Broadcast(wire.KindIDNotice, codec.Encode(notice))
	}
}

func (p *Pipeline) handleIDNotice(sender wire.Peer, notice *idNotice) {
	isValidator := p.turn.Schedule != nil && p.turn.Set.Find(sender.Node) != nil
	if notice.isMissing && isValidator && p.turn.GetNextRules().ChecksForgottenIDs {
		p.missingIDViews[sender.Node] = min(notice.view, p.turn.View)
	} else {
		delete(p.missingIDViews, sender.Node)
	}
}

// isWaitingForIDs reports whether a quorum is reachable, but none of recent voters that have the old IDs.
func (p *Pipeline) isWaitingForIDs() bool {
	if len(p.missingIDViews) == 0 {
		return false
	}
	set, live := p.turn.Set, p.peers.Detector.ListValidators(peers.Behind)
	registry := p.chain.Registry()
	var approvers types.Bitmap
	for node := range live.All() {
		if _, isMissing := p.missingIDViews[node]; !isMissing && registry.Participation[node].LastVoteHeight+recentVoteBlocks > registry.Height {
			approvers.Add(node)
		}
	}
	return set.IsQuorum(set.SumStake(live)) && !set.IsQuorum(set.SumStake(approvers))
}

// ListValidatorsWithoutIDs returns those that lack old IDs by descending stake, or nil unless payments wait for them.
func (p *Pipeline) ListValidatorsWithoutIDs() (nodes []types.NodeID) {
	if !p.isWaitingForIDs() {
		return nil
	}
	for _, node := range p.peers.ListByStake() {
		if _, isMissing := p.missingIDViews[node]; isMissing {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// mayHaveStalledOnIDs covers validators that seem to work but approve nothing, and so make a quorum need
// one that lacks old IDs. After such a stall, no validator demands batches of the leader of prologue.
func (p *Pipeline) mayHaveStalledOnIDs(prologue *chain.Prologue) bool {
	hasFailedView := prologue.View > prologue.Parent.LastLink().View()+1
	// getTipAge is negative while block time is ahead of the clock.
	stallDuration := max(p.getTipAge(), p.ctx.Elapsed()-p.finalizedAt)
	return len(p.missingIDViews) > 0 && hasFailedView && stallDuration > p.tuning.MaxDemandAge
}
