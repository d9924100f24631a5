package client_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestPageOfEventsProvesDetailsInABoundedNumberOfBlocks(t *testing.T) {
	const pageSize, eventCount = 256, 260
	network, node := startNetwork(t)
	for number := range eventCount {
		transfer := apitest.NewTransfer(fmt.Sprint("payment-", number), 1)
		transfer.Details = "ciphertext"
		network.FinalizeItems(transfer)
	}
	for name, listEvents := range map[string]func(client.EventQuery) (*client.EntryList, error){
		"forward": func(query client.EventQuery) (*client.EntryList, error) {
			return node.Client.ListEvents(t.Context(), query)
		},
		"backward": func(query client.EventQuery) (*client.EntryList, error) {
			return node.Client.ListEventsBackward(t.Context(), query)
		},
	} {
		query, ids := client.EventQuery{Member: payee, Limit: 1000, ProvesCompleteness: name == "forward"}, map[string]bool{}
		for index := range 2 {
			page := testnet.Must(listEvents(query))
			for _, event := range page.Entries {
				ids[event.ID] = true
			}
			if query.Cursor = page.NextCursor; (index == 0) != (query.Cursor != "") || len(page.Entries) > pageSize {
				t.Fatalf("%s page %d has %d events and the next cursor %q, expected two pages of at most %d", name, index, len(page.Entries), query.Cursor, pageSize)
			}
		}
		for number := range eventCount {
			apitest.AssertEqual(t, fmt.Sprint(name, " payment ", number), ids[fmt.Sprint("payment-", number)], true)
		}
	}
}

func TestSlowProofsOfEventsDoNotOutdateTheirCount(t *testing.T) {
	network := startOpenNetwork(t)
	outdateCount := sync.OnceFunc(func() {
		for range 40 {
			network.FinalizeBlock()
		}
	})
	var mutex sync.Mutex
	pageCount := 0
	c := network.NewClient(client.Config{URLs: []string{network.node.URL}, Transport: requestHook(func(request *http.Request) error {
		mutex.Lock()
		defer mutex.Unlock()
		if request.URL.Path == "/v1/events" {
			pageCount++
		} else if strings.HasSuffix(request.URL.Path, "/item-proof") {
			outdateCount()
		}
		return nil
	})})
	page := testnet.Must(c.ListEvents(apitest.NewContext(t, apitest.Timeout), client.EventQuery{Member: payee, ProvesCompleteness: true}))
	apitest.AssertEqual(t, "events", describeEvents(page.Entries), openNetworkEvents)
	apitest.AssertEqual(t, "requests for the page", pageCount, 1)
}
