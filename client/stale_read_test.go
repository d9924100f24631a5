package client_test

import (
	"sync/atomic"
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

func TestRecoveringNodeServesStaleReadsOnlyWithoutSyncProgress(t *testing.T) {
	network, _ := startNetwork(t)
	var clockOffset atomic.Int64
	node := network.AddNode(apitest.Options{EditConfig: func(config *api.Config) {
		config.Now = func() time.Time { return network.Now().Add(time.Duration(clockOffset.Load())) }
	}})
	node.SetState(client.StateRecovering)
	staleClient := network.NewClient(client.Config{URLs: []string{node.URL}, MaxAttempts: 1, AllowsStaleReads: true})
	readStatement := func(c *client.Client, end time.Time) (*client.StatementClosing, error) {
		return c.ReadStatement(t.Context(), client.StatementQuery{Account: testnet.NewAccount(0, 0), To: end},
			func(*client.StatementOpening) error { return nil }, func(*client.Entry) error { return nil })
	}
	requireRefusal := func(description string, c *client.Client, idleDuration time.Duration) {
		clockOffset.Store(int64(idleDuration))
		_, err := readStatement(c, time.Time{})
		apitest.AssertEqual(t, "problem code "+description, client.GetCode(err), "recovering")
	}
	requireRefusal("of an empty store", staleClient, time.Hour)
	network.FinalizeBlock(network.SignTransfer(0, 1, "a", 1, 0))
	network.FinalizeBlock()
	requireRefusal("just after a block", staleClient, 0)
	node.PeerHeight.Store(3)
	requireRefusal("below a peer's height", staleClient, time.Hour)
	node.PeerHeight.Store(2)
	requireRefusal("without AllowsStaleReads", node.Client, time.Hour)
	for end, expected := range map[time.Time]bool{{}: false, network.Now(): true} {
		closing, err := readStatement(staleClient, end)
		if err != nil {
			t.Fatal(err)
		}
		apitest.AssertEqual(t, "IsComplete up to "+end.String(), closing.IsComplete, expected)
	}
	_, err := staleClient.GetOutcome(t.Context(), payer, "unused")
	apitest.AssertEqual(t, "problem code of an unknown ID", client.GetCode(err), "recovering")
}
