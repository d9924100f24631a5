package api

import (
	"cmp"
	"fmt"
	"net"
	"slices"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/storage/history"
	"marlowe.example/marrow/types"
)

// maxUnattestedGroups allows for the group that is being written, and the upload and read of the one before.
const maxUnattestedGroups = 3

// describeArchiveNodes returns nil under a protocol version without them. self is nil for a node that is not listed.
func (s *Server) describeArchiveNodes(status *history.Status, self *types.NodeID) *apitypes.ArchiveNodeList {
	registry := s.config.Ledger.Registry()
	if !registry.Rules().HasArchiveNodes {
		return nil
	}
	firstHeight, _ := registry.GetArchivedRange()
	list := &apitypes.ArchiveNodeList{
		RequiredStoreCount: ledger.CountRequiredStores(registry.ArchiveNodes),
		AttestedHeight:     registry.GetPrunableHeight(max(firstHeight, 1), registry.Slot),
		IsOwnNodeListed:    self != nil && registry.MustKeepHistory(*self),
	}
	var domains []string
	for _, node := range registry.ArchiveNodes {
		described := s.describeArchiveNode(registry, node, status)
		list.Nodes, domains = append(list.Nodes, described), append(domains, described.FailureDomain)
	}
	for _, node := range registry.NextArchiveNodes {
		list.NextNodes = append(list.NextNodes, s.describeArchiveNode(registry, node, status))
	}
	if len(domains) >= types.MinArchiveCopies {
		list.DominantDomain, _ = types.FindDominantDomain(domains)
	}
	return list
}

func (s *Server) describeArchiveNode(
	registry *ledger.Registry, listed types.ArchiveNode, status *history.Status,
) apitypes.ArchiveNode {
	node, isActing := registry.FindActingNode(listed.Node)
	record := cmp.Or(registry.FindArchiveRecord(listed.Node), new(ledger.ArchiveRecord))
	described := apitypes.ArchiveNode{
		Node: listed.Node, Member: registry.FindNodeMember(listed.Node), State: apitypes.ArchiveNodeCurrent,
		FailureDomain: cmp.Or(listed.FailureDomain, record.FailureDomain),
		FirstHeight:   record.FirstHeight, LastHeight: record.LastHeight, Store: record.Store,
	}
	if described.FailureDomain == "" && len(node.Addresses) > 0 {
		described.FailureDomain, _, _ = net.SplitHostPort(node.Addresses[0]) // The ledger has validated it.
	}
	if record.ExpirySlot > 0 {
		described.ExpiryTime = s.config.Genesis.SlotEnd(record.ExpirySlot)
	}
	if failure, hasFailed := status.SampleFailures[listed.Node]; hasFailed {
		described.SampleError = fmt.Sprintf("block %d: %v", failure.Height, failure.Cause)
	}
	firstArchivedHeight, _ := registry.GetArchivedRange()
	hasExpired := record.ExpirySlot > 0 && registry.Slot >= record.ExpirySlot
	switch {
	case !isActing:
		described.State = apitypes.ArchiveNodeExited
	case hasExpired || registry.Height > record.LastHeight+maxUnattestedGroups*s.config.Store.GroupSize():
		described.State = apitypes.ArchiveNodeLate
	case record.FirstHeight > max(firstArchivedHeight, 1):
		described.State = apitypes.ArchiveNodeIncomplete
	}
	return described
}

func (s metricSink) sendArchiveNodeGauges(status *apitypes.Status) {
	list := cmp.Or(status.ArchiveNodes, &apitypes.ArchiveNodeList{AttestedHeight: status.Finalized.Height})
	var behindCount, failingCount float64
	for _, node := range slices.Concat(list.Nodes, list.NextNodes) {
		behindCount += convertBool(node.State != apitypes.ArchiveNodeCurrent)
		failingCount += convertBool(node.SampleError != "")
	}
	s.sendGauge("pruned_height", "Highest height whose transactions the node has deleted.",
		float64(status.PrunedHeight))
	s.sendGauge("is_archive_node", "1 if the ledger requires this node to keep every block.",
		convertBool(list.IsOwnNodeListed))
	s.sendGauge("archive_nodes_behind", "Archive nodes that are late, incomplete or have exited.", behindCount)
	s.sendGauge("archive_nodes_failing_samples", "Archive nodes that do not serve a block that they attest.",
		failingCount)
	s.sendGauge("archive_domain_dominant", "1 if one failure domain has half of the archive nodes.",
		convertBool(list.DominantDomain != ""))
	s.sendGauge("unattested_blocks", "Latest blocks that too few archive nodes attest, so that no node deletes them.",
		float64(status.Finalized.Height-min(list.AttestedHeight, status.Finalized.Height)))
}
