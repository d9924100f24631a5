package p2p

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/wire"
)

// sidecar is a TCP proxy whose kernel acknowledges all data. It discards that of the flows of earlier generations.
type sidecar struct{ generation atomic.Int64 }

func (s *sidecar) copyFlow(destination, source net.Conn, generation int64) {
	buffer := make([]byte, 4096)
	for {
		byteCount, err := source.Read(buffer)
		if s.generation.Load() == generation {
			if _, writeErr := destination.Write(buffer[:byteCount]); err != nil || writeErr != nil {
				destination.Close()
			}
		}
		if err != nil {
			source.Close()
			return
		}
	}
}

// dialThrough has the type of Config.dial.
func (s *sidecar) dialThrough(ctx context.Context, address string) (net.Conn, error) {
	listener, err := Listen("127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	upstream, err := dialTCP(ctx, address)
	if err != nil {
		return nil, err
	}
	dialed, err := dialTCP(ctx, listener.Addr().String())
	if err != nil {
		return nil, err
	}
	downstream, err := listener.Accept()
	if err != nil {
		return nil, err
	}
	go s.copyFlow(upstream, downstream, s.generation.Load())
	go s.copyFlow(downstream, upstream, s.generation.Load())
	return dialed, nil
}

func TestFlowsDroppedBehindAProxyAreReplacedAfterOneUnansweredProbe(t *testing.T) {
	t.Parallel()
	var proxy sidecar
	dialer, probed := startPair(t, func(config *Config, _ *limits) { config.dial = proxy.dialThrough })
	idle := startNode(t, 2)
	idle.allowNodes(0)
	dialer.listNodes(probed, idle)
	dialer.waitForPeers(2)
	idle.waitForPeers(1)

	proxy.generation.Add(1)
	dialer.SetDialPlan(wire.DialPlan{Silent: []wire.Peer{probed.peer}})
	probed.waitForConnects(2)
	dialer.SetDialPlan(wire.DialPlan{})
	idle.waitForConnects(2)
	dialer.waitForConnects(4)
	dialer.assertDelivery(probed)
	dialer.assertDelivery(idle)
}

func TestSilentPeerKeepsAWorkingConnection(t *testing.T) {
	t.Parallel()
	var proxy sidecar
	dialer, acceptor := startPair(t, func(config *Config, _ *limits) { config.dial = proxy.dialThrough })
	dialer.SetDialPlan(wire.DialPlan{Silent: []wire.Peer{acceptor.peer}})
	dialer.waitUntil("two redials", func() bool { return dialer.Stats().DialCount > 2 })
	time.Sleep(stallConfirmationDelay)
	if handshakeCount := dialer.Stats().HandshakeCount; handshakeCount != 1 {
		t.Fatalf("made %d handshakes, expected 1", handshakeCount)
	}
	dialer.assertDelivery(acceptor)
}
