package node_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/node/nodetest"
	"marlowe.example/marrow/internal/node/p2p"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/testnet"
)

// slowDialer delays its answer in an unlisted session until release is closed. It gets no connection.
type slowDialer struct {
	p2p.Handler
	p2p.UnlistedHandler
	requests, release chan struct{}
}

func (d slowDialer) AnswerUnlisted(ctx context.Context, _ wire.Kind, _ []byte) ([]byte, error) {
	select {
	case d.requests <- struct{}{}:
	default:
	}
	select {
	case <-d.release:
	case <-ctx.Done():
	}
	return nil, errors.New("the dialer has no later block")
}

// Opening the data directory and the session each take longer than recovery's wait of 1.5 s for a dial.
func TestRecoveryWaitsForTheSessionOfAnUnlistedDialer(t *testing.T) {
	t.Parallel()
	const delay = 2500 * time.Millisecond
	network := nodetest.CreateNetwork(t, "1")
	founder, dialer := network.Homes[0], slowDialer{requests: make(chan struct{}, 1), release: make(chan struct{})}
	mesh := testnet.Must(p2p.New(p2p.Config{
		GenesisHash: founder.Genesis.Hash(), Key: nodetest.CreateNetwork(t, "1").Homes[0].TransportKey, Instance: 1,
		Listener: testnet.Must(p2p.Listen("127.0.0.1:0")), Handler: dialer, UnlistedHandler: dialer,
	}))
	defer mesh.Close()
	mesh.SetDirectory([]p2p.Entry{{Key: founder.TransportKey.PublicKey(), Addresses: []string{founder.Config.PeerListen}}})
	network.StartNode(t.Context(), t, 0, node.Options{WrapEnv: func(env loop.Env) loop.Env {
		time.Sleep(delay)
		return env
	}})
	select {
	case <-dialer.requests:
	case <-time.After(time.Minute):
		t.Fatal("no unlisted session took place")
	}
	time.Sleep(delay)
	checkActive := newActiveCheck(network.Clients[0])
	if checkActive(t.Context()) == nil {
		t.Error("the node is active before the dialer's answer")
	}
	close(dialer.release)
	nodetest.WaitUntil(t, checkActive)
}

// newActiveCheck returns a function that fails unless the node of nodeClient is active.
func newActiveCheck(nodeClient *client.Client) func(context.Context) error {
	return func(ctx context.Context) error {
		status, err := nodeClient.GetStatus(ctx)
		if err == nil && status.State != client.StateActive {
			return fmt.Errorf("state is %s, expected %s", status.State, client.StateActive)
		}
		return err
	}
}
