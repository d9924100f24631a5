package ledger

import (
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

// ArchiveRecord is the latest attestation of one archive node.
type ArchiveRecord struct {
	types.ArchiveAttestation
	Node types.NodeID
	// Height and Slot are those of the block that includes it. It counts in the slots before ExpirySlot.
	Height, Slot, ExpirySlot uint64
}

// codeArchiveRecords is the layout in the participation section.
func (a *ArchiveState) codeArchiveRecords(c *codec.Coder) {
	codeIntegers(c, &a.firstArchivedHeight, &a.lastArchivedHeight)
	codec.SliceFunc(c, &a.archiveRecords, 2*types.MaxArchiveNodes, func(record *ArchiveRecord) {
		record.Node.Code(c)
		record.Code(c)
		codeIntegers(c, &record.Height, &record.Slot, &record.ExpirySlot)
	})
}

// FindArchiveRecord returns the latest attestation of the node with id, or nil. It may have expired.
func (a *ArchiveState) FindArchiveRecord(id types.NodeID) *ArchiveRecord {
	for index := range a.archiveRecords {
		if a.archiveRecords[index].Node == id {
			return &a.archiveRecords[index]
		}
	}
	return nil
}

func (a *ArchiveState) dropUnlistedArchiveRecords() {
	a.archiveRecords = slices.DeleteFunc(slices.Clone(a.archiveRecords), func(record ArchiveRecord) bool {
		return !a.MustKeepHistory(record.Node)
	})
}

// CanAttestArchive reports whether the block at Height may include an attestation by the node with id.
// The interval keeps a transport key from using up its member's operations.
func (r *Registry) CanAttestArchive(id types.NodeID) bool {
	_, isActing := r.FindActingNode(id)
	record := r.FindArchiveRecord(id)
	isDue := record == nil || r.Height >= record.Height+r.Rules().SignalIntervalBlocks
	return isActing && r.MustKeepHistory(id) && isDue
}

func (r *Registry) mayAttestArchive(member *Member, key types.PublicKey, operation *types.Operation) bool {
	node, _ := r.FindActingNode(operation.Node)
	return r.CanAttestArchive(operation.Node) && r.FindNodeMember(operation.Node) == member.Name &&
		key == node.TransportKey
}

// recordArchiveAttestation replaces the node's previous one, so a node that has lost blocks can retract them.
func (e *Execution) recordArchiveAttestation(operation *types.Operation) types.Outcome {
	registry := e.state.registry
	if operation.Archive.LastHeight >= registry.Height {
		return types.OutcomeLimitExceeded
	}
	isReplaced := func(record ArchiveRecord) bool { return record.Node == operation.Node }
	others := slices.DeleteFunc(slices.Clone(registry.archiveRecords), isReplaced)
	registry.archiveRecords = append(others, ArchiveRecord{
		ArchiveAttestation: operation.Archive, Node: operation.Node, Height: registry.Height, Slot: registry.Slot,
		ExpirySlot: registry.Slot + uint64(e.rules.ArchiveAttestationLifetime/e.ledger.genesis.SlotDuration()),
	})
	registry.extendArchivedRange()
	return types.OutcomeSettled
}

// extendArchivedRange adds the blocks that are prunable now.
func (r *Registry) extendArchivedRange() {
	for _, record := range r.archiveRecords {
		if lastHeight := r.GetPrunableHeight(record.FirstHeight, r.Slot); lastHeight >= record.FirstHeight {
			if r.firstArchivedHeight == 0 || record.FirstHeight < r.firstArchivedHeight {
				r.firstArchivedHeight = record.FirstHeight
			}
			r.lastArchivedHeight = max(r.lastArchivedHeight, lastHeight)
		}
	}
}

// GetArchivedRange returns the range of all blocks that have ever been prunable, or zeros.
func (a *ArchiveState) GetArchivedRange() (firstHeight, lastHeight uint64) {
	return a.firstArchivedHeight, a.lastArchivedHeight
}

// CountRequiredStores returns the number of different stores of nodes that must have a block before it is pruned.
func CountRequiredStores(nodes []types.ArchiveNode) int {
	return min(max(len(nodes)/2+1, types.MinArchiveCopies), len(nodes))
}

// GetPrunableHeight returns the last height of the blocks from firstHeight on that enough stores of
// ArchiveNodes have, by the attestations that count in slot. It is below firstHeight if there are none.
func (r *Registry) GetPrunableHeight(firstHeight, slot uint64) uint64 {
	lastHeight, _ := r.findAttestedHeight(r.ArchiveNodes, firstHeight, slot)
	return lastHeight
}

// GetPrunableHeightWithout is GetPrunableHeight as if the node with id had attested nothing.
func (r *Registry) GetPrunableHeightWithout(id types.NodeID, firstHeight, slot uint64) uint64 {
	lastHeight, _ := r.findAttestedHeight(r.ArchiveNodes, firstHeight, slot, id)
	return lastHeight
}

// HasTooFewStores reports whether so many of ArchiveNodes attest the same stores that no block can become prunable.
func (a *ArchiveState) HasTooFewStores() bool {
	storeCount, isCounted := 0, map[types.StoreID]bool{}
	for _, node := range a.ArchiveNodes {
		if record := a.FindArchiveRecord(node.Node); record == nil {
			storeCount++
		} else if !isCounted[record.Store] {
			storeCount, isCounted[record.Store] = storeCount+1, true
		}
	}
	return storeCount < CountRequiredStores(a.ArchiveNodes)
}

// findAttestedHeight is GetPrunableHeight for nodes. hasQuorum is false if too few stores are attested at all.
func (r *Registry) findAttestedHeight(
	nodes []types.ArchiveNode, firstHeight, slot uint64, ignored ...types.NodeID,
) (lastHeight uint64, hasQuorum bool) {
	var stores []types.StoreID
	var lastHeights []uint64
	for _, node := range nodes {
		record := r.FindArchiveRecord(node.Node)
		_, isActing := r.FindActingNode(node.Node)
		if slices.Contains(ignored, node.Node) {
			continue
		}
		if record == nil || !isActing || max(slot, r.Slot) >= record.ExpirySlot || record.FirstHeight > firstHeight {
			continue
		}
		if index := slices.Index(stores, record.Store); index >= 0 {
			lastHeights[index] = max(lastHeights[index], record.LastHeight)
		} else {
			stores, lastHeights = append(stores, record.Store), append(lastHeights, record.LastHeight)
		}
	}
	if len(stores) == 0 || len(stores) < CountRequiredStores(nodes) {
		return 0, false
	}
	slices.Sort(lastHeights)
	return lastHeights[len(lastHeights)-CountRequiredStores(nodes)], true
}
