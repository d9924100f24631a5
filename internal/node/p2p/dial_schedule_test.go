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

// listDeadEntries returns entries for the nodes from 2 on.
func listDeadEntries(count int) (entries []Entry) {
	for node := types.NodeID(2); len(entries) < count; node++ {
		entries = append(entries, Entry{node, deriveKey(node).PublicKey(), []string{fmt.Sprint("127.0.0.1:", node)}})
	}
	return entries
}

func refuseDials(config *Config, _ *limits) {
	config.dial = func(context.Context, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED }
}

func TestBackgroundDialRateDoesNotDependOnPeerCount(t *testing.T) {
	entries, startedAt, n := listDeadEntries(200), time.Now(), startNode(t, 0, refuseDials)
	n.SetDirectory(entries)
	countDials := func() int { return int(n.Stats().DialCount) - len(entries) - maxRetryCredit }
	n.waitUntil("background dials", func() bool { return countDials() >= 3 })
	if dialCount, limit := countDials(), 1+int(time.Since(startedAt)/backgroundDialInterval); dialCount > limit {
		t.Errorf("dead peers got %d background dials, expected at most %d", dialCount, limit)
	}
}

func TestFailedSurveysAreRepeatedAtOneRate(t *testing.T) {
	t.Parallel()
	entries, startedAt, n := listDeadEntries(200), time.Now(), startNode(t, 0, refuseDials)
	plan := wire.DialPlan{IsSparse: true}
	for _, entry := range entries {
		plan.Surveyed = append(plan.Surveyed, entry.Node)
	}
	n.SetDialPlan(plan)
	n.SetDirectory(entries)
	countRetries := func() int { return int(n.Stats().DialCount) - len(entries) }
	n.waitUntil("retries", func() bool { return countRetries() >= 2 })
	if retryCount, limit := countRetries(), 1+int(time.Since(startedAt)/wire.SurveyRetryInterval); retryCount > limit {
		t.Errorf("dead peers got %d retries, expected at most %d", retryCount, limit)
	}
}

func TestUrgentNodeIsDialedBeforeOlderBackgroundDials(t *testing.T) {
	acceptor := startNode(t, 1)
	acceptor.allowNodes(0)
	var attemptCount atomic.Int32
	dialer := startNode(t, 0, func(config *Config, _ *limits) {
		config.dial = func(ctx context.Context, address string) (net.Conn, error) {
			if address == acceptor.entry.Addresses[0] && attemptCount.Add(1) > maxEagerAttempts+1 {
				return dialTCP(ctx, address)
			}
			return nil, syscall.ECONNREFUSED
		}
	})
	dialer.SetDialPlan(wire.DialPlan{Urgent: types.NewBitmap(1)})
	dialer.SetDirectory(append(listDeadEntries(1000), acceptor.entry))
	dialer.waitForPeers(1)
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

func TestOnlyNeededNodesAreDialedAndAnyListedNodeIsAccepted(t *testing.T) {
	dialer, needed, other := startNode(t, 0), startNode(t, 1), startNode(t, 2)
	needed.allowNodes(0)
	dialer.SetDialPlan(wire.DialPlan{IsSparse: true})
	dialer.listNodes(needed, other)
	if dialer.dialer.startDueDials(time.Now()); dialer.Stats().DialCount != 0 {
		t.Fatalf("made %d dials without a need, expected none", dialer.Stats().DialCount)
	}
	dialer.SetDialPlan(wire.DialPlan{IsSparse: true, Needed: []types.NodeID{1}})
	dialer.waitForPeers(1)
	other.listNodes(dialer)
	if dialer.waitForPeers(2); dialer.Stats().DialCount != 1 {
		t.Fatalf("made %d dials, expected 1", dialer.Stats().DialCount)
	}
}
