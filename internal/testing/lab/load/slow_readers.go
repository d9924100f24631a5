package load

import (
	"context"
	"sync"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/operator/devnet"
)

// slowReadInterval is the time that a slow reader takes for one event.
const slowReadInterval = time.Second

// startSlowReaders opens the shard's part of Profile.SlowReaderCount streams, of
// entries and of votes, from their beginnings. The result closes them.
func (g *Generator) startSlowReaders(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	delayRead := func() error {
		devnet.SleepFor(ctx, slowReadInterval)
		return ctx.Err()
	}
	var readers sync.WaitGroup
	nodes := g.Shard.LoadNodes
	for index := range g.Profile.SlowReaderCount / g.Shard.Count {
		nodeClient, readsVotes := g.Clients[nodes[index%len(nodes)]], index/len(nodes)%4 == 3
		readers.Go(func() {
			// A node may close or refuse a slow stream, and the reader then opens another.
			for delayRead() == nil {
				if readsVotes {
					_ = nodeClient.WatchVotes(ctx, "", func(*client.VoteEvent) error { return delayRead() })
				} else {
					_ = nodeClient.WatchEntries(ctx, client.EntryQuery{}, func(*client.Entry) error { return delayRead() })
				}
			}
		})
	}
	return func() {
		cancel()
		readers.Wait()
	}
}
