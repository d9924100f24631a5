package broadcast

import (
	"bytes"
	"slices"

	"marlowe.example/marrow/internal/base/backoff"
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/wire"
)

const (
	// maxListedKeys bounds a message, and the items of BundleBytes of one origin with an open inquiry.
	maxListedKeys = 64
	// maxEntriesPerNode bounds the unknown keys that one node's inquiries or reminders add in a view.
	maxEntriesPerNode = 8 * maxListedKeys
	// inquiryCostBytes is low, because a peer gets one offer for each item that arrives late.
	inquiryCostBytes = 1 << 10
	// After leaderInquiryCount inquiries without result, every validator asks the leader.
	leaderInquiryCount = 3
	// maxInquiryBackoffFactor limits the delay between inquiries, which doubles after every second one.
	maxInquiryBackoffFactor = 8
)

// keyList is an inquiry, an offer or a reminder.
type keyList []Key

func (l *keyList) Code(c *codec.Coder) { codec.Slice(c, (*[]Key)(l), maxListedKeys) }

// itemRequest asks for an item, compressed with the named dictionary or not at all.
type itemRequest struct{ key, dictionaryID Key }

func (r *itemRequest) Code(c *codec.Coder) {
	r.key.Code(c)
	r.dictionaryID.Code(c)
}

// sendInquiries asks for the oldest overdue items of each origin. Those of a later view wait for it.
// Each need has its own limit, because an announced batch may have no source.
func (r *Repairer) sendInquiries() {
	r.cancelRepairs(func(*missingItem) bool { return false })
	now, openCounts := r.ctx.Elapsed(), map[demand]int{}
	maxOpenCount := maxListedKeys * r.tuning.BundleBytes / r.expectedItemBytes
	var overdue []*missingItem
	for _, missing := range r.queue {
		if missing.need == needReminded || missing.view > r.turn.View {
			continue
		}
		group := demand{origin: missing.origin, need: missing.need}
		if openCounts[group]++; openCounts[group] > maxOpenCount {
			r.inquiryTimer.RunBy(now + r.tuning.PublishMargin)
			continue
		}
		if now >= missing.inquireAt {
			delay := r.getRepairDelay()
			policy := backoff.Policy{Initial: delay, Max: maxInquiryBackoffFactor * delay}
			missing.inquireAt = now + policy.GetDelay(missing.inquiryCount/2)
			missing.inquiryCount++
			r.fetchItem(missing)
			overdue = append(overdue, missing)
		}
		r.inquiryTimer.RunBy(missing.inquireAt)
	}
	for items := range slices.Chunk(overdue, maxListedKeys) {
		r.sendInquiry(items)
	}
}

func (r *Repairer) sendInquiry(items []*missingItem) {
	var inquiry keyList
	asksLeader := r.drawLeaderSample()
	for _, missing := range items {
		inquiry, asksLeader = append(inquiry, missing.key), asksLeader || missing.inquiryCount > leaderInquiryCount
	}
	recipients := r.selectInquiredPeers()
	if leader, isConnected := r.peers.FindPreferred(items[len(items)-1].origin); asksLeader && isConnected {
		addIfAbsent(&recipients, leader)
	}
	payload := codec.Encode(&inquiry)
	for _, peer := range recipients {
		r.ctx.Send(peer, wire.KindRepairInquiry, payload)
		for _, missing := range items {
			// Batches that only the leader holds would fill its link, and its block does not need them.
			if missing.need == NeedOrdered || peer.Node != missing.origin {
				addIfAbsent(&missing.inquired, peer)
			}
		}
	}
}

// selectInquiredPeers draws half from the own site, where a repair takes no wide-area round trip.
func (r *Repairer) selectInquiredPeers() (selected []wire.Peer) {
	self, _ := r.peers.Self()
	if site := r.sites.findSite(self); site != noSite {
		near := slices.Collect(r.sites[site].Intersect(r.listHealthy()).Intersect(r.peers.Detector.ListAnswering()).All())
		for range min(len(near), r.tuning.InquiredPeerCount/2) {
			if peer, isConnected := r.peers.FindPreferred(near[r.ctx.Random().IntN(len(near))]); isConnected {
				addIfAbsent(&selected, peer)
			}
		}
	}
	for _, peer := range r.peers.Detector.SampleLive(r.tuning.InquiredPeerCount - len(selected)) {
		addIfAbsent(&selected, peer)
	}
	return selected
}

func (r *Repairer) drawLeaderSample() bool {
	return r.ctx.Random().IntN(len(r.turn.Set.Validators())) < r.tuning.LeaderSampleCount
}

func (r *Repairer) addEntry(peer wire.Peer) bool {
	r.entryCounts[peer.Node]++
	return r.entryCounts[peer.Node] <= maxEntriesPerNode
}

func (r *Repairer) handleInquiry(peer wire.Peer, inquiry *keyList) {
	r.ctx.SetMessageCost(4 * inquiryCostBytes)
	var offer keyList
	for _, key := range *inquiry {
		if r.held[key] != nil {
			offer = append(offer, key)
		} else if !slices.Contains(r.inquirers[key], peer) && r.addEntry(peer) {
			r.inquirers[key] = append(r.inquirers[key], peer)
		}
	}
	if len(offer) > 0 {
		r.ctx.Send(peer, wire.KindRepairOffer, codec.Encode(&offer))
	}
}

func (r *Repairer) offerItem(key Key) {
	for _, peer := range r.inquirers[key] {
		r.ctx.Send(peer, wire.KindRepairOffer, codec.Encode(&keyList{key}))
	}
	delete(r.inquirers, key)
}

func (r *Repairer) handleOffer(peer wire.Peer, offer *keyList) {
	r.ctx.SetMessageCost(inquiryCostBytes)
	for _, key := range *offer {
		if missing := r.missing[key]; missing != nil && slices.Contains(missing.inquired, peer) {
			r.addOfferer(missing, peer)
		}
	}
}

func (r *Repairer) serveItem(_ wire.Peer, request *itemRequest, respond func(codec.Value)) {
	var stored batchMessage
	switch held := r.held[request.key]; {
	case held == nil:
		respond(nil)
	case held.kind != wire.KindCompressedBatch,
		codec.Decode(held.encoded, &stored) == nil && bytes.HasPrefix(stored.transactions, request.dictionaryID[:]):
		respond(&held.item)
	default:
		respond(&item{wire.KindBatch, held.batch.encodeUncompressed()})
	}
}
