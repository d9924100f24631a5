package node_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/node/nodetest"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestStakeCountsAsConnectedDuringRecovery(t *testing.T) {
	network := nodetest.CreateNetwork(t, "100", "100", "50", "40", "30")
	network.StartNode(t.Context(), t, 0, node.Options{})
	network.StartNode(t.Context(), t, 1, node.Options{})
	nodetest.WaitUntil(t, func(ctx context.Context) error {
		status, err := network.Clients[0].GetStatus(ctx)
		if err != nil {
			return err
		}
		if status.ConnectedStakeRatio != 200.0/320 || len(status.MissingValidators) != 3 || status.MissingValidators[0].Member != "member2" {
			return fmt.Errorf("status is %+v, expected 62.5%% of the stake connected and member2 to member4 missing", status)
		}
		return nil
	})
}

func TestStandbyOfTheOnlyValidatorRefusesReadsWithoutItsPrimary(t *testing.T) {
	t.Parallel()
	network, secondHost := nodetest.CreateNetwork(t, "1"), nodetest.CreateNetwork(t, "1")
	secondHome := *network.Homes[0]
	secondHome.Directory, secondHome.Config = filepath.Join(t.TempDir(), "home"), secondHost.Homes[0].Config
	testnet.Must(0, os.Mkdir(secondHome.Directory, 0o700))
	*secondHost.Homes[0] = secondHome
	secondHost.Clients[0] = testnet.Must(client.New(client.Config{URLs: []string{"http://" + secondHome.Config.APIListen}}))
	waitForStatus := func(host *nodetest.Network, expected string, isExpected func(*client.Status) bool) {
		nodetest.WaitUntil(t, func(ctx context.Context) error {
			status, err := host.Clients[0].GetStatus(ctx)
			if err == nil && !isExpected(status) {
				return fmt.Errorf("status is %+v, expected %s", status, expected)
			}
			return err
		})
	}
	primaryContext, stopPrimary := context.WithCancel(t.Context())
	defer stopPrimary()
	network.StartNode(primaryContext, t, 0, node.Options{})
	waitForStatus(network, "a block", func(status *client.Status) bool { return status.Finalized.Height > 0 })
	secondHost.StartNode(t.Context(), t, 0, node.Options{})
	// The standby records its role at a block that was finalized after its start.
	minHeight := testnet.Must(network.Clients[0].GetStatus(t.Context())).Finalized.Height + 12
	waitForStatus(secondHost, "a current standby", func(status *client.Status) bool {
		return status.State == client.StateStandby && !status.IsBehind && status.Finalized.Height >= minHeight
	})
	stopPrimary()
	waitForStatus(secondHost, "behind", func(status *client.Status) bool { return status.IsBehind })
}
