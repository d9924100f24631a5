package node_test

import (
	"context"
	"fmt"
	"testing"

	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/node/nodetest"
)

func TestStakeCountsAsConnectedDuringTheFirstRecoveryQuery(t *testing.T) {
	network := nodetest.CreateNetwork(t, "100", "100", "1", "1", "1")
	network.StartNode(t.Context(), t, 0, node.Options{})
	network.StartNode(t.Context(), t, 1, node.Options{})
	nodetest.WaitUntil(t, func(ctx context.Context) error {
		status, err := network.Clients[0].GetStatus(ctx)
		if err != nil {
			return err
		}
		if status.ConnectedStakeRatio != 200.0/203 || len(status.MissingValidators) != 3 || status.MissingValidators[0].Member != "member2" {
			return fmt.Errorf("status is %+v, expected 98.5%% of the stake connected and member2 to member4 missing", status)
		}
		return nil
	})
}
