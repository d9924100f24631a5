package broadcast

import (
	"slices"

	"marlowe.example/marrow/internal/codec"
	"marlowe.example/marrow/internal/wire"
	"marlowe.example/marrow/types"
)

const (
	maxRepairAttempts = 12
	// maxRepairCopies is how many peers are asked for one segment at once.
	maxRepairCopies = 3
	// leaderRepairAttempt is the first attempt that also asks the leader, whose
	// link is the scarcest.
	leaderRepairAttempt   = 2
	maxSegmentsPerRequest = 8
	// maxServedCopies bounds the segments served to one node, in whole streams.
	maxServedCopies = 2
)

type request struct {
	view    types.View
	indexes []uint32
}

func (r *request) Code(c *codec.Coder) {
	r.view.Code(c)
	codec.SliceFunc(c, &r.indexes, maxSegmentsPerRequest, c.Uint32)
}

// expectSegments records that count segments exist, and pulls those that their
// trees do not deliver in time.
func (b *Broadcaster) expectSegments(s *stream, count int) {
	var missing []uint32
	for len(s.segments) < count {
		missing = append(missing, uint32(len(s.segments)))
		s.segments = append(s.segments, heldSegment{})
	}
	b.scheduleRepair(s, missing, 0)
}

func (b *Broadcaster) scheduleRepair(s *stream, missing []uint32, attempt int) {
	if len(missing) == 0 || attempt == maxRepairAttempts {
		return
	}
	// A tree is up to two round trips deep. Before the seal there is time to spare.
	delay := b.ctx.Slot/32 + 2*b.peers.TypicalRoundTrip()
	if !s.isSealed || attempt > leaderRepairAttempt {
		delay *= 2
	}
	view := s.view
	b.ctx.After(delay, func() {
		if s := b.streams[view]; s != nil {
			missing = slices.DeleteFunc(missing, func(index uint32) bool { return s.has(int(index)) })
			b.requestSegments(s, missing, attempt)
			b.scheduleRepair(s, missing, attempt+1)
		}
	})
}

func (b *Broadcaster) requestSegments(s *stream, missing []uint32, attempt int) {
	copyCount := 1 + attempt
	if s.isSealed {
		copyCount++
	}
	// With a long gap, extra copies would only congest the own link.
	if len(missing) > maxSegmentsPerRequest {
		copyCount = 1
	}
	for indexes := range slices.Chunk(missing, maxSegmentsPerRequest) {
		payload := codec.Encode(&request{view: s.view, indexes: indexes})
		for _, peer := range b.peers.SampleLive(min(copyCount, maxRepairCopies)) {
			b.ctx.Send(peer, wire.KindSegmentRequest, payload)
		}
		if attempt >= leaderRepairAttempt && indexes[0] == missing[0] {
			b.peers.SendTo(b.turn.FindLeader(s.view), wire.KindSegmentRequest, payload)
		}
	}
}

func (b *Broadcaster) handleRequest(peer wire.Peer, r *request) {
	s := b.streams[r.view]
	if s == nil {
		return
	}
	for _, index := range r.indexes {
		if s.has(int(index)) && s.servedCounts[peer.Node] < maxServedCopies*len(s.segments) {
			s.servedCounts[peer.Node]++
			b.ctx.Send(peer, wire.KindSegment, s.segments[index].encoded)
		}
	}
}
