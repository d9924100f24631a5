package client_test

import (
	"errors"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestApprovedTransactionIsSignedAgainUntilItsDeadline(t *testing.T) {
	t.Parallel()
	holder := types.NewKeyFromSeed([32]byte{1})
	key := testnet.Must(types.NewThresholdKey(1, holder.PublicKey()))
	for lifetime, expected := range map[time.Duration]types.Status{2 * time.Hour: types.StatusSettled, 30 * time.Minute: types.StatusUnknown} {
		network := apitest.NewNetwork(t, testnet.Config{Edit: func(genesis *types.Genesis) { genesis.Members[0].OwnerKey = key.PublicKey() }})
		node := network.AddNode(apitest.Options{})
		transaction := &types.Transaction{
			Member: "member-0", Transfers: []types.Transfer{apitest.NewTransfer("a", 5)},
			Approvals: &types.Approvals{ThresholdKey: *key, Deadline: time.Now().Add(lifetime)},
		}
		apitest.AssertEqual(t, "error of Approve", transaction.Approve(network.GenesisHash, holder), nil)
		var outcomes []client.Outcome
		done := make(chan error, 1)
		go func() {
			var err error
			outcomes, err = node.Client.ExecuteApproved(apitest.NewContext(t, 20*time.Second), transaction)
			done <- err
		}()
		apitest.WaitUntil(t, "the transfer is pending", func() bool { return node.Ingress.CountPending() == 1 })
		network.DropForwarded()
		network.FinalizeBlockAfter(time.Hour, nil)
		network.StartFinalizing()
		// An expiry is proven for the last 5 minutes only, and approvals can have settled earlier.
		if err := <-done; (err == nil) != (expected == types.StatusSettled) || (err != nil && !errors.Is(err, client.ErrOutcomeUnknown)) {
			t.Errorf("error of ExecuteApproved is %v, expected none or an unknown outcome", err)
		}
		apitest.AssertEqual(t, "status", outcomes[0].Status, expected)
		apitest.AssertEqual(t, "the amount is paid once", network.GetPaidAmount() == 5, expected == types.StatusSettled)
	}
}
