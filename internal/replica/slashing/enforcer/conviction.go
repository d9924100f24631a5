package enforcer

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/types"
)

// A quorum that holds evidence approves no payout of the offender, but it may have approved one already. So a
// node answers StatusConvicted only if no such block can exist yet, a quorum confirms that it has approved none,
// or the penalty is final. See journal/convicted-after-payout.md.
const (
	// payoutMarginBlocks covers the block of the current slot, and clocks that are ahead of the node's.
	payoutMarginBlocks = 3
	// convictionTimeoutSlots bounds the wait for the confirmations, or for the block with the penalty or the payout.
	convictionTimeoutSlots = 3
)

var errUndecided = errors.New("the node has stored the evidence and keeps sending it, but a block that it lacks may have paid out the deposit")

// payoutApprovals is what the validator's key has done towards payouts that are not final.
type payoutApprovals struct {
	// heights has the highest block that this process has allowed to pay out each key.
	heights map[types.NodeID]uint64
	// lastForeignSlot is the last slot in which another process of the key may have been the one that approves.
	lastForeignSlot uint64
}

// recordForeignApprovals covers the slots until the next tick.
func (e *Enforcer) recordForeignApprovals() {
	e.approvals.lastForeignSlot = e.ctx.Genesis.LastEndedSlot(e.ctx.Now()) + 2
}

// observeIncarnation runs before next becomes the tip's registry. The role follows a takeover only later.
func (e *Enforcer) observeIncarnation(next *ledger.Registry) {
	self, isRegistered := e.peers.Self()
	if own := e.registry.FindValidator(self); isRegistered && own != nil && own.Incarnation.ID != next.Validators[self].Incarnation.ID {
		e.recordForeignApprovals()
	}
}

// addBlock takes the end of an era for a payout of every deposit, because other processes or keys may approve from there on.
func (a *payoutApprovals) addBlock(height uint64, result *ledger.Result) {
	for key := range types.NodeID(len(result.Registry.Keys)) {
		if result.PaidOut.Has(key) || (result.EndsEra && result.Registry.HasDeposit(key)) {
			a.heights[key] = max(a.heights[key], height)
		}
	}
}

func (a *payoutApprovals) removeThrough(finalizedHeight uint64) {
	maps.DeleteFunc(a.heights, func(_ types.NodeID, height uint64) bool { return height <= finalizedHeight })
}

func (e *Enforcer) isPenalized(key types.NodeID) bool {
	return e.registry.FindLastHolder(key).Penalty != nil
}

// canWithholdPayouts reports whether each of the registered keys is penalized, or gets no payout with this validator's
// approval. Only the processes that are active in one era form a quorum, so it speaks for no other era than its own.
func (e *Enforcer) canWithholdPayouts(keys types.Bitmap, era uint64) bool {
	knowsApprovals := era == e.registry.Set.Era() && e.peers.IsActive() && e.registry.Slot > e.approvals.lastForeignSlot
	return len(voteindex.FilterSigners(keys, func(key types.NodeID) bool {
		isWithheld := knowsApprovals && e.approvals.heights[key] == 0 && e.pending.Offenders.Has(key) && e.registry.HasDeposit(key)
		return !isWithheld && !e.isPenalized(key)
	})) == 0
}

// A payout query is a copy request whose only vote has no target, and the era as its source round.
// A release without such queries refuses that vote, and so does not respond.
func newPayoutQuery(keys types.Bitmap, era uint64) voteCheckRequest {
	query := voteCheckRequest{newCopyHeader(keys), newCopyHeader(keys)}
	query[1].Link.Source.Round = era
	return query
}

func isPayoutQuery(request voteCheckRequest) bool {
	return len(request) == 2 && isCopyHeader(&request[0]) && request[1].Link.Target == types.Checkpoint{}
}

func (e *Enforcer) servePayoutQuery(query voteCheckRequest, respond func(codec.Value)) {
	if keys, era := query[0].Signers, query[1].Link.Source.Round; areRegistered(e.registry, keys) && e.canWithholdPayouts(keys, era) {
		respond(new(voteCheckResponse))
	}
}

// sendPayoutQueries asks about each of keys at most once per slot, and marks them once a quorum withholds their payouts.
func (e *Enforcer) sendPayoutQueries(keys types.Bitmap) {
	keys = voteindex.FilterSigners(keys.Intersect(e.pending.Offenders), func(key types.NodeID) bool {
		return e.ctx.Elapsed() >= e.holdings[key].nextQueryAt
	})
	if len(keys) == 0 {
		return
	}
	for key := range keys.All() {
		e.holdings[key].nextQueryAt = e.ctx.Elapsed() + e.ctx.Slot
	}
	var confirmers types.Bitmap
	set := e.registry.Set
	addConfirmer := func(node types.NodeID) {
		if confirmers.Add(node); set.IsQuorum(set.SumStake(confirmers)) {
			for key := range keys.Intersect(e.pending.Offenders).All() {
				e.holdings[key].isPayoutWithheld = true
			}
		}
	}
	if self, isRegistered := e.peers.Self(); isRegistered && self < types.FirstObserverID && e.canWithholdPayouts(keys, set.Era()) {
		addConfirmer(self)
	}
	query := newPayoutQuery(keys, set.Era())
	for _, peer := range e.peers.ListConnected() {
		if peer.Node >= types.FirstObserverID {
			continue
		}
		loop.Call(e.ctx, peer, wire.KindVoteCheckRequest, &query, replicationTimeoutSlots*e.ctx.Slot, func(_ *voteCheckResponse, err error) {
			if err == nil {
				addConfirmer(peer.Node)
			}
		})
	}
}

// answerRequest calls r.done once each conviction is certain, or at deadline.
func (e *Enforcer) answerRequest(r *request, deadline time.Duration) {
	var undecided types.Bitmap
	for index := range r.verdicts {
		verdict := &r.verdicts[index]
		if verdict.Status != StatusConvicted {
			continue
		}
		liable := voteindex.FilterSigners(verdict.Validators, func(key types.NodeID) bool { return e.registry.HasDeposit(key) || e.isPenalized(key) })
		switch atRisk := voteindex.FilterSigners(liable, e.mayBePaidOut); {
		case len(liable) == 0:
			verdict.Status = StatusNoDeposit
		case len(atRisk) > 0 && e.ctx.Elapsed() >= deadline:
			*verdict = Verdict{Status: StatusUndecided, Err: errUndecided}
		default:
			verdict.Validators, undecided = liable, undecided.Union(atRisk)
		}
	}
	if len(undecided) == 0 {
		r.done(r.verdicts)
		return
	}
	e.sendPayoutQueries(undecided)
	e.ctx.After(e.ctx.Slot/catchUpPollsPerSlot, func() { e.answerRequest(r, deadline) })
}

// mayBePaidOut reports whether a block that the node lacks can end all liability for key. Each slot has at most one block.
func (e *Enforcer) mayBePaidOut(key types.NodeID) bool {
	registry := e.registry
	if held := e.holdings[key]; e.isHalted || !registry.HasDeposit(key) || (held != nil && held.isPayoutWithheld) {
		return false
	}
	// The period of genesis is the floor.
	releaseHeight := registry.Height + 1 + e.ctx.Genesis.UnbondingBlocks + registry.Rules().PayoutDelayBlocks
	if holder := registry.FindDepositHolder(key); holder.Bonded == 0 {
		releaseHeight = holder.PayoutHeight
	}
	releaseHeight = min(releaseHeight, cmp.Or(registry.Validators[key].ReleaseHeight, math.MaxUint64))
	return releaseHeight <= registry.Height+e.countSlotsSinceTip()+payoutMarginBlocks
}
