package knownissue

import (
	"errors"
	"testing"
)

func TestFailingBodyPassesTheTest(t *testing.T) {
	t.Run("subtest (1)", func(t *testing.T) {
		ExpectFailure(t, "example", `balance is 2, expected 1`, func(t *testing.T) { t.Fatal("balance is 2, expected 1") })
	})
}

func TestPassOrOtherFailureIsAnError(t *testing.T) {
	if checkFailure(nil, []byte("balance is 2"), "balance") == nil {
		t.Error("a body that passed was accepted")
	}
	if checkFailure(errors.New("exit status 1"), []byte("address in use"), "balance") == nil {
		t.Error("a failure with another cause was accepted")
	}
}
