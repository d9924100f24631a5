package api_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// readStreamThrough returns the stream at url through its first line that starts with lastPrefix.
func readStreamThrough(t *testing.T, url, lastPrefix string) string {
	t.Helper()
	request := testnet.Must(http.NewRequestWithContext(apitest.NewContext(t, apitest.Timeout), http.MethodGet, url, nil))
	response, err := http.DefaultClient.Do(request)
	testnet.Must(0, err)
	defer func() { _ = response.Body.Close() }()
	var text strings.Builder
	for reader, line := bufio.NewReader(response.Body), ""; !strings.HasPrefix(line, lastPrefix); text.WriteString(line) {
		if line, err = reader.ReadString('\n'); err != nil {
			t.Fatalf("%s ended with %v before %q: %.300s", url, err, lastPrefix, text.String()+line)
		}
	}
	return text.String()
}

func TestEveryStreamYieldsToConsensus(t *testing.T) {
	const holdCount, tipHeight = 1100, 8
	var yieldCount atomic.Int64
	network, node := startNode(t, apitest.Options{EditConfig: func(config *api.Config) { config.Yield = func() { yieldCount.Add(1) } }})
	// The holds time out in blocks 2 and 8, so the first are bulk reads and the others are shared. Each block fills several chunks.
	for height := 1; height <= tipHeight; height++ {
		if height != 1 && height != tipHeight-1 {
			network.FinalizeBlock()
			continue
		}
		var holds []types.Transfer
		for index := range holdCount {
			holds = append(holds, network.NewOpenPayment(types.ItemHold, fmt.Sprint(height, "-", index), 1, 1))
		}
		network.FinalizeItems(holds...)
	}
	link := types.Link{Target: types.Checkpoint{Round: 1}}
	apitest.AssertEqual(t, "error", node.Slasher.AddVotes(network.SignVotes(link, 0), voteindex.Unsolicited), nil)

	for _, test := range []struct {
		path, lastPrefix, countedText string
		expectedCount                 int
	}{
		{"/v1/stream/final-outcomes?member=member-0&cursor=0", fmt.Sprint("id: ", tipHeight), `"first_leaf"`, 2 * holdCount},
		{"/v1/stream/incoming-holds?account=member-1/*", fmt.Sprint("id: ", tipHeight), "event: notice", 2 * holdCount},
		{"/v1/stream/votes", "event: vote", "event: vote", 1},
		{"/v1/members/member-0/statement", "event: closing", "event: opening", 1},
	} {
		initialCount := yieldCount.Load()
		text := readStreamThrough(t, node.URL+test.path, test.lastPrefix)
		apitest.AssertEqual(t, "events of "+test.path, strings.Count(text, test.countedText), test.expectedCount)
		apitest.AssertEqual(t, test.path+" has yielded", yieldCount.Load() > initialCount, true)
	}
}

func TestOnlyLargeLookupsYieldToConsensus(t *testing.T) {
	var yieldCount atomic.Int64
	network, node := startNode(t, apitest.Options{EditConfig: func(config *api.Config) { config.Yield = func() { yieldCount.Add(1) } }})
	transfers := apitest.NewTransfers("payment", 200)
	finalizeTransfers(network, transfers...)
	for idCount, expectedYields := range map[int]int64{10: 0, len(transfers): 1} {
		query := client.LookupRequest{Member: "member-0"}
		for _, transfer := range transfers[:idCount] {
			query.IDs = append(query.IDs, transfer.ID)
		}
		yieldCount.Store(0)
		assertCode(t, serveRequest(node, "POST", "/v1/outcomes", string(testnet.Must(json.Marshal(query)))), "")
		apitest.AssertEqual(t, fmt.Sprint("yields for ", idCount, " IDs"), yieldCount.Load(), expectedYields)
	}
}
