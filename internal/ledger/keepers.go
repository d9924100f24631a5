package ledger

import (
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

// Execution forgets IDs, so a block that repeats an old one is valid. Under Rules.HasKeepers no correct validator
// approves it: a validator approves only the blocks that it has built with FilterBatch, which skips each
// transaction that no keeper has attested. A member's keeper is one of its nodes, or a majority of the archive nodes.

// KeptIDs is the part of a node's history index that makes it a keeper. It is safe on any goroutine.
type KeptIDs interface {
	// FindKeptIDs returns for each ID the lowest height of a possible use: 0 on a predecessor network, or
	// math.MaxUint64 if there is none. The search has covered member's IDs, or all for "", through coveredHeight.
	FindKeptIDs(member string, ids []types.IDDigest) (usedHeights []uint64, coveredHeight uint64, err error)
}

// ComputeAttestedHeight returns the height through which an Attestation that names the block at blockHeight covers
// history. Each block that accepts the attestation still remembers the IDs above that height.
func ComputeAttestedHeight(rules *types.Rules, blockHeight uint64) uint64 {
	distance := rules.MinIDRetentionBlocks + 1 - rules.AttestationLifetimeBlocks
	return blockHeight - min(blockHeight, distance)
}

// appendRecentHash makes parentHash the last of RecentHashes.
func (r *Registry) appendRecentHash(parentHash types.Hash) {
	if rules := r.Rules(); rules.HasKeepers {
		keptCount := min(len(r.RecentHashes), int(rules.AttestationLifetimeBlocks)-1)
		r.RecentHashes = slices.Concat(r.RecentHashes[len(r.RecentHashes)-keptCount:], []types.Hash{parentHash})
	}
}

func (p *participationRecord) codeRecentHashes(c *codec.Coder) {
	codec.Slice(c, &p.RecentHashes, int(p.Version.Rules().AttestationLifetimeBlocks))
}

// ListMemberNodes returns the nodes whose attestations count for the member with name.
func (r *Registry) ListMemberNodes(name string) []types.NodeID {
	member := r.FindMember(name)
	if member == nil {
		return nil
	}
	return r.deleteExitedNodes(slices.Concat(member.validators, member.observers))
}

// ListActingArchiveNodes returns the archive nodes whose attestations count for their majority.
func (r *Registry) ListActingArchiveNodes() []types.NodeID {
	return r.deleteExitedNodes(r.ListArchiveNodeIDs())
}

func (r *Registry) deleteExitedNodes(ids []types.NodeID) []types.NodeID {
	return slices.DeleteFunc(ids, func(id types.NodeID) bool {
		_, isActing := r.FindActingNode(id)
		return !isActing
	})
}

// NeedsKeeper is false for an operation of a transport key. Each of those is idempotent, and an erased
// validator must be able to send it. Once every validator is penalized, no keeper may be left, so a validator's
// registration needs none either: its vote key can be registered only once.
func (r *Registry) NeedsKeeper(raw *types.RawTransaction) bool {
	if raw.IsOperation && r.activeStake == 0 && r.Rules().RegistersWithoutStake && decodeOperation(raw).Kind == types.OperationRegisterValidator {
		return false
	}
	return !raw.IsOperation || !r.keyOwners[*raw.GetMemberKey()].isNode
}

// attestedMembers are those for whom the attestations of one bundle count.
type attestedMembers struct {
	hasAll bool
	names  []string
}

// evaluateBundle sets m to the members that bundle has a keeper for. It verifies no signature.
func (m *attestedMembers) evaluateBundle(registry *Registry, bundle *Bundle) {
	m.hasAll, m.names = false, m.names[:0]
	if len(bundle.Attestations) == 0 || !slices.Contains(registry.RecentHashes, bundle.BlockHash) {
		return
	}
	archiveNodes := make([]types.NodeID, 0, MaxAttestationsPerBundle)
	for index := range bundle.Attestations {
		attestation := &bundle.Attestations[index]
		owner := registry.keyOwners[attestation.Key]
		node := types.NodeID(owner.index)
		if _, isActing := registry.FindActingNode(node); !owner.isNode || !isActing {
			continue
		}
		m.names = append(m.names, registry.FindNodeMember(node))
		countsAsArchive := attestation.Scope == ScopeAllMembers && registry.IsArchiveNode(node)
		if countsAsArchive && !slices.Contains(archiveNodes, node) {
			archiveNodes = append(archiveNodes, node)
		}
	}
	m.hasAll = len(archiveNodes) >= registry.GetArchiveMajority()
}

// bundleCursor follows the transactions of a batch through its bundles.
type bundleCursor struct {
	remaining []Bundle
	// transactionCount is what remains of the bundle for which members was evaluated.
	transactionCount int
	members          attestedMembers
}

// checkNextTransaction reports whether raw, the batch's next transaction, has a keeper or needs none.
func (c *bundleCursor) checkNextTransaction(registry *Registry, raw *types.RawTransaction) bool {
	for c.transactionCount == 0 && len(c.remaining) > 0 {
		c.members.evaluateBundle(registry, &c.remaining[0])
		c.transactionCount, c.remaining = int(c.remaining[0].TransactionCount), c.remaining[1:]
	}
	if c.transactionCount > 0 {
		c.transactionCount--
		isMember := func(name string) bool { return name == string(raw.Member) }
		if c.members.hasAll || slices.ContainsFunc(c.members.names, isMember) {
			return true
		}
	}
	return !registry.NeedsKeeper(raw)
}
