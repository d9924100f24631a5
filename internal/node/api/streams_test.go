package api_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

var errStop = errors.New("test has read enough events")

func TestStatementRangesAreHalfOpenAndReconcile(t *testing.T) {
	network, node := startNode(t, apitest.Options{})
	for _, id := range []string{"a", "b", "c"} {
		finalizeTransfers(network, apitest.NewTransfer(id, 100), apitest.NewTransfer("overdraft-"+id, 2*testnet.DefaultBalance))
	}
	slotEnd := network.Genesis.SlotEnd
	for _, test := range []struct {
		from, to time.Time
		expected string
	}{
		{expected: "0 a=1 b=2 c=3 3 true"},
		{slotEnd(2), slotEnd(3), "1 b=2 2 true"},
		{slotEnd(1).Add(1), slotEnd(3).Add(1), "1 b=2 c=3 3 false"},
		{slotEnd(2), slotEnd(2), "1 1 true"},
		{slotEnd(8), slotEnd(9), "3 3 false"},
		{time.Time{}, slotEnd(0), "0 0 true"},
	} {
		var summary string
		closing := testnet.Must(node.Client.ReadStatement(t.Context(), client.StatementQuery{Account: testnet.NewAccount(1, 0), From: test.from, To: test.to},
			func(opening *client.StatementOpening) error { summary += opening.OpeningBalance; return nil },
			func(entry *client.Entry) error { summary += " " + entry.ID + "=" + entry.Balance; return nil }))
		summary = strings.NewReplacer("100000", "", ".00", "").Replace(fmt.Sprint(summary, " ", closing.ClosingBalance, " ", closing.IsComplete))
		apitest.AssertEqual(t, "statement", summary, test.expected)
	}
}

// blockedWriter is a client that never reads.
type blockedWriter struct {
	http.ResponseWriter
	ctx          context.Context
	blockedCount *atomic.Int32
}

func (w blockedWriter) Write([]byte) (int, error) {
	w.blockedCount.Add(1)
	<-w.ctx.Done()
	return 0, w.ctx.Err()
}

func TestBlockedReadersDelayNobody(t *testing.T) {
	network, node := startNode(t, apitest.Options{})
	finalizeTransfers(network, apitest.NewTransfers("a", 1000)...)
	var blockedCount atomic.Int32
	readerCount := min(runtime.GOMAXPROCS(0), 100)
	for range readerCount {
		go node.Server.ServeHTTP(blockedWriter{httptest.NewRecorder(), t.Context(), &blockedCount}, httptest.NewRequestWithContext(t.Context(), "GET", "http://localhost/v1/stream/entries", nil))
	}
	apitest.WaitUntil(t, "all streams are blocked", func() bool { return int(blockedCount.Load()) == readerCount })

	entryCount := 0
	err := node.Client.WatchEntries(apitest.NewContext(t, apitest.Timeout), client.EntryQuery{}, func(entry *client.Entry) error {
		if entryCount++; entryCount == 1000 {
			finalizeTransfers(network, apitest.NewTransfer("live", 1))
		} else if entry.ID == "live" {
			return errStop
		}
		return nil
	})
	apitest.AssertEqual(t, "error and entry count", []any{err, entryCount}, []any{errStop, 1001})
}

func TestVoteStreamResumesOrRestarts(t *testing.T) {
	network, node := startNode(t, apitest.Options{})
	other := network.AddNode(apitest.Options{})
	for round := range uint64(3) {
		for offset, target := range []*apitest.Node{node, other} {
			link := types.Link{Source: types.Checkpoint{Round: 10*uint64(offset) + round}, Target: types.Checkpoint{Round: 10*uint64(offset) + round + 1}}
			apitest.AssertEqual(t, "error", target.Slasher.AddVotes(network.SignVotes(link, 0), voteindex.Unsolicited), nil)
		}
	}
	readFirst := func(source *apitest.Node, cursor string) (first *client.VoteEvent) {
		err := source.Client.WatchVotes(apitest.NewContext(t, apitest.Timeout), cursor, func(event *client.VoteEvent) error { first = event; return errStop })
		apitest.AssertEqual(t, "error", err, errStop)
		return first
	}
	second := readFirst(node, readFirst(node, "").Cursor)
	apitest.AssertEqual(t, "round after the second vote", readFirst(node, second.Cursor).Link.Target.Round, 3)
	apitest.AssertEqual(t, "round on another node", readFirst(other, second.Cursor).Link.Target.Round, 11)
}

func TestShutdownAnswersWaitingSubmissions(t *testing.T) {
	network, node := startNode(t, apitest.Options{})
	results := make(chan []client.Result, 1)
	go func() {
		answer, _ := node.Client.SubmitAndWait(t.Context(), network.SignTransfer(0, 1, "a", 1, 0))
		results <- answer
	}()
	apitest.WaitUntil(t, "the transfer is pending", func() bool { return node.Ingress.CountPending() == 1 })
	node.Stop()
	apitest.AssertResults(t, <-results, "pending")
}
