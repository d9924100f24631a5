//go:build !race

package api_test

import (
	"fmt"
	"math/rand/v2"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/types"
)

func TestStatementsHoldFewDetailsOfAcceptedHolds(t *testing.T) {
	const holdCount, detailsBytes, readerCount = 256, 15_000, 32
	network, node := startSerialNode(t, apitest.Options{})
	var holds, accepts []types.Transfer
	for index := range holdCount {
		hold := network.NewOpenPayment(types.ItemHold, fmt.Sprintf("%05d", index), 1, 100)
		hold.Details = types.Ciphertext(strings.Repeat(hold.ID, detailsBytes/len(hold.ID)))
		holds = append(holds, hold)
	}
	network.FinalizeItems(holds...)
	open := decodeResponse[client.OpenPaymentList](t, serveRequest(node, "GET", "/v1/open-payments?kind=hold&account=member-0/*", ""))
	rest := decodeResponse[client.OpenPaymentList](t, serveRequest(node, "GET", "/v1/open-payments?kind=hold&account=member-0/*&cursor="+open.NextCursor, ""))
	apitest.AssertEqual(t, "page sizes and last cursor", []any{len(open.Payments), len(rest.Payments), rest.NextCursor}, []any{140, 116, ""})

	rand.New(rand.NewPCG(1, 0)).Shuffle(holdCount, func(left, right int) { holds[left], holds[right] = holds[right], holds[left] })
	for _, hold := range holds {
		accepts = append(accepts, types.NewAccept(hold.To.Member, hold.From.Member, hold.ID, 1))
	}
	network.FinalizeItems(accepts...)
	for _, order := range []string{"ascending", "descending"} {
		page := decodeResponse[client.EntryList](t, serveRequest(node, "GET", "/v1/entries?order="+order, ""))
		apitest.AssertEqual(t, "page size", len(page.Entries), 140)
		for index, entry := range page.Entries {
			if id := holds[index].ID; entry.ID != id || !strings.HasPrefix(string(entry.Details), id) {
				t.Fatalf("entry %d in %s order has the ID %q, expected %q and its details", index, order, entry.ID, id)
			}
		}
		slices.Reverse(holds)
	}

	var blockedCount atomic.Int32
	initialBytes := measureLiveBytes()
	for range readerCount {
		request := httptest.NewRequestWithContext(t.Context(), "GET", "http://localhost/v1/members/member-1/statement", nil)
		go node.Server.ServeHTTP(blockedWriter{httptest.NewRecorder(), t.Context(), &blockedCount}, request)
	}
	apitest.WaitUntil(t, "all statements are blocked", func() bool { return blockedCount.Load() == readerCount })
	if readerBytes := (measureLiveBytes() - initialBytes) / readerCount; readerBytes > 1<<20 {
		t.Errorf("each statement holds %d bytes, expected at most 1 MiB", readerBytes)
	}
}
