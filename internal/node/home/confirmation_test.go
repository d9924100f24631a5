package home

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestConfirmationReportsTheAnswerOfTheNode(t *testing.T) {
	const code = "0123abcd"
	answerWith := func(plain, despiteRollback ConfirmationResult) func(*Home) {
		return func(h *Home) {
			if request := h.ClaimConfirmation(code); request != nil {
				time.Sleep(3 * confirmationPollInterval)
				request.SendAnswer(map[bool]ConfirmationResult{false: plain, true: despiteRollback}[request.AcceptsRollback], nil)
			}
		}
	}
	refuseWith := func(buildRefusal func(erasedStores []string) error) func(*Home) {
		return func(h *Home) {
			if request := h.ClaimConfirmation(code); request != nil {
				request.SendAnswer(ConfirmationRefused, buildRefusal(request.ErasedStores))
			}
		}
	}
	describeErased := func(erasedStores []string) error { return fmt.Errorf("erased %q", erasedStores) }
	listUnreachable := func([]string) error {
		return &signer.UnreachableStoresError{Stores: []signer.StoreName{{ID: "c"}, {ID: "d"}}}
	}
	for name, test := range map[string]struct {
		runNode         func(*Home)
		acceptsRollback bool
		expected        string
	}{
		"accepted":              {answerWith(ConfirmationAccepted, ConfirmationRefused), false, "<nil>"},
		"rolled back":           {answerWith(ConfirmationRolledBack, ConfirmationAccepted), false, "--despite-rollback"},
		"despite a rollback":    {answerWith(ConfirmationRolledBack, ConfirmationAccepted), true, "<nil>"},
		"refused":               {answerWith(ConfirmationRefused, ConfirmationAccepted), false, "its log has the reason"},
		"refused with a reason": {refuseWith(describeErased), false, `nothing was confirmed: erased ["a" "b"]`},
		"unreachable stores":    {refuseWith(listUnreachable), false, "add --erased-store c,d"},
		// An overlapping run removes the request at its timeout.
		"withdrawn": {func(h *Home) { _ = os.Remove(h.locateConfirmation(code)) }, false, "no node of home"},
	} {
		h := &Home{Directory: t.TempDir()}
		testnet.Must(0, os.MkdirAll(h.DataDirectory(), 0o700))
		testnet.Must(0, os.WriteFile(h.locateConfirmation(code)+string(ConfirmationAccepted), nil, 0o600))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		result := make(chan error, 1)
		go func() { result <- h.ConfirmIntactDisk(ctx, code, test.acceptsRollback, "a", "b") }()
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
