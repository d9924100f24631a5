package sim

import (
	"fmt"
	"math"
	"testing"

	"marlowe.example/marrow/internal/replica/peers"
	historyindex "marlowe.example/marrow/internal/storage/history"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// archiveScript has seven hosts that prune. The first five are the archive nodes.
type archiveScript struct {
	*Script
	// invoices have an outcome at or below paidHeight. Element n is of member n.
	invoices   []*request
	paidHeight uint64
}

func startArchiveScript(t *testing.T, byzantine ...types.NodeID) *archiveScript {
	return startArchiveScriptWith(t, Config{Byzantine: types.NewBitmap(byzantine...)})
}

func startArchiveScriptWith(t *testing.T, config Config) *archiveScript {
	config.Stakes, config.SnapshotIntervalBlocks = EqualStakes(max(len(config.Stakes), 7)), 1
	config.SelectStorage = func(int) Storage { return Storage{Retention: 4 * Slot} }
	s := &archiveScript{Script: NewScript(t, config)}
	for member := range s.Hosts {
		s.invoices = append(s.invoices, s.payInvoice(member, "invoice", s.Hosts[5]))
	}
	s.paidHeight = s.Height()
	s.WaitForAll(s.Hosts[5:], "pruning", func(h *Host) bool { return h.Replica().Store.PrunedHeight() >= s.paidHeight })
	return s
}

func (s *archiveScript) payInvoice(member int, id string, h *Host) *request {
	invoice := parseRequest(s.SignTransfer(member, (member+1)%len(s.Hosts), id, 1, s.Registry().Slot))
	s.WaitWithin(
		16*Slot,
		fmt.Sprintf("outcome of %s of member %d through %v", id, member, h),
		func() bool { return h.submitRequest(invoice) },
	)
	return invoice
}

// checkHistory requires that h gives each invoice its first outcome and its entry, and settles a new one.
func (s *archiveScript) checkHistory(h *Host) {
	for member, paid := range s.invoices {
		if !h.isCorrect() || !s.Hosts[member].isCorrect() {
			continue
		}
		s.payInvoice(member, "invoice", h)
		var heights []uint64
		for entry, err := range h.process.index.ScanSelected(types.SelectMember(paid.getMember()), historyindex.Position{}, math.MaxUint64) {
			if testnet.Must(entry, err).ID == "invoice" && entry.From.Member == paid.getMember() {
				heights = append(heights, entry.Height)
			}
		}
		if expected := s.history.outcomeHeights[paid.id]; len(heights) != 1 || heights[0] != expected {
			s.t.Fatalf(
				"%v has entries of the invoice of member %d at the heights %v, expected %d",
				h,
				member,
				heights,
				expected,
			)
		}
	}
	s.payInvoice(int(h.Node), fmt.Sprint("new-", s.Height()), h)
}

func (s *archiveScript) restoreHosts(backup func(*Host) Backup, hosts ...*Host) {
	for _, h := range hosts {
		h.Restore(backup(h))
		h.Start()
	}
	s.WaitForRole(peers.RoleActive, hosts...)
	s.WaitForAll(hosts, "complete history", func(h *Host) bool { return h.process.index.GetStatus().IsComplete })
}

func getEmptyBackup(*Host) Backup { return Backup{} }

func TestErasedNodePaysNothingTwiceWhileTwoArchiveNodesAreLostOrByzantine(t *testing.T) {
	t.Parallel()
	for _, byzantine := range [][]types.NodeID{nil, {0, 1}} {
		s := startArchiveScript(t, byzantine...)
		s.RunFor(types.MaxProtocolVersion().Rules().IDRetention)
		erased := s.Hosts[6]
		// The backfill of a real history outlasts the archiver's decision to skip it.
		erased.Limits.LinkBitsPerSecond = 1e6
		s.restoreHosts(getEmptyBackup, erased)
		if erased.Limits = (Limits{}); byzantine == nil {
			s.Hosts[0].Kill()
			s.Hosts[1].Kill()
		}
		if coverage := erased.process.index.Coverage(); coverage.MissingIDHeight < s.paidHeight ||
			coverage.Member != "member-6" {
			t.Fatalf(
				"the erased node has coverage %+v, expected only its member's IDs through height %d",
				coverage,
				s.paidHeight,
			)
		}
		s.checkHistory(erased)
	}
}

func TestPrunedBlocksOutlastTheRestoreOfEveryArchiveNode(t *testing.T) {
	t.Parallel()
	s := startArchiveScript(t)
	backups := map[*Host]Backup{s.Hosts[1]: s.Hosts[1].TakeBackup(), s.Hosts[4]: s.Hosts[4].TakeBackup()}
	s.WaitForBlocks(50, s.Hosts...)
	for _, hosts := range [][]*Host{s.Hosts[:2], s.Hosts[2:4], s.Hosts[4:6]} {
		s.restoreHosts(func(h *Host) Backup { return backups[h] }, hosts...)
	}
	height := s.Height()
	s.WaitForAll(s.Hosts[:5], "attestation of all blocks", func(h *Host) bool {
		record := s.Registry().FindArchiveRecord(h.Node)
		return record.FirstHeight == 1 && record.LastHeight >= height
	})
	s.checkHistory(s.Hosts[5])
}

func (s *archiveScript) setArchiveNodes(nodes []types.ArchiveNode) {
	proposal := types.Proposal{Kind: types.ProposalSetArchiveNodes, ArchiveNodes: nodes}
	for _, signed := range s.SignProposal(s.Registry().Slot, 1, proposal, 0, 1, 2, 3, 4) {
		operation := parseRequest(signed)
		s.WaitWithin(16*Slot, "outcome of the operation", func() bool { return s.Hosts[4].submitRequest(operation) })
	}
}

func TestHistoryMovesToAChangedListOfArchiveNodes(t *testing.T) {
	t.Parallel()
	s := startArchiveScript(t)
	s.setArchiveNodes(listArchiveNodes(7)[4:])
	s.WaitWithin(60*Slot, "the new list", func() bool { return len(s.Registry().ArchiveNodes) == 3 })
	s.WaitForAll(s.Hosts[:4], "pruning", func(h *Host) bool { return h.Replica().Store.PrunedHeight() >= s.paidHeight })
	s.restoreHosts(getEmptyBackup, s.Hosts[4])
	s.checkHistory(s.Hosts[0])
}

func TestOnlyOneInstanceOfAFailoverPairAttests(t *testing.T) {
	t.Parallel()
	s := startArchiveScript(t)
	standby := s.AddHost(0)
	standby.Start()
	for range 45 {
		s.RunFor(Slot)
		active, _ := s.Hosts[0].process.index.GetAttestation()
		if record := s.Registry().FindArchiveRecord(0); record.Store != active.Store {
			t.Fatalf("the ledger has %+v, expected the store %v of the active instance", record, active.Store)
		}
	}
	s.WaitForRole(peers.RoleStandby, standby)
}

// Validator 3 holds most of the stake, and has pruned its lists of IDs but not yet its tables. The check must
// require a copy exactly while an archive node survives.
func TestErasedArchiveNodeNeedsIDsOnlyWhileAPeerCanListThem(t *testing.T) {
	t.Parallel()
	for _, losesAll := range []bool{false, true} {
		s := NewScript(t, Config{
			Stakes: []uint64{1000, 1000, 1000, 9000}, ArchiveNodeCount: 3, SnapshotIntervalBlocks: 1,
			SelectStorage: func(int) Storage { return Storage{Retention: 12 * Slot} },
		})
		s.SubmitTransfer()
		s.WaitForAll(s.Hosts[3:], "pruning", func(h *Host) bool {
			return h.hasPrunedIDList(1) && h.process.index.Coverage().MissingIDHeight == 0
		})
		if losesAll {
			applyToHosts(s.Hosts[1:3], (*Host).Kill)
		}
		erased := s.Hosts[0]
		erased.Restore(Backup{})
		erased.Start()
		s.WaitWithin(stepTimeout, "backfill", func() bool {
			return erased.HasRole(peers.RoleActive) && erased.process.index.Coverage().MissingIDHeight <= s.Hosts[3].Replica().Store.PrunedHeight()
		})
		if losesAll && erased.lacksAvailableIDs() {
			t.Errorf("the check requires IDs that no peer can list%v", (*hostSummary)(s.Cluster))
		}
		s.CheckConvergence()
		if lacksIDs := erased.process.index.Coverage().MissingIDHeight > 0; lacksIDs != losesAll {
			t.Errorf("all archive nodes were lost: %t; %v lacks IDs: %t", losesAll, erased, lacksIDs)
		}
	}
}
