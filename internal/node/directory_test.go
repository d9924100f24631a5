package node_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/node/nodetest"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// filteringEnv sends no message for which isDropped holds.
type filteringEnv struct {
	loop.Env
	isDropped func(wire.Kind) bool
}

func (e filteringEnv) Send(peer wire.Peer, kind wire.Kind, payload []byte) {
	if !e.isDropped(kind) {
		e.Env.Send(peer, kind, payload)
	}
}

// Node 2 enters the last view by its timeout certificate, and syncs the registration only afterwards.
func TestNodeDialsASyncedRegistrationWithoutAViewChange(t *testing.T) {
	t.Parallel()
	network := nodetest.CreateNetwork(t, "1", "1", "1")
	var isDropped [wire.KindCount]atomic.Bool
	options := node.Options{WrapEnv: func(env loop.Env) loop.Env {
		return filteringEnv{env, func(kind wire.Kind) bool { return isDropped[kind].Load() }}
	}}
	var stopFunctions []func()
	for index := range network.Homes {
		ctx, cancel := context.WithCancel(t.Context())
		waitForExit := network.StartNode(ctx, t, index, options)
		stopFunctions = append(stopFunctions, func() { cancel(); testnet.Must(0, waitForExit()) })
	}
	getView := func() types.View { return testnet.Must(network.Clients[0].GetStatus(t.Context())).View }
	waitForView := func(nodeIndex int, view types.View) {
		nodetest.WaitUntil(t, func(ctx context.Context) error {
			status, err := network.Clients[nodeIndex].GetStatus(ctx)
			if err == nil && status.View < view {
				return fmt.Errorf("node %d is in view %d, expected at least %d", nodeIndex, status.View, view)
			}
			return err
		})
	}
	for index := range network.Clients {
		network.WaitForState(t, index, client.StateActive)
	}
	settleTransfer(t, network, 2, "first")
	stopFunctions[2]()
	registration := &types.Operation{
		ID: "observer", Kind: types.OperationRegisterObserver, TransportKey: nodetest.CreateNetwork(t, "1").Homes[0].TransportKey.PublicKey(),
	}
	testnet.Must(network.NewRetryingClient(t, 0).Execute(t.Context(), testnet.Must(network.ReadMemberKeys())[0], &types.Transaction{Member: network.Members[0].Name, Operation: registration}))
	isDropped[wire.KindShares].Store(true)
	waitForView(0, getView()+3)
	stopFunctions[1]()

	listener := testnet.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	network.Homes[2].Config.DialOverrides = map[types.NodeID][]string{types.FirstObserverID: {listener.Addr().String()}}
	isDropped[wire.KindTimeout].Store(true)
	isDropped[wire.KindSyncResponse].Store(true)
	network.StartNode(t.Context(), t, 2, options)
	waitForView(2, getView())
	isDropped[wire.KindSyncResponse].Store(false)
	testnet.Must(0, listener.SetDeadline(time.Now().Add(30*time.Second)))
	connection, err := listener.Accept()
	if err != nil {
		t.Fatalf("node 2 has not dialed the observer: %v", err)
	}
	connection.Close()
}
