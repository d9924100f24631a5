package p2p

import (
	"bytes"
	"context"
	"errors"
	"runtime"
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/wire"
)

// echoHandler delivers the first response that it gets as an acceptor.
type echoHandler chan string

func (h echoHandler) QueryUnlisted(_ context.Context, call func(wire.Kind, []byte) ([]byte, error)) {
	if response, err := call(wire.KindForkRequest, []byte("request")); err == nil {
		select {
		case h <- string(response):
		default:
		}
	}
}

func (echoHandler) AnswerUnlisted(_ context.Context, kind wire.Kind, request []byte) ([]byte, error) {
	return append([]byte(kind.String()+" "), request...), nil
}

func TestDialOpensAnUnlistedSessionIfDirectoriesDisagree(t *testing.T) {
	for name, keys := range map[string]struct{ isDialerListed, isAcceptorListed bool }{
		"dialer's key": {false, true}, "acceptor's key": {true, false}, "both keys": {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			responses := make(echoHandler, 1)
			setHandler := func(config *Config, _ *limits) { config.UnlistedHandler = responses }
			dialer, acceptor := startNode(t, 0, setHandler), startNode(t, 1, setHandler)
			if keys.isDialerListed {
				acceptor.allowNodes(0)
			} else {
				acceptor.allowNodes(9)
			}
			if !keys.isAcceptorListed {
				acceptor.entry.Key = deriveKey(8).PublicKey()
			}
			dialer.listNodes(acceptor)
			select {
			case response := <-responses:
				if response != "fork_request request" {
					t.Errorf("response is %q, expected the kind and the request", response)
				}
			case <-time.After(testTimeout):
				t.Fatal("no unlisted session took place")
			}
			dialer.waitForLog("cannot connect to peer")
			dialer.waitForConnects(0)
			acceptor.waitForConnects(0)
		})
	}
}

func TestUnlistedSessionsAreBounded(t *testing.T) {
	var hosts unlistedHosts
	for index := range maxUnlistedSessions + 1 {
		host := string(rune('a' + index))
		if isAdded := hosts.addHost(host); isAdded != (index < maxUnlistedSessions) || hosts.addHost(host) {
			t.Fatalf("session %d: addHost returned %v, or admitted the host twice", index, isAdded)
		}
	}
	if _, _, err := readUnlistedMessage(bytes.NewReader([]byte{1, 0xff, 0, 0, 0})); !errors.Is(err, errProtocol) {
		t.Errorf("error for an oversized message is %v, expected %v", err, errProtocol)
	}
}

// A refused dialer would offer its next session only seconds later.
func TestSessionAfterAStartWaitsForAnotherOfItsHost(t *testing.T) {
	const host = "127.0.0.1"
	responses := make(echoHandler, 1)
	setHandler := func(config *Config, _ *limits) { config.UnlistedHandler = responses }
	dialer, acceptor := startNode(t, 0, setHandler), startNode(t, 1, setHandler)
	acceptor.unlistedHosts.addHost(host)
	acceptor.allowNodes(9)
	dialer.listNodes(acceptor)
	var pending *inboundHandshake
	for deadline := time.Now().Add(testTimeout); pending == nil && time.Now().Before(deadline); runtime.Gosched() {
		pending = acceptor.inbound.findClaim(dialer.identity)
	}
	if time.Sleep(minUnlistedSessionTime); acceptor.inbound.findClaim(dialer.identity) != pending {
		t.Fatal("the session does not wait for the other one of its host")
	}
	if len(responses) > 0 {
		t.Fatal("the host has two concurrent sessions")
	}
	acceptor.unlistedHosts.removeHost(host)
	if <-pending.finished; len(responses) == 0 {
		t.Error("the queued session did not take place")
	}
}
