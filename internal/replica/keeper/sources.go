package keeper

import (
	"cmp"
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

const (
	// A keeper that has failed a request is the last choice for suspensionSlots.
	suspensionSlots = 4
	// EstimateDelay expects further requests to peers for recentRequestSlots after one.
	recentRequestSlots = 8
)

// sourceHistory is what earlier requests have shown. It only orders the keepers.
type sourceHistory struct {
	suspendedUntil, nextProbeAt map[types.NodeID]time.Duration
	// silentAtBytes is what each node had sent before its last late request, unless it has attested since.
	silentAtBytes map[types.NodeID]uint64
	// usesPeersUntil is recentRequestSlots after the last request to a peer.
	usesPeersUntil time.Duration
	// recentUntil is recentRequestSlots after the last collection for each node's member.
	recentUntil map[types.NodeID]time.Duration
}

func newSourceHistory() sourceHistory {
	return sourceHistory{
		suspendedUntil: map[types.NodeID]time.Duration{}, nextProbeAt: map[types.NodeID]time.Duration{},
		recentUntil: map[types.NodeID]time.Duration{}, silentAtBytes: map[types.NodeID]uint64{},
	}
}

func (k *Keeper) suspendSource(node types.NodeID) {
	k.suspendedUntil[node] = k.ctx.Elapsed() + suspensionSlots*k.ctx.Slot
}

// countReceivedBytes returns 0 if node is not connected.
func (k *Keeper) countReceivedBytes(node types.NodeID) uint64 {
	if peer, isConnected := k.Peers.FindPreferred(node); isConnected {
		return k.ctx.GetReceivedBytes(peer)
	}
	return 0
}

// isSilent reports whether node has sent nothing since a request that became late, and full links do not explain that.
func (k *Keeper) isSilent(node types.NodeID) bool {
	receivedBytes, wasLate := k.silentAtBytes[node]
	return wasLate && k.countReceivedBytes(node) == receivedBytes && !k.Peers.Timing.IsCongested()
}

// WatchSilence precedes a request to node, and returns the function to call if that fails.
func (k *Keeper) WatchSilence(node types.NodeID) (probeIfSilent func()) {
	receivedBytes := k.countReceivedBytes(node)
	return func() { k.probeIfSilent(node, receivedBytes) }
}

// probeIfSilent finds relays to a keeper that has sent nothing since receivedBytes. On full links, the probe
// of one that is only late would make it count as down.
func (k *Keeper) probeIfSilent(node types.NodeID, receivedBytes uint64) {
	now := k.ctx.Elapsed()
	if now >= k.nextProbeAt[node] && k.countReceivedBytes(node) <= receivedBytes && !k.Peers.Timing.IsCongested() {
		k.nextProbeAt[node] = now + k.ctx.Tuning().Peers.Relays.PathProbeInterval
		k.Peers.Probes.Probe(node)
	}
}

// requestMemberNodes connects to the nodes of a member that uses this node repeatedly. For a single
// bundle, a handshake would cost more than the archive nodes' attestations.
func (k *Keeper) requestMemberNodes(nodes []types.NodeID) {
	now := k.ctx.Elapsed()
	for _, node := range nodes {
		if now < k.recentUntil[node] {
			k.Peers.Demand.Request(node)
		}
		k.recentUntil[node] = now + recentRequestSlots*k.ctx.Slot
	}
}

// isUsable reports whether node is expected to attest in time.
func (k *Keeper) isUsable(node types.NodeID) bool {
	isReachable := k.Peers.IsSelf(node) || (k.Peers.Routes.HasWorkingPath(node, wire.KindAttestationRequest) && !k.ctx.IsBlocked(node))
	return isReachable && k.ctx.Elapsed() >= k.suspendedUntil[node]
}

// sortSources puts this node first, and then the nearest. Equally near ones share the load.
func (k *Keeper) sortSources(nodes []types.NodeID) []types.NodeID {
	if len(nodes) > 1 {
		k.ctx.Random().
			Shuffle(len(nodes), func(left, right int) { nodes[left], nodes[right] = nodes[right], nodes[left] })
	}
	getRank := func(node types.NodeID) time.Duration {
		if k.Peers.IsSelf(node) {
			return -1
		}
		return k.Peers.Timing.EstimateLatency(node) / k.ctx.Tuning().Batches.PublishMargin
	}
	slices.SortStableFunc(
		nodes,
		func(left, right types.NodeID) int { return cmp.Compare(getRank(left), getRank(right)) },
	)
	return nodes
}

// CanAttestLocally reports whether this node is expected to attest the IDs of member without a peer.
func (k *Keeper) CanAttestLocally(member string) bool {
	self, isRegistered := k.Peers.Self()
	return isRegistered && k.Chain.Registry().FindNodeMember(self) == member && k.isUsable(self)
}

// PrefersArchiveNodes reports whether one bundle with the transactions of all members is expected to
// need fewer signatures than a bundle for each.
func (k *Keeper) PrefersArchiveNodes(members []string) bool {
	registry := k.Chain.Registry()
	majority, signatureCount := registry.GetArchiveMajority(), 0
	for _, member := range members[:min(len(members), majority+1)] {
		if slices.ContainsFunc(registry.ListMemberNodes(member), k.isUsable) {
			signatureCount++
		} else {
			signatureCount += majority
		}
	}
	isUnusable := func(node types.NodeID) bool { return !k.isUsable(node) }
	usableCount := len(slices.DeleteFunc(registry.ListActingArchiveNodes(), isUnusable))
	return signatureCount > majority && usableCount >= majority
}

// EstimateDelay returns how long a collection from peers takes, or 0 if the node has not needed one lately.
func (k *Keeper) EstimateDelay() time.Duration {
	if k.ctx.Elapsed() >= k.usesPeersUntil {
		return 0
	}
	return k.Peers.Timing.TypicalRoundTrip() + k.ctx.Tuning().Batches.PublishMargin/2
}

// GetHedgeDelay returns how late a peer's response is when other keepers are asked too.
func (k *Keeper) GetHedgeDelay() time.Duration {
	return k.ctx.Tuning().Batches.ProcessingDelay + 2*k.Peers.Timing.TypicalRoundTrip()
}
