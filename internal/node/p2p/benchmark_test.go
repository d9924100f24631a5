package p2p

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

const benchmarkPeerCount = 640

func startAcceptors(b *testing.B) (peers []*testNode) {
	for node := range types.NodeID(benchmarkPeerCount) {
		peers = append(peers, startNode(b, node))
		peers[node].allowNodes(benchmarkPeerCount)
	}
	return peers
}

func startLeader(b *testing.B, peers []*testNode) *testNode {
	leader := startNode(b, benchmarkPeerCount)
	leader.listNodes(peers...)
	leader.waitForPeers(len(peers))
	return leader
}

func measureLiveBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The second cycle empties the pools.
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc + stats.StackInuse)
}

// BenchmarkConnect640 includes the CPU time of both ends.
func BenchmarkConnect640(b *testing.B) {
	peers := startAcceptors(b)
	for b.Loop() {
		requireNoError(b, startLeader(b, peers).Close())
	}
}

// BenchmarkBroadcast640 measures delivery to all peers, the time
// spent in Send, and the memory per connection end that remains afterwards.
func BenchmarkBroadcast640(b *testing.B) {
	peers := startAcceptors(b)
	baselineBytes := measureLiveBytes()
	leader := startLeader(b, peers)
	for _, sizeBytes := range []int{300, 64 << 10} {
		b.Run(fmt.Sprint(sizeBytes, "B"), func(b *testing.B) {
			payload := generatePayload(sizeBytes)
			var sendDuration time.Duration
			for b.Loop() {
				startedAt := time.Now()
				for _, n := range peers {
					leader.Send(n.peer, wire.KindSegment, payload)
				}
				sendDuration += time.Since(startedAt)
				for _, n := range peers {
					n.expectMessage(leader, wire.KindSegment, payload)
				}
			}
			b.ReportMetric(float64(sendDuration)/float64(b.N), "send-ns/op")
			b.ReportMetric((measureLiveBytes()-baselineBytes)/(2*benchmarkPeerCount), "idle-B/end")
		})
	}
}
