package peers

import (
	"time"

	"marlowe.example/marrow/types"
)

// Lag is how far the slowest validators are behind this node's tip, by the heights that they state.
type Lag uint8

// The lags, by the reduction of the next block that they cause.
const (
	LagNone Lag = iota
	// LagUnknown validators have answered recently, but not since the tip became final.
	LagUnknown
	// LagManyBlocks is over maxLoadLagBlocks, and usually follows an outage.
	LagManyBlocks
	// LagOneBlock validators have yet to finalize the tip.
	LagOneBlock
	LagSeveralBlocks
)

const (
	maxLoadLagBlocks = 4
	// A claim counts for claimLifetimeSlots, because a busy validator answers probes late.
	claimLifetimeSlots = 2
)

// MeasureLag returns the highest lag that validators with over the tolerated stake have, and all validators that
// have any. The tip has been final since finalizedAt. A validator that has stated nothing recently is down, and has no lag.
func (c *Claims) MeasureLag(finalizedAt time.Duration) (lag Lag, lagging []types.NodeID) {
	t := c.table
	var stakes [LagSeveralBlocks + 1]uint64
	for _, node := range t.byStake {
		if found := c.findLag(t.FindPreferredRecord(node), finalizedAt); found != LagNone && !t.IsSelf(node) {
			stakes[found], lagging = stakes[found]+t.GetStake(node), append(lagging, node)
		}
	}
	toleratedStake, stake := uint64(c.tuning.ToleratedLagRatio*float64(t.set.TotalStake())), uint64(0)
	for lag = LagSeveralBlocks; lag > LagNone; lag-- {
		if stake += stakes[lag]; stake > toleratedStake {
			break
		}
	}
	return lag, lagging
}

func (c *Claims) findLag(source *Record, finalizedAt time.Duration) Lag {
	if source == nil || source.Role > RoleActive || source.height >= c.table.height {
		return LagNone
	}
	switch blockCount := c.table.height - source.height; {
	case c.ctx.Elapsed()-source.HeardAt > claimLifetimeSlots*c.ctx.Slot:
		return LagNone
	case source.HeardAt < finalizedAt && !source.isBehind:
		return LagUnknown
	case blockCount == 1:
		return LagOneBlock
	case blockCount <= maxLoadLagBlocks:
		return LagSeveralBlocks
	}
	return LagManyBlocks
}
