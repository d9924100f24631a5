package check

import "marlowe.example/marrow/types"

// maxLaterOutcomes of a block have leaves besides those of its items.
const maxLaterOutcomes = 1 << 18

func (k *idChecker) addLeaves() {
	for _, state := range k.orderedIDs {
		if version, at, code := state.getOutcome(); version != nil {
			leaf := hashLeaf(&version.Transfer, k.ownerKeys[version.From.Member], code)
			k.leaves.addValue(at.height, &indexedLeaf{at.index, leaf})
			if later := state.later; later != nil {
				k.leaves.addValue(later.at.height, &indexedLeaf{later.at.index, hashLaterLeaf(later.code, later.ReasonCode, at, leaf)})
			}
			for offset, id := range version.secondaryIDs {
				leaf = hashSecondaryLeaf(id, &version.Transfer, k.ownerKeys[version.From.Member], code)
				k.leaves.addValue(at.height, &indexedLeaf{at.index + 1 + uint32(offset), leaf})
			}
		}
	}
}

// checkOutcomeRoots recomputes the root of each block whose outcomes are all known.
// That proves those receipts without their Merkle paths, which a history omits.
func (c *checker) checkOutcomeRoots() error {
	c.receipts.addCount("block_with_outcomes_count", 0)
	c.receipts.addCount("recomputed_root_count", 0)
	return c.leaves.drainPartitions(func(height uint64, leaves []*indexedLeaf) {
		c.receipts.addCount("block_with_outcomes_count", 1)
		if header, exists := c.headers[height]; exists {
			c.checkOutcomeRoot(&header, leaves)
		}
	})
}

func (c *checker) checkOutcomeRoot(header *types.Header, leaves []*indexedLeaf) {
	laterCount := maxLaterOutcomes
	if closedCount, isKnown := c.closedCounts[header.Height]; isKnown {
		laterCount = min(closedCount, maxLaterOutcomes)
	}
	if int(header.OutcomeCount)-laterCount > int(min(c.genesis.MaxBlockTransfers, types.MaxItemsPerBlock)) {
		c.receipts.addViolation("block %d has %d outcomes, more than genesis allows", header.Height, header.OutcomeCount)
		return
	}
	hashes := make([]types.Hash, header.OutcomeCount)
	for _, leaf := range leaves {
		if leaf.index >= header.OutcomeCount || hashes[leaf.index] != (types.Hash{}) {
			c.receipts.addViolation("outcome %d of block %d, which has %d, is out of range or belongs to two IDs", leaf.index, header.Height, header.OutcomeCount)
			return
		}
		hashes[leaf.index] = leaf.hash
	}
	if len(leaves) < len(hashes) {
		return
	}
	c.receipts.addCount("recomputed_root_count", 1)
	if computeRoot(hashes) != header.OutcomeRoot {
		c.receipts.addViolation("the outcomes that clients got for block %d do not hash to its outcome_root", header.Height)
	}
}
