package record

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"marlowe.example/marrow/types"
)

func TestOutcomeRunsExpandToTheAddedOutcomes(t *testing.T) {
	outcomes := rapid.Custom(func(t *rapid.T) Outcome {
		return Outcome{
			Status: rapid.SampledFrom([]types.Status{types.StatusSettled, types.StatusPending}).Draw(t, "status"),
			Height: rapid.Uint64Range(0, 1).Draw(t, "height"), Index: rapid.Uint32Range(0, 2).Draw(t, "index"),
		}
	})
	for seed := range 500 {
		expected := rapid.SliceOf(outcomes).Example(seed)
		var answer Answer
		for _, outcome := range expected {
			answer.AddOutcome(outcome)
		}
		var actual []Outcome
		for _, outcome := range answer.AllOutcomes() {
			actual = append(actual, outcome)
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("outcomes are %v, expected %v", actual, expected)
		}
	}
}

func TestStreamRoundTripsAndDetectsTruncation(t *testing.T) {
	directory := t.TempDir()
	writer, err := NewWriter(directory)
	expected := []Fault{{Begin: 1, End: 2, Action: ActionKill, Nodes: []int{3}}, {Action: ActionDegrade, LossRatio: 0.5}}
	Faults.Append(writer, expected...)
	if err := errors.Join(err, writer.Close()); err != nil {
		t.Fatal(err)
	}
	if actual, err := Faults.ReadAll(directory); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("faults are %v with error %v, expected %v", actual, err, expected)
	}
	if votes, err := Votes.ReadAll(directory); err != nil || votes != nil {
		t.Errorf("a missing stream has %v with error %v, expected neither", votes, err)
	}
	if err := os.Truncate(filepath.Join(directory, Faults.getFileName()), 40); err != nil {
		t.Fatal(err)
	}
	if _, err := Faults.ReadAll(directory); err == nil {
		t.Error("a truncated stream was read without an error")
	}
}

func requireRoundTrip[T any](t *testing.T, stream Stream[T], expected ...T) {
	t.Helper()
	directory := t.TempDir()
	writer, err := NewWriter(directory)
	stream.Append(writer, expected[:1]...)
	stream.Append(writer, expected[1:]...)
	if err := errors.Join(err, writer.Close()); err != nil {
		t.Fatal(err)
	}
	if actual, err := stream.ReadAll(directory); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("%s are %+v with error %v, expected %+v", stream, actual, err, expected)
	}
	var lines strings.Builder
	err = PrintStream(&lines, directory, string(stream))
	if err != nil || strings.Count(lines.String(), "\n") != len(expected) {
		t.Errorf("%s print as %q with error %v, expected %d lines", stream, lines.String(), err, len(expected))
	}
	if err := os.Truncate(filepath.Join(directory, stream.getFileName()), 40); err != nil {
		t.Fatal(err)
	}
	if _, err := stream.ReadAll(directory); err == nil {
		t.Errorf("the truncated stream %s was read without an error", stream)
	}
}

func TestBinaryStreamsKeepEveryField(t *testing.T) {
	const id = "0b0e6c1e-7a53-4c7f-9d0a-3f6f2f0c8b11"
	transfers := []Transfer{{
		ID: id, From: types.Account{Member: "a", Number: math.MaxUint32}, To: types.Account{Member: "b", Number: 128},
		Amount: math.MaxUint64, Memo: strings.Repeat("m", 300), Details: "\x00\xff",
		SecondaryIDs: types.SecondaryIDs{"x", id},
	}}
	otherIDs := []string{"", strings.ToUpper(id), strings.ReplaceAll(id, "-", "0"), id[:31], id[:32], "g" + id[1:]}
	for _, other := range otherIDs {
		transfers = append(transfers, Transfer{ID: other})
	}
	queued := Transfer{ID: id, Kind: types.ItemQueued, Terms: types.Terms{Deadline: 1 << 41, Priority: 255}}
	reject := Transfer{Kind: types.ItemReject, Memo: id, Terms: types.Terms{ReasonCode: types.ReasonCode{'A', 'C'}}}
	transfers = append(transfers, queued, reject)
	requireRoundTrip(t, Transactions, Transaction{1 << 40, KindExpired, -1, true, transfers}, Transaction{})
	requireRoundTrip(t, Entries, Entry{Height: 7, Index: 8, Kind: types.EntryReward, Transfer: transfers[0]}, Entry{},
		Entry{7, 9, types.EntryNotice, queued, 36, 5, 6, true})
	requireRoundTrip(t, Notices, Notice{7, queued}, Notice{8, transfers[0]})
	requireRoundTrip(t, FinalReceipts, FinalReceipt{}, FinalReceipt{
		"a", id, KindOverdraft, 1, 2, 3, 4, 5, 6, 7, types.Hash{8}, Outcome{Status: types.StatusTimedOut, Height: 9, Index: 10}, reject.ReasonCode,
	})
	runs := []OutcomeRun{
		{Outcome{Status: types.StatusSettled, Height: 5, Index: 6}, 7}, {Outcome: Outcome{Refusal: "pruned"}},
		{Outcome: Outcome{Status: types.StatusRejected, Reason: "insufficient_funds"}},
	}
	requireRoundTrip(t, Requests, Request{}, Request{
		Exchange{1, 2, 3, "failed", "overloaded"}, 4, 5, 6, true, map[uint64]types.Hash{5: {1}, 6: {2}},
		[]Answer{{1, KindConflict, 2, "id_conflict", runs}, {}},
	})
}
