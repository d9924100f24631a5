package broadcast

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/codec"
	"marlowe.example/marrow/internal/wire"
	"marlowe.example/marrow/types"
)

// A validator asks several peers which of its missing segments they hold, and
// pulls each segment from one of them. A segment is often late because links are
// congested, and then further copies would make it later still.
const (
	inquiredPeerCount     = 4
	maxOffersPerDelay     = 8
	maxRepairDoublings    = 3
	maxInquiries          = 64
	maxSegmentsPerMessage = 16
	// leaderInquiryCount is the number of fruitless inquiries after which the
	// leader, whose link is the scarcest, is asked too.
	leaderInquiryCount = 3
)

// segmentList is an inquiry, the offer that answers it, or a request.
type segmentList struct {
	view    types.View
	indexes []uint32
}

func (l *segmentList) Code(c *codec.Coder) {
	l.view.Code(c)
	codec.SliceFunc(c, &l.indexes, maxSegmentsPerMessage, c.Uint32)
}

// getRepairDelay is the time that a tree, up to two round trips deep, may take.
func (b *Broadcaster) getRepairDelay() time.Duration {
	return b.ctx.Slot/40 + 2*b.peers.TypicalRoundTrip()
}

// expectSegments records that count segments exist, and pulls those that their
// trees do not deliver in time.
func (b *Broadcaster) expectSegments(s *stream, count int) {
	delay := b.getRepairDelay()
	if !s.isSealed {
		delay *= 2
	}
	for len(s.segments) < count {
		s.segments = append(s.segments, heldSegment{repairAt: b.ctx.Elapsed() + delay})
	}
	b.scheduleInquiry(s)
}

func (b *Broadcaster) scheduleInquiry(s *stream) {
	if s.isInquiryScheduled || s.deliveredCount == len(s.segments) || s.inquiryCount == maxInquiries {
		return
	}
	s.isInquiryScheduled = true
	view := s.view
	b.ctx.After(b.getRepairDelay()/2, func() {
		if s := b.streams[view]; s != nil {
			s.isInquiryScheduled = false
			b.sendInquiry(s)
			b.scheduleInquiry(s)
		}
	})
}

func (b *Broadcaster) isOverdue(s *stream, index int) bool {
	return index < len(s.segments) && !s.has(index) && b.ctx.Elapsed() >= s.segments[index].repairAt
}

func (b *Broadcaster) sendInquiry(s *stream) {
	inquiry, requestedCount := &segmentList{view: s.view}, 0
	for index := s.deliveredCount; index < len(s.segments) && len(inquiry.indexes)+requestedCount < maxSegmentsPerMessage; index++ {
		if b.isOverdue(s, index) {
			inquiry.indexes = append(inquiry.indexes, uint32(index))
		} else if len(s.segments[index].requestedFrom) > 0 {
			requestedCount++
		}
	}
	if len(inquiry.indexes) == 0 {
		return
	}
	payload := codec.Encode(inquiry)
	for _, peer := range b.peers.SampleLive(inquiredPeerCount) {
		b.ctx.Send(peer, wire.KindSegmentInquiry, payload)
	}
	if s.inquiryCount++; s.inquiryCount > leaderInquiryCount {
		b.peers.SendTo(b.turn.FindLeader(s.view), wire.KindSegmentInquiry, payload)
	}
}

// canServe allows a node one stream's worth, since it requests no segment twice from one peer.
func (s *stream) canServe(node types.NodeID, index uint32) bool {
	return s.has(int(index)) && s.servedCounts[node] < len(s.segments)
}

// handleInquiry offers each segment a limited number of times per repair delay.
// Those who get it offer it in turn, so a segment that most validators lack
// spreads without overloading its first holders.
func (b *Broadcaster) handleInquiry(peer wire.Peer, inquiry *segmentList) {
	s, now := b.streams[inquiry.view], b.ctx.Elapsed()
	if s == nil {
		return
	}
	offer := &segmentList{view: s.view}
	for _, index := range inquiry.indexes {
		if !s.canServe(peer.Node, index) {
			continue
		}
		held := &s.segments[index]
		if now >= held.offersResetAt {
			held.offeredTo, held.offersResetAt = nil, now+b.getRepairDelay()
		}
		if len(held.offeredTo) < maxOffersPerDelay && !slices.Contains(held.offeredTo, peer.Node) {
			held.offeredTo, offer.indexes = append(held.offeredTo, peer.Node), append(offer.indexes, index)
		}
	}
	if len(offer.indexes) > 0 {
		b.ctx.Send(peer, wire.KindSegmentOffer, codec.Encode(offer))
	}
}

func (b *Broadcaster) handleOffer(peer wire.Peer, offer *segmentList) {
	s := b.streams[offer.view]
	if s == nil {
		return
	}
	request := &segmentList{view: s.view}
	for _, index := range offer.indexes {
		// A peer that offers and does not deliver gets no second request.
		if b.isOverdue(s, int(index)) && !slices.Contains(s.segments[index].requestedFrom, peer.Node) {
			missing := &s.segments[index]
			missing.requestedFrom = append(missing.requestedFrom, peer.Node)
			missing.repairAt = b.ctx.Elapsed() + b.getRepairDelay()<<min(len(missing.requestedFrom), maxRepairDoublings)
			request.indexes, s.inquiryCount = append(request.indexes, index), 0
		}
	}
	if len(request.indexes) > 0 {
		b.ctx.Send(peer, wire.KindSegmentRequest, codec.Encode(request))
	}
}

func (b *Broadcaster) handleRequest(peer wire.Peer, request *segmentList) {
	s := b.streams[request.view]
	for _, index := range request.indexes {
		if s != nil && s.canServe(peer.Node, index) {
			s.servedCounts[peer.Node]++
			b.ctx.Send(peer, wire.KindSegment, s.segments[index].encoded)
		}
	}
}
