package client_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// openNetworkEvents describes the events of startOpenNetwork.
var openNetworkEvents = []string{
	"notice reserved accepted", "notice reserved rejected", "notice reserved timed-out", "notice reserved reserved",
	"notice queued canceled", "notice queued queued", "transfer  plain",
	"notice settled recall", "transfer settled accepted", "notice rejected rejected", "notice canceled canceled", "notice timed_out timed-out",
}

func describeEvents(events []client.Event) (descriptions []string) {
	for _, event := range events {
		descriptions = append(descriptions, fmt.Sprint(event.Kind, " ", event.Status, " ", event.ID))
		if event.ItemKind == types.ItemRecall {
			descriptions[len(descriptions)-1] = fmt.Sprint(event.Kind, " ", event.Status, " ", event.ItemKind)
		}
	}
	return descriptions
}

// watchEvents returns the first eventCount events, or fewer with an error. With 0, it waits for an error.
func watchEvents(t *testing.T, c *client.Client, query client.EventQuery, eventCount int) (events []client.Event, err error) {
	err = c.WatchEvents(apitest.NewContext(t, apitest.Timeout), query, func(event *client.Event) error {
		if events = append(events, *event); len(events) == eventCount {
			return io.EOF
		}
		return nil
	})
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return events, err
}

func TestBothSidesGetEveryEventOnceFromAnyCursor(t *testing.T) {
	network := startOpenNetwork(t)
	c := network.node.Client
	for _, query := range []client.EventQuery{{Member: payer}, {Member: payee, ProvesAbsentDetails: true}, {Account: testnet.NewAccount(1, 0)}, {}} {
		events := testnet.Must(watchEvents(t, c, query, len(openNetworkEvents)))
		apitest.AssertEqual(t, "events", describeEvents(events), openNetworkEvents)
		apitest.AssertEqual(t, "fields of the settled hold", []string{events[8].Memo, string(events[8].Details)}, []string{"invoice 1", "ciphertext"})
		apitest.AssertEqual(t, "page", testnet.Must(c.ListEvents(t.Context(), query)).Entries, events)
		backward := testnet.Must(c.ListEventsBackward(t.Context(), query)).Entries
		slices.Reverse(backward)
		apitest.AssertEqual(t, "descending page", describeEvents(backward), openNetworkEvents)
		for index, event := range events[:len(events)-1] {
			for _, query.Cursor = range []string{event.Cursor, event.GetResumeCursor()} {
				rest := testnet.Must(watchEvents(t, c, query, len(events)-index-1))
				apitest.AssertEqual(t, "events after "+query.Cursor, rest, events[index+1:])
			}
		}
	}
	entries := testnet.Must(c.ListEntries(t.Context(), client.EntryQuery{Member: payee})).Entries
	apitest.AssertEqual(t, "entries", describeEvents(entries), []string{"transfer  plain", "transfer settled accepted"})
}

func TestStreamOfIncomingHoldsHasNothingElse(t *testing.T) {
	network := startOpenNetwork(t)
	outgoing := network.NewOpenPayment(types.ItemHold, "outgoing", 1, 99)
	outgoing.From, outgoing.To = outgoing.To, outgoing.From
	network.FinalizeItems(outgoing, network.NewOpenPayment(types.ItemHold, "last", 1, 99))
	watchHolds := func(c *client.Client, cursor string) (ids []string, err error) {
		err = c.WatchIncomingHolds(apitest.NewContext(t, apitest.Timeout), client.EventQuery{Member: payee, Cursor: cursor}, func(event *client.Event) error {
			if ids = append(ids, event.ID); event.ID == "last" {
				return io.EOF
			}
			return nil
		})
		return ids, err
	}
	ids, _ := watchHolds(network.node.Client, "1:0~1")
	apitest.AssertEqual(t, "IDs", ids, []string{"rejected", "timed-out", "reserved", "last"})
	c := network.newClient(routingTransport{"/v1/stream/incoming-holds": requestHook(func(request *http.Request) error {
		request.URL.Path = "/v1/stream/events"
		return nil
	})})
	for _, cursor := range []string{"2:9", "3"} {
		_, err := watchHolds(c, cursor)
		checkInvalidResponse(t, "other notices after "+cursor, err)
	}
}

func TestFalseEventIsRefused(t *testing.T) {
	network := startOpenNetwork(t)
	type events = []client.Event
	accept := types.NewAccept(payee, payer, "accepted", 1)
	for name, edit := range map[string]func(events){
		"hold as an entry":        func(e events) { e[3].Kind = types.EntryTransfer },
		"hold as settled":         func(e events) { e[3].Kind, e[3].Status = types.EntryTransfer, "settled" },
		"hold as a transfer":      func(e events) { e[3].Kind, e[3].Status, e[3].ItemKind, e[3].Deadline = types.EntryTransfer, "", 0, 0 },
		"recall as an entry":      func(e events) { e[7].Kind = types.EntryTransfer },
		"rejection as an entry":   func(e events) { e[9].Kind = types.EntryTransfer },
		"timeout as settled":      func(e events) { e[11].Kind, e[11].Status = types.EntryTransfer, "settled" },
		"settled as a notice":     func(e events) { e[8].Kind = types.EntryNotice },
		"transfer as a notice":    func(e events) { e[6].Kind = types.EntryNotice },
		"transfer with a status":  func(e events) { e[6].Status = "settled" },
		"settled hold as plain":   func(e events) { e[8].ItemKind, e[8].Status, e[8].Deadline, e[8].FirstHeight = 0, "", 0, 0 },
		"hold in a group":         func(e events) { e[8].IsGrouped = true },
		"deadline":                func(e events) { e[3].Deadline++ },
		"reason code":             func(e events) { e[9].ReasonCode[0] = 'B' },
		"memo of a later outcome": func(e events) { e[8].Memo = "invoice 2" },
		"details of a notice":     func(e events) { e[0].Details = "other" },
		"details of an outcome":   func(e events) { e[8].Details = "other" },
		"removed details":         func(e events) { e[8].Details = "" },
		"repeat":                  func(e events) { e[10] = e[9] },
		"accept as a notice": func(e events) {
			e[7] = client.Event{
				AtBlock: e[7].AtBlock, Cursor: "2:0", Kind: types.EntryNotice, ItemKind: accept.Kind, Status: "settled", ID: accept.ID,
				From: accept.From, To: accept.To, Amount: "0.00", Memo: accept.Memo, Key: network.MemberKeys[1].PublicKey(),
			}
		},
	} {
		c := network.newClient(routingTransport{"/v1/events": editJSON(func(l *client.EntryList) { edit(l.Entries) })})
		_, err := c.ListEvents(t.Context(), client.EventQuery{Member: payee, ProvesAbsentDetails: true})
		checkInvalidResponse(t, name, err)
	}
	_, err := network.newClient(routingTransport{"/v1/events": editJSON(func(l *client.EntryList) { l.Entries[1].Details = "other" })}).
		ListEvents(t.Context(), client.EventQuery{Member: payee, Cursor: "1"})
	checkInvalidResponse(t, "details of an outcome without its notice", err)
	notices := testnet.Must(network.node.Client.ListEvents(t.Context(), client.EventQuery{}))
	_, err = network.newClient(routingTransport{"/v1/entries": editJSON(func(l *client.EntryList) { *l = *notices })}).ListEntries(t.Context(), client.EntryQuery{})
	checkInvalidResponse(t, "notices among entries", err)
}

// A penalty shifts the entry indexes, so both blocks are downloaded.
func TestEventsAreProvenInBlocksWithPenalties(t *testing.T) {
	network, node := startNetwork(t)
	hold := network.NewOpenPayment(types.ItemHold, "a", 1, 99)
	hold.Details = "ciphertext"
	network.FinalizeBlockAfter(0, []types.Evidence{network.SignDoubleVote(9, 3)}, network.SignTransfers(0, 0, hold))
	network.FinalizeBlockAfter(0, []types.Evidence{network.SignDoubleVote(9, 2)}, network.SignTransfers(1, 0, types.NewAccept(payee, payer, "a", 1)))
	query := client.EventQuery{Member: payee}
	apitest.AssertEqual(t, "events", describeEvents(testnet.Must(node.Client.ListEvents(t.Context(), query)).Entries), []string{"notice reserved a", "transfer settled a"})
	for name, edit := range map[string]func(*client.Event){
		"nothing": func(*client.Event) {}, "memo": func(e *client.Event) { e.Memo = "other" }, "details": func(e *client.Event) { e.Details = "other" },
	} {
		transport := routingTransport{"/v1/entries": editJSON(func(l *client.EntryList) { edit(&l.Entries[0]) })}
		_, err := network.NewClient(client.Config{URLs: []string{node.URL}, Transport: transport}).ListEntries(t.Context(), query)
		apitest.AssertEqual(t, "refusal after changing "+name, errors.Is(err, client.ErrInvalidResponse), name != "nothing")
	}
}

func TestOmittedEventIsDetected(t *testing.T) {
	network := startOpenNetwork(t)
	first := testnet.Must(watchEvents(t, network.node.Client, client.EventQuery{Member: payee}, 1))[0]
	checkOmissions := func(cursor string) {
		for _, text := range []string{`"id":"reserved"`, `"id":"plain"`, `"item_kind":"recall"`, `"status":"timed_out"`} {
			_, err := watchEvents(t, network.newClient(routingTransport{"/v1/stream/events": omitEvents(text)}), client.EventQuery{Member: payee, Cursor: cursor}, 0)
			checkInvalidResponse(t, "stream from "+cursor+" without "+text, err)
		}
	}
	// A stream that starts this far back has one progress event, at which it is checked.
	for range 4 {
		network.FinalizeBlock()
	}
	checkOmissions("")
	checkOmissions(first.Cursor)
	// No state root proves the count at the cursor any more.
	for range 40 {
		network.FinalizeBlock()
	}
	checkOmissions(first.CountedCursor)
}

func TestLastPageOfEventsIsProvenComplete(t *testing.T) {
	network := startOpenNetwork(t)
	first := testnet.Must(network.node.Client.ListEvents(t.Context(), client.EventQuery{Member: payee, Limit: 1})).Entries[0]
	query := client.EventQuery{Member: payee, Cursor: first.CountedCursor, ProvesCompleteness: true}
	_, err := network.newClient(routingTransport{"/v1/events": editJSON(func(l *client.EntryList) { l.Entries = l.Entries[1:] })}).ListEvents(t.Context(), query)
	checkInvalidResponse(t, "page", err)
	resumeCursor := testnet.Must(network.node.Client.ListEvents(t.Context(), query)).ResumeCursor
	for _, query.Cursor = range []string{client.CursorLatest, first.Cursor, resumeCursor} {
		apitest.AssertEqual(t, "cursor after "+query.Cursor, testnet.Must(network.node.Client.ListEvents(t.Context(), query)).ResumeCursor, resumeCursor)
	}
}

func TestOldCursorWithoutACountReportsItsRange(t *testing.T) {
	network := startOpenNetwork(t)
	for range 40 {
		network.FinalizeBlock()
	}
	var ranges [][2]uint64
	c := network.NewClient(client.Config{URLs: []string{network.node.URL}, OnUnprovenRange: func(first, last uint64) {
		ranges = append(ranges, [2]uint64{first, last})
		network.FinalizeItems(apitest.NewTransfer("new", 1))
	}})
	events := testnet.Must(watchEvents(t, c, client.EventQuery{Member: payee, Cursor: "2"}, 2))
	apitest.AssertEqual(t, "unproven ranges", ranges, [][2]uint64{{3, 43}})
	apitest.AssertEqual(t, "cursors", []string{events[0].CountedCursor, events[1].CountedCursor}, []string{"", "44:0~14"})
}
