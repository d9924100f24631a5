package p2p

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"time"
)

func TestSecondAddressOfANameIsDialedIfTheFirstIsSilent(t *testing.T) {
	acceptor := startNode(t, 1)
	acceptor.allowNodes(0)
	// The kernel completes connections to a listener that never accepts them.
	silent, err := Listen("127.0.0.1:0")
	requireNoError(t, err)
	defer silent.Close()
	routes := map[string]string{"127.0.0.2:7601": silent.Addr().String(), "127.0.0.3:7601": acceptor.entry.Addresses[0]}
	dialer := startNode(t, 0, func(config *Config, limits *limits) {
		limits.helloTimeout = time.Second
		config.lookUpHost = func(context.Context, string, string) ([]netip.Addr, error) {
			return []netip.Addr{netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.0.3")}, nil
		}
		config.dial = func(ctx context.Context, address string) (net.Conn, error) { return dialTCP(ctx, routes[address]) }
	})
	dialer.SetDirectory([]Entry{{1, acceptor.entry.Key, []string{"peer.test:7601"}}})
	dialer.waitForPeers(1)
}

func TestUnresolvedNameIsLoggedWithItsCause(t *testing.T) {
	dialer := startNode(t, 0, func(config *Config, _ *limits) {
		config.lookUpHost = func(_ context.Context, _, host string) ([]netip.Addr, error) {
			return nil, &net.DNSError{Err: "no such host", Name: host, IsNotFound: true}
		}
	})
	dialer.SetDirectory([]Entry{{1, deriveKey(1).PublicKey(), []string{"peer.test:7601"}}})
	dialer.waitForLog("lookup peer.test: no such host")
}
