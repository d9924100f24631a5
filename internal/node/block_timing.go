package node

import (
	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/base/quantile"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/timeline"
	"marlowe.example/marrow/types"
)

func listLateValidators(set *types.ValidatorSet, isLate func(types.NodeID) bool) (late types.Bitmap) {
	for _, validator := range set.Validators() {
		if isLate(validator.Index) {
			late.Add(validator.Index)
		}
	}
	return late
}

// markAbsentVoters skips the first block, which records no votes, and the last of an era, whose set has not voted yet.
func (n *node) markAbsentVoters(finalized *ledger.Finalized) {
	if registry := finalized.Result.Registry; registry.Height > 1 && !finalized.Block.Header.EndsEra {
		n.replica.Context.Timeline.AddLateValidators(listLateValidators(registry.Set, func(index types.NodeID) bool {
			return registry.Participation[index].LastVoteHeight != registry.Height
		}))
	}
}

// listRecentBlocks first marks the validators that an overdue block waits for. The chain does
// not show those that a quorum needs, because their votes are in the block however late they come.
func (n *node) listRecentBlocks(set *types.ValidatorSet) []timeline.Block {
	ctx := n.replica.Context
	overdueDelay := ctx.Slot / 2
	if ctx.Timeline.MeasureDelay(ctx.Elapsed()) > overdueDelay {
		ctx.Timeline.SampleLateValidators(listLateValidators(set, func(index types.NodeID) bool {
			return n.replica.Peers.Detector.GetHealth(index) != peers.Healthy
		}))
	}
	return ctx.Timeline.ListBlocks(ctx.Elapsed(), overdueDelay)
}

func summarizeBlocks(
	recorder *timeline.Recorder, blocks []timeline.Block, set *types.ValidatorSet,
) apitypes.BlockTiming {
	timing := apitypes.BlockTiming{
		BlockCount: len(blocks), TotalBlockCount: recorder.BlockCount,
		LateStakeRatio: float64(findMedianLateStake(blocks, set)) / float64(set.TotalStake()),
	}
	for phase := range timeline.PhaseCount {
		summary := apitypes.PhaseTiming{Phase: phase.String(), TotalSeconds: recorder.Totals[phase].Seconds()}
		for index := range blocks {
			seconds := blocks[index].Durations[phase].Seconds()
			summary.MeanSeconds += seconds / float64(len(blocks))
			summary.MaxSeconds = max(summary.MaxSeconds, seconds)
		}
		timing.Phases = append(timing.Phases, summary)
		timing.MeanSeconds += summary.MeanSeconds
	}
	for index := range blocks {
		timing.MaxSeconds = max(timing.MaxSeconds, blocks[index].Durations.Sum().Seconds())
	}
	return timing
}

// findMedianLateStake weights each block by its time, so that the fast blocks between pauses do not hide them.
func findMedianLateStake(blocks []timeline.Block, set *types.ValidatorSet) uint64 {
	var stakes quantile.Samples[uint64]
	for index := range blocks {
		stakes.Add(set.SumStake(blocks[index].LateValidators), uint64(blocks[index].Durations.Sum()))
	}
	return stakes.FindMedian()
}

func countLateness(blocks []timeline.Block, set *types.ValidatorSet) (latenessByIndex []apitypes.Lateness) {
	indexCount := 0
	for index := range blocks {
		indexCount = max(indexCount, 8*len(blocks[index].LateValidators), 8*len(blocks[index].FailedLeaders))
	}
	latenessByIndex = make([]apitypes.Lateness, indexCount)
	for index := range blocks {
		block := &blocks[index]
		for validator := range block.LateValidators.All() {
			latenessByIndex[validator].LateBlockCount++
		}
		// Without a quorum, the view of any leader fails.
		if len(block.FailedLeaders) > 0 && !set.ReachesThird(set.SumStake(block.LateValidators)) {
			for validator := range block.FailedLeaders.All() {
				latenessByIndex[validator].FailedViewCount++
			}
		}
	}
	return latenessByIndex
}
