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
	Stages []Stage `json:"stages,omitempty"`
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
	last := slices.MaxFunc(faults, func(left, right record.Fault) int { return cmp.Compare(left.End, right.End) })
	catchUp, err := measureCatchUp(directory, last.End, nodeIndexes)
	if err != nil {
		return nil, err
	}
	return &Recovery{CatchUp: catchUp}, nil
}

func measureCatchUp(directory string, since record.Time, nodeIndexes []int) (catchUp Milliseconds, err error) {
	steps, err := readHeightSteps(directory)
	if err != nil {
		return 0, err
	}
	caughtUpTimes := map[int]record.Time{}
	err = visitHeights(directory, func(node int, sample heightStep) {
		if sample.time >= since && sample.height+1 >= findMaxHeight(steps, sample.time) {
			keepEarliest(caughtUpTimes, node, sample.time)
		}
	})
	for _, node := range nodeIndexes {
		instant, hasCaughtUp := caughtUpTimes[node]
		if !hasCaughtUp {
			return Milliseconds(math.Inf(1)), err
		}
		catchUp = max(catchUp, Milliseconds(instant.Sub(since).Milliseconds()))
	}
	return catchUp, err
}
