package blocksync

import (
	"cmp"
	"slices"
	"time"

	"marlowe.example/marrow/internal/wire"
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
}

// offerGroup is an offer with the peers that sent the same chunk hashes. The
// proofs in it are those of sources[0].
type offerGroup struct {
	offer   *snapshotOffer
	sources []wire.Peer
}

type snapshotProbe struct {
	groups       []*offerGroup
	pendingCount int
	deadline     time.Duration
}

func newStateSync(s *Syncer) *stateSync {
	y := &stateSync{Syncer: s}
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
	if y.probe != nil || y.download != nil || y.ctx.Elapsed() < y.nextProbeTime || !isFarBehind && !y.replay.isStalled() {
		return
	}
	peers, _ := y.pool.listAvailable(func(peer wire.Peer) bool { return y.getPeerHeight(peer) > tip.Height+1 })
	if peers = peers[:min(len(peers), maxProbedPeers)]; len(peers) == 0 {
		return
	}
	probe := &snapshotProbe{pendingCount: len(peers), deadline: y.ctx.Elapsed() + y.ctx.Slot/4}
	y.probe = probe
	y.ctx.After(y.ctx.Slot/4, y.pool.onChange)
	for _, peer := range peers {
		sendRequest(y.pool, &fetchTask{}, peer, wire.KindSnapshotRequest, &snapshotRequest{isProbe: true, height: tip.Height}, func(offer *snapshotOffer) bool {
			probe.pendingCount--
			if offer == nil {
				return false
			} else if offer.ancestorHash != tip.Hash() {
				y.OnConflict(peer)
				return false
			}
			probe.addOffer(peer, offer)
			return true
		})
	}
}

func (p *snapshotProbe) addOffer(peer wire.Peer, offer *snapshotOffer) {
	for _, group := range p.groups {
		if group.offer.getHeight() == offer.getHeight() && slices.Equal(group.offer.manifest.ChunkHashes, offer.manifest.ChunkHashes) {
			group.sources = append(group.sources, peer)
			return
		}
	}
	p.groups = append(p.groups, &offerGroup{offer: offer, sources: []wire.Peer{peer}})
}

func (y *stateSync) finishProbeIfDue() {
	probe, now := y.probe, y.ctx.Elapsed()
	if probe == nil || probe.pendingCount > 0 && (now < probe.deadline || len(probe.groups) == 0) {
		return
	}
	y.probe, y.nextProbeTime = nil, now+probeIntervalSlots*y.ctx.Slot
	if group := y.selectOffer(probe.groups); group != nil {
		y.startDownload(offerGroup{offer: group.offer, sources: slices.Clone(group.sources)})
	}
}

// selectOffer returns nil if replay is cheaper. Chunk hashes can be verified only
// by a complete download, so it considers only the most widely offered ones.
func (y *stateSync) selectOffer(groups []*offerGroup) *offerGroup {
	maxSourceCount := 0
	groups = slices.DeleteFunc(slices.Clone(groups), func(group *offerGroup) bool { return group.offer.getHeight() <= y.getTipHeight() })
	for _, group := range groups {
		maxSourceCount = max(maxSourceCount, len(group.sources))
	}
	groups = slices.DeleteFunc(groups, func(group *offerGroup) bool {
		return 3*len(group.sources) <= 2*maxSourceCount || y.estimateSavedMicroseconds(group.offer) <= 0 && !y.replay.isStalled()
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
