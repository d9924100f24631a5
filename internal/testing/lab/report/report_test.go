package report

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

const testStart = record.Time(1_000_000_000)

// newRequest returns a first attempt of transferCount payments with one status.
func newRequest(node int, scheduled, latency time.Duration, status types.Status, transferCount int) record.Request {
	run := record.OutcomeRun{Outcome: record.Outcome{Status: status}, RepeatCount: uint32(transferCount - 1)}
	return record.Request{
		Exchange:  record.Exchange{Node: node, Sent: testStart.Add(scheduled + 7*time.Millisecond), Answered: testStart.Add(scheduled + latency)},
		Scheduled: testStart.Add(scheduled), FirstNode: node, BlockHashes: map[uint64]types.Hash{1: {byte(node)}},
		Answers: []record.Answer{{TransferCount: transferCount, Outcomes: []record.OutcomeRun{run}}, {Kind: record.KindDuplicate, TransferCount: 1}},
	}
}

// summarizeRequests records requests as one of two shards of a 10 s run.
func summarizeRequests(t *testing.T, shardIndex int, filter Filter, requests ...record.Request) *Summary {
	t.Helper()
	return summarizeRun(t, record.Manifest{Shard: record.Shard{Index: shardIndex, Count: 2}}, filter, requests...)
}

func summarizeRun(t *testing.T, manifest record.Manifest, filter Filter, requests ...record.Request) *Summary {
	t.Helper()
	return summarizeHistory(t, manifest, filter, requests, nil)
}

func summarizeHistory(t *testing.T, manifest record.Manifest, filter Filter, requests []record.Request, receipts []record.FinalReceipt) *Summary {
	t.Helper()
	directory := t.TempDir()
	writer, openErr := record.NewWriter(directory)
	record.Requests.Append(writer, requests...)
	record.FinalReceipts.Append(writer, receipts...)
	manifest.Version, manifest.Start, manifest.End = record.Version, testStart, testStart.Add(10*time.Second)
	writeErr := errors.Join(openErr, writer.Close(), devnet.WriteJSON(filepath.Join(directory, record.ManifestFile), manifest))
	summary, _, err := Summarize(directory, filter)
	if err := errors.Join(writeErr, err); err != nil {
		t.Fatal(err)
	}
	return summary
}

func TestLatencyRunsFromTheScheduleAndUnfinishedIsInfinite(t *testing.T) {
	retry := newRequest(1, 0, 3*time.Second, types.StatusSettled, 58)
	retry.Attempt = 1
	summary := summarizeRequests(t, 0, Filter{},
		newRequest(0, 0, time.Second, types.StatusSettled, 40),
		newRequest(0, 0, time.Second, types.StatusPending, 60), retry)
	expected := Figures{
		SettledPerSecond: 9.8, P50: 3000, P99: Milliseconds(math.Inf(1)), Max: Milliseconds(math.Inf(1)), LagP99: 7, LagMax: 7,
		GoodputPerSecond: 9.8,
		WorstP99:         Milliseconds(math.Inf(1)),
		Counts:           Counts{ScheduledCount: 100, SettledCount: 98, RetriedCount: 58}, UnfinishedCount: 2,
	}
	if actual := summary.ComputeFigures(); actual != expected {
		t.Errorf("figures are %+v, expected %+v", actual, expected)
	}
	var output strings.Builder
	if err := NewReport(summary).Print(&output, true); !errors.Is(err, ErrFailed) || !strings.Contains(output.String(), `"p99_ms": "Infinity"`) {
		t.Errorf("error is %v with output %s, expected a failure and an infinite p99", err, output.String())
	}
}

func TestHoldCountsAtItsFinalReceipt(t *testing.T) {
	getTime := func(milliseconds time.Duration) record.Time { return testStart.Add(milliseconds * time.Millisecond) }
	accepted := record.FinalReceipt{
		Scheduled: testStart, FirstBlockTime: getTime(2000), Noticed: getTime(2400), Answered: getTime(3400),
		BlockTime: getTime(4000), Received: getTime(4300), Outcome: record.Outcome{Status: types.StatusSettled},
	}
	timedOut, queued := accepted, accepted
	timedOut.Outcome.Status, timedOut.Received, queued.Kind = types.StatusTimedOut, getTime(8000), record.KindLargePayment
	summarizeShard := func(index int, receipts ...record.FinalReceipt) *Summary {
		requests := []record.Request{newRequest(0, 0, 2300*time.Millisecond, types.StatusReserved, 2)}
		return summarizeHistory(t, record.Manifest{Shard: record.Shard{Index: index, Count: 2}}, Filter{}, requests, receipts)
	}
	summary := summarizeShard(0, timedOut, queued)
	if err := summary.Merge(summarizeShard(1, accepted, accepted)); err != nil {
		t.Fatal(err)
	}
	figures, expectedCounts := summary.ComputeFigures(), Counts{ScheduledCount: 4, SettledCount: 2, TimedOutCount: 1}
	if figures.Counts != expectedCounts || figures.UnfinishedCount != 1 || figures.P50 != 4300 || !math.IsInf(float64(figures.P99), 1) {
		t.Errorf("figures are %+v, expected %+v, one unfinished hold and a p50 of 4300", figures, expectedCounts)
	}
	var medians []Milliseconds
	for _, stage := range summary.Stages.ListQuantiles() {
		medians = append(medians, stage.P50)
	}
	if expected := []Milliseconds{2000, 400, 1000, 600, 300}; !slices.Equal(medians, expected) {
		t.Errorf("the stages take %v ms, expected %v", medians, expected)
	}
}

func TestExpectedOverloadExcusesOnlyRefusedTransfers(t *testing.T) {
	pending := newRequest(0, 0, time.Second, types.StatusPending, 5)
	refused := pending
	refused.ErrorCode = "overloaded"
	for index, test := range []struct {
		manifest record.Manifest
		request  record.Request
		expected error
	}{
		{record.Manifest{}, refused, ErrFailed},
		{record.Manifest{ExpectsOverload: true}, refused, nil},
		{record.Manifest{ExpectsOverload: true}, pending, ErrFailed},
		{record.Manifest{MaxAttempts: 1}, pending, nil},
	} {
		if err := NewReport(summarizeRun(t, test.manifest, Filter{}, test.request)).Evaluate(); !errors.Is(err, test.expected) {
			t.Errorf("case %d: error is %v, expected %v", index, err, test.expected)
		}
	}
}

func TestBacklogLowersTheSettledRate(t *testing.T) {
	summary := summarizeRequests(t, 0, Filter{},
		newRequest(0, 0, time.Second, types.StatusSettled, 100), newRequest(0, 9*time.Second, 12*time.Second, types.StatusSettled, 100))
	if rate := summary.ComputeFigures().SettledPerSecond; rate != 10 {
		t.Errorf("rate is %v, expected 200 transfers in 20 s", rate)
	}
}

func TestFilterSelectsByWindowAndFirstNode(t *testing.T) {
	for expectedCount, filter := range map[uint64]Filter{
		6: {From: 2 * time.Second}, 3: {Until: 4 * time.Second}, 2: {Nodes: []int{1}}, 5: {ExceptNodes: []int{1}},
	} {
		summary := summarizeRequests(t, 0, filter,
			newRequest(0, 0, 0, types.StatusSettled, 1), newRequest(1, 2*time.Second, 0, types.StatusSettled, 2), newRequest(2, 4*time.Second, 0, types.StatusSettled, 4))
		if summary.SettledCount != expectedCount {
			t.Errorf("%+v selects %d transfers, expected %d", filter, summary.SettledCount, expectedCount)
		}
	}
}

func TestMergeAddsShardsOnceAndComparesTheirBlocks(t *testing.T) {
	total := summarizeRequests(t, 0, Filter{}, newRequest(0, 0, time.Second, types.StatusSettled, 98))
	other := summarizeRequests(t, 1, Filter{}, newRequest(1, 0, 2*time.Second, types.StatusSettled, 2))
	err := total.Merge(other)
	if figures := total.ComputeFigures(); err != nil || figures.P50 != 1000 || figures.P99 != 2000 || len(total.Problems) != 1 {
		t.Errorf("figures are %+v with problems %v and error %v", figures, total.Problems, err)
	}
	if total.Merge(other) == nil {
		t.Error("one shard was merged twice")
	}
}

func TestPageEscapesText(t *testing.T) {
	h := History{
		Report:   &Report{Name: "<script>", Problems: []string{"</pre><script>"}, Directory: t.TempDir()},
		manifest: &record.Manifest{Opening: &record.LedgerState{}}, timeline: map[int]Figures{0: {P99: Milliseconds(math.Inf(1))}},
	}
	writeErr := h.WriteFiles()
	page, err := os.ReadFile(filepath.Join(h.Directory, "report.html"))
	if err := errors.Join(writeErr, err); err != nil || strings.Contains(string(page), "<script>") || strings.Contains(string(page), "Inf") {
		t.Errorf("page is %s with error %v", page, err)
	}
}

func FuzzParseSummary(f *testing.F) {
	f.Add([]byte(`{"version": 1, "end_us": 5, "scheduled_count": 2, "latency_ms": {"3": 2}, "lag_ms": {}, "block_hashes": {}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if summary, err := ParseSummary(data); err == nil && math.IsNaN(summary.ComputeFigures().SettledPerSecond) {
			t.Error("rate is NaN")
		}
	})
}
