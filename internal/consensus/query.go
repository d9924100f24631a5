package consensus

import (
	"maps"
	"slices"
	"time"

	"marlowe.example/marrow/internal/codec"
	"marlowe.example/marrow/internal/peers"
	"marlowe.example/marrow/internal/wire"
	"marlowe.example/marrow/types"
)

// headCountDelaySlots is how long after its start a process may complete a query
// by counting validators (rule 12).
const headCountDelaySlots = 2

// query is one nonce and its replies (rule 11).
type query struct {
	nonce     Nonce
	payload   []byte
	set       *types.ValidatorSet
	startedAt time.Duration
	isSecond  bool
	// minDuration grows with each repetition under rule 13.3, so that a fast replier
	// that is never counted cannot end every query before the others reply.
	minDuration time.Duration
	// earlierInstances are the instances that answered before this query began.
	earlierInstances map[types.NodeID]uint64
	// resendAt has the instances that the query was sent to.
	resendAt map[wire.Peer]time.Duration
	sendAt   time.Duration
	// sample, unless nil, has the only validators that get the query.
	sample []types.NodeID

	// adopting repliers wait for their proofs to be stored. uncounted ones sent a
	// reply that would count only in a further query (rule 13.3).
	adopting, counted, uncounted types.Bitmap
	current, duplicates          types.Bitmap
}

func (q *query) hasReplied(node types.NodeID) bool {
	return q.counted.Has(node) || q.uncounted.Has(node)
}

func (e *Engine) startQuery(isSecond bool) {
	message := &Query{Nonce: Nonce(e.ctx.Random().Uint64() | 1)}
	if isSecond {
		message.Status = &e.status
	}
	q := &query{
		nonce: message.Nonce, payload: codec.Encode(message), set: e.current.Set, startedAt: e.ctx.Elapsed(), isSecond: isSecond,
		earlierInstances: maps.Clone(e.recovery.answeredInstances), resendAt: map[wire.Peer]time.Duration{},
	}
	if self, _ := e.Peers.Self(); e.isValidator() {
		q.counted.Add(self)
		if e.recovery.isCurrent {
			q.current.Add(self)
		}
	}
	q.sample = e.drawSample()
	e.recovery.query = q
	e.isUpdateRequired = true
}

// sendQuery sends q to the instances that have connected since the last call,
// and again each slot to those whose reply it still needs.
func (e *Engine) sendQuery(q *query) {
	now := e.ctx.Elapsed()
	if now < q.sendAt {
		return
	}
	q.sendAt = now + e.ctx.Slot/(2*ticksPerSlot)
	e.endSampling(q)
	for _, validator := range q.set.Validators() {
		if q.sample != nil && !slices.Contains(q.sample, validator.Index) {
			continue
		}
		if peer, isConnected := e.Peers.FindPreferred(validator.Index); isConnected && e.needsReply(q, peer.Node) && now >= q.resendAt[peer] {
			q.resendAt[peer] = now + e.ctx.Slot
			e.ctx.Send(peer, wire.KindQuery, q.payload)
			e.Peers.CheckPair(peer.Node)
		}
	}
}

// needsReply reports whether node has not replied, or may answer differently now.
// Otherwise early replies could leave a query undecided for good: their senders may
// since have reached another instance of this key, or have become active.
func (e *Engine) needsReply(q *query, node types.NodeID) bool {
	return !q.adopting.Has(node) && (!q.hasReplied(node) || len(q.duplicates) > 0 || !q.current.Has(node) && e.Peers.IsActive(node))
}

// isQueryComplete applies rule 12 to the given repliers.
func (e *Engine) isQueryComplete(q *query, repliers types.Bitmap) bool {
	if !q.set.IsQuorum(q.set.SumStake(repliers)) {
		return false
	}
	replierCount, validatorCount := repliers.Count(), len(q.set.Validators())
	return q.set.ExceedsThird(q.set.SumStake(q.current.Intersect(repliers))) ||
		replierCount == validatorCount ||
		e.ctx.Elapsed() >= headCountDelaySlots*e.ctx.Slot && 2*replierCount > validatorCount
}

// admit applies rule 14 to a message from sender.
func (e *Engine) admit(sender wire.Peer, nonce Nonce, accept func()) {
	e.Peers.Admit(sender, accept, func() { e.ctx.Send(sender, wire.KindDuplicate, codec.Encode(&nonce)) })
}

func (e *Engine) handleQuery(sender wire.Peer, message *Query) {
	e.admit(sender, message.Nonce, func() {
		if message.Status == nil || message.Status.GetView() <= e.status.GetView() {
			e.replyToQuery(sender, message.Nonce)
			return
		}
		e.adoptStatus(sender, message.Status, func(bool) {
			if message.Status.GetView() <= e.status.GetView() {
				e.replyToQuery(sender, message.Nonce)
			}
		})
	})
}

// replyToQuery answers with proofs that were read after the query arrived. One
// reply per instance waits for the disk, and a query that comes meanwhile is
// answered next.
func (e *Engine) replyToQuery(sender wire.Peer, nonce Nonce) {
	_, isWaiting := e.recovery.unanswered[sender]
	e.recovery.unanswered[sender] = nonce
	if isWaiting {
		return
	}
	// The flags must hold for the stored proofs, so they are read before them too.
	wasActive, wasCurrent := e.Peers.Role() == peers.RoleActive, e.recovery.isCurrent
	e.afterStore(func(stored *Status) {
		e.ctx.Send(sender, wire.KindQueryReply, codec.Encode(&QueryReply{
			Nonce: nonce, IsActive: wasActive && e.Peers.Role() == peers.RoleActive, IsCurrent: wasCurrent && e.recovery.isCurrent, Status: *stored,
		}))
		latest := e.recovery.unanswered[sender]
		delete(e.recovery.unanswered, sender)
		if latest != nonce {
			e.replyToQuery(sender, latest)
		}
	})
}

func (e *Engine) handleQueryReply(sender wire.Peer, reply *QueryReply) {
	node, q := sender.Node, e.recovery.query
	e.recovery.answeredInstances[node] = sender.Instance
	if q == nil || reply.Nonce != q.nonce || q.set.Find(node) == nil || q.adopting.Has(node) || q.hasReplied(node) && !reply.IsActive {
		e.adoptStatus(sender, &reply.Status, nil)
		return
	}
	q.adopting.Add(node)
	e.adoptStatus(sender, &reply.Status, func(isAdopted bool) {
		q.adopting = q.adopting.Subtract(types.NewBitmap(node))
		if !isAdopted {
			return
		}
		if reply.IsCurrent {
			q.current.Add(node)
		}
		if instance, hasAnswered := q.earlierInstances[node]; !q.isSecond || reply.IsActive || hasAnswered && instance == sender.Instance {
			q.counted.Add(node)
		} else {
			q.uncounted.Add(node)
		}
		e.scheduleUpdate()
	})
}
