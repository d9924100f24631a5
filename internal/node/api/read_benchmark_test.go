package api_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/google/uuid"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// readFixture is a node with blocks of individually signed transfers between skewed accounts.
type readFixture struct {
	node                      *apitest.Node
	random                    *rand.Rand
	memberCount, accountCount int
	// ids are those of member 0, which sends the most.
	ids []string
}

const readBlockCount = 6

func newReadFixture(b *testing.B, memberCount, accountCount, blockTransferCount int) *readFixture {
	const transfersPerBatch = 500
	network := apitest.NewNetwork(b, testnet.Config{
		Stakes: slices.Repeat([]uint64{1_000_000_00}, memberCount), AccountsPerMember: uint32(accountCount),
	})
	f := &readFixture{network.AddNode(apitest.Options{}), rand.New(rand.NewPCG(1, 1)), memberCount, accountCount, nil}
	zipf := rand.NewZipf(f.random, 1.1, 1, uint64(memberCount*accountCount-1))
	drawAccount := func() (memberIndex int, account types.Account) {
		rank := int(zipf.Uint64())
		return rank % memberCount, testnet.NewAccount(rank%memberCount, uint32(rank/memberCount))
	}
	for slot := range uint64(readBlockCount) {
		batches := make([][]byte, (blockTransferCount-1)/transfersPerBatch+1)
		for index := range blockTransferCount {
			memberIndex, from := drawAccount()
			_, to := drawAccount()
			transfer := types.Transfer{ID: uuid.NewString(), From: from, To: to, Amount: 1}
			batch := &batches[index/transfersPerBatch]
			if *batch = append(*batch, network.SignTransfers(memberIndex, slot, transfer)...); memberIndex == 0 {
				f.ids = append(f.ids, transfer.ID)
			}
		}
		network.FinalizeBlock(batches...)
	}
	return f
}

func (f *readFixture) drawID() string { return f.ids[f.random.IntN(len(f.ids))] }

func (f *readFixture) drawAccount() types.Account {
	return testnet.NewAccount(f.random.IntN(f.memberCount), uint32(f.random.IntN(f.accountCount)))
}

func (f *readFixture) drawBlock() string {
	return fmt.Sprint("/v1/blocks/", 1+f.random.IntN(readBlockCount))
}

func drawValues[T any](count int, draw func() T) (values []T) {
	for range count {
		values = append(values, draw())
	}
	return values
}

// readCase draws a path, and the body of a POST.
type readCase struct {
	name string
	draw func() (path string, body any)
}

func (f *readFixture) listCases() (cases []readCase) {
	member := testnet.FormatMemberName(0)
	addGet := func(name string, drawPath func() string) {
		cases = append(cases, readCase{name, func() (string, any) { return drawPath(), nil }})
	}
	for name, path := range map[string]string{
		"status": "/v1/status", "metrics": "/metrics", "validators": "/v1/validators", "members": "/v1/members",
		"registry": "/v1/registry", "blocks": "/v1/blocks", "member_balances": "/v1/members/" + member + "/balances",
		"busiest_entries":   "/v1/entries?account=" + member + "/0",
		"busiest_statement": "/v1/accounts/" + member + "/0/statement",
	} {
		addGet(name, func() string { return path })
	}
	for _, suffix := range []string{"/finality", "/raw", "/entries", "/rejections"} {
		addGet("block_"+suffix[1:], func() string { return f.drawBlock() + suffix })
	}
	addGet("block", f.drawBlock)
	addGet("balance", func() string { return "/v1/accounts/" + f.drawAccount().String() })
	addGet("balance_proof", func() string { return "/v1/balance-proof?account=" + f.drawAccount().String() })
	addGet("entries", func() string { return "/v1/entries?account=" + f.drawAccount().String() })
	addGet("statement", func() string { return "/v1/accounts/" + f.drawAccount().String() + "/statement" })
	addGet("outcome", func() string { return "/v1/members/" + member + "/outcome?id=" + f.drawID() })
	addGet("unknown_outcome", func() string { return "/v1/members/" + member + "/outcome?id=" + uuid.NewString() })
	for _, count := range []int{1, 1000} {
		cases = append(cases, readCase{fmt.Sprint("outcomes_", count), func() (string, any) {
			return "/v1/outcomes", client.LookupRequest{Member: member, IDs: drawValues(count, f.drawID)}
		}}, readCase{fmt.Sprint("balances_", count), func() (string, any) {
			return "/v1/balances", client.BalancesRequest{Accounts: drawValues(count, f.drawAccount)}
		}})
	}
	slices.SortFunc(cases, func(left, right readCase) int { return strings.Compare(left.name, right.name) })
	return cases
}

// BenchmarkReads reports the CPU time and the size of each kind of response, without a socket.
func BenchmarkReads(b *testing.B) {
	for _, size := range [][3]int{{4, 100, 20}, {640, 2000, 100_000}} {
		b.Run(fmt.Sprintf("validators=%d,block=%d", size[0], size[2]), func(b *testing.B) {
			f := newReadFixture(b, size[0], size[1], size[2])
			for _, read := range f.listCases() {
				b.Run(read.name, func(b *testing.B) { f.benchmarkRead(b, read) })
			}
		})
	}
}

func (f *readFixture) benchmarkRead(b *testing.B, read readCase) {
	sizeBytes, startTime := 0, readCPUTime()
	for b.Loop() {
		method, encoded := http.MethodGet, []byte(nil)
		path, body := read.draw()
		if body != nil {
			method, encoded = http.MethodPost, testnet.Must(json.Marshal(body))
		}
		response := serveRequest(f.node, method, path, string(encoded))
		if sizeBytes += response.Body.Len(); response.Code != http.StatusOK {
			b.Fatalf("%s has the status %d: %.300s", path, response.Code, response.Body)
		}
	}
	b.ReportMetric(float64((readCPUTime()-startTime).Microseconds())/float64(b.N), "cpu-µs/op")
	b.ReportMetric(float64(sizeBytes)/float64(b.N), "response-B/op")
}
