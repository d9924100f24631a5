package check

import (
	"cmp"
	"slices"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

// statusSample has the fields of a record.StatusSample that the checks read.
type statusSample struct {
	node           int
	sent, answered record.Time
	// hasStatus is false if the request failed. The remaining fields are then zero.
	hasStatus, isReady, reportsQuorum bool
	state                             client.State
	genesisHash, finalizedHash        types.Hash
	height, slot, era                 uint64
}

func newStatusSample(recorded *record.StatusSample) *statusSample {
	sample := &statusSample{node: recorded.Node, sent: recorded.Sent, answered: recorded.Answered}
	if status := recorded.Status; status != nil {
		tip := &status.Finalized
		sample.hasStatus, sample.isReady, sample.state = true, status.IsReady, status.State
		sample.reportsQuorum = status.ConnectedStakeRatio >= quorumRatio
		sample.genesisHash, sample.finalizedHash = status.GenesisHash, tip.Hash
		sample.height, sample.slot, sample.era = tip.Height, tip.Slot, tip.Era
	}
	return sample
}

func (s *statusSample) Code(c *codec.Coder) {
	record.CodeInteger(c, &s.node)
	record.CodeInteger(c, &s.sent)
	record.CodeInteger(c, &s.answered)
	c.Bool(&s.hasStatus)
	c.Bool(&s.isReady)
	c.Bool(&s.reportsQuorum)
	record.CodeText(c, &s.state)
	c.Fixed(s.genesisHash[:])
	c.Fixed(s.finalizedHash[:])
	c.Uint64(&s.height)
	c.Uint64(&s.slot)
	c.Uint64(&s.era)
}

// statusLog has the status samples of all shards, partitioned by time.
type statusLog struct {
	samples           *spill[statusSample, *statusSample]
	start             record.Time
	partitionDuration time.Duration
	// readErr is the first error of ascend. It invalidates all verdicts.
	readErr error
}

func newStatusLog(config spillConfig, start record.Time, slot time.Duration) *statusLog {
	return &statusLog{
		samples: newSpill[statusSample](config, "statuses"),
		start:   start, partitionDuration: time.Duration(config.partitionSlots) * slot,
	}
}

// addSample is safe for concurrent use.
func (l *statusLog) addSample(recorded *record.StatusSample) {
	partition := max(0, recorded.Answered.Sub(l.start)) / l.partitionDuration
	l.samples.addValue(uint64(partition), newStatusSample(recorded))
}

// ascend yields the samples in the order of their answers. It holds one partition at a time.
func (l *statusLog) ascend(yield func(*statusSample) bool) {
	for _, partition := range l.samples.listPartitions() {
		samples, err := l.samples.readPartition(partition)
		if l.readErr = cmp.Or(l.readErr, err); l.readErr != nil {
			return
		}
		slices.SortStableFunc(samples, func(a, b *statusSample) int {
			return cmp.Or(cmp.Compare(a.answered, b.answered), cmp.Compare(a.node, b.node))
		})
		for _, sample := range samples {
			if !yield(sample) {
				return
			}
		}
	}
}
