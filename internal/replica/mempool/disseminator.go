package mempool

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/fairqueue"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/blockstream/batchpool"
	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/internal/replica/tuning"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

const (
	// Near the seal, a round of up to maxUrgentBundles is split into small batches, since the votes wait for them.
	maxUrgentBundles = 12
	// minQueuedBundleBytes makes the limits of the queue bound the number of bundles too.
	minQueuedBundleBytes = 512
	// maxSenderLagBlocks is far below the lifetime of an attestation. Before Rules.HasKeepers, it
	// keeps one sender's checked height from voiding a batch.
	maxSenderLagBlocks = 8
	// maxBatchGrowthFactor keeps a compressed batch between sites within one frame.
	maxBatchGrowthFactor = 3
)

type queuedBundle struct {
	*ledger.Batch
	sender    wire.Peer
	sequence  uint64
	expiresAt time.Duration
}

func (b *queuedBundle) getQueuedBytes() int { return max(b.CountBytes(), minQueuedBundleBytes) }

// Disseminator verifies the bundles that ingress nodes forward, and sends them to all
// validators in batches. It is fair between senders, and stops while its earlier batches
// are not delivered, or not ordered.
type Disseminator struct {
	ctx     *loop.Context
	tuning  *tuning.Batches
	peers   *peers.Table
	batches *batchpool.Pool
	turn    schedule.Turn
	// verifier belongs to LaneSignatures.
	verifier *ledger.BatchVerifier

	queue       fairqueue.Queue[types.NodeID, queuedBundle]
	sizeBytes   int
	senderBytes map[types.NodeID]int
	// reserveBytes may still be published in this view beyond the window of unordered batches.
	reserveBytes int

	window     congestionWindow
	deliveries map[broadcast.Key]*delivery
	// carriedBytes is the size of a batch that the links are known to carry within tuning.PublishMargin.
	carriedBytes int

	timer              *loop.Trigger
	isDue, isVerifying bool
}

// NewDisseminator returns a disseminator that publishes into batches.
func NewDisseminator(ctx *loop.Context, table *peers.Table, batches *batchpool.Pool) *Disseminator {
	d := &Disseminator{
		ctx: ctx, tuning: &ctx.Tuning().Batches, peers: table, batches: batches,
		verifier: ledger.NewBatchVerifier(ctx.GenesisHash), senderBytes: map[types.NodeID]int{},
		window: congestionWindow{ctx: ctx, peers: table}, deliveries: map[broadcast.Key]*delivery{},
	}
	d.timer = loop.NewTrigger(ctx, func() {
		d.isDue = d.queue.Len() > 0
		d.startRound()
	})
	batches.Subscribe(d.startRound)
	batches.SubscribeToBatches(d.handleBatch)
	loop.Handle(ctx, wire.KindBatchConfirmation, d.handleConfirmation)
	loop.Handle(ctx, wire.KindTransactions, d.handleForwarded)
	return d
}

// HandleTurn times the next round for the new seal.
func (d *Disseminator) HandleTurn(turn schedule.Turn) {
	d.reserveBytes = d.tuning.BundleBytes
	if d.turn = turn; d.queue.Len() > 0 {
		d.scheduleRound(d.tuning.MaxRoundInterval)
	}
}

func (d *Disseminator) isEligible() bool {
	self, _ := d.peers.Self()
	return d.peers.Role().CanVote() && d.batches.IsCurrent(self, d.batches.Height())
}

func (d *Disseminator) handleForwarded(sender wire.Peer, message *forwarded) {
	if d.ctx.IsBlocked(sender.Node) || !d.isEligible() || message.checkedHeight < max(d.batches.Height(), maxSenderLagBlocks)-maxSenderLagBlocks {
		return
	}
	shareBytes, previousCount, droppedBytes := d.tuning.MaxQueuedBytes/len(d.turn.Set.Validators()), d.queue.Len(), 0
	timeout := time.Duration(message.timeoutMillis) * time.Millisecond
	expiresAt := d.ctx.Elapsed() + timeout
	for index, received := range message.bundles {
		usedBytes := d.senderBytes[sender.Node]
		exceedsShare := d.sizeBytes >= d.tuning.MaxQueuedBytes && usedBytes >= shareBytes
		if len(received.transactions) == 0 || usedBytes >= 2*getMaxForwardedBytes(d.ctx, d.turn) || exceedsShare {
			droppedBytes += len(received.transactions)
			continue
		}
		content := &ledger.Batch{Bytes: received.transactions, CheckedHeight: message.checkedHeight, Sender: sender.Node}
		if records := message.records.Bundles; len(records) > 0 && d.turn.GetNextRules().HasKeepers {
			content.Bundles = records[index : index+1]
		}
		if d.peers.IsOwnInstance(sender) {
			content.MarkVerified() // Ingress has verified the transactions, and the collection their attestations.
		}
		bundle := queuedBundle{Batch: content, sender: sender, sequence: received.sequence, expiresAt: expiresAt}
		d.queue.Push(sender.Node, bundle)
		d.addQueuedBytes(sender.Node, bundle.getQueuedBytes())
	}
	if d.queue.Len() > previousCount {
		d.ctx.SetMessageCost(droppedBytes)
		d.isDue = d.isDue || (message.hasBacklog && d.sizeBytes >= d.tuning.BundleBytes && !d.batches.IsAtBudget())
		// A sender that receives no batches expects the shortest round interval.
		d.scheduleRound(max(timeout/2-d.tuning.ProcessingDelay, d.tuning.CollectionDelay))
		d.startRound()
	}
}

func (d *Disseminator) addQueuedBytes(sender types.NodeID, deltaBytes int) {
	d.sizeBytes += deltaBytes
	d.senderBytes[sender] += deltaBytes
}

// getTimeUntilDeadline returns how long a batch can wait and still reach the leader before its seal. While blocks leave
// batches waiting, none is urgent, and small ones would only take the CPU time that the slowest validators lack.
func (d *Disseminator) getTimeUntilDeadline() time.Duration {
	if d.batches.IsAtBudget() {
		return d.ctx.Slot
	}
	return getTimeUntilSeal(d.ctx, d.peers, d.turn) - d.peers.Timing.EstimateLatency(d.turn.Leader) - d.tuning.PublishMargin
}

// getUrgentDuration is for how long before the deadline the votes will wait for a batch.
func (d *Disseminator) getUrgentDuration() time.Duration {
	const bulkRoundTrips = 2
	return d.tuning.ProcessingDelay + bulkRoundTrips*d.peers.Timing.TypicalPropagation()
}

func (d *Disseminator) scheduleRound(maxDelay time.Duration) {
	remaining, delay := d.getTimeUntilDeadline(), min(getRoundInterval(d.ctx, d.batches), maxDelay)
	if remaining >= 0 {
		delay = min(delay, max(remaining-d.getUrgentDuration(), d.tuning.ProcessingDelay), remaining)
	} else if remaining > -2*d.tuning.PublishMargin {
		delay = d.tuning.PublishMargin / 4 // The margin may still suffice.
	}
	d.timer.RunBy(d.ctx.Elapsed() + delay)
}

func (d *Disseminator) startRound() {
	minRoundBytes := d.tuning.MinRoundBytes
	if d.peers.Sites.IsWideArea() {
		minRoundBytes = d.selectWideAreaBatchBytes() * 3 / 4 // There, bursts overflow the links' queues.
	}
	if d.isVerifying || d.queue.Len() == 0 || (!d.isDue && d.sizeBytes < minRoundBytes) {
		return
	}
	self, _ := d.peers.Self()
	limitBytes := min(d.tuning.MaxRoundBytes, d.batches.GetWindowBytes(self)-d.batches.CountUnorderedBytes(self))
	d.expireDeliveries()
	isBlockFull := limitBytes <= 0
	limitBytes = min(limitBytes, d.window.getFreeBytes(d.tuning.MinPublishedBytes, min(minRoundBytes, d.tuning.LocalBatchBytes*3/4)))
	var bundles []queuedBundle
	var unverified []*ledger.Batch
	for len(bundles) < maxBundlesPerMessage && d.queue.Len() > 0 && (limitBytes > 0 || (isBlockFull && d.useReserve())) {
		sender, bundle := d.queue.Pop()
		if d.addQueuedBytes(sender, -bundle.getQueuedBytes()); d.ctx.IsBlocked(sender) || d.ctx.Elapsed() > bundle.expiresAt {
			continue
		}
		if bundles, limitBytes = append(bundles, bundle), limitBytes-bundle.CountBytes(); !bundle.IsVerified() {
			unverified = append(unverified, bundle.Batch)
		}
	}
	if len(bundles) == 0 {
		d.timer.RunBy(d.ctx.Elapsed() + d.tuning.CollectionDelay) // A delivery may expire.
		return
	}
	d.isDue, d.isVerifying = d.isDue && d.queue.Len() > 0, true
	verifier := d.verifier
	publish := func() {
		d.dropRepeatedIDs(bundles, func(remaining []queuedBundle) {
			d.publishRound(remaining)
			d.isVerifying = false
			d.startRound()
		})
	}
	if len(unverified) == 0 {
		d.ctx.After(0, publish) // The own bundles need not wait behind other validators' batches.
		return
	}
	d.ctx.Run(loop.LaneSignatures, func() {
		verifier.Add(unverified...)
		verifier.Conclude()
	}, publish)
}

// useReserve selects a sender whose whole queue fits the rest of the view's reserve, and reports whether there is
// one. Its transactions would otherwise time out while another node's backlog keeps the window full.
func (d *Disseminator) useReserve() bool {
	return d.queue.AdvanceTo(func(sender types.NodeID) bool {
		fits := d.senderBytes[sender] <= d.reserveBytes
		if fits {
			d.reserveBytes -= d.senderBytes[sender]
		}
		return fits
	})
}

// getBatchGrowthBytes returns by how much the batches between sites are enlarged. Each costs every validator as
// much as about 30 transfers, but larger ones overflow the queues of narrow links (journal/batch-sizes.md).
// A large block or a fast confirmation shows that the links are wide. A small load gains nothing, and
// larger batches suffer more from lost packets.
func (d *Disseminator) getBatchGrowthBytes() int {
	const smallBlockBytes, largeBlockBytes, divisor = 3 << 19, 5 << 20, 96
	confirmedBytes := min(d.carriedBytes-d.tuning.WideAreaBatchBytes, 2*(d.ctx.LastBlockBytes-smallBlockBytes)/divisor)
	return max((d.ctx.LastBlockBytes-largeBlockBytes)/divisor, confirmedBytes, 0)
}

// selectWideAreaBatchBytes lets batches grow with the load while they have time for further round trips.
func (d *Disseminator) selectWideAreaBatchBytes() int {
	minBytes := d.tuning.WideAreaBatchBytes
	if remaining := d.getTimeUntilDeadline(); remaining > -2*d.tuning.ProcessingDelay && remaining < 2*d.getUrgentDuration() {
		return minBytes
	}
	return min(minBytes+d.getBatchGrowthBytes(), maxBatchGrowthFactor*minBytes)
}

// planBatches returns the size and the trees for the batches of a round of roundBytes.
func (d *Disseminator) planBatches(roundBytes int) (batchBytes int, shape broadcast.Shape) {
	remaining := d.getTimeUntilDeadline()
	isUrgent := remaining < d.getUrgentDuration() && remaining > -2*d.tuning.ProcessingDelay
	isSmall := roundBytes <= d.tuning.BundleBytes && (isUrgent || d.ctx.LastBlockBytes < d.tuning.MinPeakBytes)
	switch isWideArea := d.peers.Sites.IsWideArea(); {
	case isSmall, isWideArea && isUrgent && roundBytes <= maxUrgentBundles*d.tuning.BundleBytes:
		return min(d.tuning.BundleBytes+d.getBatchGrowthBytes()/2, d.tuning.WideAreaBatchBytes), broadcast.ShapeShallow
	case isWideArea:
		return d.selectWideAreaBatchBytes(), broadcast.ShapeBulk
	}
	return d.tuning.LocalBatchBytes, broadcast.ShapeBulk
}

func (d *Disseminator) publishRound(bundles []queuedBundle) {
	roundBytes := 0
	bundles = slices.DeleteFunc(bundles, func(bundle queuedBundle) bool {
		if roundBytes += len(bundle.Bytes); !bundle.IsVerified() {
			d.ctx.BlockNode(bundle.Sender, ledger.ErrInvalidSignature)
			return true
		}
		return false
	})
	batchBytes, shape := d.planBatches(roundBytes)
	separatesSizes := d.batches.AreBlocksFull()
	if separatesSizes {
		slices.SortStableFunc(bundles, func(left, right queuedBundle) int { return batchpool.CompareSizes(left.Batch, right.Batch) })
	}
	var senders []wire.Peer
	replies := map[wire.Peer]acknowledgments{}
	for len(bundles) > 0 && d.isEligible() {
		parts := []*ledger.Batch{bundles[0].Batch}
		sizeBytes := parts[0].CountBytes()
		for ; len(parts) < len(bundles); parts = append(parts, bundles[len(parts)].Batch) {
			next := bundles[len(parts)].Batch
			if sizeBytes += next.CountBytes(); sizeBytes > batchBytes || (separatesSizes && batchpool.CompareSizes(parts[0], next) != 0) {
				break
			}
		}
		key := d.batches.Publish(parts, shape)
		d.startDelivery(&d.batches.Find(key).SignedBatch)
		for _, bundle := range bundles[:len(parts)] {
			if replies[bundle.sender] == nil {
				senders = append(senders, bundle.sender)
			}
			replies[bundle.sender] = append(replies[bundle.sender], acknowledgment{sequence: bundle.sequence, key: key})
		}
		bundles = bundles[len(parts):]
	}
	for _, sender := range senders {
		d.peers.Send(sender, wire.KindAcknowledgments, codec.Encode(new(replies[sender])))
	}
}
