package home

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/internal/testing/testnet"
)

func TestConfirmationReportsTheAnswerOfTheNode(t *testing.T) {
	const code = "0123abcd"
	answerWith := func(plain, despiteRollback ConfirmationResult) func(*Home) {
		return func(h *Home) {
			h.ServeConfirmation(code, func(acceptsRollback bool) ConfirmationResult {
				time.Sleep(3 * confirmationPollInterval)
				return map[bool]ConfirmationResult{false: plain, true: despiteRollback}[acceptsRollback]
			})
		}
	}
	for name, test := range map[string]struct {
		runNode         func(*Home)
		acceptsRollback bool
		expected        string
	}{
		"accepted":           {answerWith(ConfirmationAccepted, ConfirmationRefused), false, "<nil>"},
		"rolled back":        {answerWith(ConfirmationRolledBack, ConfirmationAccepted), false, "--despite-rollback"},
		"despite a rollback": {answerWith(ConfirmationRolledBack, ConfirmationAccepted), true, "<nil>"},
		"refused":            {answerWith(ConfirmationRefused, ConfirmationAccepted), false, "its log has the reason"},
		// An overlapping run removes the request at its timeout.
		"withdrawn": {func(h *Home) { _ = os.Remove(h.locateConfirmation(code)) }, false, "no node of home"},
	} {
		h := &Home{Directory: t.TempDir()}
		testnet.Must(0, os.MkdirAll(h.DataDirectory(), 0o700))
		testnet.Must(0, os.WriteFile(h.locateConfirmation(code)+string(ConfirmationAccepted), nil, 0o600))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		result := make(chan error, 1)
		go func() { result <- h.ConfirmIntactDisk(ctx, code, test.acceptsRollback) }()
		for ; len(result) == 0; time.Sleep(time.Millisecond) {
			test.runNode(h)
		}
		if err := <-result; !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("%s: the error is %v, expected %q", name, err, test.expected)
		}
		if entries := testnet.Must(os.ReadDir(h.DataDirectory())); len(entries) > 0 {
			t.Errorf("%s: the files %v remain, expected none", name, entries)
		}
		cancel()
	}
}
