package history

import (
	"testing"

	"marlowe.example/marrow/internal/testing/knownissue"
)

func TestSharedBucketWhoseIDNoRunningNodeKnowsCountsOnce(t *testing.T) {
	const title = "A shared bucket that loses both ID objects can count twice for a day"
	knownissue.ExpectFailure(t, title, `pruned height is \d+, expected 0`, func(t *testing.T) {
		shared := newBucket()
		c := newArchiveCluster(t, shared, shared, shared, shared)
		c.advanceTo(chainLength)
		c.nodes[0].isDown, c.nodes[1].isDown, c.nodes[2].isDown = true, true, true
		shared.removeIDObjects()
		moved, setNetwork := c.nodes[3], c.nodes[3].editOptions
		moved.editOptions = func(options *Options) { setNetwork(options); options.ArchiveLocation = "other mount point" }
		moved.confirmStore()
		c.runUntilIdle()
		c.nodes[ordinaryIndex].requirePrunedHeight(0)
	})
}
