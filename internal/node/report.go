package node

import (
	"slices"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/consensus"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/types"
)

// report is what the loop publishes for the API's goroutines.
type report struct {
	status         apitypes.ReplicaStatus
	fork           *types.ForkReport
	canConfirmDisk bool
}

// GetStatus implements api.Node.
func (n *node) GetStatus() apitypes.ReplicaStatus {
	status := n.report.Load().status
	status.IsIsolated = status.IsWideArea && n.replica.Pool.IsIsolated() // Clients cannot wait for the next report.
	return status
}

// GetForkReport implements api.Node.
func (n *node) GetForkReport() *types.ForkReport { return n.report.Load().fork }

func (n *node) publishReport() {
	r := n.replica
	consensus, traffic := r.Consensus.BuildReport(), n.loop.Stats()
	registry := r.Chain.Registry()
	status := apitypes.ReplicaStatus{
		State: apitypes.State(consensus.Role.String()), HasSynced: consensus.Role.CanVote(), WaitingReason: n.describeWait(&consensus),
		View: consensus.View, Leader: consensus.Leader, PeerCount: traffic.PeerCount, PeerHeight: r.Peers.Claims.FindMaxHeight(),
		ConnectedStakeRatio:     float64(r.Peers.Coverage.EstimateVotingStake(r.Peers.Detector.ListAnswering())) / float64(consensus.TotalStake),
		DuplicatedStakeRatio:    float64(consensus.DuplicatedStake) / float64(consensus.TotalStake),
		MissingIndexes:          n.listMissingValidators(&consensus),
		Fencing:                 n.describeFencing(registry, &consensus),
		IndexesWithoutIDs:       r.Pipeline.ListValidatorsWithoutIDs(),
		MemberWithoutKeeper:     r.Pool.FindMemberWithoutKeeper(),
		ArePeersMissingBodies:   r.Syncer.ArePeersMissingBodies(),
		IsWideArea:              r.Peers.Sites.IsWideArea(),
		MissedVoteCount:         n.missedVoteCount,
		ViewTimeoutCount:        consensus.TimeoutCount,
		ClockOffsetSeconds:      r.Peers.Clock.EstimateWorstClockOffset().Seconds(),
		MempoolTransactionCount: r.Pool.Len(),
		PendingEvidenceCount:    len(r.Enforcer.Pending().Evidence),
	}
	var provenHeight uint64
	if proven := r.Syncer.GetProvenHeader(); proven != nil {
		provenHeight = proven.Height
	}
	status.IsBehind = isLagging(registry.Height, provenHeight, registry.Set, r.Peers.Claims.GetClaimedHeight)
	if r.Forks.IsHalted() {
		status.DisputedHeight, status.MayHaveLowerFork = r.Forks.Report().FindDisputedHeight(), r.Forks.MayHaveLowerFork()
	} else {
		isCatchingUp := status.IsBehind || status.State == apitypes.StateRecovering
		status.Measurements = n.collectMeasurements(registry, isCatchingUp)
	}
	if err := r.Trust.GetWriteError(); err != nil {
		status.CheckpointError = err.Error()
	}
	if self, isRegistered := r.Peers.Self(); isRegistered {
		status.NodeID = &self
	}
	// An old block can list a key that has been replaced since.
	status.HasWrongValidatorKey = !status.IsBehind && n.hasWrongValidatorKey(registry)
	if last := n.report.Load(); status.HasWrongValidatorKey && (last == nil || !last.status.HasWrongValidatorKey) {
		n.options.Logger.Error("the validator does not vote: validator.key is missing, or is not the registered key")
	}
	for _, kind := range traffic.Kinds {
		status.PeerBytesReceived += kind.BytesIn
		status.PeerBytesSent += kind.BytesOut
	}
	if usage := n.diskUsage.Load(); usage != nil {
		status.DiskAvailableBytes, status.DiskTotalBytes = usage.AvailBytes, usage.TotalBytes
	}
	n.report.Store(&report{status: status, fork: r.Forks.Report(), canConfirmDisk: consensus.CanConfirmDisk})
}

// hasWrongValidatorKey reports whether the node has the transport key of a validator in the set, but not its vote key.
func (n *node) hasWrongValidatorKey(registry *ledger.Registry) bool {
	self, isListed := registry.FindNodeByKey(n.home.TransportKey.PublicKey())
	validator := registry.Set.Find(self.ID)
	return isListed && validator != nil && (n.home.ValidatorKey == nil || n.home.ValidatorKey.PublicKey() != validator.Key)
}

func (n *node) collectMeasurements(registry *ledger.Registry, isCatchingUp bool) apitypes.Measurements {
	blocks := n.listRecentBlocks(registry.Set)
	measurements := apitypes.Measurements{
		BlockTiming:     summarizeBlocks(&n.replica.Context.Timeline, blocks, registry.Set),
		LatenessByIndex: countLateness(blocks, registry.Set),
	}
	if link := n.link.Load(); link != nil {
		measurements.Link = *link
	}
	if !isCatchingUp {
		return measurements
	}
	progress := n.replica.Syncer.Progress()
	if targetHeight := max(progress.TargetHeight, progress.SnapshotHeight); targetHeight > registry.Height {
		measurements.Sync = &apitypes.SyncProgress{
			TargetHeight: targetHeight, SnapshotHeight: progress.SnapshotHeight,
			SnapshotChunkCount: progress.SnapshotChunkCount, FetchedChunkCount: progress.FetchedChunkCount,
		}
	}
	return measurements
}

// monitorDiskUsage runs outside the loop, because a busy file system can block the call.
func (n *node) monitorDiskUsage() {
	for n.loop.ctx.Err() == nil {
		if usage, err := n.options.FS.GetDiskUsage(n.home.DataDirectory()); err == nil {
			n.diskUsage.Store(&usage)
		}
		select {
		case <-time.After(n.replica.Context.Slot):
		case <-n.loop.ctx.Done():
		}
	}
}

// listMissingValidators returns, by descending stake, the validators that recovery or finality waits for.
func (n *node) listMissingValidators(state *consensus.Report) []types.NodeID {
	if wait := state.Fencing.Wait; wait != nil {
		return wait.Absent
	}
	if state.WaitingReason == "" || state.MissingReplies != nil || n.replica.Forks.IsHalted() {
		return state.MissingReplies
	}
	table := n.replica.Peers
	return slices.DeleteFunc(slices.Clone(table.ListByStake()), table.Detector.ListValidators(peers.Behind).Has)
}

func (n *node) countMissedVote(finalized *ledger.Finalized) {
	registry := finalized.Result.Registry
	self, isRegistered := n.replica.Peers.Self()
	isExpectedToVote := isRegistered && n.replica.Peers.Role().CanVote() && registry.Set.Find(self) != nil && registry.Height > 1
	if isExpectedToVote && registry.Participation[self].LastVoteHeight != registry.Height {
		n.missedVoteCount++
	}
}
