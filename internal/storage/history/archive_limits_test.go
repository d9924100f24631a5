package history

import (
	"sync/atomic"
	"testing"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestIDsOfAMemberCostAnArchiveNodeNoBlockOfOthers(t *testing.T) {
	const title = "An erased node copies its member's IDs from every block."
	knownissue.ExpectFailure(t, title, "objects for a member without IDs", func(t *testing.T) {
		c := newArchiveCluster(t, newBucket())
		c.advanceTo(chainLength)
		archive, readCount := c.nodes[0], new(atomic.Int64)
		archive.bucket.fault = func(_ bool, data []byte) ([]byte, error) {
			readCount.Add(1)
			return data, nil
		}
		testnet.Must(archive.AnswerQuery(encodeQuery(&memberIDsQuery{member: "idle", heights: interval.New(1, pruned)})))
		if count := readCount.Load(); count > 0 {
			t.Fatalf("the archive node has read %d objects for a member without IDs, expected none", count)
		}
	})
}

func TestSamplesFindAnArchiveNodeThatRelaysAnotherNodesBlocks(t *testing.T) {
	knownissue.ExpectFailure(t, "An attestation is a statement.", "no node reports node 3", func(t *testing.T) {
		c := newArchiveCluster(t)
		c.advanceTo(testGroupSize)
		relayedCount := 0
		c.nodes[3].editReply = func(query, _ []byte) []byte {
			relayedCount++
			return testnet.Must(c.nodes[0].AnswerQuery(query))
		}
		if c.advanceTo(chainLength); relayedCount == 0 {
			t.Fatal("node 3 has got no sample")
		}
		for _, n := range c.nodes {
			if _, isReported := n.GetStatus().SampleFailures[3]; isReported {
				return
			}
		}
		t.Fatalf("no node reports node 3, which has relayed %d replies", relayedCount)
	})
}
