package sim

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/replica"
	"marlowe.example/marrow/internal/testing/testnet"
)

// restoreBlocks restores everything but the watermarks.
func (h *Host) restoreBlocks(backup Backup) {
	for _, path := range listFiles(h.disk, "") {
		if strings.Contains(path, replica.WatermarksFile) {
			testnet.Must(0, vfs.CopyAcrossFS(h.disk, path, backup.disk, path))
			testnet.Must(0, testnet.Must(backup.disk.OpenDir(backup.disk.PathDir(path))).Sync())
		}
	}
	h.Restore(backup)
}

// After the reboot, only the missing blocks show the rollback. The first process syncs them.
func TestRollbackWithoutADigestPreventsAConfirmationAfterASync(t *testing.T) {
	for name, restore := range map[string]func(*Host, Backup){"own checkpoint": (*Host).Restore, "lost blocks": (*Host).restoreBlocks} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, Config{})
			restored := s.Hosts[2]
			s.WaitForBlocks(2, s.Hosts...)
			backup := restored.TakeBackup()
			if name == "own checkpoint" {
				s.waitForEraEndingProposal(1)
			}
			s.WaitForBlocks(5, s.Hosts...)
			s.Hosts[3].Kill()
			restore(restored, backup)
			rebootHosts(s.Hosts[:3])
			for index, stop := range []func(){restored.Kill, restored.CutPower, restored.Kill} {
				if s.requireWaitFor(4*Slot, restored); restored.Height() != s.Height() {
					t.Fatalf("height is %d, expected %d", restored.Height(), s.Height())
				}
				if restored.ConfirmIntactDisk() {
					t.Fatalf("start %d after the restore has accepted the confirmation", index+1)
				}
				stop()
				restored.Start()
			}
			s.Hosts[3].Start()
			s.CheckConvergence()
		})
	}
}

func TestCheckpointOfAnotherNodeIsNoRollback(t *testing.T) {
	s := startScript(t, Config{})
	intact := s.Hosts[2]
	s.WaitForBlocks(2, s.Hosts...)
	intact.CutPower()
	s.waitForEraEndingProposal(1)
	s.WaitForBlocks(5, s.ListOthers(intact)...)
	intact.home = cloneSynced(s.Hosts[0].home)
	s.Hosts[3].CutPower()
	s.allowRequiredWaits()
	for range 2 {
		rebootHosts(s.Hosts[:3])
		s.RunFor(4 * Slot)
	}
	if !intact.ConfirmIntactDisk() {
		t.Fatal("an intact node has refused the confirmation")
	}
}
