package record

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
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
