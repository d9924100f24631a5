package wan

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"marlowe.example/marrow/internal/testing/lab/inject"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// testNetwork is three hosts whose devices are pipes.
type testNetwork struct {
	t              *testing.T
	hostEnds       [3]net.Conn
	receivedCounts [3]atomic.Int64
}

func runNetwork(t *testing.T, conditions *inject.Conditions, script func(*testNetwork)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		n, devices := &testNetwork{t: t}, make([]io.ReadWriteCloser, 3)
		ctx, cancel := context.WithCancel(t.Context())
		var group sync.WaitGroup
		defer group.Wait()
		defer cancel()
		for index := range devices {
			n.hostEnds[index], devices[index] = net.Pipe()
			group.Go(func() {
				for buffer := make([]byte, maxPacketBytes); ; n.receivedCounts[index].Add(1) {
					if _, err := n.hostEnds[index].Read(buffer); err != nil {
						return
					}
				}
			})
		}
		group.Go(func() { testnet.Must(0, RoutePackets(ctx, devices, func() *inject.Conditions { return conditions })) })
		script(n)
	})
}

func (n *testNetwork) sendPackets(from, to, packetCount int) {
	data := make([]byte, maxPacketBytes)
	data[0] = 4 << 4
	copy(data[destinationOffset:], GetAddress(to).AsSlice())
	for range packetCount {
		testnet.Must(n.hostEnds[from].Write(data))
	}
}

func (n *testNetwork) expectReceived(delay time.Duration, expected [3]int64) {
	n.t.Helper()
	time.Sleep(delay)
	synctest.Wait()
	for index := range expected {
		if actual := n.receivedCounts[index].Load(); actual != expected[index] {
			n.t.Errorf("host %d has received %d packets, expected %d", index, actual, expected[index])
		}
	}
}

// A packet takes 10 ms, so a queue of 100 ms holds 10 behind the one that is being sent.
func TestAllPeersShareOneQueuePerDirection(t *testing.T) {
	slowNode := map[int]inject.NodeCondition{0: {Limits: inject.Limits{LinkMbitPerSecond: 1.2}}}
	runNetwork(t, &inject.Conditions{Nodes: slowNode}, func(n *testNetwork) {
		for peer := 1; peer <= 2; peer++ {
			n.sendPackets(0, peer, 8)
			n.sendPackets(peer, 0, 8)
		}
		n.expectReceived(55*time.Millisecond, [3]int64{5, 5, 0})
		n.expectReceived(time.Second, [3]int64{11, 8, 3})
	})
}

func TestRulesAffectOnlyTheirOwnPaths(t *testing.T) {
	newRule := func(from, to types.NodeID, impairment inject.Impairment) inject.LinkRule {
		return inject.LinkRule{From: types.NewBitmap(from), To: types.NewBitmap(to), Impairment: impairment}
	}
	runNetwork(t, &inject.Conditions{Links: []inject.LinkRule{
		newRule(0, 1, inject.Impairment{IsBlocked: true}), newRule(2, 1, inject.Impairment{LossRatio: 1}),
		newRule(0, 2, inject.Impairment{Delay: 40 * time.Millisecond}),
	}}, func(n *testNetwork) {
		for _, path := range [][2]int{{0, 1}, {2, 1}, {0, 2}, {1, 2}, {1, 0}} {
			n.sendPackets(path[0], path[1], 1)
		}
		n.expectReceived(39*time.Millisecond, [3]int64{1, 0, 1})
		n.expectReceived(time.Millisecond, [3]int64{1, 0, 2})
	})
}
