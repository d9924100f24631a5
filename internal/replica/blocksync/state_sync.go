package blocksync

import (
	"cmp"
	"math"
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/blockbody"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// blockCostBytes is the download that takes as long as the verification and the fsync of one block.
const blockCostBytes = 200 << 10

// stallSnapshotCostBytes is the fixed cost of a snapshot while no quorum votes: the download that takes as long as its probe and installation.
const stallSnapshotCostBytes = 5 << 20

// stateSync decides whether a snapshot is cheaper than replay, and which.
type stateSync struct {
	*Syncer
	probe         *snapshotProbe
	download      *snapshotDownload
	nextProbeTime time.Duration
	// averageItemCount and averageBatchBytes are per block, over recently finalized ones.
	averageItemCount, averageBatchBytes float64
	// failedOfferCounts is by node, so that reconnecting does not reset a count.
	failedOfferCounts map[types.NodeID]int
}

// offerGroup is an offer with the peers that sent the same part hashes. The
// proofs in it are those of sources[0].
type offerGroup struct {
	offer   *snapshotOffer
	sources []wire.Peer
}

type receivedOffer struct {
	*snapshotOffer
	source wire.Peer
}

type snapshotProbe struct {
	offers       []receivedOffer
	pendingCount int
	deadline     time.Duration
}

func newStateSync(s *Syncer) *stateSync {
	return &stateSync{Syncer: s, failedOfferCounts: map[types.NodeID]int{}}
}

func (y *stateSync) observeBlock(block *types.Block) {
	batchBytes := 0
	for _, batch := range block.Batches {
		batchBytes += len(batch)
	}
	y.averageItemCount += (float64(block.Header.OutcomeCount) - y.averageItemCount) / 16
	y.averageBatchBytes += (float64(batchBytes) - y.averageBatchBytes) / 16
}

// estimateItemWeight returns the download size of a recent item in multiples of that of a plain transfer, and at least 1.
// Compression halves a plain transfer, and saves nothing of the encrypted details.
func (y *stateSync) estimateItemWeight() float64 {
	plainBytes := y.averageItemCount * float64(blockbody.EstimateBatchBytes(1))
	return max(1, y.averageBatchBytes/max(plainBytes, 1)-1)
}

// probeIfUseful asks a sample of peers for their snapshots, while replay goes on.
func (y *stateSync) probeIfUseful(claimedHeight uint64) {
	tip, now := y.chain.Finality().Header, y.ctx.Elapsed()
	request := &snapshotRequest{isProbe: true, tipHeight: tip.Height, pathHeight: y.getCheckpointHeight()}
	// A short gap of large blocks can contain a snapshot too.
	lastSnapshotHeight := max(claimedHeight-claimedHeight%y.SnapshotIntervalBlocks, tip.Height)
	if !y.peers.IsQuorumVoting() {
		lastSnapshotHeight = max(claimedHeight-1, tip.Height) // The sources write a stall snapshot.
	}
	isUseful := claimedHeight > tip.Height+y.SnapshotIntervalBlocks || y.replay.isStalled() ||
		y.estimateReplayBytes(lastSnapshotHeight, 0) > 0
	d := y.download
	if d != nil {
		request.snapshotHeight = d.offer.getHeight()
		hasFewSources := 2*len(d.sources) <= min(len(y.listPeersAt(request.snapshotHeight)), y.tuning.MaxOfferCount)
		isUseful = hasFewSources || y.isSlow(d)
	}
	var sample []wire.Peer
	if isUseful && now >= y.nextProbeTime {
		sample = y.samplePeersAt(tip.Height + 2)
	} else if d != nil && y.probe == nil && !y.isSlow(d) {
		sample = y.takeUnaskedPeers(d)
	}
	if len(sample) == 0 {
		return
	}
	// A probe without an offer asks again, because its requests may have been lost.
	probe := cmp.Or(y.probe, &snapshotProbe{})
	probe.pendingCount, probe.deadline = probe.pendingCount+len(sample), now+y.tuning.OfferWait
	y.probe, y.nextProbeTime = probe, now+y.tuning.OfferInterval
	y.ctx.After(y.tuning.OfferWait, y.finishProbeIfDue)
	finishRequest := func() {
		probe.pendingCount--
		y.finishProbeIfDue()
	}
	validate := func(source wire.Peer, offer *snapshotOffer, finish func(error)) {
		finish(nil)
		probe.offers = slices.DeleteFunc(probe.offers, func(other receivedOffer) bool { return other.source == source })
		if offer.ancestorHash == tip.Hash() || offer.ancestorHash == (types.Hash{}) {
			probe.offers = append(probe.offers, receivedOffer{snapshotOffer: offer, source: source})
		} else {
			y.reportConflict(source)
		}
		finishRequest()
	}
	for _, peer := range sample {
		resolver.Fetch(y.resolver, resolver.Request[snapshotOffer]{
			Class: resolver.Live, Origin: peer.Node, ListSources: func() []wire.Peer { return []wire.Peer{peer} },
			Kind: wire.KindSnapshotRequest, Message: request, Validate: validate,
			Timeout: y.tuning.ResponseTimeout, OnFailure: finishRequest,
		})
	}
}

// takeUnaskedPeers returns further possible sources of d, each once. A download can start while a restarted
// node has only its first connections.
func (y *stateSync) takeUnaskedPeers(d *snapshotDownload) (unasked []wire.Peer) {
	for _, peer := range y.listPeersAt(d.offer.getHeight() + 1) {
		if len(d.sources)+len(unasked) < y.tuning.MaxOfferCount && !d.askedNodes[peer.Node] && !slices.Contains(d.sources, peer) {
			d.askedNodes[peer.Node], unasked = true, append(unasked, peer)
		}
	}
	return unasked
}

// samplePeersAt returns up to MaxOfferCount random peers that claim height, the reliable ones first.
func (y *stateSync) samplePeersAt(height uint64) []wire.Peer {
	var reliable, others []wire.Peer
	eligible := y.listPeersAt(height)
	for _, index := range y.ctx.Random().Perm(len(eligible)) {
		if peer := eligible[index]; y.isReliable(peer) {
			reliable = append(reliable, peer)
		} else if y.isUsable(peer) {
			others = append(others, peer)
		}
	}
	sample := slices.Concat(reliable, others)
	return sample[:min(len(sample), y.tuning.MaxOfferCount)]
}

func (y *stateSync) recordFailedOffer(sources []wire.Peer) {
	for _, peer := range sources {
		y.failedOfferCounts[peer.Node]++
	}
}

func (o *snapshotOffer) hasSameContent(other *snapshotOffer) bool {
	return o.getHeight() == other.getHeight() && slices.Equal(o.partHashes, other.partHashes)
}

// groupOffers groups the offers above the tip from the peers with the fewest failed
// offers. So faulty peers cannot outnumber a correct one again after their backoff.
func (y *stateSync) groupOffers(offers []receivedOffer) (groups []*offerGroup) {
	minFailedCount := math.MaxInt
	for _, received := range offers {
		failedCount := y.failedOfferCounts[received.source.Node]
		if received.getHeight() <= y.getTipHeight() || failedCount > minFailedCount {
			continue
		}
		if failedCount < minFailedCount {
			minFailedCount, groups = failedCount, nil
		}
		index := slices.IndexFunc(groups, func(group *offerGroup) bool {
			return group.offer.hasSameContent(received.snapshotOffer)
		})
		if index < 0 {
			index, groups = len(groups), append(groups, &offerGroup{offer: received.snapshotOffer})
		}
		groups[index].sources = append(groups[index].sources, received.source)
	}
	return groups
}

func (y *stateSync) finishProbeIfDue() {
	probe, now := y.probe, y.ctx.Elapsed()
	if probe == nil || (probe.pendingCount > 0 && (now < probe.deadline || len(probe.offers) == 0)) {
		return
	}
	y.probe, y.nextProbeTime = nil, now+y.tuning.OfferInterval
	if y.download != nil && !y.reviewDownload(y.download, probe.offers) {
		return
	}
	if group := y.selectOffer(y.groupOffers(probe.offers)); group != nil {
		y.startDownload(*group)
		y.advanceDownload()
	}
}

// reviewDownload adds the sources that offer the same snapshot. It ends a slow download, and reports
// that, only if it has no part yet, or if peers with fewer failed offers have another snapshot.
func (y *stateSync) reviewDownload(d *snapshotDownload, offers []receivedOffer) (hasEnded bool) {
	sourceCount, isSlow := len(d.sources), y.isSlow(d)
	for _, received := range offers {
		if received.hasSameContent(d.offer) && !slices.Contains(d.sources, received.source) {
			d.sources = append(d.sources, received.source)
		}
	}
	for _, part := range d.parts {
		part.task.RefreshSources()
	}
	if d.isBusy || !isSlow {
		return false
	}
	if d.writer == nil {
		y.rejectOffer(d)
		return true
	}
	y.recordFailedOffer(d.sources[:sourceCount])
	if best := y.selectOffer(y.groupOffers(offers)); best != nil && !best.offer.hasSameContent(d.offer) {
		y.endDownload()
		return true
	}
	if len(d.sources) > sourceCount {
		d.slowAt = y.ctx.Elapsed() + y.tuning.DownloadStallTimeout
	}
	return false
}

// selectOffer returns nil if replay is cheaper. Part hashes can be verified only
// by a complete download, so it considers only the most widely offered ones.
func (y *stateSync) selectOffer(groups []*offerGroup) *offerGroup {
	maxSourceCount := 0
	for _, group := range groups {
		maxSourceCount = max(maxSourceCount, len(group.sources))
	}
	groups = slices.DeleteFunc(groups, func(group *offerGroup) bool {
		isReplayBetter := y.estimateSavedBytes(group.offer) <= 0 && !y.replay.isStalled()
		return 3*len(group.sources) <= 2*maxSourceCount || isReplayBetter
	})
	if len(groups) == 0 {
		return nil
	}
	return slices.MaxFunc(groups, func(left, right *offerGroup) int {
		return cmp.Compare(y.estimateSavedBytes(left.offer), y.estimateSavedBytes(right.offer))
	})
}

// estimateSavedBytes compares replay up to the offer with its download.
func (y *stateSync) estimateSavedBytes(offer *snapshotOffer) float64 {
	snapshotBytes := float64(len(offer.partHashes) * snapshotPartBytes)
	return y.estimateReplayBytes(offer.getHeight(), offer.manifest.Finality.Header.OutcomeCount) - snapshotBytes
}

// estimateReplayBytes returns what replay through lastHeight costs beyond the fixed cost of a snapshot: its probe,
// proof and installation, which are charged as the replay of one longest snapshot interval of empty blocks.
// While no quorum votes, payments may wait for this node, so batches that exceed stallSnapshotCostBytes suffice.
func (y *stateSync) estimateReplayBytes(lastHeight uint64, minItemCount uint32) float64 {
	itemCount := max(uint32(y.averageItemCount), minItemCount)
	if y.provenHeader != nil && y.provenHeader.Height >= y.getTipHeight() {
		itemCount = max(itemCount, y.provenHeader.OutcomeCount) // A restored node's own blocks say nothing about the gap.
	}
	blockCount := float64(lastHeight - y.getTipHeight())
	batchBytes := blockCount * float64(blockbody.EstimateBatchBytes(itemCount)) * y.estimateItemWeight()
	replayBytes := batchBytes + (blockCount-float64(maxSnapshotIntervals*y.SnapshotIntervalBlocks))*blockCostBytes
	if !y.peers.IsQuorumVoting() {
		return max(replayBytes, batchBytes-stallSnapshotCostBytes)
	}
	return replayBytes
}
