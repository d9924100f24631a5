package peers

import "marlowe.example/marrow/types"

// GetClaimedHeight returns the greatest finalized height that a connected instance of node has stated.
// It is a lower bound even if that instance is silent now.
func (t *Table) GetClaimedHeight(node types.NodeID) (height uint64) {
	for _, other := range t.instances[node] {
		height = max(height, other.height)
	}
	return height
}

// IsAnswering reports whether node is this process, or its preferred instance is connected and not silent.
func (t *Table) IsAnswering(node types.NodeID) bool {
	return t.IsSelf(node) || (t.findPreferred(node) != nil && !t.IsSilent(node))
}

func (t *Table) isInstanceSilent(target *instance) bool {
	return t.isUnanswered(target, 2*t.getProbeTimeout())
}
