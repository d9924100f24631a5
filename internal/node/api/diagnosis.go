package api

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/replica/timeline"
	"marlowe.example/marrow/types"
)

// The thresholds of the warnings. The alert rules read the warnings, so both agree.
const (
	// minTimedBlocks keeps the first blocks after a start from causing a warning by themselves.
	minTimedBlocks     = 8
	maxBlockDelaySlots = 0.5
	maxDiskDelaySlots  = 0.25
	// maxLateStakeDelaySlots applies to the blocks' delay while a third of the stake is late.
	maxLateStakeDelaySlots = 0.25
	maxQueueingSeconds     = 0.1
	maxRetransmittedRatio  = 0.05
	// Below minLoadedBytesPerSecond, retransmissions are not caused by the node's traffic.
	minLoadedBytesPerSecond = 100_000
	maxNamedMembers         = 5
)

// warningChecks has, for each code, the function that returns its detail, or "" if it does not apply.
var warningChecks = []struct {
	code     apitypes.WarningCode
	describe func(*statusServer, *apitypes.Status) string
}{
	{apitypes.WarningWaitingForRegisteredStake, (*statusServer).describeWaitForRegisteredStake},
	{apitypes.WarningDigestStoreFailing, (*statusServer).describeDigestStoreFailure},
	{apitypes.WarningRefusingPayments, (*statusServer).describeRefusals},
	{apitypes.WarningSlowPayments, (*statusServer).describeSlowPayments},
	{apitypes.WarningSlowDisk, (*statusServer).describeSlowDisk},
	{apitypes.WarningFullLink, (*statusServer).describeFullLink},
	{apitypes.WarningLateStake, (*statusServer).describeLateStake},
	{apitypes.WarningWrongValidatorKey, (*statusServer).describeWrongValidatorKey},
	{apitypes.WarningWaitingForIDs, (*statusServer).describeWaitForIDs},
	{apitypes.WarningCheckpointNotSaved, (*statusServer).describeCheckpointFailure},
}

// addDiagnosis derives status.Diagnosis and status.IsReady from the other fields.
func (s *statusServer) addDiagnosis(status *apitypes.Status) {
	err := s.checkReadiness(&status.ReplicaStatus)
	status.IsReady = err == nil
	if problem, isProblem := errors.AsType[*apitypes.Problem](err); isProblem {
		status.NotReadyReason = describeUnreadiness(status, problem)
	}
	status.LateValidators, status.LateValidatorCount = s.describeLateValidators(status.LatenessByIndex)
	for _, check := range warningChecks {
		if detail := check.describe(s, status); detail != "" {
			status.Warnings = append(status.Warnings, apitypes.Warning{Code: check.code, Detail: detail})
		}
	}
}

func describeUnreadiness(status *apitypes.Status, problem *apitypes.Problem) string {
	switch progress := status.Sync; {
	case problem.Code == apitypes.CodeHalted:
		return problem.Detail
	case problem.Code == apitypes.CodeHistoryIncomplete && status.MissingIDs != nil:
		return fmt.Sprintf("%s; %d blocks remain", problem.Detail, status.MissingIDs.BlockCount)
	case progress != nil && progress.SnapshotHeight != 0:
		return fmt.Sprintf("the node is fetching the snapshot at height %d, and has %d of %d chunks",
			progress.SnapshotHeight, progress.FetchedChunkCount, progress.SnapshotChunkCount)
	case progress != nil && progress.TargetHeight > status.Finalized.Height:
		return fmt.Sprintf("the node is fetching blocks, and is at height %d of %d",
			status.Finalized.Height, progress.TargetHeight)
	case problem.Code == apitypes.CodeRecovering:
		return cmp.Or(status.WaitingReason, problem.Detail)
	}
	return problem.Detail
}

// describeLateValidators returns those with the highest product of stake and lateness, and the count of all.
func (s *statusServer) describeLateValidators(byIndex []apitypes.Lateness) (late []apitypes.LateValidator, lateCount int) {
	registry := s.config.Ledger.Registry()
	var indexes []types.NodeID
	var weights []float64
	for index, lateness := range byIndex {
		if lateness == (apitypes.Lateness{}) {
			continue
		}
		lateCount++
		node := types.NodeID(index)
		weight := float64(getStake(registry, node)) * float64(lateness.LateBlockCount+lateness.FailedViewCount)
		if rank := sort.Search(len(weights), func(rank int) bool { return weights[rank] < weight }); rank < maxMissingValidators {
			indexes, weights = slices.Insert(indexes, rank, node), slices.Insert(weights, rank, weight)
		}
	}
	for _, validator := range s.describeMissing(indexes) {
		late = append(late, apitypes.LateValidator{MissingValidator: validator, Lateness: byIndex[validator.Index]})
	}
	return late, lateCount
}

// exceedsSlots reports whether meanSeconds, a mean over the blocks of timing, is above limitSlots.
func (s *statusServer) exceedsSlots(timing *apitypes.BlockTiming, meanSeconds, limitSlots float64) bool {
	limitSeconds := limitSlots * s.config.Genesis.SlotDuration().Seconds()
	return meanSeconds*float64(timing.BlockCount) > limitSeconds*float64(max(timing.BlockCount, minTimedBlocks))
}

func (s *statusServer) describeRefusals(*apitypes.Status) string {
	return s.refusals.describeRefusals(s.config.Now(), s.config.Genesis.SlotDuration())
}

func (*Server) describeWrongValidatorKey(status *apitypes.Status) string {
	if !status.HasWrongValidatorKey {
		return ""
	}
	return "the node is a validator's, but does not vote: its validator.key is missing, or is not the registered key"
}

func (*Server) describeCheckpointFailure(status *apitypes.Status) string {
	if status.CheckpointError == "" {
		return ""
	}
	return "the trusted checkpoint cannot be updated, so a restore needs a recent --checkpoint: " + status.CheckpointError
}

func (s *statusServer) describeWaitForIDs(status *apitypes.Status) string {
	if member := status.MemberWithoutKeeper; member != "" {
		return "payments of " + member + " wait, because neither one of its nodes " +
			"nor a majority of the archive nodes attests their IDs"
	}
	indexes := status.IndexesWithoutIDs
	if len(indexes) == 0 {
		return ""
	}
	var names []string
	for _, validator := range s.describeMissing(indexes[:min(len(indexes), maxNamedMembers)]) {
		names = append(names, fmt.Sprintf("%d (%s)", validator.Index, validator.Member))
	}
	return "payments wait, because the quorum needs validators that lack the IDs of old blocks; largest: " + strings.Join(names, ", ")
}

func (s *statusServer) describeSlowPayments(status *apitypes.Status) string {
	timing := &status.BlockTiming
	if !s.exceedsSlots(timing, timing.MeanSeconds, maxBlockDelaySlots) {
		return ""
	}
	longest := slices.MaxFunc(timing.Phases, func(left, right apitypes.PhaseTiming) int {
		return cmp.Compare(left.MeanSeconds, right.MeanSeconds)
	})
	return fmt.Sprintf(
		"payments are slow: blocks take %.2f s after their slot, and the longest phase is %s, with %.2f s",
		timing.MeanSeconds, longest.Phase, longest.MeanSeconds)
}

func (s *statusServer) describeSlowDisk(status *apitypes.Status) string {
	timing := &status.BlockTiming
	for _, phase := range timing.Phases {
		if phase.Phase == timeline.PhaseDisk.String() && s.exceedsSlots(timing, phase.MeanSeconds, maxDiskDelaySlots) {
			return fmt.Sprintf("this node's disk is slow: a block waits %.2f s for it", phase.MeanSeconds)
		}
	}
	return ""
}

func (*Server) describeFullLink(status *apitypes.Status) string {
	link := status.Link
	isLossy := link.RetransmittedRatio > maxRetransmittedRatio && link.SentBytesPerSecond > minLoadedBytesPerSecond
	if link.QueueingSeconds <= maxQueueingSeconds && !isLossy {
		return ""
	}
	return fmt.Sprintf(
		"the link to the peers is full: messages queue for %.0f ms, and TCP resends %.1f%% at %.2f Mbit/s",
		1000*link.QueueingSeconds, 100*link.RetransmittedRatio, 8*link.SentBytesPerSecond/1e6)
}

func (s *statusServer) describeLateStake(status *apitypes.Status) string {
	timing := &status.BlockTiming
	if timing.LateStakeRatio < 1.0/3 || !s.exceedsSlots(timing, timing.MeanSeconds, maxLateStakeDelaySlots) {
		return ""
	}
	var members []string
	for _, late := range status.LateValidators {
		// Validators that were late much less often than the first are not the cause.
		isFrequent := 2*late.LateBlockCount >= max(status.LateValidators[0].LateBlockCount, 1)
		if isFrequent && len(members) < maxNamedMembers && !slices.Contains(members, late.Member) {
			members = append(members, late.Member)
		}
	}
	return fmt.Sprintf("validators with %.0f%% of the stake were late for the slow blocks, among them those of %s",
		100*timing.LateStakeRatio, strings.Join(members, ", "))
}

func (s metricSink) sendDiagnosisMetrics(status *apitypes.Status) {
	for _, check := range warningChecks {
		isActive := slices.ContainsFunc(status.Warnings, func(w apitypes.Warning) bool { return w.Code == check.code })
		s.sendMetric(prometheus.GaugeValue, "warning", "1 while the status has this warning.",
			convertBool(isActive), prometheus.Labels{"code": string(check.code)})
	}
	timing, link := &status.BlockTiming, &status.Link
	for _, phase := range timing.Phases {
		s.sendMetric(prometheus.CounterValue, "block_phase_seconds_total", "Time that due blocks have waited.",
			phase.TotalSeconds, prometheus.Labels{"phase": phase.Phase})
	}
	s.sendCounter("timed_blocks_total", "Blocks in block_phase_seconds_total.", timing.TotalBlockCount)
	s.sendGauge("block_delay_seconds", "Mean time from a slot's end to finality, in recent blocks.", timing.MeanSeconds)
	s.sendGauge("late_stake_ratio", "Share of stake that was late for recent blocks.", timing.LateStakeRatio)
	s.sendGauge("link_queueing_seconds", "Excess of the round trips to peers over their minimum.", link.QueueingSeconds)
	s.sendGauge("link_retransmitted_ratio", "Share of the bytes to peers that TCP has resent.", link.RetransmittedRatio)
}
