package client_test

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// BenchmarkTwoPhaseReads reports the time that node and client take per payment, for the blocks of 10,000 two-phase
// payments per second among 32 members. The node has the accepted holds' blocks only in its store.
func BenchmarkTwoPhaseReads(b *testing.B) {
	const memberCount, holdsPerBlock, blockCount = 32, 20_000, 3
	network, random := apitest.NewNetwork(b, testnet.Config{MemberCount: memberCount}), rand.New(rand.NewPCG(1, 0))
	node := network.AddNode(apitest.Options{})
	var items []types.Transfer
	var idsByPayer [memberCount][]string
	var incomingCounts [memberCount]int
	for block := range blockCount + 1 {
		var accepts []types.Transfer
		for index := 0; index < holdsPerBlock && block < blockCount; index++ {
			from := random.IntN(memberCount)
			to := (from + 1 + random.IntN(memberCount-1)) % memberCount
			hold := network.NewOpenPayment(types.ItemHold, testnet.DrawUUID(random), 1, 9)
			hold.From, hold.To = testnet.NewAccount(from, 0), testnet.NewAccount(to, 0)
			items, accepts = append(items, hold), append(accepts, types.NewAccept(hold.To.Member, hold.From.Member, hold.ID, 1))
			idsByPayer[from], incomingCounts[to] = append(idsByPayer[from], hold.ID), incomingCounts[to]+1
		}
		network.FinalizeItems(items...)
		items = accepts
	}
	readAll := func(watch func(func(*client.Event) error) error, eventCount int) {
		if err := watch(func(*client.Event) error {
			if eventCount--; eventCount == 0 {
				return io.EOF
			}
			return nil
		}); !errors.Is(err, io.EOF) {
			b.Fatal(err)
		}
	}
	var firstReceipts [memberCount][]*types.Receipt
	for member, ids := range idsByPayer {
		for _, lookup := range testnet.Must(node.Client.LookupOutcomes(b.Context(), client.LookupRequest{Member: testnet.FormatMemberName(member), IDs: ids})) {
			first := lookup.Receipt
			first.Status, first.Height, first.FirstHeight, first.FirstIndex = types.StatusReserved, first.FirstHeight, 0, 0
			firstReceipts[member] = append(firstReceipts[member], first)
		}
	}
	for _, read := range []struct {
		name string
		run  func(c *client.Client, query client.EventQuery, member int)
	}{
		{"events", func(c *client.Client, query client.EventQuery, member int) {
			readAll(func(handle func(*client.Event) error) error { return c.WatchEvents(b.Context(), query, handle) }, 2*(len(idsByPayer[member])+incomingCounts[member]))
		}},
		{"incoming-holds", func(c *client.Client, query client.EventQuery, member int) {
			readAll(func(handle func(*client.Event) error) error { return c.WatchIncomingHolds(b.Context(), query, handle) }, incomingCounts[member])
		}},
		{"final-receipts", func(c *client.Client, _ client.EventQuery, member int) {
			testnet.Must(0, c.WaitForFinalReceipts(b.Context(), firstReceipts[member], func(int, *types.Receipt) {}))
		}},
		{"lookups", func(c *client.Client, query client.EventQuery, member int) {
			testnet.Must(c.LookupOutcomes(b.Context(), client.LookupRequest{Member: query.Member, IDs: idsByPayer[member]}))
		}},
	} {
		b.Run(read.name, func(b *testing.B) {
			for b.Loop() {
				for member := range memberCount {
					c := network.NewClient(client.Config{URLs: []string{node.URL}})
					read.run(c, client.EventQuery{Member: fmt.Sprint("member-", member)}, member)
					c.Close()
				}
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*holdsPerBlock*blockCount), "µs/payment")
		})
	}
}
