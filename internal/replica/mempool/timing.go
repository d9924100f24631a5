package mempool

import (
	"time"

	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/schedule"
)

// getTimeUntilSeal returns the time until the leader seals by its own clock.
func getTimeUntilSeal(ctx *loop.Context, table *peers.Table, turn schedule.Turn) time.Duration {
	_, clockOffset := table.GetTiming(turn.Leader)
	return turn.SealAt - ctx.Elapsed() - min(max(clockOffset, -ctx.Slot/4), ctx.Slot/4)
}
