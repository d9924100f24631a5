package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/nodetest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func (n *testNetwork) sendItems(memberIndex int, items ...types.Transfer) {
	for _, outcome := range testnet.Must(n.newClient(n.Nodes[0].API).Pay(n.t.Context(), n.keys[memberIndex], items, nil)) {
		if outcome.Status != types.StatusSettled {
			n.t.Fatalf("the outcome is %+v, expected settled", outcome)
		}
	}
}

func newTransfers(prefix string, payerIndex, payeeIndex, count int) (transfers []types.Transfer) {
	for number := range count {
		transfers = append(transfers, types.Transfer{ID: fmt.Sprint(prefix, number), From: newAccount(payerIndex), To: newAccount(payeeIndex), Amount: 1})
	}
	return transfers
}

func newAccount(memberIndex int) types.Account {
	return types.Account{Member: fmt.Sprint("member", memberIndex)}
}

func TestInboxResumesOnAnyGateway(t *testing.T) {
	n := startNetwork(t)
	hubs := []*testHub{n.startGateway(1), n.startGateway(1)}
	n.sendItems(0, newTransfers("early", 0, 1, 3)...)
	_, latest := hubs[0].readEvents("latest", "", 0)
	n.sendItems(1, newTransfers("own", 1, 2, 3*minEventsPerRead)...)
	n.sendItems(0, newTransfers("late", 0, 1, 4)...)
	var ids []string
	for cursor := ""; ; {
		response := hubs[len(ids)%2].getPath("/v1/inbox?format=xml&cursor=" + cursor)
		if cursor = response.header.Get(cursorHeader); response.status == http.StatusNoContent && len(ids) >= 7 {
			break
		} else if response.status != http.StatusNoContent {
			ids = append(ids, findText(response.requireAnswer(http.StatusOK).body, "EndToEndId"))
		}
	}
	if actual := fmt.Sprint(ids); actual != "[early0 early1 early2 late0 late1 late2 late3]" {
		t.Errorf("the inbox has %s, expected each incoming payment once", actual)
	}
	events, _ := hubs[1].readEvents(latest, "&limit=3", 4)
	if resumed, _ := hubs[0].readEvents(events[1].Cursor, "", 2); resumed[0].ID != "late2" {
		t.Errorf("the event after late1 is %s, expected late2", resumed[0].ID)
	}
}

func TestInboxFailsIfANodeChangesIt(t *testing.T) {
	n := startNetwork(t)
	n.sendItems(0, newTransfers("payment", 0, 1, minEventsPerRead+3)...)
	for name, edit := range map[string]func(*client.EntryList){
		"omission": func(list *client.EntryList) { list.Entries = slices.Delete(list.Entries, 1, 2) },
		"amount":   func(list *client.EntryList) { list.Entries[1].Amount = "9.00" },
	} {
		t.Log(name)
		hub := n.startGateway(1, n.useProxy(func(response *http.Response) {
			if response.Request.URL.Path == "/v1/events" {
				editJSON(response, edit)
			}
		}))
		for _, parameters := range []string{"", "?limit=2", "?format=xml"} {
			hub.getPath("/v1/inbox"+parameters).requireAnswer(http.StatusServiceUnavailable, "invalid response")
		}
	}
}

func TestInboxLeavesANodeThatOmitsEvents(t *testing.T) {
	const eventCount = minEventsPerRead + 3
	n := startNetwork(t)
	n.sendItems(0, newTransfers("payment", 0, 1, eventCount)...)
	omittingURL := n.startProxy(func(response *http.Response) {
		if response.Request.URL.Path == "/v1/events" {
			editJSON(response, func(list *client.EntryList) { list.Entries = list.Entries[min(1, len(list.Entries)):] })
		}
	})
	for _, parameters := range []string{"", "&limit=2"} {
		hub := n.startGateway(1, func(config *Config) { config.Client = n.newClient(omittingURL, n.Nodes[0].API) })
		// A first page can come from the honest node by a failover, so the omission can show on any later request.
		var events []InboxEvent
		for page := (InboxPage{HasMore: true}); page.HasMore || len(page.Events) > 0; events = append(events, page.Events...) {
			nodetest.WaitUntil(t, func(context.Context) error {
				response := hub.getPath("/v1/inbox?cursor=" + page.NextCursor + parameters)
				if response.status != http.StatusOK {
					return errors.New(response.body)
				}
				page = decodeResponse[InboxPage](response)
				return nil
			})
		}
		if len(events) != eventCount {
			t.Errorf("the inbox has %d events, expected %d", len(events), eventCount)
		}
	}
}

// Any member can send the form of a return or a recall, and any bytes as details.
func TestInboxTrustsNoClaimOfASender(t *testing.T) {
	n := startNetwork(t)
	hub, keylessHub := n.startGateway(1), n.startGateway(1, func(config *Config) { config.DecryptionKeys = nil })
	n.startGateway(0).postPayment(`{"id": "real", "to": "member1", "amount": "1", "details": {"Cdtr/Nm": "<\u0001>"}}`).requireStatus(types.StatusSettled)
	paidToOther, invented := newTransfers("own", 1, 0, 1)[0], newTransfers("invented", 2, 1, 1)[0]
	n.sendItems(1, paidToOther)
	paidToOther.To, invented.Details = newAccount(2), "no ciphertext"
	falseReturn, reason := types.NewReturn(paidToOther, 1), testnet.Must(types.ParseReasonCode("FRAD"))
	n.sendItems(2, types.NewRecall(newTransfers("unknown", 2, 1, 1)[0], reason, 1), types.NewRecallRefusal(paidToOther, reason, 1), falseReturn, invented)
	expected := "payment real settled, recall unknown0 settled FRAD, payment " + falseReturn.ID + " settled, payment invented0 settled"
	if events := hub.requireEvents("&format=iso20022", expected); events[3].DetailsError == "" || events[1].Message == "" {
		t.Errorf("the events are %+v, expected a message for the recall and a details_error for the last", events)
	}
	if event := keylessHub.requireEvents("", expected)[0]; event.Details != nil || event.DetailsError == "" {
		t.Errorf("without a key the event is %+v, expected only a details_error", event)
	}
	keylessHub.getPath("/metrics").requireAnswer(http.StatusOK, `marrow_gateway_inbox_events_total{type="payment"} 3`)
}

func TestManyRecallsShareLookups(t *testing.T) {
	const recallCount = 500
	n := startNetwork(t)
	var lookupCount atomic.Int64
	hub := n.startGateway(1, n.useProxy(func(response *http.Response) {
		if response.Request.URL.Path == "/v1/outcomes" {
			lookupCount.Add(1)
		}
	}))
	var items []types.Transfer
	for _, unknown := range newTransfers("unknown", 2, 1, recallCount) {
		unknown.From, unknown.To = unknown.To, unknown.From
		items = append(items, types.NewRecallRefusal(unknown, types.ReasonCode{'A'}, 1), types.NewReturn(unknown, 1))
	}
	n.sendItems(2, items...)
	if hub.readEvents("", "", len(items)); lookupCount.Load() > recallCount {
		t.Errorf("%d events took %d lookups, expected them to share", len(items), lookupCount.Load())
	}
}

// useProxy makes a gateway reach the node through a proxy that calls edit with each response.
func (n *testNetwork) useProxy(edit func(*http.Response)) func(*Config) {
	proxyURL := n.startProxy(edit)
	return func(config *Config) { config.Client = n.newClient(proxyURL) }
}

func (n *testNetwork) startProxy(edit func(*http.Response)) (proxyURL string) {
	proxy := httputil.NewSingleHostReverseProxy(testnet.Must(url.Parse(n.Nodes[0].API)))
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	proxy.ModifyResponse = func(response *http.Response) error {
		edit(response)
		return nil
	}
	server := httptest.NewServer(proxy)
	n.t.Cleanup(server.Close)
	return server.URL
}

func editJSON[T any](response *http.Response, edit func(*T)) {
	if document := new(T); response.StatusCode == http.StatusOK && json.NewDecoder(response.Body).Decode(document) == nil {
		edit(document)
		response.Header.Del("Content-Length")
		response.Body = io.NopCloser(bytes.NewReader(testnet.Must(json.Marshal(document))))
	}
}

func TestReaderBeyondTheLimitIsRefusedAndBlocksNoPayment(t *testing.T) {
	hub := startNetwork(t).startGateway(0)
	responses := make(chan testResponse)
	for range maxInboxReaders + 1 {
		go func() { responses <- hub.getPath("/v1/inbox?wait=60s") }()
	}
	if refusal := (<-responses).requireAnswer(http.StatusTooManyRequests, "inbox readers"); refusal.header.Get("Retry-After") == "" {
		t.Error("the refusal has no Retry-After")
	}
	hub.postPayment(`{"id": "a", "to": "member0/0", "amount": "1"}`).requireStatus(types.StatusSettled)
	for range maxInboxReaders {
		(<-responses).requireAnswer(http.StatusOK, `"id":"a"`)
	}
}

func TestNoEventStopsAnInboxInXML(t *testing.T) {
	n := startNetwork(t)
	hub := n.startGateway(1)
	unpaid := types.Transfer{ID: "unpaid", From: newAccount(2), To: newAccount(1), Amount: 1e19 + 1}
	testnet.Must(n.newClient(n.Nodes[0].API).ExecuteTransfer(t.Context(), n.keys[2], unpaid))
	n.sendItems(2, types.NewRecall(unpaid, types.ReasonCode{'F', 'R', 'A', 'D'}, 1))
	n.sendItems(2, newTransfers("later", 2, 1, 1)...)
	cursor := ""
	for _, expected := range [][]string{{"camt.056", ">unpaid<"}, {"pacs.008", ">later0<"}} {
		cursor = hub.getPath("/v1/inbox?format=xml&wait=60s&cursor="+cursor).requireAnswer(http.StatusOK, expected...).header.Get(cursorHeader)
	}
	// With over five decimals in the genesis, any member can pay an amount that ISO 20022 cannot express.
	var output bytes.Buffer
	event := InboxEvent{Type: EventPayment, Cursor: "4:0~1", MessageError: "amount 0.000001 exceeds the 5 decimals"}
	if err := event.writeXML(&output); err != nil || findText(output.String(), "EvtParam") != event.Cursor || !bytes.Contains(output.Bytes(), []byte("0.000001")) {
		t.Errorf("the error is %v and the message is %s, expected an admi.004 with the cursor and the cause", err, &output)
	}
}

func TestInboxRefusesTheCursorOfAnotherMember(t *testing.T) {
	n := startNetwork(t)
	n.sendItems(0, newTransfers("earlier", 0, 1, 1)...)
	_, cursor := n.startGateway(1).readEvents("", "", 1)
	n.sendItems(2, newTransfers("own", 2, 2, 2*minEventsPerRead)...)
	n.startGateway(2).getPath("/v1/inbox?limit=1&cursor="+cursor).requireAnswer(http.StatusServiceUnavailable, "the proven count")
}

func TestBacklogIsCountedOnce(t *testing.T) {
	const pageSize = 100
	const eventCount = pageSize + defaultInboxPage + 10
	n := startNetwork(t)
	n.sendItems(0, newTransfers("payment", 0, 1, eventCount)...)
	var scannedPageCount atomic.Int64
	hub := n.startGateway(1, n.useProxy(func(response *http.Response) {
		if url := response.Request.URL; url.Path == "/v1/events" && url.Query().Get("limit") == fmt.Sprint(defaultInboxPage) {
			scannedPageCount.Add(1)
		}
	}))
	parameters := fmt.Sprint("&limit=", pageSize)
	first := decodeResponse[InboxPage](hub.getPath("/v1/inbox?cursor=" + parameters))
	if count := scannedPageCount.Swap(0); count < 2 {
		t.Errorf("the first page has scanned %d pages, expected both later ones", count)
	}
	events, _ := hub.readEvents(first.NextCursor, parameters, eventCount-pageSize)
	ids := map[string]bool{}
	for _, event := range slices.Concat(first.Events, events) {
		ids[event.ID] = true
	}
	if len(ids) != eventCount || scannedPageCount.Load() > 0 {
		t.Errorf("%d distinct events took %d further pages of a scan, expected %d and none", len(ids), scannedPageCount.Load(), eventCount)
	}
}

func TestInboxDeliversTheEventsBeforeAFork(t *testing.T) {
	n := startNetwork(t)
	before := newTransfers("before", 0, 1, 1)[0]
	n.sendItems(0, before)
	n.sendItems(0, types.NewRecall(before, types.ReasonCode{'D', 'U', 'P', 'L'}, 1))
	disputedHeight := n.startGateway(0).postPayment(`{"id": "after", "to": "member1", "amount": "1"}`).requireStatus(types.StatusSettled).Height
	hub := n.launchGateway(1, n.useProxy(func(response *http.Response) {
		if response.Request.URL.Path == "/v1/status" {
			editJSON(response, func(status *client.Status) { status.DisputedHeight = disputedHeight })
		} else {
			response.Header.Set(client.DisputedHeader, fmt.Sprint(disputedHeight))
		}
	}))
	page := decodeResponse[InboxPage](hub.getPath("/v1/inbox?format=iso20022"))
	if actual := summarizeEvents(page.Events); actual != "payment before0 settled, recall before0 settled DUPL" {
		t.Errorf("the events are %q, expected the payment and the recall before the fork", actual)
	}
	hub.getPath("/v1/inbox?cursor="+page.NextCursor).requireAnswer(http.StatusConflict, "disputed")
}
