package gateway

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestInboxPageIsBoundedByItsMessages(t *testing.T) {
	const paymentCount, maxMessageBytes = 8, 2 << 20
	n := startNetwork(t)
	payer, payee := n.startGateway(0), n.startGateway(1)
	expectedIDs := payLargeMessages(payer, paymentCount)
	var ids []string
	for cursor := ""; len(ids) < paymentCount; {
		var page InboxPage
		testnet.Must(0, json.Unmarshal([]byte(payee.getPath("/v1/inbox?format=iso20022&wait=60s&cursor="+cursor).requireAnswer(http.StatusOK).body), &page))
		messageBytes := 0
		for _, event := range page.Events {
			ids, messageBytes = append(ids, event.ID), messageBytes+len(event.Message)
		}
		if cursor = page.NextCursor; messageBytes > maxPageMessageBytes+maxMessageBytes {
			t.Fatalf("the page has %d bytes of messages, expected at most %d", messageBytes, maxPageMessageBytes+maxMessageBytes)
		}
	}
	if !slices.Equal(ids, expectedIDs) {
		t.Errorf("the inbox has %v, expected %v", ids, expectedIDs)
	}
}

func TestLaterMessagesDoNotDisplaceEventsThatNeedALookup(t *testing.T) {
	const refusalCount, paymentCount = 3, 6
	n := startNetwork(t)
	var refusals []types.Transfer
	for _, unknown := range newTransfers("unknown", 1, 2, refusalCount) {
		refusals = append(refusals, types.NewRecallRefusal(unknown, types.ReasonCode{'A'}, 1))
	}
	n.sendItems(2, refusals...)
	payLargeMessages(n.startGateway(0), paymentCount)
	payee := n.startGateway(1, n.useProxy(func(response *http.Response) {
		if response.Request.URL.Path == "/v1/outcomes" {
			time.Sleep(time.Second / 2)
		}
	}))
	if page := decodeResponse[InboxPage](payee.getPath("/v1/inbox?format=iso20022")); len(page.Events) <= refusalCount {
		t.Errorf("the page has %d events, expected %d refusals and a payment", len(page.Events), refusalCount)
	}
}

// payLargeMessages sends member1 count payments whose messages have about 1.5 MB each.
func payLargeMessages(payer *testHub, count int) (ids []string) {
	for index := range count {
		ids = append(ids, fmt.Sprint("lines-", index))
		body := fmt.Sprintf(`{"id": %q, "to": "member1", "amount": "1", "details": {"Dbtr/PstlAdr/AdrLine": "%s"}}`, ids[index], strings.Repeat(`a\u001f`, 15_000))
		payer.postPayment(body).requireStatus(types.StatusSettled)
	}
	return ids
}
