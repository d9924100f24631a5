package broadcast

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Need is the reason to fetch an item.
type Need uint8

// The reasons, from the weakest to the strongest.
const (
	// needReminded is that of a leader which a validator has told of a batch.
	needReminded Need = iota
	// NeedAnnounced is for a batch that the leader orders once a quorum holds it.
	NeedAnnounced
	// NeedOrdered is for an item without which the leader's block cannot be executed.
	NeedOrdered
)

// The changes of Repairer.wasteScore. It rises if the trees deliver most fetched items too.
const (
	treeDeliveryScore = -1
	fetchScore        = -16
	duplicateScore    = 48
	// wastefulScore is reached after four such items.
	wastefulScore = 4 * (duplicateScore + fetchScore)
)

// reminderOriginOffset gives a node's reminders their own queue in the resolver. If the node has led
// the previous view, they would otherwise wait behind announced batches that nobody may serve.
const reminderOriginOffset types.NodeID = 1 << 30

// demand is one node's claim that an item exists.
type demand struct {
	// view is the last view that needs the item.
	view   types.View
	origin types.NodeID
	need   Need
}

type missingItem struct {
	demand
	key Key
	// inquireAt is when the tree, or the last inquiry, counts as failed.
	inquireAt    time.Duration
	inquiryCount int
	// Only the offers of inquired peers count, or faulty validators could get every request.
	inquired, offerers []wire.Peer
	// stalledCount of the offerers had failed to serve other requests when they offered.
	stalledCount int
	// task has run since offeredAt.
	task      *resolver.Task
	offeredAt time.Duration
}

// delivery is an item that has arrived.
type delivery struct {
	item
	sender wire.Peer
	// requested is nil unless the item answers a request for that key.
	requested *Key
}

// itemReceiver returns what a delivery costs its sender, or an error if no correct peer sends it.
type itemReceiver func(delivery) (costBytes int, err error)

// Repairer gets the items that their trees do not deliver. It asks a few peers, each of which
// offers an item as soon as it holds it, and has the resolver fetch it from those.
type Repairer struct {
	*Broadcaster
	resolver  *resolver.Resolver
	receivers map[wire.Kind]itemReceiver
	missing   map[Key]*missingItem
	// queue has the missing items, oldest first, and may have some that are no longer missing.
	queue        []*missingItem
	inquiryTimer *loop.Trigger
	wasteScore   int
	// expectedItemBytes is the moving average of the sizes of this view's fetched items.
	expectedItemBytes int
	// inquirers wait for an offer. entryCounts has each node's inquiries and reminders in this view,
	// and its earlier reminders that were open when the view began.
	inquirers   map[Key][]wire.Peer
	entryCounts map[types.NodeID]int
}

// NewRepairer registers the handlers of inquiries, offers and requests.
func NewRepairer(broadcaster *Broadcaster, fetches *resolver.Resolver) *Repairer {
	r := &Repairer{
		Broadcaster: broadcaster, resolver: fetches, receivers: map[wire.Kind]itemReceiver{},
		missing: map[Key]*missingItem{}, inquirers: map[Key][]wire.Peer{}, entryCounts: map[types.NodeID]int{},
	}
	r.expectedItemBytes = r.tuning.BundleBytes
	r.inquiryTimer = loop.NewTrigger(r.ctx, r.sendInquiries)
	loop.Handle(r.ctx, wire.KindRepairInquiry, r.handleInquiry)
	loop.Handle(r.ctx, wire.KindRepairOffer, r.handleOffer)
	resolver.Serve(fetches, resolver.Service[itemRequest]{
		Kind: wire.KindRepairRequest, Class: resolver.Blocking, MaxQueuedPerNode: maxListedKeys, Handle: r.serveItem,
	})
	return r
}

func (r *Repairer) handleItems(receive itemReceiver, kinds ...wire.Kind) {
	for _, kind := range kinds {
		r.receivers[kind] = receive
		r.ctx.HandlePayload(kind, func(sender wire.Peer, encoded []byte) error {
			costBytes, err := receive(delivery{item: item{kind, encoded}, sender: sender})
			r.ctx.SetMessageCost(costBytes)
			return err
		})
	}
}

// HandleTurn passes turn to the Broadcaster, and ends the repairs of views that have passed.
func (r *Repairer) HandleTurn(turn schedule.Turn) {
	r.Broadcaster.HandleTurn(turn)
	r.cancelRepairs(func(missing *missingItem) bool { return !turn.IsInViewWindow(missing.view) })
	clear(r.inquirers)
	clear(r.entryCounts)
	r.expectedItemBytes = r.tuning.BundleBytes
	for _, missing := range r.queue {
		if missing.need == needReminded {
			r.entryCounts[missing.origin]++
		}
		// A fetch that has failed for a whole slot starts again without its backoff.
		if r.ctx.Elapsed()-missing.offeredAt > r.ctx.Slot {
			missing.task.Cancel()
		}
		r.inquiryTimer.RunSoon()
	}
}

// Cancel ends the repairs that only view needs.
func (r *Repairer) Cancel(view types.View) {
	r.cancelRepairs(func(missing *missingItem) bool { return missing.view == view })
}

func (r *Repairer) cancelRepairs(isCanceled func(*missingItem) bool) {
	r.queue = slices.DeleteFunc(r.queue, func(missing *missingItem) bool {
		if r.missing[missing.key] == missing && isCanceled(missing) {
			r.removeMissing(missing.key)
		}
		return r.missing[missing.key] != missing
	})
}

// getRepairDelay is the time that an inquiry and its request normally take.
func (r *Repairer) getRepairDelay() time.Duration {
	return r.tuning.ProcessingDelay + 2*r.peers.Timing.TypicalRoundTrip()
}

// Expect fetches the item with key, which the leader of view has named, unless its tree
// delivers it in time.
func (r *Repairer) Expect(view types.View, key Key, need Need) {
	if r.held[key] == nil {
		r.addMissing(key, demand{view: view, origin: r.turn.FindLeader(view), need: need})
	}
}

// getTreeDeadline returns when the tree of an item that is named now counts as failed. It has
// more time while the seal is distant.
func (r *Repairer) getTreeDeadline() time.Duration {
	now, delay := r.ctx.Elapsed(), r.getRepairDelay()
	if r.wasteScore >= wastefulScore {
		return now + max(r.tuning.CongestedRepairDelay, 2*delay)
	}
	return min(max(r.turn.SealAt-2*delay, now+delay/3), now+2*delay)
}

func (r *Repairer) addMissing(key Key, added demand) *missingItem {
	missing := r.missing[key]
	if missing == nil {
		missing = &missingItem{demand: added, key: key, inquireAt: r.getTreeDeadline()}
		r.missing[key], r.queue = missing, append(r.queue, missing)
	} else if r.isStronger(added, missing.demand) {
		// The item leaves the queue of an origin that may be faulty.
		if added.origin != missing.origin || added.view != missing.view {
			missing.task.Cancel()
			*missing = missingItem{key: key, inquireAt: min(missing.inquireAt, r.getTreeDeadline())}
		}
		missing.demand = added
		r.fetchItem(missing)
	}
	r.inquiryTimer.RunBy(missing.inquireAt)
	return missing
}

// isStronger prefers the current leader's demands, and reminders from a node that has sent far fewer.
// A reminder also replaces one of an earlier view.
func (r *Repairer) isStronger(added, existing demand) bool {
	switch {
	case added.need == needReminded:
		return existing.need == needReminded &&
			(added.view > existing.view || 2*r.entryCounts[added.origin] < r.entryCounts[existing.origin])
	case existing.need == needReminded || added.view == existing.view:
		return added.need > existing.need
	}
	return added.view == r.turn.View
}

func (r *Repairer) removeMissing(key Key) {
	if missing := r.missing[key]; missing != nil {
		missing.task.Cancel()
		delete(r.missing, key)
	}
}

// isNamed reports whether a leader has named the missing item with key.
func (r *Repairer) isNamed(key Key) bool {
	missing := r.missing[key]
	return missing != nil && missing.need != needReminded
}

// addOfferer also acts on a repeated offer, because listSources may have admitted another source since.
func (r *Repairer) addOfferer(missing *missingItem, peer wire.Peer) {
	if addIfAbsent(&missing.offerers, peer) && r.peers.Deliveries.IsStalled(peer) {
		missing.stalledCount++
	}
	r.fetchItem(missing)
}

// listSources admits further offerers at doubling intervals. An item is often late because
// links are congested, and then further copies would make it later still. A stalled offerer
// uses no interval, or faulty validators could delay every item by offering it first.
func (r *Repairer) listSources(missing *missingItem) []wire.Peer {
	sourceCount := bits.Len(1 + uint((r.ctx.Elapsed()-missing.offeredAt)/(2*r.getRepairDelay())))
	offerers := slices.DeleteFunc(slices.Clone(missing.offerers), func(peer wire.Peer) bool {
		// No block needs an announced item yet, and the copies for all validators would fill a leader's link.
		isLeader := peer.Node == r.turn.Leader || peer.Node == r.turn.FindLeader(r.turn.View+1)
		return (missing.need == NeedAnnounced && isLeader) || r.ctx.IsBlocked(peer.Node)
	})
	if len(offerers) > 0 && !missing.task.HasSentRequest() && r.hasBacklog(offerers[0]) {
		if index := slices.IndexFunc(offerers, r.canReplaceFirstOfferer); index >= 0 {
			// The others are admitted after the offerer that gets the request.
			first, replacement := slices.Index(missing.offerers, offerers[0]), slices.Index(missing.offerers, offerers[index])
			missing.offerers[first], missing.offerers[replacement] = offerers[index], offerers[0]
			return offerers[index : index+1]
		}
		if delay := missing.offeredAt + r.peers.Timing.TypicalRoundTrip() - r.ctx.Elapsed(); delay > 0 && len(missing.offerers) < len(missing.inquired) {
			r.ctx.After(delay, missing.task.RefreshSources)
			return nil
		}
	}
	if missing.task.HasSentRequest() {
		offerers = r.sortFailingLast(missing.task, offerers)
	}
	return offerers[:min(len(offerers), sourceCount+missing.stalledCount)]
}

// sortFailingLast moves the offerers that task has not asked, and that have failed other requests, to the end.
// Each would otherwise use one interval of listSources until it counts as stalled.
func (r *Repairer) sortFailingLast(task *resolver.Task, offerers []wire.Peer) []wire.Peer {
	var asked, serving, failing []wire.Peer
	for _, peer := range offerers {
		switch delivery := r.peers.Deliveries.FindDelivery(peer); {
		case task.HasRequestedFrom(peer.Node):
			asked = append(asked, peer)
		case delivery != nil && delivery.UnservedSince == 0:
			serving = append(serving, peer)
		default:
			failing = append(failing, peer)
		}
	}
	return slices.Concat(asked, serving, failing)
}

// hasBacklog reports whether the open requests to peer take half of the resolver's minimum window. A faulty
// validator that offers every item first, and serves none, would otherwise occupy all of it.
func (r *Repairer) hasBacklog(peer wire.Peer) bool {
	delivery := r.peers.Deliveries.FindDelivery(peer)
	return delivery != nil && 2*delivery.PendingBytes >= r.ctx.Tuning().Fetch.MinWindowBytes
}

func (r *Repairer) canReplaceFirstOfferer(peer wire.Peer) bool {
	delivery := r.peers.Deliveries.FindDelivery(peer)
	return delivery != nil && delivery.FailureCount == 0 && !r.hasBacklog(peer)
}

// fetchItem starts or updates the request for missing.
func (r *Repairer) fetchItem(missing *missingItem) {
	class := resolver.Live
	if missing.need == NeedOrdered {
		class = resolver.Blocking
	}
	if missing.task.IsRunning() || len(missing.offerers) == 0 {
		missing.task.SetClass(class)
		missing.task.RefreshSources()
		return
	}
	missing.offeredAt = r.ctx.Elapsed()
	request := &itemRequest{key: missing.key}
	if current := r.dictionaries.getCurrent(); current != nil {
		request.dictionaryID = Key(current.selectID(r.turn.GetNextRules().HasKeepers))
	}
	origin := missing.origin
	if missing.need == needReminded {
		origin += reminderOriginOffset
	}
	missing.task = resolver.Fetch(r.resolver, resolver.Request[item]{
		Class: class, Origin: origin, SizeBytes: r.expectedItemBytes,
		ListSources: func() []wire.Peer { return r.listSources(missing) },
		Kind:        wire.KindRepairRequest, Message: request,
		Validate: func(source wire.Peer, response *item, finish func(error)) {
			finish(r.receiveResponse(missing, delivery{item: *response, sender: source, requested: &missing.key}))
		},
	})
}

func (r *Repairer) receiveResponse(missing *missingItem, received delivery) error {
	receive := r.receivers[received.kind]
	if receive == nil {
		return fmt.Errorf("response has an item of kind %v, expected a batch or a segment", received.kind)
	}
	if _, err := receive(received); err != nil {
		return err
	}
	if r.isNamed(missing.key) {
		return resolver.ErrUnusable
	}
	r.removeMissing(missing.key)
	return nil
}

// recordArrival offers a new item to the peers that have asked for it, and returns it as it is held.
func (r *Repairer) recordArrival(key Key, received delivery) *heldItem {
	switch missing := r.missing[key]; {
	case received.requested != nil:
		r.addWasteScore(fetchScore)
		r.recordFetchedBytes(len(received.encoded))
	case missing != nil && missing.task.IsRunning():
		r.addWasteScore(fetchScore + duplicateScore)
	default:
		r.addWasteScore(treeDeliveryScore)
	}
	r.removeMissing(key)
	r.offerItem(key)
	return &heldItem{item: received.item, senders: []types.NodeID{received.sender.Node}, isFetched: received.requested != nil}
}

// recordFetchedBytes lets the resolver's window and the inquiries cover more items while those are small.
func (r *Repairer) recordFetchedBytes(sizeBytes int) {
	const maxItemsPerBundle, smoothingDivisor = 5, 8
	sizeBytes = min(max(sizeBytes, r.tuning.BundleBytes/maxItemsPerBundle), r.tuning.BundleBytes)
	r.expectedItemBytes += (sizeBytes - r.expectedItemBytes) / smoothingDivisor
}

// recordCopy reports whether received is its sender's first copy of held.
func (r *Repairer) recordCopy(held *heldItem, received delivery) bool {
	if held.isFetched {
		held.isFetched = false
		r.addWasteScore(duplicateScore)
	}
	return addIfAbsent(&held.senders, received.sender.Node)
}

func (r *Repairer) addWasteScore(change int) {
	r.wasteScore = min(max(r.wasteScore+change, 0), 2*wastefulScore)
}
