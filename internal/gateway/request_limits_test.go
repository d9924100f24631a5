package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/types"
)

func TestInboxPageQuotesABoundedNumberOfPayments(t *testing.T) {
	const eventCount = maxEarlierReadsPerPage + 10
	n := startNetwork(t)
	var items []types.Transfer
	for _, unknown := range newTransfers("unknown", 1, 2, eventCount) {
		items = append(items, types.NewRecallRefusal(unknown, types.ReasonCode{'A'}, 1))
	}
	n.sendItems(2, items...)
	hub := n.startGateway(1)
	page := decodeResponse[InboxPage](hub.getPath("/v1/inbox?format=iso20022"))
	if len(page.Events) != maxEarlierReadsPerPage || !page.HasMore {
		t.Fatalf("the page has %d events and more is %v, expected %d and true", len(page.Events), page.HasMore, maxEarlierReadsPerPage)
	}
	hub.readEvents(page.NextCursor, "&format=iso20022", eventCount-maxEarlierReadsPerPage)
}

func TestInboxReadsTheFirstEventsOfEndedHoldsConcurrently(t *testing.T) {
	n := startNetwork(t)
	payer, payee := n.startGateway(0), n.startGateway(1)
	for number := range 2 {
		payer.postPayment(fmt.Sprintf(`{"id": "h%d", "to": "member1", "amount": "1", "hold": "1h"}`, number)).requireStatus(types.StatusReserved)
		payee.postAction(fmt.Sprintf("member0/h%d/accept", number), "").requireStatus(types.StatusSettled)
	}
	var readCount atomic.Int64
	hasSecondRead := make(chan struct{})
	hub := n.startGateway(1, n.useProxy(func(response *http.Response) {
		if url := response.Request.URL; url.Path != "/v1/events" || url.Query().Get("limit") != "1" {
			return
		} else if readCount.Add(1) == 2 {
			close(hasSecondRead)
		}
		select {
		case <-hasSecondRead:
		case <-response.Request.Context().Done():
			if readCount.Load() < 2 {
				t.Error("the read of the first hold's event has ended before that of the second has started")
			}
		}
	}))
	events := decodeResponse[InboxPage](hub.getPath("/v1/inbox?format=iso20022")).Events
	if len(events) != 4 {
		t.Fatalf("the events are %s, expected two holds and their statuses", summarizeEvents(events))
	}
	for _, index := range []int{0, 2} {
		if quoted, expected := findText(events[index+1].Message, "OrgnlMsgId"), findText(events[index].Message, "MsgId"); quoted != expected {
			t.Errorf("OrgnlMsgId is %q, expected %q", quoted, expected)
		}
	}
}

func TestSlowSearchEndsAsIncomplete(t *testing.T) {
	n := startNetwork(t)
	n.sendItems(1, newTransfers("payment", 1, 2, 3)...)
	g := n.launchGateway(1, func(config *Config) { config.Timeout = time.Nanosecond }).gateway
	visitCount, query := 0, client.EventQuery{Member: "member1", Limit: 1}
	err := g.scanPayments(t.Context(), query, time.Time{}, []string{"member1"}, func(*client.Event, iso20022.Details) { visitCount++ })
	if _, isIncomplete := errors.AsType[incompleteSearchError](err); !isIncomplete || visitCount != 1 || !strings.Contains(err.Error(), "pass that time as to") {
		t.Errorf("the search has read %d payments and returned %v, expected one and the time of its end", visitCount, err)
	}
}
