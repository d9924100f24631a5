package client_test

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// startEntryNetwork finalizes the entries 1:0 and 1:1 (transfers to member-1), 2:0 (a penalty),
// 2:1 (a transfer to member-1), 2:2 (a deposit) and 3:0 (a transfer to member-2).
func startEntryNetwork(t *testing.T) (network *apitest.Network, newClient func(path string, transport http.RoundTripper) *client.Client) {
	network, node := startNetwork(t)
	network.FinalizeBlock(network.SignTransfer(0, 1, "a", 11, 0), network.SignTransfer(0, 1, "b", 22, 0))
	deposit := &types.Operation{ID: "stake", Kind: types.OperationDeposit, Node: 1, Amount: 500}
	network.FinalizeBlockAfter(0, []types.Evidence{network.SignDoubleVote(9, 3)}, network.SignTransfer(0, 1, "c", 44, 0), network.SignOperation(1, 0, deposit))
	network.FinalizeBlock(network.SignTransfer(0, 2, "d", 88, 0))
	return network, func(path string, transport http.RoundTripper) *client.Client {
		return network.NewClient(client.Config{URLs: []string{node.URL}, Transport: routingTransport{path: transport}})
	}
}

// dropParameter returns a transport with which the node ignores a parameter of the query.
func dropParameter(name string) requestHook {
	return func(request *http.Request) error {
		query := request.URL.Query()
		query.Del(name)
		request.URL.RawQuery = query.Encode()
		return nil
	}
}

// replaceText returns a transport that replaces the first of each pair of strings by the second.
func replaceText(pairs ...string) editingTransport {
	return func(body io.Reader) io.Reader {
		return strings.NewReader(strings.NewReplacer(pairs...).Replace(string(testnet.Must(io.ReadAll(body)))))
	}
}

func checkInvalidResponse(t *testing.T, name string, err error) {
	t.Helper()
	if !errors.Is(err, client.ErrInvalidResponse) {
		t.Errorf("%s: error is %v, expected ErrInvalidResponse", name, err)
	}
}

func TestFalseEntryIsRefused(t *testing.T) {
	_, newClient := startEntryNetwork(t)
	var kinds []types.EntryKind
	for _, entry := range testnet.Must(newClient("", nil).ListEntries(t.Context(), client.EntryQuery{})).Entries {
		kinds = append(kinds, entry.Kind)
	}
	apitest.AssertEqual(t, "kinds", kinds, []types.EntryKind{"transfer", "transfer", "penalty", "transfer", "deposit", "transfer"})
	type list = client.EntryList
	for name, edit := range map[string]func(*list){
		"penalty amount":    func(l *list) { l.Entries[2].Amount = "9.00" },
		"invalid payer":     func(l *list) { l.Entries[0].From.Member = "" },
		"unknown payer":     func(l *list) { l.Entries[0].From.Member = "nobody" },
		"penalized node":    func(l *list) { l.Entries[2].Validator = new(types.NodeID(0)) },
		"deposit amount":    func(l *list) { l.Entries[4].Amount = "9.00" },
		"repeated deposit":  func(l *list) { l.Entries = slices.Insert(l.Entries, 4, l.Entries[4]) },
		"cursor that skips": func(l *list) { l.Entries[5].Cursor = "9:0" },
		"index that skips":  func(l *list) { l.Entries[5].Cursor, l.Entries[5].Index = "3:7", 7 },
		"payout": func(l *list) {
			l.Entries[0].Kind, l.Entries[0].From = types.EntryPayout, types.NewDepositAccount(0)
		},
		"reward with an ID": func(l *list) {
			l.Entries[0].Kind, l.Entries[0].From = types.EntryReward, types.Account{Member: types.TreasuryMember}
		},
	} {
		_, err := newClient("/v1/entries", editJSON(edit)).ListEntries(t.Context(), client.EntryQuery{})
		checkInvalidResponse(t, name, err)
	}
}

func TestEntryOutsideTheQueryIsRefused(t *testing.T) {
	_, newClient := startEntryNetwork(t)
	for _, query := range []client.EntryQuery{{Account: testnet.NewAccount(2, 0)}, {Member: "member-2"}, {Cursor: "1:0"}, {Cursor: "1"}} {
		parameter := "account"
		if query.Cursor != "" {
			parameter = "cursor"
		}
		_, err := newClient("/v1/entries", dropParameter(parameter)).ListEntries(t.Context(), query)
		checkInvalidResponse(t, "list without "+parameter, err)
		err = newClient("/v1/stream/entries", dropParameter(parameter)).WatchEntries(t.Context(), query, func(*client.Entry) error { return io.EOF })
		checkInvalidResponse(t, "stream without "+parameter, err)
	}
	_, err := newClient("/v1/blocks/3/entries", requestHook(func(request *http.Request) error {
		request.URL.Path = "/v1/blocks/1/entries"
		return nil
	})).ListBlockEntries(t.Context(), 3, client.EntryQuery{})
	checkInvalidResponse(t, "other block", err)
}

func TestInconsistentStatementIsRefused(t *testing.T) {
	network, newClient := startEntryNetwork(t)
	secondBlockTime := network.Genesis.SlotEnd(2)
	for name, test := range map[string]struct {
		transport http.RoundTripper
		from, to  time.Time
	}{
		"closing balance":  {transport: replaceText(`"closing_balance":"9`, `"closing_balance":"8`)},
		"running balance":  {transport: replaceText("1000000.11", "1000000.12")},
		"shifted balances": {transport: replaceText("1000000.", "2000000.", "999995.", "1999995.")},
		"other account":    {transport: replaceText(`"account":"member-1/0"`, `"account":"member-2/0"`)},
		"opening height":   {transport: replaceText(`"opening_height":0`, `"opening_height":1`)},
		"closing height":   {transport: replaceText(`"closing_height":3`, `"closing_height":1`)},
		"complete early":   {transport: replaceText(`"complete":false`, `"complete":true`), to: secondBlockTime.Add(time.Hour)},
		"entry before":     {transport: dropParameter("from"), from: secondBlockTime},
		"entry after":      {transport: dropParameter("to"), to: secondBlockTime},
	} {
		readStatement := func(transport http.RoundTripper) error {
			query := client.StatementQuery{Account: testnet.NewAccount(1, 0), From: test.from, To: test.to}
			_, err := newClient("/v1/accounts/member-1/0/statement", transport).ReadStatement(t.Context(), query,
				func(*client.StatementOpening) error { return nil }, func(*client.Entry) error { return nil })
			return err
		}
		apitest.AssertEqual(t, name+": error of the unchanged statement", readStatement(http.DefaultTransport), nil)
		checkInvalidResponse(t, name, readStatement(test.transport))
	}
}
