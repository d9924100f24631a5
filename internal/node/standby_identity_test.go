package node_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/node/nodetest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// Validator 0 has two instances on new homes. Until validator 2 starts, no validator recovers.
func TestStandbyRecordsItsDataIdentityOnlyBesideActiveValidators(t *testing.T) {
	t.Parallel()
	network, secondHost := nodetest.CreateNetwork(t, "30", "40", "30"), nodetest.CreateNetwork(t, "1")
	directory := filepath.Join(t.TempDir(), "home")
	testnet.Must(0, os.Mkdir(directory, 0o700))
	secondHome := *network.Homes[0]
	secondHome.Directory, secondHome.Config = directory, secondHost.Homes[0].Config
	*secondHost.Homes[0] = secondHome
	for _, h := range network.Homes[1:] {
		h.Config.DialOverrides = map[types.NodeID][]string{0: {network.Homes[0].Config.PeerListen, secondHome.Config.PeerListen}}
	}
	hosts := []*nodetest.Network{network, secondHost}
	checkIdentity := func(h *home.Home) error {
		_, err := os.Stat(filepath.Join(h.DataDirectory(), "watermarks-identity"))
		return err
	}
	network.StartNode(t.Context(), t, 1, node.Options{})
	// A starting instance becomes the standby only if its random ID is the higher one, so they restart alternately.
	stopInstances := []func(){func() {}, func() {}}
	startCount := 0
	nodetest.WaitUntil(t, func(ctx context.Context) error {
		index := startCount % len(hosts)
		startCount++
		stopInstances[index]()
		nodeContext, cancel := context.WithCancel(t.Context())
		waitForExit := hosts[index].StartNode(nodeContext, t, 0, node.Options{})
		stopInstances[index] = func() {
			cancel()
			testnet.Must(0, waitForExit())
		}
		time.Sleep(4 * secondHome.Genesis.SlotDuration())
		for _, host := range hosts {
			if status, err := host.Clients[0].GetStatus(ctx); err == nil && status.State == client.StateStandby {
				return nil
			}
		}
		return fmt.Errorf("no instance has state %s", client.StateStandby)
	})
	time.Sleep(2 * secondHome.Genesis.SlotDuration())
	for _, host := range hosts {
		if checkIdentity(host.Homes[0]) == nil {
			t.Fatal("the standby has recorded its data as original, although no validator is active")
		}
	}
	network.StartNode(t.Context(), t, 2, node.Options{})
	for _, host := range hosts {
		nodetest.WaitUntil(t, func(context.Context) error { return checkIdentity(host.Homes[0]) })
	}
}
