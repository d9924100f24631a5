package ledger

import (
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

// ArchiveState is the part of a Registry that Rules.HasArchiveNodes adds. Edits replace its slices.
type ArchiveState struct {
	// ArchiveNodes belong to different members. A node that has left the mesh stays listed, and counts as lost.
	ArchiveNodes []types.ArchiveNode
	// NextArchiveNodes replaces ArchiveNodes once it has attested all that may be pruned. It is usually empty.
	NextArchiveNodes []types.ArchiveNode
	// archiveRecords has the latest attestation of each node of either list. It changes without a new Revision.
	archiveRecords []ArchiveRecord
	// Every block that has ever been prunable is from firstArchivedHeight through lastArchivedHeight.
	// Both are 0 until a block is.
	firstArchivedHeight, lastArchivedHeight uint64
}

// codeArchiveNodes is the layout in the registry section.
func (a *ArchiveState) codeArchiveNodes(c *codec.Coder) {
	codec.Slice(c, &a.ArchiveNodes, types.MaxArchiveNodes)
	codec.Slice(c, &a.NextArchiveNodes, types.MaxArchiveNodes)
}

func findArchiveNode(nodes []types.ArchiveNode, id types.NodeID) int {
	return slices.IndexFunc(nodes, func(node types.ArchiveNode) bool { return node.Node == id })
}

// IsArchiveNode reports whether id is one of ArchiveNodes, and so counts for their majority.
func (a *ArchiveState) IsArchiveNode(id types.NodeID) bool {
	return findArchiveNode(a.ArchiveNodes, id) >= 0
}

// MustKeepHistory reports whether id is one of ArchiveNodes or NextArchiveNodes.
func (a *ArchiveState) MustKeepHistory(id types.NodeID) bool {
	return a.IsArchiveNode(id) || findArchiveNode(a.NextArchiveNodes, id) >= 0
}

// GetArchiveMajority returns the least number of ArchiveNodes that is more than half of them.
func (a *ArchiveState) GetArchiveMajority() int { return len(a.ArchiveNodes)/2 + 1 }

// ListArchiveNodeIDs returns the IDs of ArchiveNodes.
func (a *ArchiveState) ListArchiveNodeIDs() []types.NodeID {
	ids := make([]types.NodeID, len(a.ArchiveNodes))
	for index, node := range a.ArchiveNodes {
		ids[index] = node.Node
	}
	return ids
}

// ListHistoryKeepers returns the IDs of ArchiveNodes, and then the further ones of NextArchiveNodes.
func (a *ArchiveState) ListHistoryKeepers() []types.NodeID {
	ids := a.ListArchiveNodeIDs()
	for _, node := range a.NextArchiveNodes {
		if !a.IsArchiveNode(node.Node) {
			ids = append(ids, node.Node)
		}
	}
	return ids
}

// FindActingNode returns the element of Nodes with id, unless it is a validator that has exited. The
// transport key of that one may be stolen, so it no longer speaks for its member or as an archive node.
func (r *Registry) FindActingNode(id types.NodeID) (Node, bool) {
	if validator := r.FindValidator(id); validator != nil {
		node := Node{ID: id, TransportKey: validator.TransportKey, Addresses: validator.Addresses}
		return node, validator.ExitHeight == 0
	}
	if index := uint64(id - types.FirstObserverID); index < uint64(len(r.Observers)) {
		return r.Observers[index].Node, !r.Observers[index].IsRemoved
	}
	return Node{}, false
}

// startArchiveNodes sets the first list, at genesis or in the first block with Rules.HasArchiveNodes.
func (r *Registry) startArchiveNodes(genesis *types.Genesis) {
	if r.ArchiveNodes = genesis.ArchiveNodes; len(r.ArchiveNodes) == 0 {
		r.ArchiveNodes = types.CompleteArchiveNodes(nil, r.Set, r.FindNodeMember)
	}
}

// renewDefaultArchiveNodes follows a change of Set, until a proposal or the genesis has named a list. Otherwise a
// network would lose its archive nodes with its founders, or depend on the first for ever.
func (r *Registry) renewDefaultArchiveNodes() {
	latest := r.ArchiveNodes
	if len(r.NextArchiveNodes) > 0 {
		latest = r.NextArchiveNodes
	}
	if len(latest) == 0 || latest[0].FailureDomain != "" {
		return
	}
	hasLeft := func(node types.ArchiveNode) bool { return r.Set.Find(node.Node) == nil }
	remaining := slices.DeleteFunc(slices.Clone(latest), hasLeft)
	r.NextArchiveNodes = types.CompleteArchiveNodes(remaining, r.Set, r.FindNodeMember)
	if slices.Equal(r.NextArchiveNodes, r.ArchiveNodes) {
		r.NextArchiveNodes = nil
	}
	r.dropUnlistedArchiveRecords()
}

// planArchiveNodes checks the list of a set-archive-nodes proposal.
func (r *Registry) planArchiveNodes(proposed []types.ArchiveNode) (applyEffect func(), _ types.Outcome) {
	nodes := slices.Clone(proposed)
	var members []string
	for index := range nodes {
		// A vote key may have been replaced since the proposal was created.
		if validator := r.FindValidator(nodes[index].Node); validator != nil && validator.Status == StatusReplaced {
			nodes[index].Node = r.FindDepositHolder(validator.Index).Index
		}
		if _, exists := r.FindActingNode(nodes[index].Node); !exists {
			return nil, types.OutcomeUnknownNode
		}
		member := r.FindNodeMember(nodes[index].Node)
		if slices.Contains(members, member) {
			return nil, types.OutcomeInvalidParameter
		}
		members = append(members, member)
	}
	return func() {
		r.beginEdit()
		r.NextArchiveNodes = nodes
		r.dropUnlistedArchiveRecords()
	}, types.OutcomeSettled
}

// replaceArchiveNode gives the entries of a validator whose vote key is replaced to its successor,
// which has attested nothing.
func (r *Registry) replaceArchiveNode(predecessor, successor types.NodeID) {
	for _, nodes := range []*[]types.ArchiveNode{&r.ArchiveNodes, &r.NextArchiveNodes} {
		if index := findArchiveNode(*nodes, predecessor); index >= 0 {
			*nodes = slices.Clone(*nodes)
			(*nodes)[index].Node = successor
		}
	}
	r.dropUnlistedArchiveRecords()
}

// adoptNextArchiveNodes ends each block. It changes the list once the next one has attested every block
// that any node may have pruned.
func (r *Registry) adoptNextArchiveNodes() {
	if len(r.NextArchiveNodes) == 0 {
		return
	}
	lastHeight, hasQuorum := r.findAttestedHeight(r.NextArchiveNodes, max(1, r.firstArchivedHeight), r.Slot)
	if hasQuorum && lastHeight >= r.lastArchivedHeight {
		r.beginEdit()
		r.ArchiveNodes, r.NextArchiveNodes = r.NextArchiveNodes, nil
		r.dropUnlistedArchiveRecords()
		r.extendArchivedRange()
	}
}
