package client_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func startVersion4Network(t *testing.T) (*apitest.Network, *apitest.Node) {
	t.Parallel()
	network := apitest.NewNetwork(t, testnet.Config{Edit: func(genesis *types.Genesis) { genesis.Version = 4 }})
	return network, network.AddNode(apitest.Options{})
}

// signalVersion5 finalizes the last block of version 4.
func signalVersion5(network *apitest.Network) {
	var signals [][]byte
	for index, key := range network.TransportKeys {
		signals = append(signals, network.SignTransaction(key, types.Transaction{
			Member: testnet.FormatMemberName(index), Expiry: network.Now().Add(time.Minute),
			Operation: types.NewVersionSignal(types.NodeID(index), 5, 0),
		}))
	}
	network.FinalizeBlock(signals...)
}

func TestPaymentInFlightAtTheActivationSettlesOnce(t *testing.T) {
	network, node := startVersion4Network(t)
	result := make(chan []client.Outcome, 1)
	go func() {
		outcomes, _ := node.Client.Pay(
			apitest.NewContext(t, apitest.Timeout),
			network.MemberKeys[0],
			apitest.NewTransfers("a", 2),
			nil,
		)
		result <- outcomes
	}()
	apitest.WaitUntil(t, "the transfers are pending", func() bool { return node.Ingress.CountPending() == 2 })
	network.DropForwarded()
	signalVersion5(network)
	apitest.WaitUntil(t, "the transfers have outcomes", func() bool {
		network.FinalizeBlock()
		return len(result) > 0
	})
	apitest.AssertResults(t, []client.Result{{Outcomes: <-result}}, "settled settled")
	apitest.AssertEqual(t, "paid amount", network.GetPaidAmount(), 2)
}

func TestClientFollowsTheFormatOfTheNetwork(t *testing.T) {
	network, node := startVersion4Network(t)
	network.StartFinalizing()
	execute := func(c *client.Client, usesLegacyFormat bool, transfer types.Transfer) error {
		transaction := &types.Transaction{
			Member:           transfer.From.Member,
			Transfers:        []types.Transfer{transfer},
			UsesLegacyFormat: usesLegacyFormat,
		}
		_, err := c.Execute(apitest.NewContext(t, apitest.Timeout), network.MemberKeys[0], transaction)
		return err
	}
	other := network.NewClient(client.Config{URLs: []string{node.URL}})
	apitest.AssertEqual(t, "error in version 4", execute(node.Client, false, apitest.NewTransfer("a", 1)), nil)
	err := execute(other, false, apitest.NewTransfer("b", 2, "uetr"))
	apitest.AssertEqual(t, "secondary IDs are refused in version 4", errors.Is(err, types.ErrLegacySecondaryIDs), true)

	// Both clients have a recent status of version 4.
	signalVersion5(network)
	apitest.AssertEqual(t, "error with secondary IDs", execute(other, false, apitest.NewTransfer("b", 2, "uetr")), nil)
	apitest.AssertEqual(
		t,
		"error of a repeat in the legacy format",
		execute(node.Client, false, apitest.NewTransfer("a", 1)),
		nil,
	)
	apitest.AssertEqual(t, "error after the activation", execute(node.Client, false, apitest.NewTransfer("c", 4)), nil)
	err = execute(node.Client, true, apitest.NewTransfer("d", 8))
	if client.GetCode(err) != client.CodeWrongFormat ||
		!strings.Contains(err.Error(), "sign them again with the same IDs") {
		t.Errorf("error of an explicit legacy format is %v, expected %s and the remedy", err, client.CodeWrongFormat)
	}
	apitest.AssertEqual(t, "paid amount", network.GetPaidAmount(), 7)
}

func TestVersion5ActivationIsProvenFromItsFirstBlockOn(t *testing.T) {
	network, node := startVersion4Network(t)
	getActivation := func() client.Version5Activation {
		return testnet.Must(
			network.NewClient(client.Config{URLs: []string{node.URL}}).GetVersion5Activation(t.Context()),
		)
	}
	signalVersion5(network)
	apitest.AssertEqual(t, "activation in version 4", getActivation(), client.Version5Activation{})
	network.FinalizeBlockAfter(time.Minute, nil)
	expected := client.Version5Activation{IsActive: true, Time: network.Now()}
	for range 3 {
		apitest.AssertEqual(t, "activation", getActivation(), expected)
		network.FinalizeBlock()
	}
	founded := apitest.NewNetwork(t, testnet.Config{}).AddNode(apitest.Options{})
	actual := testnet.Must(founded.Client.GetVersion5Activation(t.Context()))
	apitest.AssertEqual(t, "activation of a new network", actual, client.Version5Activation{IsActive: true})
}

func TestDuplicatePaymentNeedsAProof(t *testing.T) {
	network, node := startNetwork(t)
	network.StartFinalizing()
	for _, test := range []struct {
		transfer types.Transfer
		code     client.Code
	}{
		{apitest.NewTransfer("plain", 1), client.CodeDuplicatePayment},
		{apitest.NewTransfer("plain", 1), client.CodePruned},
		{apitest.NewTransfer("settled", 1, "own"), client.CodeDuplicatePayment},
		{apitest.NewTransfer("rejected", 2*testnet.DefaultBalance, "unused"), client.CodeDuplicatePayment},
	} {
		transport := routingTransport{"/v1/transactions": editJSON(func(response *client.SubmitResponse) {
			response.Proofs = nil
			response.Results[0].Outcomes[0] = client.Outcome{
				ID:    test.transfer.ID,
				Error: client.NewProblem(test.code, "forged"),
			}
		})}
		c := network.NewClient(client.Config{URLs: []string{node.URL}, MaxAttempts: 1, Transport: transport})
		if _, err := c.Pay(
			t.Context(),
			network.MemberKeys[0],
			[]types.Transfer{test.transfer},
			nil,
		); !errors.Is(
			err,
			client.ErrInvalidResponse,
		) {
			t.Errorf(
				"error for ID %q and a false %s is %v, expected ErrInvalidResponse",
				test.transfer.ID,
				test.code,
				err,
			)
		}
	}
}

func TestPayFitsSecondaryIDsIntoTheLimitsOfABlock(t *testing.T) {
	t.Parallel()
	network := apitest.NewNetwork(
		t,
		testnet.Config{Edit: func(genesis *types.Genesis) { genesis.MaxBlockTransfers = 256 }},
	)
	node, transfers := network.AddNode(apitest.Options{}), apitest.NewTransfers("a", 100)
	for index := range transfers {
		transfers[index].SecondaryIDs = types.SecondaryIDs{transfers[index].ID + "-x", transfers[index].ID + "-y"}
	}
	network.StartFinalizing()
	testnet.Must(node.Client.Pay(apitest.NewContext(t, apitest.Timeout), network.MemberKeys[0], transfers, nil))
	apitest.AssertEqual(t, "paid amount", network.GetPaidAmount(), 100)
}
