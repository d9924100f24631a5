package node_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/node/nodetest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// checkOpenPayments reads, through one node, member0's statuses and holds, and member1's events.
func (n *archivingNetwork) checkOpenPayments(nodeIndex int, statuses []types.Status, openIDs, eventIDs []string) {
	n.t.Helper()
	c := n.Clients[nodeIndex]
	nodetest.WaitUntil(n.t, func(ctx context.Context) error {
		lookups, lookupErr := c.LookupOutcomes(ctx, client.LookupRequest{Member: "member0", IDs: []string{"a", "b", "c"}})
		list, listErr := c.ListOpenPayments(ctx, client.OpenPaymentQuery{Member: "member0", Kind: types.ItemHold})
		if err := errors.Join(lookupErr, listErr); err != nil {
			return err
		}
		var actualStatuses []types.Status
		var actualOpenIDs, actualEventIDs []string
		for _, lookup := range lookups {
			actualStatuses = append(actualStatuses, lookup.Status)
		}
		if !slices.Equal(actualStatuses, statuses) {
			return fmt.Errorf("node %d has the statuses %v, expected %v", nodeIndex, actualStatuses, statuses)
		}
		for _, payment := range list.Payments {
			actualOpenIDs = append(actualOpenIDs, payment.ID)
		}
		query := client.EventQuery{Member: "member1", ProvesAbsentDetails: true}
		if err := c.WatchEvents(ctx, query, func(event *client.Event) error {
			if event.ItemKind != 0 && event.Details == types.Ciphertext("details of "+event.ID) {
				actualEventIDs = append(actualEventIDs, event.ID)
			}
			if len(actualEventIDs) == len(eventIDs) {
				return io.EOF
			}
			return nil
		}); !errors.Is(err, io.EOF) {
			return err
		}
		apitest.AssertEqual(n.t, "open IDs and those of the events", [][]string{actualOpenIDs, actualEventIDs}, [][]string{openIDs, eventIDs})
		return nil
	})
}

func TestOpenPaymentsOutlastPruningARestartAndAnErasedDisk(t *testing.T) {
	n := &archivingNetwork{Network: nodetest.CreateNetwork(t, "9", "1"), t: t}
	for _, h := range n.Homes {
		h.Config.Archive = t.TempDir()
	}
	n.startNode(t.Context(), 0)
	ctx, stop := context.WithCancel(t.Context())
	waitForExit, keys := n.startNode(ctx, 1), testnet.Must(n.ReadMemberKeys())
	restartNode := func(removedDirectory string) {
		stop()
		testnet.Must(0, errors.Join(waitForExit(), os.RemoveAll(removedDirectory)))
		ctx, stop = context.WithCancel(t.Context())
		waitForExit = n.startNode(ctx, 1)
	}
	defer func() { stop() }()
	var holds []types.Transfer
	for _, id := range []string{"a", "b", "c"} {
		holds = append(holds, types.Transfer{
			ID: id, From: types.Account{Member: "member0"}, To: types.Account{Member: "member1"}, Amount: 1, Details: types.Ciphertext("details of " + id),
			Kind: types.ItemHold, Terms: types.Terms{Deadline: types.NewDeadline(time.Now().Add(time.Hour))},
		})
	}
	var outcomes []client.Outcome
	nodetest.WaitUntil(t, func(ctx context.Context) (err error) {
		outcomes, err = n.Clients[1].Pay(ctx, keys[0], holds, nil)
		return err
	})
	nodetest.WaitUntil(t, func(context.Context) error {
		if height := n.getPrunedHeight(); height < outcomes[0].Height {
			return fmt.Errorf("pruned height is %d, expected at least %d", height, outcomes[0].Height)
		}
		return nil
	})
	timeout, payee := apitest.NewContext(t, 4*time.Minute), n.NewRetryingClient(t, 0)
	testnet.Must(payee.AcceptHold(timeout, keys[1], "member1", "member0", "a"))
	restartNode("")
	n.checkOpenPayments(1, []types.Status{"settled", "reserved", "reserved"}, []string{"b", "c"}, []string{"a", "b", "c", "a"})

	restartNode(n.Homes[1].DataDirectory())
	testnet.Must(payee.RejectHold(timeout, keys[1], "member1", "member0", "b", types.ReasonCode{'A'}))
	for nodeIndex := range n.Clients {
		n.checkOpenPayments(nodeIndex, []types.Status{"settled", "rejected", "reserved"}, []string{"c"}, []string{"a", "b", "c", "a", "b"})
	}
	final := testnet.Must(n.NewRetryingClient(t, 1).WaitForFinalReceipt(timeout, outcomes[0].Receipt()))
	apitest.AssertEqual(t, "IsPaid", final.IsPaid(), true)
}
