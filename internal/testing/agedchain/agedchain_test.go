package agedchain

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/node/nodetest"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/verify"
)

func TestBuiltChainIsMeasurableAndItsNodesContinueIt(t *testing.T) {
	spec := Spec{Network: devnet.Spec{ValidatorCount: 2, Slot: 250 * time.Millisecond}, TransferCount: 2950, TransfersPerBlock: 100, TransfersPerTransaction: 7}
	spec.SyntheticIDCount = 100_000
	spec.Network.BasePort = testnet.Must(devnet.FindBasePort(spec.Network.CountPorts()))
	network := nodetest.LoadNetwork(t, testnet.Must(Build(t.Context(), t.TempDir(), spec)))
	// A lookup among the synthetic IDs reads the two runs of a shard.
	for _, timing := range testnet.Must(Measure(t.Context(), network.Homes[0])).Timings[:2] {
		if timing.ReadCount < 1.99 || timing.ReadCount > 2.01 {
			t.Errorf("%s takes %.3f reads, expected 2", timing.Operation, timing.ReadCount)
		}
	}
	for index := range network.Homes {
		network.StartNode(t.Context(), t, index, node.Options{})
	}
	nodetest.WaitUntil(t, func(ctx context.Context) error {
		status, err := network.Clients[1].GetStatus(ctx)
		if err == nil && (!status.IsHistoryComplete || status.Finalized.Height < uint64(spec.countBlocks()+3)) {
			err = fmt.Errorf("node 1 is at height %d with complete history %v", status.Finalized.Height, status.IsHistoryComplete)
		}
		return err
	})
}

func TestEmptyNodeJoinsAChainWhoseValidatorsWereAllReplaced(t *testing.T) {
	spec := Spec{
		Network:       devnet.Spec{ValidatorCount: 5, Stakes: slices.Repeat([]string{"1"}, 5), Slot: 250 * time.Millisecond},
		TransferCount: 1, TransfersPerBlock: 1, TransfersPerTransaction: 1, EraCount: 40, ReplacesValidators: true, Participation: 1,
	}
	spec.Network.BasePort = testnet.Must(devnet.FindBasePort(spec.Network.CountPorts()))
	network := nodetest.LoadNetwork(t, testnet.Must(Build(t.Context(), t.TempDir(), spec)))
	testnet.Must(0, os.RemoveAll(network.Homes[1].DataDirectory()))
	for index := range network.Homes {
		network.StartNode(t.Context(), t, index, node.Options{})
	}
	nodetest.WaitUntil(t, func(ctx context.Context) error {
		checkpoint, checkpointErr := network.Clients[1].GetCheckpoint(ctx)
		lookup, lookupErr := network.Clients[1].GetOutcome(ctx, "member0", FirstEraTransferID)
		if err := errors.Join(checkpointErr, lookupErr); err != nil {
			return err
		}
		return testnet.Must(verify.NewFromCheckpoint(network.Homes[1].Genesis, checkpoint)).VerifyReceipt(lookup.Receipt)
	})
}
