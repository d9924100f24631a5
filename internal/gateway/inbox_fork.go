package gateway

import (
	"context"
	"slices"

	"marlowe.example/marrow/client"
)

// newForkReader returns a gateway that only converts events, and accepts the answers of a node that has halted on a fork.
// Such a node marks nearly all as disputed, but an event before the fork depends only on the blocks before it.
func (g *Gateway) newForkReader() *Gateway {
	reader := &Gateway{
		config: g.config, runConfig: g.runConfig, member: g.member, cursorSuffix: g.cursorSuffix, metrics: g.metrics,
		eventsByCursor: g.eventsByCursor, lifetime: g.lifetime,
	}
	reader.config.Client = g.getForkClient()
	reader.runConfig.Client = reader.config.Client
	reader.registry.Store(g.registry.Load())
	reader.lookups.getDelay, reader.lookups.process = g.lookups.getDelay, reader.lookUpBatch
	return reader
}

// readUndisputedEvents returns the next events that precede the fork, or dispute if none does. g is a fork reader.
// A halted node need not have a proof of their count.
func (g *Gateway) readUndisputedEvents(ctx context.Context, cursor string, limit int, dispute error) (*client.EntryList, error) {
	list, err := g.config.Client.ListEvents(ctx, client.EventQuery{Member: g.member, Cursor: cursor, Limit: limit, ProvesAbsentDetails: true})
	if err != nil {
		return nil, err
	}
	status, err := g.config.Client.GetStatus(ctx)
	if err != nil {
		return nil, err
	} else if status.MayHaveLowerFork {
		return nil, client.NewProblem(client.CodeNotReady, "the node has halted on a fork, and still searches for its first block")
	}
	events := slices.DeleteFunc(list.Entries, func(event client.Event) bool { return event.Height >= status.DisputedHeight || event.IsDisputed })
	if len(events) == 0 {
		return nil, dispute
	}
	return &client.EntryList{Entries: events, NextCursor: events[len(events)-1].GetResumeCursor()}, nil
}
