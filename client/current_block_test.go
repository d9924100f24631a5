package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestBlockThatIsDatedAheadIsCurrentOnlyWhileTheNodeFollowsTheNetwork(t *testing.T) {
	const slot = 200 * time.Millisecond
	for name, waitForBlock := range map[string]func(*client.Client, context.Context) error{
		"WaitForCurrentBlock": (*client.Client).WaitForCurrentBlock,
		"ReadRegistry": func(c *client.Client, ctx context.Context) error {
			return c.ReadRegistry(ctx, func(types.Hash, []byte, []byte) error { return nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := apitest.NewNetwork(t, testnet.Config{Slot: slot})
			node := network.AddNode(apitest.Options{GetIngressTime: time.Now, EditConfig: func(config *api.Config) { config.Now = time.Now }})
			network.FinalizeBlock()
			network.FinalizeBlockAfter(time.Hour, nil)
			retryingClient := network.NewClient(client.Config{URLs: []string{node.URL}})
			ctx, cancel := context.WithTimeout(t.Context(), 5*slot)
			defer cancel()
			if waitForBlock(retryingClient, ctx) == nil {
				t.Fatal("the call succeeded on a node that gets no blocks, expected a timeout")
			}

			result := make(chan error)
			ctx, cancel = context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			go func() { result <- waitForBlock(retryingClient, ctx) }()
			for {
				select {
				case err := <-result:
					apitest.AssertEqual(t, "error on a node that gets a block per slot", err, nil)
					return
				case <-time.After(slot):
					network.FinalizeBlock()
				}
			}
		})
	}
}

func TestBlockIsCurrentOnANetworkWhoseBlocksOutlastAnAttempt(t *testing.T) {
	const slot, blockInterval = 100 * time.Millisecond, 800 * time.Millisecond
	t.Parallel()
	network := apitest.NewNetwork(t, testnet.Config{Slot: slot, UseRealBLS: true})
	node := network.AddNode(apitest.Options{GetIngressTime: time.Now, EditConfig: func(config *api.Config) { config.Now = time.Now }})
	network.FinalizeBlockAfter(time.Hour, nil)
	ctx, cancel := context.WithTimeout(t.Context(), 20*blockInterval)
	defer cancel()
	result := make(chan error, 1)
	retryingClient := testnet.Must(client.New(client.Config{URLs: []string{node.URL}, Genesis: network.Genesis}))
	go func() { result <- retryingClient.WaitForCurrentBlock(ctx) }()
	for len(result) == 0 {
		time.Sleep(blockInterval)
		network.FinalizeBlock()
	}
	apitest.AssertEqual(t, "error", <-result, nil)
}

func TestCurrentBlockDoesNotWaitForAFastNodeClock(t *testing.T) {
	const slot = 100 * time.Millisecond
	t.Parallel()
	network := apitest.NewNetwork(t, testnet.Config{Slot: slot})
	node := network.AddNode(apitest.Options{EditConfig: func(config *api.Config) {
		config.Now = func() time.Time { return network.Now().Add(time.Hour) }
	}})
	network.FinalizeBlockAfter(time.Minute, nil)
	// By its clock every block is old, but a node of an earlier release is not behind while its peers have no later one.
	transport := editJSON(func(response *map[string]json.RawMessage) { delete(*response, "behind") })
	retryingClient := network.NewClient(client.Config{URLs: []string{node.URL}, Transport: transport, AllowsStaleReads: true})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	result := make(chan error, 1)
	go func() {
		result <- errors.Join(retryingClient.WaitForCurrentBlock(ctx), retryingClient.ReadRegistry(ctx, func(types.Hash, []byte, []byte) error { return nil }))
	}()
	for len(result) == 0 {
		time.Sleep(slot)
		network.FinalizeBlock()
	}
	apitest.AssertEqual(t, "error", <-result, nil)
}

func TestReplayedBlockIsNotCurrentWhileBlockTimeIsAhead(t *testing.T) {
	knownissue.ExpectFailure(t, "A dishonest node can hide the latest blocks.", "the client takes block .* for current", func(t *testing.T) {
		const slot, leadBlocks = 100 * time.Millisecond, 1000
		network := apitest.NewNetwork(t, testnet.Config{Slot: slot})
		heightsByRoot := map[types.Hash]uint64{}
		for range leadBlocks {
			header := network.FinalizeBlock().Block.Header
			heightsByRoot[header.ParentStateRoot] = header.Height
		}
		// The copy finalizes the same blocks, each once the local clock reaches its time.
		replay := apitest.NewNetwork(t, testnet.Config{Slot: slot, Edit: func(genesis *types.Genesis) { genesis.Time = network.Genesis.Time }})
		node := replay.AddNode(apitest.Options{EditConfig: func(config *api.Config) { config.Now = time.Now }})
		result := make(chan error, 1)
		go func() {
			result <- network.NewClient(client.Config{URLs: []string{node.URL}}).ReadRegistry(apitest.NewContext(t, apitest.Timeout), func(root types.Hash, _, _ []byte) error {
				if height, isReplayed := heightsByRoot[root]; isReplayed {
					t.Errorf("the client takes block %d for current, expected one after block %d", height, leadBlocks)
				}
				return nil
			})
		}()
		for len(result) == 0 {
			time.Sleep(time.Until(replay.Now().Add(slot)))
			replay.FinalizeBlock()
		}
	})
}
