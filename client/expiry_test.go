package client_test

import (
	"bytes"
	"errors"
	"io"
	"regexp"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestTransferSettlesWhileBlockTimeIsAheadOfTheLocalClock(t *testing.T) {
	network, node := startNetwork(t)
	network.FinalizeBlockAfter(4*time.Hour, nil)
	network.StartFinalizing()
	outcomes := testnet.Must(node.Client.Pay(t.Context(), network.MemberKeys[0], apitest.NewTransfers("late", 1), nil))
	apitest.AssertEqual(t, "status", outcomes[0].Status, types.StatusSettled)
}

func TestForgedBlockTimeDoesNotExtendTheExpiry(t *testing.T) {
	network, node := startNetwork(t)
	network.FinalizeBlockAfter(4*time.Hour, nil)
	slotField := regexp.MustCompile(`("slot": ?"?)7`)
	var retryErr error
	c := network.NewClient(client.Config{
		URLs:    []string{node.URL},
		OnRetry: func(_ string, err error) { retryErr = err },
		Transport: editingTransport(func(body io.Reader) io.Reader {
			if retryErr != nil {
				return body // The status expired needs a valid proof too.
			}
			return bytes.NewReader(slotField.ReplaceAll(testnet.Must(io.ReadAll(body)), []byte("${1}9")))
		}),
	})
	outcomes := testnet.Must(c.Pay(t.Context(), network.MemberKeys[0], apitest.NewTransfers("forged", 1), nil))
	apitest.AssertEqual(t, "status with an expiry from the local clock", outcomes[0].Status, types.StatusExpired)
	apitest.AssertEqual(t, "the proof is refused", errors.Is(retryErr, client.ErrInvalidResponse), true)
}
