package broadcast

import (
	"maps"
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// A validator asks several peers for its missing items. Each offers an item as soon as
// it holds it, and the validator requests it from the first. An item is often late
// because links are congested, and then further copies would make it later still.
const (
	inquiredPeerCount = 4
	// supplierCount of them have delivered before, so they tend to be near and correct.
	supplierCount      = 3
	maxRepairDoublings = 3
	maxOpenRepairs     = 64
	// leaderSampleCount validators also ask the leader, in case only it holds an item.
	// All do after leaderInquiryCount inquiries without result.
	leaderSampleCount  = 8
	leaderInquiryCount = 3
	// maxUnorderedInquiries applies to an item that only a reminder has named.
	maxUnorderedInquiries = 1
)

// keyList is an inquiry, an offer, a request or a reminder.
type keyList []Key

func (l *keyList) Code(c *codec.Coder) { codec.Slice(c, (*[]Key)(l), maxOpenRepairs) }

type missingItem struct {
	key Key
	// view is the last view that needs the item. Its leader has named it if isOrdered.
	view      types.View
	isOrdered bool
	// retryAt is when the tree, the last inquiry or the open request counts as failed.
	retryAt      time.Duration
	inquiryCount int
	// inquired are the peers whose offers count.
	inquired []wire.Peer
	// offerers[:requestCount] got a request, of which the last is open if isRequested.
	offerers     []wire.Peer
	requestCount int
	isRequested  bool
}

type repairState struct {
	missing map[Key]*missingItem
	// queue has the missing items, oldest first, and may have some that are no longer.
	queue []*missingItem
	// suppliers are the last peers that delivered, most recent first.
	suppliers []wire.Peer
	timer     *loop.Trigger
	// inquirers wait for an offer. entryCounts has each node's inquiries and reminders in this view.
	inquirers   map[Key][]wire.Peer
	entryCounts map[types.NodeID]int
}

func newRepairState() repairState {
	return repairState{missing: map[Key]*missingItem{}, inquirers: map[Key][]wire.Peer{}, entryCounts: map[types.NodeID]int{}}
}

func (r *repairState) handleTurn(turn schedule.Turn) {
	maps.DeleteFunc(r.missing, func(_ Key, item *missingItem) bool { return !turn.IsNear(item.view) })
	clear(r.inquirers)
	clear(r.entryCounts)
}

func (r *repairState) removeSupplier(peer wire.Peer) {
	r.suppliers = slices.DeleteFunc(r.suppliers, func(supplier wire.Peer) bool { return supplier == peer })
}

// getRepairDelay is the time that an inquiry and its request normally take.
func (b *Broadcaster) getRepairDelay() time.Duration {
	return b.ctx.Slot/40 + 2*b.peers.TypicalRoundTrip()
}

// Expect pulls the item with key, which the leader of view has named, unless its tree
// delivers it in time. The tree has more time while the seal is distant.
func (b *Broadcaster) Expect(view types.View, key Key) {
	if b.held[key] != nil {
		return
	}
	now, delay := b.ctx.Elapsed(), b.getRepairDelay()
	item := b.addMissing(key, min(max(b.turn.SealAt-2*delay, now+delay/3), now+3*delay))
	item.view, item.isOrdered = max(item.view, view), true
}

// Cancel ends the repairs that only view needs.
func (b *Broadcaster) Cancel(view types.View) {
	maps.DeleteFunc(b.repair.missing, func(_ Key, item *missingItem) bool { return item.view == view })
}

func (b *Broadcaster) addMissing(key Key, retryAt time.Duration) *missingItem {
	r := &b.repair
	if r.missing[key] == nil {
		r.missing[key] = &missingItem{key: key, retryAt: retryAt}
		r.queue = append(r.queue, r.missing[key])
		r.timer.RunBy(retryAt)
	}
	return r.missing[key]
}

// endRepair reports whether the item with key was requested from sender.
func (b *Broadcaster) endRepair(key Key, sender wire.Peer) bool {
	r, item := &b.repair, b.repair.missing[key]
	if item == nil {
		return false
	}
	if delete(r.missing, key); len(r.missing) >= maxOpenRepairs {
		r.timer.RunBy(b.ctx.Elapsed() + b.ctx.Slot/200)
	}
	if !slices.Contains(item.offerers[:item.requestCount], sender) {
		return false
	}
	r.removeSupplier(sender)
	r.suppliers = slices.Insert(r.suppliers[:min(len(r.suppliers), supplierCount-1)], 0, sender)
	return true
}

// retryRepairs takes the next step for the oldest items that are overdue.
func (b *Broadcaster) retryRepairs() {
	r, now := &b.repair, b.ctx.Elapsed()
	r.queue = slices.DeleteFunc(r.queue, func(item *missingItem) bool { return r.missing[item.key] != item })
	var inquiry keyList
	asksLeader := b.drawSample()
	for _, item := range r.queue[:min(len(r.queue), maxOpenRepairs)] {
		if now >= item.retryAt && item.isRequested {
			item.isRequested = false
			r.removeSupplier(item.offerers[item.requestCount-1])
		}
		switch {
		case now < item.retryAt:
		case item.requestCount < len(item.offerers):
			b.ctx.Send(b.openRequest(item), wire.KindRepairRequest, codec.Encode(&keyList{item.key}))
		case !item.isOrdered && item.inquiryCount == maxUnorderedInquiries:
			delete(r.missing, item.key)
		default:
			if item.inquiryCount > 0 {
				r.suppliers, item.offerers, item.requestCount = nil, nil, 0
			}
			inquiry, asksLeader = append(inquiry, item.key), asksLeader || item.inquiryCount >= leaderInquiryCount
			item.retryAt = now + b.getRepairDelay()<<min(item.inquiryCount/2, maxRepairDoublings)
			item.inquiryCount++
		}
		r.timer.RunBy(item.retryAt)
	}
	if len(inquiry) > 0 {
		b.sendInquiry(inquiry, asksLeader)
	}
}

// drawSample is true for leaderSampleCount validators on average.
func (b *Broadcaster) drawSample() bool {
	return b.ctx.Random().IntN(len(b.turn.Set.Validators())) < leaderSampleCount
}

func (b *Broadcaster) sendInquiry(inquiry keyList, asksLeader bool) {
	recipients := slices.DeleteFunc(slices.Clone(b.repair.suppliers), func(supplier wire.Peer) bool {
		return b.peers.GetHealth(supplier.Node) != peers.Healthy
	})
	for _, peer := range b.peers.SampleLive(inquiredPeerCount - len(recipients)) {
		addIfAbsent(&recipients, peer)
	}
	if leader, isConnected := b.peers.FindPreferred(b.turn.Leader); asksLeader && isConnected {
		addIfAbsent(&recipients, leader)
	}
	payload := codec.Encode(&inquiry)
	for _, peer := range recipients {
		b.ctx.Send(peer, wire.KindRepairInquiry, payload)
		for _, key := range inquiry {
			addIfAbsent(&b.repair.missing[key].inquired, peer)
		}
	}
}

// openRequest returns the next offerer. One that does not deliver gets no second request
// until all others have failed too.
func (b *Broadcaster) openRequest(item *missingItem) wire.Peer {
	item.requestCount, item.isRequested = item.requestCount+1, true
	item.retryAt = b.ctx.Elapsed() + b.getRepairDelay()<<min(item.requestCount, maxRepairDoublings)
	return item.offerers[item.requestCount-1]
}

func (b *Broadcaster) handleOffer(peer wire.Peer, offer *keyList) {
	b.ctx.SetMessageCost(repairMessageCostBytes)
	var request keyList
	for _, key := range *offer {
		item := b.repair.missing[key]
		// Unsolicited offers would let faulty validators get every request.
		if item == nil || !slices.Contains(item.inquired, peer) {
			continue
		}
		if addIfAbsent(&item.offerers, peer) && !item.isRequested {
			b.openRequest(item)
			request = append(request, key)
		}
	}
	if len(request) > 0 {
		b.ctx.Send(peer, wire.KindRepairRequest, codec.Encode(&request))
	}
}
