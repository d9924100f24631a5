package querycmd

import (
	"strings"
	"testing"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/cli/app"
)

func TestStatusPrintsTheCauseAndProgressOfMissingHistory(t *testing.T) {
	var output strings.Builder
	a := &app.App{Printer: app.Printer{Stdout: &output}}
	printStatus(a, &apitypes.Status{HistoryStatus: apitypes.HistoryStatus{
		MissingIDs: &apitypes.MissingIDs{BlockCount: 7, Cause: "too little stake"},
		Archive:    &apitypes.ArchiveStatus{BlockCount: 1023, MissingBlockCount: 5, Error: "wrong secret"},
	}})
	for _, expected := range []string{
		"7 blocks are missing: too little stake", "has 1023 blocks, and lacks 5", "failing: wrong secret",
	} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("status is %q, expected %q", &output, expected)
		}
	}
}
