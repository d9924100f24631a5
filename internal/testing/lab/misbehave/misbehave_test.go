package misbehave

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/node/nodetest"
	"marlowe.example/marrow/internal/replica"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

const faultyIndex = 2

// startNetwork runs two honest validators, and a faulty one with 30% of the stake.
func startNetwork(t *testing.T, behavior string, onOpen func(*replica.Replica)) *client.Client {
	t.Helper()
	network := nodetest.CreateNetwork(t, "35", "35", "30")
	for index, h := range network.Homes {
		var options node.Options
		if index == faultyIndex {
			Configure(t.Context(), h, &options, func(queried string) bool { return queried == behavior })
			attachReplica := options.OnOpen
			options.OnOpen = func(r *replica.Replica) {
				attachReplica(r)
				onOpen(r)
			}
		}
		network.StartNode(t.Context(), t, index, options)
	}
	return network.Clients[0]
}

func TestOnlyConflictingVotesCostADeposit(t *testing.T) {
	const minHeight = 12
	for behavior, expected := range map[string][]types.NodeID{
		DoubleVote: {faultyIndex}, SurroundVote: {faultyIndex}, TwoBlocks: nil, BadSignatures: nil, Withhold: nil,
	} {
		t.Run(behavior, func(t *testing.T) {
			t.Parallel()
			honest := startNetwork(t, behavior, func(*replica.Replica) {})
			nodetest.WaitUntil(t, func(ctx context.Context) error {
				list, err := honest.ListPenalties(ctx)
				if err != nil {
					return err
				}
				var penalized []types.NodeID
				for _, penalty := range list.Penalties {
					penalized = append(penalized, penalty.Validator)
				}
				if list.Height < minHeight || !slices.Equal(penalized, expected) {
					return fmt.Errorf("validators %v are penalized at height %d, expected %v from height %d on", penalized, list.Height, expected, minHeight)
				}
				return nil
			})
		})
	}
}

// The flood repeats private layouts. If one of them changed, peers would close
// the connection, and the flood scenario would test nothing.
func TestFloodMessagesAreWellFormed(t *testing.T) {
	isChecked := make(chan struct{})
	startNetwork(t, "", func(r *replica.Replica) {
		hasRun := false
		r.Chain.Subscribe(func(finalized *ledger.Finalized) {
			if hasRun || finalized.Block.Header.Height < 3 {
				return
			}
			hasRun = true
			r.Context.After(0, func() {
				defer close(isChecked)
				for _, next := range (&flooder{faultyNode: r.Context.Env.(*faultyNode)}).buildFlood() {
					if err := r.Context.Dispatch(wire.Peer{}, next.kind, next.payload); err != nil {
						t.Error(err)
					}
				}
			})
		})
	})
	<-isChecked
}
