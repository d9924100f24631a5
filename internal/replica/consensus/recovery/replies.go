package recovery

import (
	"maps"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

type receivedQuery struct {
	sender wire.Peer
	nonce  protocol.Nonce
}

// replies has the queries of other processes.
type replies struct {
	// latest has the last accepted query of each node.
	latest map[types.NodeID]receivedQuery
	// deferred has the latest query of each node that waits for the block at Input.StoredHeight.
	deferred []receivedQuery
	// unanswered has the latest query of each peer whose reply waits for the disk.
	unanswered map[wire.Peer]protocol.Nonce
}

// CheckSender calls accept unless rule V4 prefers another instance of sender's key.
func (p *Process) CheckSender(sender wire.Peer, nonce protocol.Nonce, accept func()) {
	p.Peers.Pairs.CheckInstance(sender, accept, func() { p.Context.Send(sender, wire.KindDuplicate, codec.Encode(&nonce)) })
}

// HandleQuery takes a query.
func (p *Process) HandleQuery(sender wire.Peer, query *protocol.Query) {
	p.CheckSender(sender, query.Nonce, func() {
		if !p.answerQuery(sender, query) {
			p.Engine.AdoptStatus(sender, query.Status, func(bool) { p.answerQuery(sender, query) })
		}
	})
}

// HandleReply takes a reply to a query.
func (p *Process) HandleReply(sender wire.Peer, reply *protocol.QueryReply) {
	var finish func(bool)
	if p.recovery.HandleReply(sender, reply) {
		finish = func(isAdopted bool) { p.recovery.FinishReply(sender, reply, isAdopted) }
	}
	p.Engine.AdoptStatus(sender, &reply.Status, finish)
}

// HandleDuplicate takes the answer of a validator that deals with another instance of the own key.
func (p *Process) HandleDuplicate(sender wire.Peer, nonce *protocol.Nonce) {
	p.recovery.HandleDuplicate(p.buildInput(), sender.Node, *nonce)
	p.Engine.AdvanceBy(p.Context.Elapsed())
}

// answerQuery replies unless the query proves a later view than the own status (rule V3), and reports whether it does.
func (p *Process) answerQuery(sender wire.Peer, query *protocol.Query) bool {
	if query.Status != nil && query.Status.GetView() > p.Status.GetView() {
		return false
	}
	r := &p.replies
	r.latest[sender.Node] = receivedQuery{sender, query.Nonce}
	r.deferred = slices.DeleteFunc(r.deferred, func(earlier receivedQuery) bool { return earlier.sender.Node == sender.Node })
	r.deferred = append(r.deferred, r.latest[sender.Node])
	p.answerDeferredQueries()
	return true
}

// answerDeferredQueries replies once the node holds the block at Input.StoredHeight. An earlier reply would
// let other validators complete their queries without a block that this node knows to be final.
func (p *Process) answerDeferredQueries() {
	if len(p.replies.deferred) == 0 {
		return
	}
	if storedHeight, _ := p.Engine.GetMissingHeights(); storedHeight > 0 {
		return
	}
	for _, query := range p.replies.deferred {
		p.sendReply(query.sender, query.nonce)
	}
	p.replies.deferred = nil
}

// repeatReplies answers each node's last query as if it had been sent again, which in a large network takes many slots.
func (p *Process) repeatReplies() {
	for _, node := range slices.Sorted(maps.Keys(p.replies.latest)) {
		latest := p.replies.latest[node]
		p.HandleQuery(latest.sender, &protocol.Query{Nonce: latest.nonce})
	}
}

// sendReply answers with proofs that were read after the query arrived. One reply per
// instance waits for the disk, and a query that comes meanwhile is answered next.
func (p *Process) sendReply(sender wire.Peer, nonce protocol.Nonce) {
	_, isWaiting := p.replies.unanswered[sender]
	if p.replies.unanswered[sender] = nonce; isWaiting {
		return
	}
	// The flags must hold for the stored proofs, so they are read before them too.
	wasActive, wasCurrent := p.Peers.Role() == peers.RoleActive, p.isCurrent
	p.Engine.AfterStore(func(stored *protocol.Status) {
		reply := &protocol.QueryReply{
			Nonce: nonce, Status: *stored,
			IsActive: wasActive && p.Peers.Role() == peers.RoleActive, IsCurrent: wasCurrent && p.isCurrent,
		}
		pairs, set := p.listKnownPairs(), p.Engine.GetTurn().Set
		reply.IsInPairedThird = pairs.Has(sender.Node) && set.ReachesThird(set.SumStake(pairs))
		p.Peers.Send(sender, wire.KindQueryReply, codec.Encode(reply))
		latest := p.replies.unanswered[sender]
		if delete(p.replies.unanswered, sender); latest != nonce {
			p.sendReply(sender, latest)
		}
	})
}
