package recovery

import (
	"maps"
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// answeredInstance is the sender of a validator's last reply.
type answeredInstance struct {
	id        uint64
	isCurrent bool
}

// query is one nonce and its replies (rule V1).
type query struct {
	eraRule
	// nextEra is that of Input.NextSet.
	nextEra   eraRule
	nonce     protocol.Nonce
	payload   []byte
	startedAt time.Duration
	isSecond  bool
	// minDuration grows with each repetition under rule V3.3, so that a fast replier
	// that is never counted cannot end every query before the others reply.
	minDuration time.Duration
	// earlierInstances are the instances that answered before this query began.
	earlierInstances map[types.NodeID]answeredInstance
	// resendAt has the instances that the query was sent to.
	resendAt map[wire.Peer]time.Duration
	sendAt   time.Duration
	// sample, unless nil, has the only validators that get the query.
	sample []types.NodeID
	// postponed validators get the query only if the others do not complete it in time.
	postponed types.Bitmap
	// askedWhileActive were active when the query was last sent to them.
	askedWhileActive types.Bitmap

	// pending repliers wait for their proofs to be adopted. uncounted ones sent a reply
	// that would count only in a further query (rule V3.3).
	pending, counted, uncounted types.Bitmap
	current, duplicates         types.Bitmap
	// pairReporters have replied with IsInPairedThird.
	pairReporters types.Bitmap

	// provenHeight is Input.ProvenHeight until replies with current state complete the query. It
	// then stays fixed, so that a network that keeps finalizing cannot starve a slow process.
	provenHeight        uint64
	isProvenHeightFixed bool
}

func (q *query) hasReplied(node types.NodeID) bool {
	return q.counted.Has(node) || q.uncounted.Has(node)
}

// listValidators returns those whose replies can count.
func (q *query) listValidators() []types.Validator {
	validators := q.set.Validators()
	if next := q.nextEra.set; next != nil {
		for index := range next.Indexes().Subtract(q.set.Indexes()).All() {
			validators = append(slices.Clip(validators), *next.Find(index))
		}
	}
	return validators
}

func (q *query) hasValidator(node types.NodeID) bool {
	return q.set.Find(node) != nil || (q.nextEra.set != nil && q.nextEra.set.Find(node) != nil)
}

func (r *Recovery) startQuery(in Input) {
	message := &protocol.Query{Nonce: protocol.NewNonce(r.random.Uint64())}
	if in.Role == peers.RoleRecovering {
		message.Status = in.Status.Content()
	}
	r.query = &query{
		nonce: message.Nonce, payload: codec.Encode(message), isSecond: message.Status != nil,
		eraRule: newEraRule(in, in.Turn.Set), startedAt: in.Now, sample: r.drawSample(in),
		earlierInstances: maps.Clone(r.answeredInstances), resendAt: map[wire.Peer]time.Duration{},
	}
	if in.IsValidator {
		r.query.counted.Add(in.Self)
	}
	r.query.recordInput(in)
	if r.query.isSecond {
		r.planSecondQuery(in)
	}
}

// listRecipients returns the instances that have connected or become active since the last
// call, and again each slot those whose reply the query still needs. No path leads to unreachable.
func (r *Recovery) listRecipients(in Input) (recipients []wire.Peer, unreachable []types.NodeID) {
	q := r.query
	if in.Now < q.sendAt {
		return nil, nil
	}
	q.sendAt = in.Now + r.tuning.SendInterval
	r.endSampling(in)
	needsCurrentState := !q.hasCurrentStakeInEachEra()
	awaitsConfirmation := needsCurrentState && q.set.IsQuorum(q.set.SumStake(q.counted))
	for _, validator := range q.listValidators() {
		if q.sample != nil && !slices.Contains(q.sample, validator.Index) {
			continue
		}
		if q.postponed.Has(validator.Index) && in.Now-q.startedAt < r.getReplyDelay(in) {
			continue
		}
		peer, isConnected := r.connections.FindPreferred(validator.Index)
		if !isConnected && in.CanUseRelays() && validator.Index != in.Self {
			if peer, isConnected = r.connections.FindReachable(validator.Index); !isConnected {
				unreachable = append(unreachable, validator.Index)
			}
		}
		isRecheckDue := awaitsConfirmation && !q.current.Has(peer.Node) && in.Now >= q.resendAt[peer]+r.getRecheckDelay()
		if !isConnected || (!isRecheckDue && !r.needsReply(peer.Node, needsCurrentState)) {
			continue
		}
		isNewlyActive := r.connections.IsActive(peer.Node) && !q.askedWhileActive.Has(peer.Node)
		if in.Now < q.resendAt[peer] && (!isNewlyActive || !q.hasReplied(peer.Node)) {
			continue
		}
		if isNewlyActive {
			q.askedWhileActive.Add(peer.Node)
		}
		q.resendAt[peer] = in.Now + r.tuning.ResendInterval
		recipients = append(recipients, peer)
	}
	return recipients, unreachable
}

// selectSearchTargets returns unreachable once their dials have had time to succeed, unless the query is complete without them.
func (r *Recovery) selectSearchTargets(in Input, unreachable []types.NodeID) []types.NodeID {
	q := r.query
	if len(unreachable) == 0 || in.Role == peers.RoleActive || in.Now < r.tuning.ResendInterval || q.isComplete(q.counted) {
		return nil
	}
	return unreachable
}

// needsReply reports whether node has not replied, or may answer differently now.
// Otherwise early replies could leave a query undecided for good: their senders may
// since have reached another instance of this key, or have become active.
func (r *Recovery) needsReply(node types.NodeID, needsCurrentState bool) bool {
	q := r.query
	gainsFromActive := !q.counted.Has(node) || (needsCurrentState && !q.current.Has(node))
	mayDiffer := len(q.duplicates) > 0 || (gainsFromActive && r.connections.IsActive(node))
	return !q.pending.Has(node) && (!q.hasReplied(node) || mayDiffer)
}

// getRecheckDelay returns how much later than ResendInterval a replier without current state is
// asked again, since its operator may have confirmed its disk. It bounds the rate of those queries.
func (r *Recovery) getRecheckDelay() time.Duration {
	return r.tuning.ResendInterval * time.Duration(len(r.query.set.Validators())/r.tuning.MaxRechecksPerInterval)
}

// HandleReply reports whether reply can count. If so, the caller adopts its proofs and
// then calls FinishReply.
func (r *Recovery) HandleReply(sender wire.Peer, reply *protocol.QueryReply) bool {
	node, q := sender.Node, r.query
	r.answeredInstances[node] = answeredInstance{id: sender.Instance, isCurrent: reply.IsCurrent}
	if !r.isAnswer(reply.Nonce) || !q.hasValidator(node) || q.pending.Has(node) ||
		(q.hasReplied(node) && !reply.IsActive && !reply.IsCurrent) {
		return false
	}
	q.pending.Add(node)
	return true
}

func (r *Recovery) isAnswer(nonce protocol.Nonce) bool {
	return r.query != nil && r.query.nonce == nonce
}

// FinishReply counts reply if the own status now has its proofs, or higher ones.
func (r *Recovery) FinishReply(sender wire.Peer, reply *protocol.QueryReply, isAdopted bool) {
	node, q := sender.Node, r.query
	if !r.isAnswer(reply.Nonce) {
		return
	}
	if q.pending = q.pending.Subtract(types.NewBitmap(node)); !isAdopted {
		return
	}
	if reply.IsCurrent {
		q.current.Add(node)
	}
	if reply.IsInPairedThird {
		q.pairReporters.Add(node)
	}
	instance, hasAnswered := q.earlierInstances[node]
	if !q.isSecond || reply.IsActive || (hasAnswered && instance.id == sender.Instance) {
		q.counted.Add(node)
	} else {
		q.uncounted.Add(node)
	}
}

// HandleDuplicate records that sender deals with another instance of the own key.
func (r *Recovery) HandleDuplicate(in Input, sender types.NodeID, nonce protocol.Nonce) {
	switch {
	case in.Turn.Set.Find(sender) == nil:
	case r.query == nil && in.Role == peers.RoleActive:
		r.startQuery(in)
	case r.isAnswer(nonce):
		r.query.duplicates.Add(sender)
	}
}

// Progress describes a query.
type Progress struct {
	Set *types.ValidatorSet
	// Counted repliers include the process itself. Pending ones wait for blocks.
	Counted, Pending types.Bitmap
	// Current are the counted repliers with current state.
	Current              types.Bitmap
	NeedsCurrentMajority bool
	// LacksCurrentState says that Counted is a quorum, but that rule V2 needs further replies.
	LacksCurrentState bool
	HasDuplicates     bool
}

// GetProgress returns the read-only state of the running query, or nil.
func (r *Recovery) GetProgress() *Progress {
	q := r.query
	if q == nil {
		return nil
	}
	q = q.selectDecidingEra()
	return &Progress{
		Set: q.set, Counted: q.counted.Intersect(q.set.Indexes()), Pending: q.pending, Current: q.current.Intersect(q.counted),
		NeedsCurrentMajority: q.needsCurrentMajority, HasDuplicates: len(q.duplicates) > 0,
		LacksCurrentState: q.set.IsQuorum(q.set.SumStake(q.counted)) && !q.isComplete(q.counted),
	}
}
