package client_test

import (
	"fmt"
	"testing"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestFalseBulkBalanceIsRefused(t *testing.T) {
	const memberCount = apitypes.MaxProofSelectors + 2
	t.Parallel()
	network := apitest.NewNetwork(t, testnet.Config{MemberCount: memberCount})
	node := network.AddNode(apitest.Options{})
	accounts := []types.Account{types.NewDepositAccount(0), {Member: "absent"}, testnet.NewAccount(1, 1<<30), testnet.NewAccount(1, 1)}
	for memberIndex := range memberCount {
		accounts = append(accounts, testnet.NewAccount(memberIndex, 0))
	}
	genesisBalances := testnet.Must(node.Client.GetBalances(t.Context(), client.BalancesRequest{Accounts: accounts}))
	advanceBeyondProofs(network)
	network.FinalizeBlock(network.SignTransfer(0, 1, "a", 5, 20))
	readEdited := func(accounts []types.Account, edit func(*client.Balances)) error {
		c := network.NewClient(client.Config{URLs: []string{node.URL}, Transport: routingTransport{"/v1/balances": editJSON(edit)}})
		_, err := c.GetBalances(t.Context(), client.BalancesRequest{Accounts: accounts})
		return err
	}
	for _, selected := range [][]types.Account{accounts[:6], accounts} {
		for height, expected := range map[*uint64]bool{nil: true, new(uint64(10)): true, new(uint64(1)): false} {
			balances := testnet.Must(node.Client.GetBalances(t.Context(), client.BalancesRequest{Accounts: selected, Height: height}))
			apitest.AssertEqual(t, "IsProven", balances.IsProven, expected)
		}
		for _, index := range []int{0, 1, 3, len(selected) - 1} {
			checkInvalidResponse(t, fmt.Sprint("balance ", index), readEdited(selected, func(b *client.Balances) { b.Balances[index] = "9.99" }))
		}
		checkInvalidResponse(t, "denied account", readEdited(selected, func(b *client.Balances) { b.Balances[3] = "" }))
	}
	checkInvalidResponse(t, "old block", readEdited(accounts, func(b *client.Balances) { *b = *genesisBalances }))
}
