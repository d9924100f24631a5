package enforcer

import (
	"maps"
	"slices"
	"time"

	"marlowe.example/marrow/internal/codec"
	"marlowe.example/marrow/internal/slasher"
	"marlowe.example/marrow/internal/wire"
	"marlowe.example/marrow/types"
)

const (
	// overdueSlots is how long a correct leader needs to propose evidence (rule 21).
	overdueSlots          = 2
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
	wasBroadcast    bool
}

// evidenceRelay is the state of rule 20's dissemination. See
// journal/evidence-dissemination.md.
type evidenceRelay struct {
	holdings map[types.NodeID]*holding
	// offered are the keys offered to the leaders in this view.
	offered types.Bitmap
	// hasRefused tells that the leader of this view was sent omitted evidence.
	hasRefused     bool
	responseCounts map[types.NodeID]int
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
	if offenders := slasher.FilterSigners(e.pending.Offenders, e.registry.HasDeposit); !slasher.IsSubset(offenders, e.offered) {
		e.offered = offenders
		e.sendToLeaders(wire.KindEvidence, &evidenceMessage{offered: offenders})
	}
}

// spreadOverdueEvidence runs once per slot. It offers the evidence that leaders
// have not proposed in time to a few random peers. If blocks are finalized
// without it, it offers it once to all validators, unless another node has. In a
// stall no payout comes closer, and broadcasts would only add to an overload.
func (e *Enforcer) spreadOverdueEvidence() {
	clear(e.responseCounts)
	var offer evidenceMessage
	for key := range e.pending.Offenders.All() {
		if held := e.holdings[key]; e.ctx.Elapsed() >= held.spreadAt && e.registry.HasDeposit(key) {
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
	if missing := slasher.FilterSigners(message.offered.Subtract(e.pending.Offenders), e.registry.HasDeposit); len(missing) > 0 {
		e.ctx.Send(peer, wire.KindEvidence, codec.Encode(&evidenceMessage{requested: missing}))
	}
	if slasher.HasOverlap(message.requested, e.pending.Offenders) && e.responseCounts[peer.Node] < maxResponsesPerSlot {
		e.responseCounts[peer.Node]++
		e.ctx.Send(peer, wire.KindEvidence, e.encodeRecords(message.requested))
	}
	e.enqueueSubmissions(formatPeerSender(peer.Node), newSubmissions(nil, message.records))
}

// encodeRecords returns the message with the pooled records against offenders.
func (e *Enforcer) encodeRecords(offenders types.Bitmap) []byte {
	records, _ := slasher.SelectEvidence(e.pending.Evidence, offenders.Has, maxEvidencePerMessage)
	return codec.Encode(&evidenceMessage{records: records})
}
