package consensus

import (
	"marlowe.example/marrow/internal/peers"
	"marlowe.example/marrow/types"
)

// A standby repeats its query in every slot, and each recipient probes the other
// instance. With many pairs that approaches all-to-all traffic, so the query goes to a
// sample first. The sample decides only whether the others are asked.
const (
	sampleSize = 8
	// minSampledValidators is the size of a set below which sampling saves little.
	minSampledValidators = 4 * sampleSize
)

// drawSample returns validators drawn by stake, or nil if all must be asked.
func (e *Engine) drawSample() []types.NodeID {
	if e.Peers.Role() != peers.RoleStandby || len(e.current.Set.Validators()) < minSampledValidators {
		return nil
	}
	sample := make([]types.NodeID, sampleSize)
	for index := range sample {
		sample[index] = e.current.FindLeader(types.View(e.ctx.Random().Uint64()))
	}
	return sample
}

// endSampling extends q to all validators once half of its sample has replied, or
// after half a slot unless `duplicate` is the more frequent answer.
func (e *Engine) endSampling(q *query) {
	var replyCount, duplicateCount int
	for _, node := range q.sample {
		if q.duplicates.Has(node) {
			duplicateCount++
		} else if !e.Peers.IsSelf(node) && (q.hasReplied(node) || q.adopting.Has(node)) {
			replyCount++
		}
	}
	if replyCount >= sampleSize/2 || replyCount >= duplicateCount && e.ctx.Elapsed()-q.startedAt > e.ctx.Slot/2 {
		q.sample = nil
	}
}
