package main

import (
	"strings"
	"testing"
)

// A snapshot or a checkpoint that is newer than the copied journals names blocks that the copy lacks.
func TestBackupCopiesTheJournalsLastAndPassesItsAudit(t *testing.T) {
	c := startCluster(t, 1)
	c.waitForFinalizedHeight(0)
	blocks := c.readRunbookBlocks("Backup")
	c.runRunbookBlock(0, `tar() { command tar "$@" || [ $? = 1 ]; }`+"\n"+blocks[0])
	names := c.runRunbookBlock(0, "tar -tf data.tar")
	snapshots, checkpoint := strings.Index(names, "data/blocks/snapshots/"), strings.Index(names, "data/blocks/blocks/checkpoint\n")
	if snapshots != 0 || checkpoint > strings.Index(names, "data/blocks/blocks/\n") || strings.Count(names, "/blocks/checkpoint\n") != 1 {
		t.Errorf("the archive has the order\n%sexpected the snapshots, the checkpoint, and then the rest", names)
	}
	c.requireSubstrings(c.runRunbookBlock(0, blocks[1]), "passed the audit")
}
