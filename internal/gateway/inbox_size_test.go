package gateway

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestInboxPageIsBoundedByItsMessages(t *testing.T) {
	const paymentCount, maxMessageBytes = 8, 2 << 20
	n := startNetwork(t)
	payer, payee := n.startGateway(0), n.startGateway(1)
	var expectedIDs, ids []string
	for index := range paymentCount {
		expectedIDs = append(expectedIDs, fmt.Sprint("lines-", index))
		body := fmt.Sprintf(`{"id": %q, "to": "member1", "amount": "1", "details": {"Dbtr/PstlAdr/AdrLine": "%s"}}`, expectedIDs[index], strings.Repeat(`a\u001f`, 15_000))
		payer.postPayment(body).requireStatus(types.StatusSettled)
	}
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
