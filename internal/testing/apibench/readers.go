package apibench

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"marlowe.example/marrow/internal/operator/devnet"
)

// callPath passes the body of a successful response to consume. A body makes the request a POST.
func (b *benchmark) callPath(ctx context.Context, transport http.RoundTripper, path string, body []byte, consume func(io.Reader) error) error {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, b.clientConfig.URLs[0]+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+b.clientConfig.Token)
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s has the status %s", path, response.Status)
	}
	return consume(response.Body)
}

// startSubscribers follows all entries on one connection per subscriber. They count
// the transfers without decoding them, which would take several cores.
func (b *benchmark) startSubscribers(ctx context.Context) (finish func(expectedCount int) (minRatio float64)) {
	ctx, cancel := context.WithCancel(ctx)
	counts := make([]int, b.SubscriberCount)
	var subscribers sync.WaitGroup
	for index := range counts {
		subscribers.Go(func() {
			// A stream that fails has a low count.
			_ = b.callPath(ctx, b.newTransport(), "/v1/stream/entries", nil, func(body io.Reader) error {
				counts[index] = countTransfers(body)
				return nil
			})
		})
	}
	return func(expectedCount int) float64 {
		if len(counts) == 0 {
			cancel()
			return 0
		}
		devnet.SleepFor(ctx, b.Slot)
		cancel()
		subscribers.Wait()
		minCount := math.MaxInt
		for _, count := range counts {
			minCount = min(minCount, count)
		}
		return float64(minCount) / float64(max(expectedCount, 1))
	}
}

func countTransfers(events io.Reader) (count int) {
	scanner := bufio.NewScanner(events)
	scanner.Buffer(make([]byte, bufio.MaxScanTokenSize), bufio.MaxScanTokenSize)
	for scanner.Scan() {
		line := scanner.Bytes()
		if bytes.Contains(line, []byte(`"kind":"transfer"`)) && !bytes.Contains(line, []byte(`"flood-`)) {
			count++
		}
	}
	return count
}

// runReaders reads raw blocks, blocks' entries and the busiest account's statement, without pause.
func (b *benchmark) runReaders(ctx context.Context, result *Result) {
	ctx, cancel := context.WithTimeout(ctx, b.Warmup+b.Duration)
	defer cancel()
	var sizeBytes, failedCount atomic.Int64
	var readers sync.WaitGroup
	for index := range b.ReaderCount {
		readers.Go(func() {
			for transport := b.newTransport(); ctx.Err() == nil; {
				block := fmt.Sprint("/v1/blocks/", 1+rand.IntN(max(1, int(time.Since(b.start)/b.Slot)-1)))
				paths := []string{block + "/raw", block + "/entries?limit=10000", "/v1/accounts/" + b.network.Members[0].Name + "/1/statement"}
				err := b.callPath(ctx, transport, paths[index%len(paths)], nil, func(body io.Reader) error {
					count, err := io.Copy(io.Discard, body)
					sizeBytes.Add(count)
					return err
				})
				if err != nil && ctx.Err() == nil {
					failedCount.Add(1)
				}
			}
		})
	}
	readers.Wait()
	result.ReadMiBPerSecond, result.FailedReadCount = float64(sizeBytes.Load()>>20)/(b.Warmup+b.Duration).Seconds(), failedCount.Load()
}
