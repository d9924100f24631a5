package blocksync

import (
	"cmp"
	"math"
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

const (
	maxProbedPeers     = 16
	probeIntervalSlots = 2

	// Estimated costs. Only their ratios matter.
	replayMicrosecondsPerBlock   = 4000
	replayMicrosecondsPerItem    = 2.5
	snapshotMicrosecondsPerChunk = 20_000
)

// stateSync decides whether a snapshot is cheaper than replay, and which.
type stateSync struct {
	*Syncer
	pool          *peerPool
	probe         *snapshotProbe
	download      *snapshotDownload
	nextProbeTime time.Duration
	// averageItemCount is over recently finalized blocks.
	averageItemCount float64
	// failedOfferCounts is by node, so that reconnecting does not reset a count.
	failedOfferCounts map[types.NodeID]int
}

// offerGroup is an offer with the peers that sent the same chunk hashes. The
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
	y := &stateSync{Syncer: s, failedOfferCounts: map[types.NodeID]int{}}
	y.pool = newPeerPool(s, func() {
		y.finishProbeIfDue()
		y.advanceDownload()
	})
	return y
}

func (y *stateSync) observeHeader(header *types.Header) {
	y.averageItemCount += (float64(header.OutcomeCount) - y.averageItemCount) / 16
}

// probeIfUseful asks a sample of peers for their snapshots, while replay goes on.
func (y *stateSync) probeIfUseful(claimedHeight uint64) {
	tip := y.chain.Finality().Header
	isFarBehind := claimedHeight > tip.Height+y.SnapshotIntervalBlocks
	if y.download != nil || y.ctx.Elapsed() < y.nextProbeTime || (!isFarBehind && !y.replay.isStalled()) {
		return
	}
	peers, _ := y.pool.listAvailable(func(peer wire.Peer) bool { return y.getPeerHeight(peer) > tip.Height+1 })
	if peers = peers[:min(len(peers), maxProbedPeers)]; len(peers) == 0 {
		return
	}
	// A probe without an offer asks again, because its requests may have been lost.
	probe := cmp.Or(y.probe, &snapshotProbe{})
	probe.pendingCount, probe.deadline = probe.pendingCount+len(peers), y.ctx.Elapsed()+y.ctx.Slot/4
	y.probe, y.nextProbeTime = probe, y.ctx.Elapsed()+probeIntervalSlots*y.ctx.Slot
	y.ctx.After(y.ctx.Slot/4, y.pool.onChange)
	for _, peer := range peers {
		request := &snapshotRequest{isProbe: true, height: tip.Height, pathHeight: y.getCheckpointHeight()}
		sendRequest(y.pool, &fetchTask{}, peer, wire.KindSnapshotRequest, request, func(offer *snapshotOffer) bool {
			probe.pendingCount--
			if offer == nil {
				return false
			} else if offer.ancestorHash != tip.Hash() {
				y.reportConflict(peer)
				return false
			}
			probe.offers = append(probe.offers, receivedOffer{snapshotOffer: offer, source: peer})
			return true
		})
	}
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
			return group.offer.getHeight() == received.getHeight() && slices.Equal(group.offer.manifest.ChunkHashes, received.manifest.ChunkHashes)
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
	y.probe, y.nextProbeTime = nil, now+probeIntervalSlots*y.ctx.Slot
	if group := y.selectOffer(y.groupOffers(probe.offers)); group != nil {
		y.startDownload(*group)
	}
}

// selectOffer returns nil if replay is cheaper. Chunk hashes can be verified only
// by a complete download, so it considers only the most widely offered ones.
func (y *stateSync) selectOffer(groups []*offerGroup) *offerGroup {
	maxSourceCount := 0
	for _, group := range groups {
		maxSourceCount = max(maxSourceCount, len(group.sources))
	}
	groups = slices.DeleteFunc(groups, func(group *offerGroup) bool {
		return 3*len(group.sources) <= 2*maxSourceCount || (y.estimateSavedMicroseconds(group.offer) <= 0 && !y.replay.isStalled())
	})
	if len(groups) == 0 {
		return nil
	}
	return slices.MaxFunc(groups, func(left, right *offerGroup) int {
		return cmp.Compare(y.estimateSavedMicroseconds(left.offer), y.estimateSavedMicroseconds(right.offer))
	})
}

// estimateSavedMicroseconds compares replay up to the offer with its download. A
// snapshot also leaves the history incomplete for a while, which is charged as
// the replay of one longest snapshot interval of empty blocks.
func (y *stateSync) estimateSavedMicroseconds(offer *snapshotOffer) float64 {
	itemCount := max(y.averageItemCount, float64(offer.manifest.Finality.Header.OutcomeCount))
	replayCost := float64(offer.getHeight()-y.getTipHeight()) * (replayMicrosecondsPerBlock + itemCount*replayMicrosecondsPerItem)
	fixedCost := float64(maxSnapshotIntervals * y.SnapshotIntervalBlocks * replayMicrosecondsPerBlock)
	return replayCost - fixedCost - float64(len(offer.manifest.ChunkHashes))*snapshotMicrosecondsPerChunk
}
