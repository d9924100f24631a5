package broadcast

import (
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/wire"
)

const (
	// maxEntriesPerNode bounds the unknown keys that one node's inquiries or reminders add in a view.
	maxEntriesPerNode = 512
	// repairMessageCostBytes is low, because a validator with few suppliers sends each many messages.
	repairMessageCostBytes = 4 << 10
)

// holdItem stores item, and offers it to the peers that have asked for it.
func (b *Broadcaster) holdItem(key Key, item *heldItem) {
	b.held[key] = item
	for _, peer := range b.repair.inquirers[key] {
		b.ctx.Send(peer, wire.KindRepairOffer, codec.Encode(&keyList{key}))
	}
	delete(b.repair.inquirers, key)
}

func (r *repairState) addEntry(peer wire.Peer) bool {
	r.entryCounts[peer.Node]++
	return r.entryCounts[peer.Node] <= maxEntriesPerNode
}

func (b *Broadcaster) handleInquiry(peer wire.Peer, inquiry *keyList) {
	b.ctx.SetMessageCost(repairMessageCostBytes)
	var offer keyList
	for _, key := range *inquiry {
		if b.held[key] != nil {
			offer = append(offer, key)
		} else if b.repair.addEntry(peer) {
			b.repair.inquirers[key] = append(b.repair.inquirers[key], peer)
		}
	}
	if len(offer) > 0 {
		b.ctx.Send(peer, wire.KindRepairOffer, codec.Encode(&offer))
	}
}

// handleRequest sends a node each item once per view.
func (b *Broadcaster) handleRequest(peer wire.Peer, request *keyList) {
	b.ctx.SetMessageCost(repairMessageCostBytes)
	for _, key := range *request {
		if item := b.held[key]; item != nil && addIfAbsent(&item.recipients, peer.Node) {
			b.ctx.Send(peer, item.kind, item.encoded)
		}
	}
}

// RemindLeader tells the leader, from a sample of the validators, of held batches that
// it has not ordered. It pulls those that it lacks.
func (b *Broadcaster) RemindLeader(keys []Key) {
	if len(keys) > 0 && !b.peers.IsSelf(b.turn.Leader) && b.drawSample() {
		// The leader may hold the oldest ones, and only be behind in ordering them.
		first := b.ctx.Random().IntN((len(keys)+maxOpenRepairs-1)/maxOpenRepairs) * maxOpenRepairs
		reminder := keyList(keys[first:min(len(keys), first+maxOpenRepairs)])
		b.peers.SendTo(b.turn.Leader, wire.KindBatchReminder, codec.Encode(&reminder))
	}
}

func (b *Broadcaster) handleReminder(peer wire.Peer, reminder *keyList) {
	if !b.peers.IsSelf(b.turn.Leader) {
		return
	}
	for _, key := range *reminder {
		if b.held[key] == nil && b.repair.addEntry(peer) {
			item := b.addMissing(key, b.ctx.Elapsed()+b.getRepairDelay())
			item.view = b.turn.View
			addIfAbsent(&item.inquired, peer)
		}
	}
	b.handleOffer(peer, reminder)
}
