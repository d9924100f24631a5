package report

import (
	"cmp"
	"math"
	"slices"

	"marlowe.example/marrow/internal/testing/lab/record"
)

// Window has the figures of the payments that were scheduled in one period.
type Window struct {
	Name string `json:"name"`
	Figures
}

// Recovery describes the time after the last fault.
type Recovery struct {
	// CatchUp lasts until each node has reported a height at most one below the highest.
	CatchUp Milliseconds `json:"catch_up_ms"`
}

// ReadRecovery measures the nodes at nodeIndexes. It returns nil for a history without faults.
func ReadRecovery(directory string, nodeIndexes []int) (*Recovery, error) {
	faults, err := record.Faults.ReadAll(directory)
	if err != nil || len(faults) == 0 {
		return nil, err
	}
	samples, err := record.Statuses.ReadAll(directory)
	if err != nil {
		return nil, err
	}
	last := slices.MaxFunc(faults, func(left, right record.Fault) int { return cmp.Compare(left.End, right.End) })
	return &Recovery{CatchUp: measureCatchUp(samples, last.End, slices.Clone(nodeIndexes))}, nil
}

func measureCatchUp(samples []record.StatusSample, since record.Time, laggingNodes []int) Milliseconds {
	slices.SortFunc(samples, func(left, right record.StatusSample) int {
		return cmp.Compare(left.Answered, right.Answered)
	})
	var maxHeight uint64
	for _, sample := range samples {
		if sample.Status == nil {
			continue
		}
		height := sample.Status.Finalized.Height
		if maxHeight = max(maxHeight, height); sample.Answered < since || height+1 < maxHeight {
			continue
		}
		laggingNodes = slices.DeleteFunc(laggingNodes, func(node int) bool { return node == sample.Node })
		if len(laggingNodes) == 0 {
			return Milliseconds(sample.Answered.Sub(since).Milliseconds())
		}
	}
	return Milliseconds(math.Inf(1))
}
