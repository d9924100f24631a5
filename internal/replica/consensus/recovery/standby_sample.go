package recovery

import (
	"marlowe.example/marrow/internal/replica/peers"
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
func (r *Recovery) drawSample(in Input) []types.NodeID {
	if in.Role != peers.RoleStandby || len(in.Turn.Set.Validators()) < minSampledValidators {
		return nil
	}
	sample := make([]types.NodeID, sampleSize)
	for index := range sample {
		sample[index] = in.Turn.FindLeader(types.View(r.random.Uint64()))
	}
	return sample
}

// endSampling extends q to all validators once half of its sample has replied, or
// after half a slot unless `duplicate` is the more frequent answer.
func (r *Recovery) endSampling(in Input) {
	q := r.query
	var replyCount, duplicateCount int
	for _, node := range q.sample {
		if q.duplicates.Has(node) {
			duplicateCount++
		} else if node != in.Self && (q.hasReplied(node) || q.pending.Has(node)) {
			replyCount++
		}
	}
	if replyCount >= sampleSize/2 || (replyCount >= duplicateCount && in.Now-q.startedAt > r.tuning.SampleTimeout) {
		q.sample = nil
	}
}
