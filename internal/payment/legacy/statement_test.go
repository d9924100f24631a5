package legacy

import (
	"errors"
	"testing"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

func TestStatementBeyondItsLimitExcludesNoPayment(t *testing.T) {
	statement := NewStatement("acme", 2)
	for range maxStatementEntries {
		if err := statement.AddEntry(new(apitypes.Entry)); err != nil {
			t.Fatal(err)
		}
	}
	if err := statement.AddEntry(new(apitypes.Entry)); !errors.Is(err, ErrStatementTooLong) {
		t.Fatalf("error is %v, expected ErrStatementTooLong", err)
	}
	for _, statement.IsComplete = range []bool{false, true} {
		if err := statement.CheckPayment(new(Payment), new(types.Transfer)); (err == nil) != statement.IsComplete {
			t.Errorf("error is %v with IsComplete %t", err, statement.IsComplete)
		}
	}
}
