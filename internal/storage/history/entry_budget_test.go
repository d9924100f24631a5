package history

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/storage/history/table"
)

// smallDisk is an empty disk of totalBytes.
type smallDisk struct {
	vfs.FS
	totalBytes uint64
}

func (d smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.totalBytes, TotalBytes: d.totalBytes}, nil
}

func TestOldestOwnEntriesAreLeftToTheArchiveNodesOnASmallDisk(t *testing.T) {
	t.Parallel()
	c := newArchiveCluster(t)
	c.advanceTo(chainLength)
	n := c.nodes[ordinaryIndex]
	allPages, _ := sumPages(n.manifest.runs[familyMemberEntries])

	c = newArchiveCluster(t)
	n = c.nodes[ordinaryIndex]
	n.disk = smallDisk{vfs.NewMem(), entryBudgetDivisor * allPages / 2 * table.PageBytes}
	n.reopenIndex()
	c.advanceTo(chainLength)
	runs := n.manifest.runs[familyMemberEntries]
	pages, _ := sumPages(runs)
	heights := listHeights(runs)
	if pages > allPages/2 || len(heights) != 1 || heights[0].First == 1 || heights[0].Last != pruned {
		t.Fatalf("the entries of the heights %v take %d pages, expected the newest ones in at most %d",
			heights, pages, allPages/2)
	}
	n.checkAllReads()
}
