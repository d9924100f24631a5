// Package observe records what a network shows through its API: the nodes'
// statuses and votes during a run, and the ledger before and after it.
package observe

import (
	"context"
	"crypto/sha256"
	"math/rand/v2"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

const (
	samplesPerSlot = 2
	reconnectDelay = 250 * time.Millisecond
	// maxRecentVotes covers the single votes of 1,000 validators in 65 blocks. An older aggregate
	// is recorded again if another node streams it, and the checker uses the earlier time.
	maxRecentVotes = 1 << 17
)

// Observer records one shard's view of a network.
type Observer struct {
	Genesis *types.Genesis
	// Clients are by node index.
	Clients []*client.Client
	Shard   record.Shard
	Writer  *record.Writer
}

// WatchNodes records statuses and votes until ctx ends, then each node's last status and its fork report.
func (o *Observer) WatchNodes(ctx context.Context) {
	recentVotes, _ := lru.New[types.Hash, struct{}](maxRecentVotes) // Only a size below 1 is an error.
	var group sync.WaitGroup
	for _, node := range o.Shard.Nodes {
		group.Go(func() { o.followVotes(ctx, node, recentVotes) })
		group.Go(func() {
			// The client's attempt timeout bounds these requests.
			requestCtx, interval := context.WithoutCancel(ctx), o.Genesis.SlotDuration()/samplesPerSlot
			for delay := rand.N(interval); devnet.SleepFor(ctx, delay); delay = interval {
				o.sampleStatus(requestCtx, node)
			}
			o.sampleStatus(requestCtx, node)
			if report, err := o.Clients[node].GetForkReport(requestCtx); err == nil {
				record.ForkReports.Append(o.Writer, record.ForkReport{Node: node, Report: report})
			}
		})
	}
	group.Wait()
}

func (o *Observer) sampleStatus(ctx context.Context, node int) {
	sent := record.Now()
	status, err := o.Clients[node].GetStatus(ctx)
	record.Statuses.Append(o.Writer, record.StatusSample{Exchange: record.NewExchange(node, sent, err), Status: status})
}

// followVotes records the aggregates of node whose SHA-256 hashes are not in recentVotes.
func (o *Observer) followVotes(ctx context.Context, node int, recentVotes *lru.Cache[types.Hash, struct{}]) {
	var cursor string
	for ctx.Err() == nil {
		// The status samples record that a node is unreachable.
		_ = o.Clients[node].WatchVotes(ctx, cursor, func(event *client.VoteEvent) error {
			cursor = event.Cursor
			if isRecorded, _ := recentVotes.ContainsOrAdd(sha256.Sum256(codec.Encode(&event.Aggregate)), struct{}{}); !isRecorded {
				record.Votes.Append(o.Writer, record.Vote{Time: record.Now(), Node: node, Aggregate: event.Aggregate})
			}
			return nil
		})
		devnet.SleepFor(ctx, reconnectDelay)
	}
}
