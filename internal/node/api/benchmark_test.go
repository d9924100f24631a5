package api_test

import (
	"fmt"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const transfersPerBlock = 10_000

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	testnet.Must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkSubmitAndWait reports the CPU time per transfer of the whole process:
// the verifying client, the server, signatures, execution and history. A CPU
// profile separates them; the server is (*conn).serve and Ingress.Run.
func BenchmarkSubmitAndWait(b *testing.B) {
	http2 := &http.Transport{Protocols: new(http.Protocols)}
	http2.Protocols.SetUnencryptedHTTP2(true)
	for _, shape := range [][2]int{{10, 1}, {50, 1}, {1, 1000}} {
		name := fmt.Sprintf("transactions=%d/transfers=%d", shape[0], shape[1])
		b.Run(name+"/http1", func(b *testing.B) { benchmarkSubmissions(b, nil, shape[0], shape[1]) })
		b.Run(name+"/http2", func(b *testing.B) { benchmarkSubmissions(b, http2, shape[0], shape[1]) })
	}
}

func benchmarkSubmissions(b *testing.B, transport http.RoundTripper, transactionCount, transferCount int) {
	network, node := startNode(b, apitest.Options{})
	c := network.NewClient(client.Config{URLs: []string{node.URL}, Transport: transport})
	testnet.Must(c.GetStatus(b.Context()))
	var cpuTime time.Duration
	for round := 0; b.Loop(); round++ {
		b.StopTimer()
		requests := make([][][]byte, transfersPerBlock/transactionCount/transferCount)
		for index := range len(requests) * transactionCount {
			transaction := network.SignWithLifetime(time.Minute, apitest.NewTransfers(fmt.Sprint("invoice-", round, "-", index), transferCount)...)
			requests[index/transactionCount] = append(requests[index/transactionCount], transaction)
		}
		b.StartTimer()
		cpuTime -= readCPUTime()
		var group sync.WaitGroup
		for _, transactions := range requests {
			group.Go(func() {
				if results, err := c.SubmitAndWait(b.Context(), transactions...); err != nil || results[0].Outcomes[0].Status != types.StatusSettled {
					b.Errorf("results = %+v, error = %v", results[0], err)
				}
			})
		}
		apitest.WaitUntil(b, "all transfers are pending", func() bool { return node.Ingress.CountPending() == transfersPerBlock })
		network.FinalizeBlock()
		group.Wait()
		cpuTime += readCPUTime()
	}
	b.ReportMetric(float64(cpuTime.Microseconds())/float64(b.N*transfersPerBlock), "cpu-µs/transfer")
	b.ReportMetric(float64(b.N*transfersPerBlock)/b.Elapsed().Seconds(), "transfers/s")
}
