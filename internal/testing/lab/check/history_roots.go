package check

import (
	"slices"

	"marlowe.example/marrow/types"
)

// historyTree is the RFC 6962 tree of block hashes.
type historyTree struct {
	leafCount uint64
	// peaks are the roots of the perfect subtrees, the largest first.
	peaks []types.Hash
}

func hashHistoryNode(left, right types.Hash) types.Hash {
	return layout{1}.addHashes(left, right).computeHash()
}

func (t *historyTree) appendBlock(hash types.Hash) {
	node := layout{0}.addHashes(hash).computeHash()
	for count := t.leafCount; count%2 == 1; count /= 2 {
		node, t.peaks = hashHistoryNode(t.peaks[len(t.peaks)-1], node), t.peaks[:len(t.peaks)-1]
	}
	t.peaks, t.leafCount = append(t.peaks, node), t.leafCount+1
}

// computeRoot needs at least one leaf.
func (t *historyTree) computeRoot() types.Hash {
	root := t.peaks[len(t.peaks)-1]
	for _, peak := range slices.Backward(t.peaks[:len(t.peaks)-1]) {
		root = hashHistoryNode(peak, root)
	}
	return root
}

// checkHistoryRoots recomputes the history_root of each block of s, if s has all earlier hashes.
func (c *checker) checkHistoryRoots(s *shard) {
	c.agreement.addCount("recomputed_history_root_count", 0)
	if uint64(len(s.earlierHashes)) != s.Opening.Height {
		return
	}
	var tree historyTree
	for _, hash := range s.earlierHashes {
		tree.appendBlock(hash)
	}
	for _, header := range s.blockHeaders {
		if tree.appendBlock(header.ParentHash); header.Version == 0 {
			continue
		}
		c.agreement.addCount("recomputed_history_root_count", 1)
		if tree.computeRoot() != header.HistoryRoot {
			c.agreement.addViolation("the blocks before block %d do not hash to its history_root", header.Height)
		}
	}
}
