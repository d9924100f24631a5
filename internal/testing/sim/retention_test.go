package sim

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// This run outlasts execution's memory of IDs, so only ingress stands against a second payment.
func TestErasedNodeAmongPrunedPeersAppliesNoIDTwice(t *testing.T) {
	t.Parallel()
	for _, hasArchive := range []bool{false, true} {
		s := NewScript(t, Config{SelectStorage: func(hostIndex int) Storage {
			if hostIndex == 0 {
				return Storage{}
			}
			return Storage{Retention: 8 * Slot, HasArchive: hasArchive, PrunesUnattested: true}
		}})
		for range 8 {
			s.SubmitTransfer()
		}
		s.RunFor(types.MaxProtocolVersion().Rules().IDRetention + 10*Slot)
		erased := s.Hosts[0]
		erased.Restore(Backup{})
		erased.Start()
		s.WaitForRole(peers.RoleActive, erased)
		if coverage := erased.process.index.Coverage(); len(s.decidedRequests) != 8 || coverage.MissingIDHeight < 100 {
			t.Errorf("%d requests were decided and the erased node has coverage %+v, expected 8 and no old IDs", len(s.decidedRequests), coverage)
		}
		for _, decided := range s.decidedRequests {
			for _, h := range s.Hosts {
				if !h.submitRequest(parseRequest(decided.sign(s.Registry().Slot))) {
					t.Errorf("%v does not report a repeated ID as used (archive: %v)", h, hasArchive)
				}
			}
		}
		added := parseRequest(s.SignTransfer(1, 2, "new", 1, s.Registry().Slot))
		s.WaitWithin(4*Slot, "a new ID settles through the erased node", func() bool { return erased.submitRequest(added) })
		if !hasArchive {
			s.WaitWithin(20*Slot, "the erased node has copied all IDs", func() bool { return erased.process.index.Coverage().MissingIDHeight == 0 })
			s.RunFor(8 * Slot)
		}
	}
}

func TestNodeThatDropsArchivedIDsAdmitsNoIDTwice(t *testing.T) {
	t.Parallel()
	s := NewScript(t, Config{ArchiveNodeCount: 3, SelectStorage: func(hostIndex int) Storage {
		return Storage{HasArchive: true, Retention: 4 * Slot, HasOwnArchive: true, DropsArchivedIDs: hostIndex == 3}
	}})
	for range 8 {
		s.SubmitTransfer()
	}
	s.RunFor(types.MaxProtocolVersion().Rules().IDRetention + 10*Slot)
	h := s.Hosts[3]
	for _, hasArchive := range []bool{true, false} {
		h.Kill()
		h.storage.HasArchive = hasArchive
		h.Start()
		s.WaitForRole(peers.RoleActive, h)
		if coverage := h.process.index.Coverage(); len(s.decidedRequests) != 8 || (hasArchive && coverage.MissingIDHeight == 0) {
			t.Fatalf("%d requests were decided and the coverage is %+v, expected 8 and no old IDs", len(s.decidedRequests), coverage)
		}
		for _, decided := range s.decidedRequests {
			if !h.submitRequest(parseRequest(decided.sign(s.Registry().Slot))) {
				t.Errorf("%v does not report a repeated ID as used (archive: %v)", h, hasArchive)
			}
		}
	}
}

func TestCopiedIDsOutlastEveryDiskAndAFalsePeer(t *testing.T) {
	t.Parallel()
	s := NewScript(t, Config{Stakes: EqualStakes(7), Byzantine: types.NewBitmap(0), SelectStorage: func(int) Storage { return Storage{Retention: 4 * Slot, PrunesUnattested: true} }})
	s.SubmitTransfer()
	s.RunFor(80 * Slot)
	for _, h := range s.Hosts[1:] {
		h.Restore(Backup{})
		h.Start()
		s.WaitForRole(peers.RoleActive, h)
		s.WaitWithin(20*Slot, "the erased node has copied all IDs", func() bool { return h.process.index.Coverage().MissingIDHeight == 0 })
	}
	s.SubmitTransfer()
	s.WaitWithin(8*Slot, "a new ID settles", func() bool { return !s.hasPendingRequest() })
}

func TestNodesWithoutAnArchiveCopyTheIDsFromArchivingPeers(t *testing.T) {
	t.Parallel()
	s := NewScript(t, Config{SelectStorage: func(int) Storage { return Storage{Retention: 4 * Slot, HasArchive: true, PrunesUnattested: true} }})
	s.SubmitTransfer()
	s.RunFor(80 * Slot)
	for _, h := range s.Hosts {
		h.Restore(Backup{})
		h.storage.HasArchive = false
		h.Start()
		s.WaitForRole(peers.RoleActive, h)
		s.WaitWithin(20*Slot, "copy of all IDs", func() bool { return h.process.index.Coverage().MissingIDHeight == 0 })
	}
	for _, h := range s.Hosts {
		if !h.submitRequest(parseRequest(s.decidedRequests[0].sign(s.Registry().Slot))) {
			t.Errorf("%v does not know an archived ID", h)
		}
	}
	s.SubmitTransfer()
	s.WaitWithin(8*Slot, "a new ID settles", func() bool { return !s.hasPendingRequest() })
}

// replaceDisksWithoutTheArchive prunes into an archive, takes it from every host, and erases them in turn.
func replaceDisksWithoutTheArchive(t *testing.T, deletesIndexes bool) *Script {
	s := NewScript(t, Config{SelectStorage: func(int) Storage { return Storage{Retention: 4 * Slot, HasArchive: true, PrunesUnattested: true} }})
	s.SubmitTransfer()
	s.RunFor(80 * Slot)
	for _, h := range s.Hosts {
		h.Kill()
		if h.storage.HasArchive = false; deletesIndexes {
			testnet.Must(0, h.disk.RemoveAll(dataDirectory+"/history"))
		}
		h.Start()
	}
	for _, h := range s.Hosts {
		s.WaitForRole(peers.RoleActive, s.Hosts...)
		h.Restore(Backup{})
		h.Start()
		s.WaitForRole(peers.RoleActive, h)
		s.RunFor(8 * Slot)
	}
	return s
}

func TestIDsOutlastTheArchiveAndEveryDisk(t *testing.T) {
	t.Parallel()
	s := replaceDisksWithoutTheArchive(t, false)
	if !s.Hosts[0].submitRequest(parseRequest(s.decidedRequests[0].sign(s.Registry().Slot))) {
		t.Error("the node does not know an archived ID")
	}
	s.SubmitTransfer()
	s.WaitWithin(8*Slot, "a new ID settles", func() bool { return !s.hasPendingRequest() })
}

func TestArchiveEndsTheRefusalsOfNodesThatCouldNotCopyItsIDs(t *testing.T) {
	t.Parallel()
	s := replaceDisksWithoutTheArchive(t, true)
	host, added := s.Hosts[0], parseRequest(s.SignTransfer(0, 2, "new", 1, s.Registry().Slot))
	host.submitRequest(added)
	if s.RunFor(4 * Slot); s.history.usedIDs[added.id] {
		t.Fatal("a node admitted an ID that no node could check")
	}
	host.CutPower()
	host.storage.HasArchive = true
	host.Start()
	s.WaitWithin(20*Slot, "the new ID settles", func() bool { return host.submitRequest(added) })
	if !host.submitRequest(parseRequest(s.decidedRequests[0].sign(s.Registry().Slot))) {
		t.Error("the node does not know an archived ID")
	}
}

// The lagging host does not restart, so the IDs below its gap are still in a memtable.
func TestIDsAboveUnflushedBlocksAreCopied(t *testing.T) {
	s := startScript(t, Config{SnapshotIntervalBlocks: 1, SelectStorage: func(hostIndex int) Storage {
		return Storage{Retention: time.Duration(hostIndex) * Slot, PrunesUnattested: true}
	}})
	lagging := s.Hosts[0]
	heal := s.Isolate(lagging)
	s.WaitForBlocks(40, s.Hosts[1:]...)
	heal()
	if s.WaitForBlocks(1, lagging); lagging.process.index.Coverage().MissingIDHeight == 0 {
		t.Fatalf("%v has all IDs after its snapshot sync, expected a gap", lagging)
	}
	s.WaitWithin(20*Slot, "copy of all IDs", func() bool { return lagging.process.index.Coverage().MissingIDHeight == 0 })
}

// A snapshot can be served only once the next block has finalized its root.
func TestBlocksAreNotPrunedBelowASnapshotOfTheTip(t *testing.T) {
	const snapshotHeight = 32
	s := startScript(t, Config{Stakes: EqualStakes(3), SelectStorage: func(int) Storage { return Storage{Retention: 4 * Slot, PrunesUnattested: true} }})
	lagging, server := s.Hosts[0], s.Hosts[1]
	heal := s.Isolate(lagging)
	s.WaitForBlocks(snapshotHeight-s.Height(), s.Hosts[1:]...)
	s.Hosts[2].Kill()
	s.RunFor(4 * Slot)
	heal()
	s.WaitWithin(finalityTarget, "finality", func() bool { return server.Height() > snapshotHeight })
}

// Half of the stake has every ID, which sufficed without archive nodes.
func TestErasedNodeCopiesItsMembersIDsOnlyFromMostArchiveNodes(t *testing.T) {
	s := startScript(t, Config{
		Stakes: []uint64{5, 5, 20, 25, 25, 20}, ArchiveNodeCount: 3,
		SelectStorage: func(hostIndex int) Storage {
			return Storage{Retention: 4 * Slot, HasArchive: hostIndex < 5, HasOwnArchive: hostIndex < 3}
		},
	})
	erased := s.Hosts[5]
	s.WaitForAll(s.Hosts, "pruning", func(h *Host) bool { return h.Replica().Store.PrunedHeight() > 16 })
	applyToHosts(s.Hosts[:2], (*Host).CutPower)
	erased.Restore(Backup{})
	erased.Start()
	s.WaitForRole(peers.RoleActive, erased)
	s.RunFor(convergenceTimeout)
	if status := erased.process.index.GetStatus(); status.MissingIDBlockCount == 0 || erased.lacksAvailableIDs() {
		t.Errorf("the status is %+v, expected missing IDs that are not available", status)
	}
	applyToHosts(s.Hosts[:2], (*Host).Start)
	s.CheckConvergence()
	if status := erased.process.index.GetStatus(); status.MissingIDBlockCount > 0 {
		t.Errorf("the status is %+v after the return of the archive nodes, expected no missing IDs", status)
	}
}
