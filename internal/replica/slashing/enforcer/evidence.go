package enforcer

import (
	"maps"
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/ratelimit"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/types"
)

const (
	// overdueSlots is how long a correct leader needs to propose evidence (rule 21).
	overdueSlots = 2
	// urgentBlocks is the distance from a payout at which all validators get the evidence.
	urgentBlocks          = 8
	gossipFanOut          = 8
	maxEvidencePerMessage = 2 * types.MaxEvidencePerBlock
	maxResponsesPerSlot   = 2 * maxForwardsPerSlot
)

// evidenceMessage is an offer, a request or its response. Records travel only
// on request, so repeating an offer costs one bitmap.
type evidenceMessage struct {
	// offered are the keys that the sender can convict.
	offered types.Bitmap
	// isBroadcast tells that all validators got this offer.
	isBroadcast bool
	requested   types.Bitmap
	records     []types.Evidence
}

func (m *evidenceMessage) Code(c *codec.Coder) {
	m.offered.Code(c)
	c.Bool(&m.isBroadcast)
	m.requested.Code(c)
	codec.Slice(c, &m.records, maxEvidencePerMessage)
}

// holding is the state of the pooled evidence against one key.
type holding struct {
	heldSince time.Duration
	// spreadAt is when the evidence goes to others than the leaders.
	spreadAt time.Duration
	// broadcastHeight is the finalized height that shows censorship.
	broadcastHeight uint64
	// wasBroadcast may rest on a peer's claim, and isUrgent never does.
	wasBroadcast, isUrgent bool
	// isReplicated tells that a quorum has acknowledged a copy.
	isReplicated bool
	// isPayoutWithheld tells that a quorum has confirmed that it approves no payout. nextQueryAt paces that question.
	isPayoutWithheld bool
	nextQueryAt      time.Duration
}

// evidenceRelay is the state of rule 20's dissemination. See
// journal/evidence-dissemination.md.
type evidenceRelay struct {
	holdings map[types.NodeID]*holding
	// offered are the keys offered to the leaders in this view.
	offered types.Bitmap
	// hasRefused tells that the leader of this view was sent omitted evidence.
	hasRefused      bool
	responseLimiter ratelimit.PerKey[types.NodeID]
	// proposedHeight is that of the highest block that the validator was asked to approve.
	proposedHeight uint64
}

func (e *Enforcer) updateHoldings(offenders types.Bitmap) {
	maps.DeleteFunc(e.holdings, func(key types.NodeID, _ *holding) bool { return !offenders.Has(key) })
	added := slices.Collect(offenders.Subtract(e.pending.Offenders).All())
	if len(added) == 0 {
		return
	}
	e.ctx.Logger.Warn("pooled evidence of conflicting votes", "validators", added)
	now := e.ctx.Elapsed()
	for _, key := range added {
		e.holdings[key] = &holding{heldSince: now, spreadAt: now + overdueSlots*e.ctx.Slot + e.ctx.Slot/2, broadcastHeight: e.registry.Height + overdueSlots}
	}
}

func (e *Enforcer) offerToLeaders() {
	if offenders := voteindex.FilterSigners(e.pending.Offenders, e.registry.HasDeposit); !voteindex.IsSubset(offenders, e.offered) {
		e.offered = offenders
		e.sendToLeaders(wire.KindEvidence, &evidenceMessage{offered: offenders})
	}
}

// broadcastUrgentEvidence offers evidence to all validators at once if a few leaders
// in a row could reach the offender's payout before it is overdue.
func (e *Enforcer) broadcastUrgentEvidence() {
	offer := evidenceMessage{isBroadcast: true}
	urgentHeight := max(e.registry.Height, e.proposedHeight) + urgentBlocks
	for key := range e.pending.Offenders.All() {
		if held := e.holdings[key]; !held.isUrgent && isReleasedBy(e.registry, key, urgentHeight) {
			held.isUrgent, held.spreadAt = true, e.ctx.Elapsed()
			offer.offered.Add(key)
		}
	}
	if len(offer.offered) > 0 {
		e.peers.Broadcast(wire.KindEvidence, codec.Encode(&offer))
	}
}

// isReleasedBy reports whether a block up to height can pay out a part of the deposit
// behind key, or end that deposit's liability for a replaced key.
func isReleasedBy(registry *ledger.Registry, key types.NodeID, height uint64) bool {
	if !registry.HasDeposit(key) {
		return false
	}
	releaseHeight, unbonding := registry.Validators[key].ReleaseHeight, registry.FindDepositHolder(key).Unbonding
	return (releaseHeight != 0 && releaseHeight <= height) || (len(unbonding) > 0 && unbonding[0].PayoutHeight <= height)
}

// spreadOverdueEvidence runs once per slot. It offers the evidence that leaders
// have not proposed in time to a few random peers. If blocks are finalized
// without it, it offers it once to all validators, unless another node has. In a
// stall no payout comes closer, and broadcasts would only add to an overload.
// A detached node does not wait for the leaders.
func (e *Enforcer) spreadOverdueEvidence(isDetached bool) {
	var offer evidenceMessage
	mayHaveDeposit := newDepositPredicate(e.registry)
	for key := range e.pending.Offenders.All() {
		if held := e.holdings[key]; (isDetached || e.ctx.Elapsed() >= held.spreadAt) && mayHaveDeposit(key) {
			offer.offered.Add(key)
			if !held.wasBroadcast && e.registry.Height >= held.broadcastHeight {
				offer.isBroadcast, held.wasBroadcast = true, true
			}
		}
	}
	if len(offer.offered) == 0 {
		return
	}
	payload := codec.Encode(&offer)
	if offer.isBroadcast {
		e.peers.RequestAll()
		e.peers.Broadcast(wire.KindEvidence, payload)
		return
	}
	e.sendToLeaders(wire.KindEvidence, &offer)
	for _, peer := range e.peers.SampleLive(gossipFanOut) {
		e.ctx.Send(peer, wire.KindEvidence, payload)
	}
}

func (e *Enforcer) handleEvidence(peer wire.Peer, message *evidenceMessage) {
	if message.isBroadcast {
		for key := range e.pending.Offenders.Intersect(message.offered).All() {
			e.holdings[key].wasBroadcast = true
		}
	}
	if missing := voteindex.FilterSigners(message.offered.Subtract(e.pending.Offenders), e.registry.HasDeposit); len(missing) > 0 {
		e.ctx.Send(peer, wire.KindEvidence, codec.Encode(&evidenceMessage{requested: missing}))
	}
	if voteindex.HasOverlap(message.requested, e.pending.Offenders) && e.responseLimiter.Allow(peer.Node, e.ctx.Elapsed(), maxResponsesPerSlot, e.ctx.Slot) {
		payload, _ := e.encodeRecords(message.requested)
		e.ctx.Send(peer, wire.KindEvidence, payload)
	}
	e.recordReceivedOffenders(peer.Node, message.records)
	e.enqueueSubmissions(&e.peerEvidence, sender{node: peer.Node}, newSubmissions(nil, message.records))
}

// encodeRecords returns the message with the pooled records against offenders, as far as they fit, and the keys that it convicts.
func (e *Enforcer) encodeRecords(offenders types.Bitmap) (payload []byte, convicted types.Bitmap) {
	records, convicted := voteindex.SelectEvidence(e.pending.Evidence, offenders.Has, maxEvidencePerMessage)
	return codec.Encode(&evidenceMessage{records: records}), convicted
}
