package api

import (
	"context"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/replica/timeline"
	"marlowe.example/marrow/types"
)

func TestOnlyUninterruptedRefusalsByTheNodeCauseAWarning(t *testing.T) {
	overloaded := apitypes.NewProblem(apitypes.CodeOverloaded, "")
	invalid := apitypes.NewProblem(apitypes.CodeInvalidRequest, "")
	for name, test := range map[string]struct {
		// errs are 3 slots apart, and nil is an accepted submission.
		errs       []error
		idleTime   time.Duration
		isExpected bool
	}{
		"long series":   {errs: []error{overloaded, invalid, overloaded}, isExpected: true},
		"short series":  {errs: []error{overloaded, overloaded}},
		"one accepted":  {errs: []error{overloaded, overloaded, nil, overloaded}},
		"client errors": {errs: []error{overloaded, invalid, invalid, context.Canceled}},
		"expired":       {errs: []error{overloaded, overloaded, overloaded}, idleTime: refusalLifetime + 1},
	} {
		monitor, now := new(refusalMonitor), time.Unix(0, 0)
		for _, err := range test.errs {
			if now = now.Add(3 * time.Second); err == nil {
				monitor.recordResponse(func() time.Time { return now }, &apitypes.SubmitResponse{Results: make([]apitypes.Result, 1)})
			}
			monitor.recordError(func() time.Time { return now }, err)
		}
		if detail := monitor.describeRefusals(now.Add(test.idleTime), time.Second); (detail != "") != test.isExpected {
			t.Errorf("%s: the warning is %q", name, detail)
		}
	}
}

func TestEachMeasurementCausesOnlyItsWarnings(t *testing.T) {
	server := &Server{config: Config{Genesis: types.NewGenesis(time.Time{}), Now: time.Now}}
	for name, test := range map[string]struct {
		blockCount                      int
		seconds, diskSeconds, lateRatio float64
		link                            apitypes.LinkStatus
		expected                        string
	}{
		"no block":         {},
		"late minority":    {blockCount: 32, seconds: 0.9, diskSeconds: 0.4, lateRatio: 0.3},
		"slow first block": {blockCount: 1, seconds: 3, diskSeconds: 2, lateRatio: 1},
		"late third":       {blockCount: 32, seconds: 1.1, lateRatio: 1.0 / 3, expected: "slow_payments late_stake"},
		"slow disk":        {blockCount: 32, seconds: 0.9, diskSeconds: 0.6, expected: "slow_disk"},
		"loss while idle":  {link: apitypes.LinkStatus{RetransmittedRatio: 0.2, SentBytesPerSecond: 1e3}},
		"loss under load": {
			link: apitypes.LinkStatus{RetransmittedRatio: 0.2, SentBytesPerSecond: 1e6}, expected: "full_link",
		},
	} {
		status := new(apitypes.Status)
		status.Link, status.BlockTiming = test.link, apitypes.BlockTiming{
			BlockCount: test.blockCount, MeanSeconds: test.seconds, LateStakeRatio: test.lateRatio,
			Phases: []apitypes.PhaseTiming{{Phase: timeline.PhaseDisk.String(), MeanSeconds: test.diskSeconds}},
		}
		var codes []string
		for _, check := range warningChecks {
			if check.describe(&statusServer{server}, status) != "" {
				codes = append(codes, string(check.code))
			}
		}
		if actual := strings.Join(codes, " "); actual != test.expected {
			t.Errorf("%s: warnings are %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestRecoveringNodeReportsItsProgress(t *testing.T) {
	for expected, progress := range map[string]*apitypes.SyncProgress{
		"replies from":   nil,
		"height 5 of 90": {TargetHeight: 90},
		"2 of 7 chunks":  {TargetHeight: 90, SnapshotHeight: 80, SnapshotChunkCount: 7, FetchedChunkCount: 2},
	} {
		status := &apitypes.Status{Finalized: apitypes.FinalizedBlock{Height: 5}}
		status.Sync, status.WaitingReason = progress, "recovery needs replies from two thirds of the stake"
		reason := describeUnreadiness(status, apitypes.NewProblem(apitypes.CodeRecovering, ""))
		if !strings.Contains(reason, expected) {
			t.Errorf("reason is %q, expected %q", reason, expected)
		}
	}
}
