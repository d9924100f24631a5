package p2p

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// listDeadEntries returns entries for the nodes from 2 on, and the set of those nodes.
func listDeadEntries(count int) (entries []Entry, nodes types.Bitmap) {
	for node := types.NodeID(2); len(entries) < count; node++ {
		entries = append(entries, Entry{node, deriveKey(node).PublicKey(), []string{fmt.Sprint("127.0.0.1:", node)}})
		nodes.Add(node)
	}
	return entries, nodes
}

func refuseDials(config *Config, _ *limits) {
	config.dial = func(context.Context, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED }
}

func TestBackgroundDialRateDoesNotDependOnPeerCount(t *testing.T) {
	entries, nodes := listDeadEntries(200)
	for name, test := range map[string]struct {
		plan       wire.DialPlan
		eagerCount int
	}{
		"dead":     {eagerCount: len(entries) * maxEagerAttempts},
		"deferred": {plan: wire.DialPlan{Deferred: nodes}},
	} {
		startedAt, n := time.Now(), startNode(t, 0, refuseDials)
		n.SetDialPlan(test.plan)
		n.SetDirectory(entries)
		countDials := func() int { return int(n.Stats().DialCount) - test.eagerCount }
		n.waitUntil("background dials", func() bool { return countDials() >= 3 })
		if dialCount, limit := countDials(), 1+int(time.Since(startedAt)/backgroundDialInterval); dialCount > limit {
			t.Errorf("%s peers got %d background dials, expected at most %d", name, dialCount, limit)
		}
	}
}

func TestNeededNodeIsDialedBeforeOlderBackgroundDials(t *testing.T) {
	entries, dead := listDeadEntries(1000)
	for _, plan := range []wire.DialPlan{
		{Deferred: dead},
		{Deferred: dead.Union(types.NewBitmap(1)), Urgent: types.NewBitmap(1)},
	} {
		acceptor := startNode(t, 1)
		acceptor.allowNodes(0)
		var attemptCount atomic.Int32
		dialer := startNode(t, 0, func(config *Config, _ *limits) {
			config.dial = func(ctx context.Context, address string) (net.Conn, error) {
				if address == acceptor.entry.Addresses[0] && attemptCount.Add(1) > maxEagerAttempts {
					return dialTCP(ctx, address)
				}
				return nil, syscall.ECONNREFUSED
			}
		})
		dialer.SetDialPlan(plan)
		dialer.SetDirectory(append([]Entry{acceptor.entry}, entries...))
		dialer.waitForPeers(1)
	}
}

func TestInboundConnectionCausesNoDial(t *testing.T) {
	dialer, acceptor := startPair(t)
	other := startNode(t, 2)
	other.allowNodes(1)
	acceptor.listNodes(dialer, other)
	acceptor.waitForPeers(2)
	if dialCount := acceptor.Stats().DialCount; dialCount != 1 {
		t.Fatalf("made %d dials, expected only the one to the unconnected node", dialCount)
	}
}

func TestForgedHelloOnlyDelaysADial(t *testing.T) {
	t.Parallel()
	dialer, acceptor := startNode(t, 0), startNode(t, 1)
	if dialer.identity.isCoordinatorOf(acceptor.identity) {
		dialer, acceptor = acceptor, dialer
	}
	dialer.allowNodes(0, 1)
	acceptor.allowNodes(0, 1)
	conn := dialer.dialUnauthenticated()
	_, err := conn.Write(acceptor.newHello().encode())
	requireNoError(t, err)
	_, err = readHello(conn, types.Hash{})
	requireNoError(t, err)
	dialer.listNodes(acceptor)
	dialer.waitForPeers(1)
}

func TestDeferredNodeIsDialedOnlyAfterTheDelay(t *testing.T) {
	const delay = 500 * time.Millisecond
	dialer, acceptor := startNode(t, 0), startNode(t, 1)
	acceptor.allowNodes(0)
	dialer.SetDialPlan(wire.DialPlan{Deferred: types.NewBitmap(1), DeferralDelay: delay})
	steps := []func(){func() { dialer.listNodes(acceptor) }, func() { dialer.Disconnect(acceptor.peer) }}
	for index, step := range steps {
		startedAt := time.Now()
		step()
		if dialer.waitForConnects(index + 1); time.Since(startedAt) < delay {
			t.Errorf("connection %d opened after %v, expected at least %v", index+1, time.Since(startedAt), delay)
		}
	}
}

func TestPausedDialsResumeWithTheNextPlan(t *testing.T) {
	dialer, acceptor := startNode(t, 0), startNode(t, 1)
	acceptor.allowNodes(0)
	dialer.SetDialPlan(wire.DialPlan{Deferred: types.NewBitmap(1), PausesDeferred: true})
	dialer.listNodes(acceptor)
	if dialer.dialer.startDueDials(time.Now()); dialer.Stats().DialCount != 0 {
		t.Fatalf("made %d dials during the pause, expected none", dialer.Stats().DialCount)
	}
	dialer.SetDialPlan(wire.DialPlan{Deferred: types.NewBitmap(1)})
	dialer.waitForConnects(1)
}
