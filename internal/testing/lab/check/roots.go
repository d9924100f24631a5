package check

import (
	"maps"
	"slices"
	"sync"

	"marlowe.example/marrow/types"
)

// outcomeLeaves collects, by height, the leaves of the outcomes that the shards know.
type outcomeLeaves struct {
	mutex    sync.Mutex
	byHeight map[uint64][]indexedLeaf
}

type indexedLeaf struct {
	index uint32
	hash  types.Hash
}

func (k *shardChecker) addLeaves() {
	k.leaves.mutex.Lock()
	defer k.leaves.mutex.Unlock()
	if k.leaves.byHeight == nil {
		k.leaves.byHeight = map[uint64][]indexedLeaf{}
	}
	// The load generator signs with the founders' owner keys.
	keys := map[string]types.PublicKey{}
	for _, member := range k.genesis.Members {
		keys[member.Name] = member.OwnerKey
	}
	for _, state := range k.orderedIDs {
		if version, at, code := state.getOutcome(); version != nil {
			leaf := hashLeaf(&version.Transfer, keys[version.From.Member], code)
			k.leaves.byHeight[at.height] = append(k.leaves.byHeight[at.height], indexedLeaf{at.index, leaf})
		}
	}
}

// checkOutcomeRoots recomputes the root of each block whose outcomes are all known.
// That proves those receipts without their Merkle paths, which a history omits.
func (c *checker) checkOutcomeRoots() {
	c.receipts.addCount("block_with_outcomes_count", len(c.leaves.byHeight))
	c.receipts.addCount("recomputed_root_count", 0)
	for _, height := range slices.Sorted(maps.Keys(c.leaves.byHeight)) {
		if header, exists := c.headers[height]; exists {
			c.checkOutcomeRoot(&header, c.leaves.byHeight[height])
		}
	}
}

func (c *checker) checkOutcomeRoot(header *types.Header, leaves []indexedLeaf) {
	if header.OutcomeCount > min(c.genesis.MaxBlockTransfers, types.MaxItemsPerBlock) {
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
