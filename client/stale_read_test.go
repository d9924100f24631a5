package client_test

import (
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestNodeThatIsBehindRefusesReadsOfTheLatestState(t *testing.T) {
	network, healthy := startNetwork(t)
	behind := network.AddNode(apitest.Options{EditConfig: func(config *api.Config) {
		config.Now = func() time.Time { return network.Now().Add(50 * network.Genesis.SlotDuration()) }
	}})
	network.FinalizeBlock(network.SignTransfer(0, 1, "a", 1, 0))
	ctx, account := t.Context(), testnet.NewAccount(0, 0)
	_, balanceErr := behind.Client.GetBalance(ctx, account)
	_, balancesErr := behind.Client.GetMemberBalances(ctx, payer, nil)
	_, membersErr := behind.Client.ListMembers(ctx)
	_, entriesErr := behind.Client.ListEntries(ctx, client.EntryQuery{})
	_, statementErr := behind.Client.ReadStatement(ctx, client.StatementQuery{Account: account},
		func(*client.StatementOpening) error { return nil }, func(*client.Entry) error { return nil })
	for _, err := range []error{balanceErr, balancesErr, membersErr, entriesErr, statementErr} {
		apitest.AssertEqual(t, "problem code", client.GetCode(err), "behind")
	}
	apitest.AssertEqual(t, "status", testnet.Must(behind.Client.GetOutcome(ctx, payer, "a")).Status, "settled")
	testnet.Must(network.NewClient(client.Config{URLs: []string{behind.URL, healthy.URL}}).GetBalance(ctx, account))
	config := client.Config{URLs: []string{behind.URL}, MaxAttempts: 1}
	config.AllowsStaleReads = true
	testnet.Must(network.NewClient(config).GetBalance(ctx, account))
}
