package app

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/operator/audit"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/types"
)

// prunedBlockAttempts bounds the wait for a node that does not run.
const prunedBlockAttempts = 8

var ErrBlockNotFetched = errors.New("the home has pruned it, and no running node has supplied it")

// ConnectAuditor lets auditor get the blocks and headers that a home has pruned from a running node, if
// a flag or a variable selects one. It connects at the first fetch, and fetches headers under ctx.
func (a *App) ConnectAuditor(ctx context.Context, auditor *audit.Auditor) {
	if !a.hasConfiguredNode() {
		return
	}
	connect := sync.OnceValues(func() (*client.Client, error) {
		config, err := a.loadClientConfig()
		if err != nil {
			return nil, err
		}
		config.Genesis, config.AllowsStaleReads = auditor.Genesis, true
		config.MaxAttempts = prunedBlockAttempts * len(config.URLs)
		config.IdleTimeout = cmp.Or(a.Timeout, time.Minute)
		// The home's own header decides whether the block is the right one.
		config.OnDisputed = func(*client.Problem) error { return nil }
		return client.New(config)
	})
	auditor.FetchHeader = func(height, historyHeight uint64) (*blockstore.ProvenHeader, error) {
		var block *client.Block
		c, err := connect()
		if err == nil {
			block, err = c.GetBlockWithPath(ctx, height, historyHeight)
		}
		if err == nil && block.Finality == nil {
			err = errors.New("it has no finality proof")
		}
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrBlockNotFetched, err)
		}
		return &blockstore.ProvenHeader{
			Votes: block.Votes, Finality: *block.Finality, HistoryHeight: historyHeight, HistoryPath: block.HistoryPath,
		}, nil
	}
	auditor.FetchBlock = func(ctx context.Context, header *types.Header) (block *types.Block, _ error) {
		c, err := connect()
		if err == nil {
			block, err = c.GetRawBlock(ctx, header.Height)
		}
		if err == nil && block.Header != *header {
			err = fmt.Errorf("it has the hash %v, expected %v", block.Header.Hash(), header.Hash())
		} else if err == nil {
			err = block.CheckBody()
		}
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrBlockNotFetched, err)
		}
		return block, nil
	}
}
