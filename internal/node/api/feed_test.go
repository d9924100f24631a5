package api_test

import (
	"errors"
	"io"
	"slices"
	"sync"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestSubscribersFromAnyCursorGetEachEntryOnce(t *testing.T) {
	network, node := startNode(t, apitest.Options{})
	// Each block has several chunks, and only the last blocks are shared.
	for _, prefix := range []string{"a", "b", "c", "d", "e", "f"} {
		finalizeTransfers(network, apitest.NewTransfers(prefix, 700)...)
	}
	entries := testnet.Must(node.Client.ListEntries(t.Context(), client.EntryQuery{Limit: 10_000})).Entries
	var subscribers sync.WaitGroup
	for _, index := range []int{0, 0, 699, 700, 3000, 3000, 3499, 4198} {
		subscribers.Go(func() {
			var cursors []string
			err := node.Client.WatchEntries(apitest.NewContext(t, apitest.Timeout), client.EntryQuery{Cursor: entries[index].Cursor}, func(entry *client.Entry) error {
				if cursors = append(cursors, entry.Cursor); entry.ID == "f-699" {
					return io.EOF
				}
				return nil
			})
			if !errors.Is(err, io.EOF) || !slices.Equal(cursors, listCursors(entries[index+1:])) {
				t.Errorf("the subscriber after entry %d got %d entries and the error %v", index, len(cursors), err)
			}
		})
	}
	subscribers.Wait()
}

func listCursors(entries []client.Entry) (cursors []string) {
	for _, entry := range entries {
		cursors = append(cursors, entry.Cursor)
	}
	return cursors
}

func TestDescendingPagesReverseTheAscendingOrder(t *testing.T) {
	network, node := startNode(t, apitest.Options{})
	for prefix, count := range map[string]int{"a": 1, "b": 7, "c": 20, "d": 3} {
		finalizeTransfers(network, apitest.NewTransfers(prefix, count)...)
	}
	for _, filter := range []string{"", "&account=member-1", "&account=member-0/*"} {
		var cursors []string
		for cursor := client.CursorLatest; cursor != ""; {
			page := decodeResponse[client.EntryList](t, serveRequest(node, "GET", "/v1/entries?order=descending&limit=7&cursor="+cursor+filter, ""))
			cursors, cursor = append(cursors, listCursors(page.Entries)...), page.NextCursor
		}
		slices.Reverse(cursors)
		apitest.AssertEqual(t, "cursors", cursors, listCursors(testnet.Must(node.Client.ListEntries(t.Context(), client.EntryQuery{})).Entries))
	}
}
