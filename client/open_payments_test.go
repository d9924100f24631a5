package client_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

var (
	payee         = testnet.FormatMemberName(1)
	closedAccount = testnet.Must(types.ParseReasonCode("AC04"))
)

// openNetwork has payments from member-0 to member-1 in every state.
type openNetwork struct {
	*apitest.Network
	node *apitest.Node
}

func (n *openNetwork) newClient(routes routingTransport) *client.Client {
	return n.NewClient(client.Config{URLs: []string{n.node.URL}, Transport: routes})
}

// startOpenNetwork opens six payments in block 1. Block 2 ends three and has a recall, and block 3 a timeout.
func startOpenNetwork(t *testing.T) *openNetwork {
	network, node := startNetwork(t)
	accepted := network.NewOpenPayment(types.ItemHold, "accepted", 100, 99, "accepted-alias")
	accepted.Memo, accepted.Details = "invoice 1", "ciphertext"
	network.FinalizeItems(
		accepted,
		network.NewOpenPayment(types.ItemHold, "rejected", 200, 99, "rejected-alias"),
		network.NewOpenPayment(types.ItemHold, "timed-out", 400, 2),
		network.NewOpenPayment(types.ItemHold, "reserved", 800, 99, "reserved-alias"),
		network.NewOpenPayment(types.ItemQueued, "canceled", 2*testnet.DefaultBalance, 99),
		network.NewOpenPayment(types.ItemQueued, "queued", 3*testnet.DefaultBalance, 99),
		apitest.NewTransfer("plain", 1),
	)
	network.FinalizeItems(types.NewAccept(payee, payer, "accepted", 1), types.NewReject(payee, payer, "rejected", closedAccount, 1),
		types.NewCancel(payer, "canceled", 1), types.NewRecall(apitest.NewTransfer("plain", 1), closedAccount, 1))
	network.FinalizeBlock()
	return &openNetwork{network, node}
}

func TestLookupGivesTheLatestReceiptWhichVerifiesOffline(t *testing.T) {
	network := startOpenNetwork(t)
	for id, expected := range map[string]types.Status{
		"accepted": "settled", "accepted-alias": "settled", "rejected": "rejected", "rejected-alias": "rejected", "timed-out": "timed_out",
		"reserved": "reserved", "reserved-alias": "reserved", "canceled": "canceled", "queued": "queued",
	} {
		lookup := testnet.Must(network.node.Client.GetOutcome(t.Context(), payer, id))
		apitest.AssertEqual(t, id+": status", lookup.Status, expected)
		apitest.AssertEqual(t, id+": IsPaid", lookup.Receipt.IsPaid(), expected == "settled")
		apitest.AssertEqual(t, id+": has a reason code", lookup.Receipt.ReasonCode == closedAccount, expected == "rejected")
		for _, receipt := range lookup.ListReceipts() {
			_, err := verify.NewWithScheme(network.Genesis, network.Scheme).VerifyDocument(testnet.Must(json.Marshal(receipt)))
			apitest.AssertEqual(t, id+": error of the offline verification", err, nil)
		}
	}
	accept := testnet.Must(network.node.Client.GetOutcome(t.Context(), payee, types.NewAccept(payee, payer, "accepted", 1).ID))
	apitest.AssertEqual(t, "status and IsPaid of the accept", []any{accept.Status, accept.Receipt.IsPaid()}, []any{types.StatusSettled, false})
}

func TestOpenPaymentNeverPassesAsPaid(t *testing.T) {
	network := startOpenNetwork(t)
	ids := []string{"reserved", "reserved-alias", "rejected-alias", "accepted", "rejected"}
	type lookups = []client.Lookup
	setSettled := func(lookup *client.Lookup) {
		lookup.Status, lookup.Receipt.Status, lookup.Receipt.Reason = "settled", "settled", ""
	}
	for name, edit := range map[string]func(lookups){
		"status of the lookup":    func(l lookups) { l[0].Status = "settled" },
		"status of the receipt":   func(l lookups) { setSettled(&l[0]) },
		"plain transfer":          func(l lookups) { setSettled(&l[0]); l[0].Receipt.Kind, l[0].Receipt.Deadline = 0, 0 },
		"later outcome":           func(l lookups) { setSettled(&l[0]); l[0].Receipt.FirstHeight = 1 },
		"secondary ID":            func(l lookups) { setSettled(&l[1]) },
		"payee's rejection":       func(l lookups) { setSettled(&l[4]); l[4].Receipt.ReasonCode = types.ReasonCode{} },
		"reason code":             func(l lookups) { l[4].Receipt.ReasonCode[0] = 'B' },
		"receipt of another hold": func(l lookups) { l[0].Status, l[0].Receipt = "settled", l[3].Receipt },
		"alias of another hold":   func(l lookups) { l[2].Status, l[2].Receipt = "settled", l[3].Receipt },
		"primary as an alias": func(l lookups) {
			l[0].Status, l[0].Receipt, l[0].SecondaryReceipt = "settled", l[3].Receipt, l[0].Receipt
		},
		"alias without its proof": func(l lookups) { l[2].SecondaryReceipt = nil },
		"alias with a false proof": func(l lookups) {
			l[2].SecondaryReceipt.ID, l[2].Status, l[2].Receipt = "accepted", "settled", l[3].Receipt
		},
		"status without a receipt": func(l lookups) { l[0].Receipt = nil },
	} {
		c := network.newClient(routingTransport{"/v1/outcomes": editJSON(func(r *client.LookupResponse) { edit(r.Lookups) })})
		_, err := c.LookupOutcomes(t.Context(), client.LookupRequest{Member: payer, IDs: ids})
		checkInvalidResponse(t, name, err)
	}
	sent := network.SignTransfers(0, 3, network.NewOpenPayment(types.ItemHold, "reserved", 800, 5))
	_, err := network.newClient(routingTransport{"/v1/transactions": replaceText(`"status":"reserved"`, `"status":"settled"`)}).SubmitAndWait(t.Context(), sent)
	checkInvalidResponse(t, "submission", err)
	outcomes := testnet.Must(network.node.Client.ExecuteSigned(t.Context(), network.SignTransfers(0, 3, apitest.NewTransfer("reserved", 800))))
	apitest.AssertEqual(t, "error of a plain transfer with the hold's ID", outcomes[0].Error.Code, client.CodeIDConflict)
}

func TestRepeatWithOtherTermsGetsTheFirstOutcome(t *testing.T) {
	network, node := startNetwork(t)
	first, repeat := network.NewOpenPayment(types.ItemHold, "a", 1, 50), network.NewOpenPayment(types.ItemHold, "a", 1, 60)
	network.StartFinalizing()
	// The first request is answered from the block, and the second from history.
	for _, sent := range [][]types.Transfer{{first, repeat}, {repeat}} {
		var transactions [][]byte
		for _, hold := range sent {
			transactions = append(transactions, network.SignTransfers(0, 0, hold))
		}
		results := testnet.Must(node.Client.SubmitAndWait(t.Context(), transactions...))
		outcome := results[len(results)-1].Outcomes[0]
		apitest.AssertEqual(t, "status", outcome.Status, types.StatusReserved)
		apitest.AssertEqual(t, "terms", []types.Terms{*outcome.Terms, outcome.Receipt().Terms}, []types.Terms{first.Terms, first.Terms})
	}
}

func TestResolveRepeatsAndUsesTheNextID(t *testing.T) {
	network, node := startNetwork(t)
	network.StartFinalizing()
	c, ctx := node.Client, apitest.NewContext(t, apitest.Timeout)
	describe := func(resolution *client.Resolution, err error) string {
		if testnet.Must(resolution, err).Payment == nil {
			return resolution.Outcome.Reason
		}
		id := resolution.Outcome.ID
		return fmt.Sprint(id[len(id)-1:], " ", resolution.Outcome.Status, " ", resolution.Outcome.Reason, " ", resolution.Payment.Status)
	}
	apitest.AssertEqual(t, "early accept", describe(c.AcceptHold(ctx, network.MemberKeys[1], payee, payer, "a")), "unknown_payment")
	testnet.Must(c.ExecuteTransfer(ctx, network.MemberKeys[0], network.NewOpenPayment(types.ItemHold, "a", 7, 50)))
	apitest.AssertEqual(t, "cancel", describe(c.CancelPayment(ctx, network.MemberKeys[0], payer, "a")), "1 rejected not_authorized reserved")
	for range 2 {
		apitest.AssertEqual(t, "accept", describe(c.AcceptHold(ctx, network.MemberKeys[1], payee, payer, "a")), "2 settled  settled")
	}
	apitest.AssertEqual(t, "late reject", describe(c.RejectHold(ctx, network.MemberKeys[1], payee, payer, "a", closedAccount)), "1 rejected unknown_payment settled")
	apitest.AssertEqual(t, "paid amount", network.GetPaidAmount(), 7)
}

func TestBalancesHaveTheProvenReservedAmount(t *testing.T) {
	network := startOpenNetwork(t)
	c, account := network.node.Client, testnet.NewAccount(0, 0)
	for height, expected := range []string{"0.00", "15.00", "12.00", "8.00"} {
		apitest.AssertEqual(t, "earlier reserved amount", testnet.Must(c.GetBalanceAt(t.Context(), account, uint64(height))).Reserved, expected)
	}
	network.FinalizeItems(network.NewOpenPayment(types.ItemHold, "last", 1600, 99))
	balance, query := testnet.Must(c.GetBalance(t.Context(), account)), client.BalancesRequest{Accounts: []types.Account{account}}
	apitest.AssertEqual(t, "balance", []any{balance.Balance, balance.Reserved, balance.Available, balance.IsProven}, []any{"999998.99", "24.00", "999974.99", true})
	apitest.AssertEqual(t, "member", testnet.Must(c.GetMemberBalances(t.Context(), payer, nil)).Reserved[0], "24.00")
	apitest.AssertEqual(t, "bulk", testnet.Must(c.GetBalances(t.Context(), query)).Reserved, []string{"24.00"})

	edit := replaceText(`"24.00"`, `"0.00"`)
	c = network.newClient(routingTransport{"/v1/accounts/member-0/0": edit, "/v1/members/member-0/balances": edit, "/v1/balances": edit})
	_, err := c.GetBalance(t.Context(), account)
	checkInvalidResponse(t, "account", err)
	_, err = c.GetMemberBalances(t.Context(), payer, nil)
	checkInvalidResponse(t, "member", err)
	_, err = c.GetBalances(t.Context(), query)
	checkInvalidResponse(t, "bulk", err)
}

func listIDs(events []client.Event) (ids []string) {
	for _, event := range events {
		ids = append(ids, event.ID)
	}
	return ids
}

func TestOpenPaymentsAreListedInPages(t *testing.T) {
	network := startOpenNetwork(t)
	urgent := network.NewOpenPayment(types.ItemQueued, "urgent", 2*testnet.DefaultBalance, 99)
	urgent.Priority, urgent.Details = 9, "ciphertext"
	network.FinalizeItems(network.NewOpenPayment(types.ItemQueued, "last", 1, 99), urgent)
	for _, query := range []client.OpenPaymentQuery{{Member: payer}, {Account: testnet.NewAccount(1, 0), IsIncoming: true}} {
		var ids []string
		for query.Kind, query.Limit = types.ItemQueued, 2; len(ids) == 0 || query.Cursor != ""; {
			page := testnet.Must(network.node.Client.ListOpenPayments(t.Context(), query))
			ids, query.Cursor = append(ids, listIDs(page.Payments)...), page.NextCursor
		}
		apitest.AssertEqual(t, "queue", ids, []string{"urgent", "queued", "last"})
	}
	holds := testnet.Must(network.node.Client.ListOpenPayments(t.Context(), client.OpenPaymentQuery{Member: payer, Kind: types.ItemHold}))
	apitest.AssertEqual(t, "holds", []any{listIDs(holds.Payments), holds.IsProven}, []any{[]string{"reserved"}, true})
	for _, query := range []client.OpenPaymentQuery{{Member: payer}, {Kind: types.ItemHold}, {Member: payer, Kind: types.ItemHold, Cursor: "1.2.3"}} {
		_, err := network.node.Client.ListOpenPayments(t.Context(), query)
		apitest.AssertEqual(t, "error of an invalid query", client.GetCode(err), client.CodeInvalidRequest)
	}
}

func TestFalseOrStaleListOfOpenPaymentsIsRefused(t *testing.T) {
	network := startOpenNetwork(t)
	network.FinalizeItems(network.NewOpenPayment(types.ItemHold, "last", 1, 99))
	events := testnet.Must(network.node.Client.ListEvents(t.Context(), client.EventQuery{Member: payer})).Entries
	type list = client.OpenPaymentList
	for name, test := range map[string]struct {
		isIncoming bool
		edit       func(*list)
	}{
		"omitted hold":   {false, func(l *list) { l.Payments = l.Payments[1:] }},
		"ended hold":     {false, func(l *list) { l.Payments = slices.Insert(l.Payments, 0, events[0]) }},
		"amount":         {true, func(l *list) { l.Payments[0].Amount = "9.00" }},
		"deadline":       {true, func(l *list) { l.Payments[0].Deadline++ }},
		"repeated hold":  {true, func(l *list) { l.Payments[1] = l.Payments[0] }},
		"order":          {true, func(l *list) { slices.Reverse(l.Payments) }},
		"queued payment": {true, func(l *list) { l.Payments = events[5:6] }},
		"settled hold":   {true, func(l *list) { l.Payments = events[8:9] }},
	} {
		query := client.OpenPaymentQuery{Member: payer, Kind: types.ItemHold}
		if query.IsIncoming = test.isIncoming; query.IsIncoming {
			query.Member = payee
		}
		_, err := network.newClient(routingTransport{"/v1/open-payments": editJSON(test.edit)}).ListOpenPayments(t.Context(), query)
		checkInvalidResponse(t, name, err)
	}
	query := client.OpenPaymentQuery{Member: payer, Kind: types.ItemHold}
	stale := *testnet.Must(network.node.Client.ListOpenPayments(t.Context(), query))
	for range 20 {
		network.FinalizeBlock()
	}
	_, err := network.newClient(routingTransport{"/v1/open-payments": editJSON(func(l *list) { *l = stale })}).ListOpenPayments(t.Context(), query)
	checkInvalidResponse(t, "old list", err)
	query = client.OpenPaymentQuery{Member: payer, Kind: types.ItemHold, IsIncoming: true}
	_, err = network.newClient(routingTransport{"/v1/open-payments": dropParameter("incoming")}).ListOpenPayments(t.Context(), query)
	checkInvalidResponse(t, "other direction", err)
}

// finalizeCycle settles, by gridlock resolution, two payments in each direction that exceed the balances.
func finalizeCycle(network *apitest.Network) {
	var payments []types.Transfer
	for index := range 4 {
		payment := network.NewOpenPayment(types.ItemQueued, fmt.Sprint("cycle-", index), 5*testnet.DefaultBalance+uint64(index), 99)
		if index%2 == 1 {
			payment.From, payment.To = payment.To, payment.From
		}
		payments = append(payments, payment)
	}
	network.FinalizeItems(append(payments, apitest.NewTransfer("before", 1))...)
	network.FinalizeItems(apitest.NewTransfer("after", 1))
}

func readStatementIDs(t *testing.T, c *client.Client) (ids []string, _ *client.StatementClosing, err error) {
	closing, err := c.ReadStatement(t.Context(), client.StatementQuery{Account: testnet.NewAccount(0, 0)},
		func(*client.StatementOpening) error { return nil }, func(entry *client.Entry) error {
			if ids = append(ids, entry.ID); len(entry.Balance) > len("11000000.00") {
				t.Errorf("the balance after %s is %s, which is negative modulo 2^64", entry.ID, entry.Balance)
			}
			return nil
		})
	return ids, closing, err
}

// endAfterEvents returns a transport whose responses end after eventCount events.
func endAfterEvents(eventCount int) editingTransport {
	return editEvents(func(events []string) []string { return events[:min(eventCount, len(events))] })
}

func TestStatementReconcilesAcrossAGridlockCycle(t *testing.T) {
	network, node := startNetwork(t)
	finalizeCycle(network)
	const path = "/v1/accounts/member-0/0/statement"
	for name, transport := range map[string]http.RoundTripper{"whole": http.DefaultTransport, "resumed": endAfterEvents(2)} {
		c := network.NewClient(client.Config{URLs: []string{node.URL}, Transport: routingTransport{path: transport}})
		ids, closing, err := readStatementIDs(t, c)
		apitest.AssertEqual(t, name+": error", err, nil)
		apitest.AssertEqual(t, name+": IDs", ids, []string{"before", "cycle-1", "cycle-3", "cycle-0", "cycle-2", "after"})
		apitest.AssertEqual(t, name+": closing", []any{closing.ClosingBalance, closing.IsProven}, []any{"1000000.00", true})
	}
	entries := testnet.Must(node.Client.ListEntries(t.Context(), client.EntryQuery{Member: payer})).Entries
	apitest.AssertEqual(t, "entry count", len(entries), 6)
}

func TestStatementRefusesARepeatInAGroup(t *testing.T) {
	network, node := startNetwork(t)
	finalizeCycle(network)
	// The events are the opening, a transfer, two credits, and then the first debit.
	for name, edit := range map[string]func([]string) []string{
		"debit": func(events []string) []string { return slices.Insert(events, 4, events[4]) },
		"ungrouped debit": func(events []string) []string {
			return slices.Insert(events, 2, strings.Replace(events[4], `,"grouped":true`, "", 1))
		},
	} {
		transport := routingTransport{"/v1/accounts/member-0/0/statement": editEvents(edit)}
		_, _, err := readStatementIDs(t, network.NewClient(client.Config{URLs: []string{node.URL}, Transport: transport}))
		apitest.AssertEqual(t, name+": invalid response", errors.Is(err, client.ErrInvalidResponse), true)
	}
}

// editEvents returns a transport that changes the list of events of a stream that ends.
func editEvents(edit func([]string) []string) editingTransport {
	return func(body io.Reader) io.Reader {
		return strings.NewReader(strings.Join(edit(strings.SplitAfter(string(testnet.Must(io.ReadAll(body))), "\n\n")), ""))
	}
}
