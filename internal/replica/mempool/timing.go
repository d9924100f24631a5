package mempool

import (
	"time"

	"marlowe.example/marrow/internal/replica/blockstream/batchpool"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/schedule"
)

// getTimeUntilSeal returns the time until the leader seals by its own clock.
func getTimeUntilSeal(ctx *loop.Context, table *peers.Table, turn schedule.Turn) time.Duration {
	_, clockOffset := table.Timing.GetTiming(turn.Leader)
	return turn.SealAt - ctx.Elapsed() - min(max(clockOffset, -ctx.Slot/4), ctx.Slot/4)
}

// getRoundInterval returns the longest that a disseminator collects bundles for one round. Each batch
// costs every validator a message and a signature check, so the interval grows while more
// disseminators are in use than the load would give full batches.
func getRoundInterval(ctx *loop.Context, batches *batchpool.Pool) time.Duration {
	values := &ctx.Tuning().Batches
	roundBytes := batches.CountRecentSenders() * values.WideAreaBatchBytes
	if batches.IsAtBudget() {
		roundBytes *= 2
	}
	fillDuration := ctx.Slot * time.Duration(roundBytes) / time.Duration(max(ctx.LastBlockBytes, values.MinPeakBytes))
	return min(max(fillDuration, values.CollectionDelay), values.MaxRoundInterval)
}

// getTimeSinceSeal estimates when the tip was sealed. Its bounds limit the effect of a wrong clock.
func (p *Pool) getTimeSinceSeal() time.Duration {
	return min(max(p.ctx.Now().Sub(p.ctx.Genesis.SlotEnd(p.tip.Slot)), 0), 2*p.ctx.Slot)
}
