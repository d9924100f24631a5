package client_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
)

// newNodeWithClockLead returns a node whose clock is lead after the time of the network's last block at the call.
func newNodeWithClockLead(network *apitest.Network, lead time.Duration) *apitest.Node {
	clock := network.Now().Add(lead)
	return network.AddNode(apitest.Options{EditConfig: func(config *api.Config) {
		config.Now = func() time.Time { return clock }
	}})
}

func TestReadCurrentRepeatsOnlyAnInconclusiveRead(t *testing.T) {
	t.Parallel()
	network := apitest.NewNetwork(t, testnet.Config{})
	slot := network.Genesis.SlotDuration()
	node := newNodeWithClockLead(network, 2*slot)
	network.FinalizeBlock()
	c := network.NewClient(client.Config{URLs: []string{node.URL}})
	refusal := client.NewProblem(client.CodeInvalidRequest, "refused")
	apitest.AssertEqual(t, "error of a conclusive answer", c.ReadCurrent(t.Context(), func() (bool, error) { return true, nil }), nil)
	apitest.AssertEqual(t, "conclusive error", c.ReadCurrent(t.Context(), func() (bool, error) { return false, refusal }), error(refusal))

	const callCount = 50
	var startedCount atomic.Int64
	var calls sync.WaitGroup
	for index := range callCount {
		calls.Go(func() {
			var lastHeight uint64
			countStart := sync.OnceFunc(func() { startedCount.Add(1) })
			err := c.ReadCurrent(apitest.NewContext(t, time.Minute), func() (bool, error) {
				defer countStart()
				status, err := c.GetStatus(t.Context())
				if err != nil {
					return false, err
				}
				if lastHeight = status.Finalized.Height; index%2 == 0 {
					return false, client.NewProblem(client.CodeNotFound, "absent")
				}
				return false, nil
			})
			if lastHeight != 2 || (index%2 == 0) != (client.GetCode(err) == client.CodeNotFound) || (index%2 == 1 && err != nil) {
				t.Errorf("call %d ends at height %d with %v, expected its answer at height 2", index, lastHeight, err)
			}
		})
	}
	apitest.WaitUntil(t, "all calls have read", func() bool { return startedCount.Load() == callCount })
	network.FinalizeBlock()
	calls.Wait()
}

func TestReadCurrentFailsWithoutACurrentBlock(t *testing.T) {
	t.Parallel()
	network := apitest.NewNetwork(t, testnet.Config{})
	readAbsent := func() (bool, error) { return false, client.NewProblem(client.CodeNotFound, "absent") }
	for name, test := range map[string]struct {
		stall, timeout time.Duration
		isTimeout      bool
	}{
		"short stall": {network.Genesis.SlotDuration(), 100 * time.Millisecond, true},
		"long stall":  {time.Hour, time.Minute, false},
	} {
		c := network.NewClient(client.Config{URLs: []string{newNodeWithClockLead(network, test.stall).URL}})
		err := c.ReadCurrent(apitest.NewContext(t, test.timeout), readAbsent)
		if !errors.Is(err, client.ErrNoCurrentBlock) || client.GetCode(err) != "" || errors.Is(err, context.DeadlineExceeded) != test.isTimeout {
			t.Errorf("%s: error is %v, expected ErrNoCurrentBlock with isTimeout %t", name, err, test.isTimeout)
		}
	}
}

func TestBlockIsDatedByTheClockOfTheNode(t *testing.T) {
	t.Parallel()
	for _, lead := range []time.Duration{-time.Hour, time.Hour} {
		network := apitest.NewNetwork(t, testnet.Config{Slot: 10 * time.Second})
		c := network.NewClient(client.Config{URLs: []string{newNodeWithClockLead(network, lead).URL}})
		nodeTime := network.Now().Add(lead)
		apitest.AssertEqual(t, "new block is current", c.IsBlockCurrent(t.Context(), nodeTime.Add(time.Minute), time.Now()), true)
		apitest.AssertEqual(t, "old block is current", c.IsBlockCurrent(t.Context(), nodeTime.Add(-time.Minute), time.Now()), false)
	}
}

func TestEventsAfterACursorLeaveALaggingNode(t *testing.T) {
	t.Parallel()
	for topology, listURLs := range apitest.Topologies {
		t.Run(topology, func(t *testing.T) {
			t.Parallel()
			n, ctx := apitest.NewLaggingNetwork(t), apitest.NewContext(t, 3*time.Minute)
			n.StartLagOfPayments(nil)
			query := client.EventQuery{Member: "member-0"}
			query.Cursor = testnet.Must(n.Current.Client.ListEvents(ctx, query)).ResumeCursor
			_, err := n.NewClient(client.Config{URLs: listURLs(n)}).ListEvents(ctx, query)
			apitest.AssertEqual(t, "error", err, nil)
		})
	}
}
