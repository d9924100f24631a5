// Package apibench measures one node's HTTPS API under the traffic of many
// independent clients: single transfers, a flooding member, subscribers and readers.
package apibench

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"sync"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/types"
)

// drainTimeout bounds the wait for receipts after the last scheduled transfer.
const drainTimeout = 15 * time.Second

// generatorGCPercent makes collections rare, because each delays all clients in this one process.
const generatorGCPercent = 400

// Config describes one run. All traffic goes to node 0.
type Config struct {
	// Directory gets the network. MarrowPath creates and runs it, and may be an earlier release.
	Directory, MarrowPath string
	// APINodeCommand, unless empty, replaces "marrow node" for node 0.
	APINodeCommand []string
	// APINodeCPUs and OtherCPUs are lists for taskset, or empty.
	APINodeCPUs, OtherCPUs string
	Slot                   time.Duration
	// Warmup precedes Duration, and only its failures count.
	Warmup, Duration time.Duration

	// Rate is the number of measured transfers per second, each with its own signature.
	Rate                int
	TransfersPerRequest int
	// ClientCount programs with their own connections send the measured requests in rotation.
	ClientCount           int
	UsesHTTP1, UsesStream bool
	// MaxConnectionCount, unless 0, bounds the HTTP/1.1 connections of those clients together.
	MaxConnectionCount int
	// FloodRate is the number of transfers per second that one other member offers.
	FloodRate, FloodTransfersPerTransaction int
	SubscriberCount, ReaderCount            int
}

// Validate reports a value that is out of range.
func (c *Config) Validate() error {
	if min(c.Rate, c.ClientCount, c.TransfersPerRequest, c.FloodTransfersPerTransaction) < 1 || c.Duration < time.Second {
		return errors.New("the rate, the client count and the transfer counts must be positive, and the duration at least 1s")
	}
	if min(c.FloodRate, c.SubscriberCount, c.ReaderCount, c.MaxConnectionCount) < 0 || c.Warmup < 0 {
		return errors.New("the flood rate, the warm-up and the counts must not be negative")
	}
	if c.FloodTransfersPerTransaction > floodTransfersPerRequest {
		return fmt.Errorf("a flood transaction has %d transfers, the limit is %d", c.FloodTransfersPerTransaction, floodTransfersPerRequest)
	}
	return nil
}

// Result holds the figures of one run.
type Result struct {
	// FailedCount counts the transfers whose only attempt gave no verified receipt.
	SettledCount int    `json:"settled_count"`
	FailedCount  int    `json:"failed_count"`
	FirstError   string `json:"first_error,omitzero"`
	// The waits run from a settled transfer's scheduled send time to its verified receipt.
	P50Milliseconds int64 `json:"p50_ms"`
	P99Milliseconds int64 `json:"p99_ms"`
	// NodeCores and the following fields describe the whole process of node 0.
	NodeCores          float64 `json:"node_cores"`
	NodeCPUPerTransfer float64 `json:"node_cpu_us_per_transfer"`
	NodePeakRSSMiB     uint64  `json:"node_peak_rss_mib"`

	FloodOfferedPerSecond  int64 `json:"flood_offered_per_second,omitzero"`
	FloodAcceptedPerSecond int64 `json:"flood_accepted_per_second,omitzero"`
	// MinFeedRatio is the share of the settled transfers that the slowest subscriber had one slot after the last receipt.
	MinFeedRatio     float64 `json:"min_feed_ratio,omitzero"`
	ReadMiBPerSecond float64 `json:"read_mib_per_second,omitzero"`
	FailedReadCount  int64   `json:"failed_read_count,omitzero"`
}

type benchmark struct {
	Config
	network      *devnet.Network
	genesisHash  types.Hash
	keys         []*types.PrivateKey
	nodes        []*process.Process
	clientConfig client.Config
	start        time.Time
}

// Run starts a network, measures it and stops it. It fails on a wrong answer.
func Run(ctx context.Context, config Config) (*Result, error) {
	defer debug.SetGCPercent(debug.SetGCPercent(generatorGCPercent))
	b := &benchmark{Config: config}
	defer b.stopNetwork()
	if err := b.startNetwork(ctx); err != nil {
		return nil, err
	}
	result, sender := new(Result), b.newSender(ctx)
	b.start = time.Now()
	loadCtx, cancel := context.WithTimeout(ctx, b.Warmup+b.Duration+drainTimeout)
	defer cancel()
	finishFeed := b.startSubscribers(ctx)
	var group sync.WaitGroup
	var usageErr error
	group.Go(func() { sender.sendAll(loadCtx) })
	group.Go(func() { b.sendFlood(loadCtx, result) })
	group.Go(func() { b.runReaders(loadCtx, result) })
	group.Go(func() { usageErr = b.measureUsage(loadCtx, result) })
	group.Wait()
	sender.summarize(result)
	result.MinFeedRatio = finishFeed(result.SettledCount)
	return result, errors.Join(usageErr, sender.checkAnswers(ctx), context.Cause(ctx))
}

// scheduleRequests calls send requestRate times per second, and must not be blocked by it.
func (b *benchmark) scheduleRequests(ctx context.Context, requestRate float64, send func(scheduled time.Time)) {
	for index := range int(requestRate * (b.Warmup + b.Duration).Seconds()) {
		scheduled := b.start.Add(time.Duration(float64(index) / requestRate * float64(time.Second)))
		if delay := time.Until(scheduled); delay > 0 && !devnet.SleepFor(ctx, delay) {
			return
		}
		send(scheduled)
	}
}

func (b *benchmark) measureUsage(ctx context.Context, result *Result) error {
	devnet.SleepFor(ctx, b.Warmup)
	before, beforeErr := process.ReadUsage(b.nodes[0].ID())
	devnet.SleepFor(ctx, b.Duration)
	after, afterErr := process.ReadUsage(b.nodes[0].ID())
	result.NodeCores, result.NodePeakRSSMiB = (after.CPUTime-before.CPUTime).Seconds()/b.Duration.Seconds(), after.PeakRSSBytes>>20
	result.NodeCPUPerTransfer = result.NodeCores * 1e6 / float64(b.Rate)
	return errors.Join(beforeErr, afterErr)
}
