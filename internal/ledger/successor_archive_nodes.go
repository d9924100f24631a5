package ledger

import (
	"slices"

	"marlowe.example/marrow/types"
)

// exportArchiveNodes returns the archive nodes that the successor genesis has, under their new IDs. It returns
// nil, which selects the default list, if those are no valid explicit list.
func (r *Registry) exportArchiveNodes(genesis *types.Genesis) (nodes []types.ArchiveNode) {
	for _, listed := range r.ArchiveNodes {
		node, _ := r.FindActingNode(listed.Node)
		isValidator := func(v types.GenesisValidator) bool { return v.TransportKey == node.TransportKey }
		isObserver := func(o types.GenesisObserver) bool { return o.TransportKey == node.TransportKey }
		if index := slices.IndexFunc(genesis.Validators, isValidator); index >= 0 {
			listed.Node = types.NodeID(index)
		} else if index = slices.IndexFunc(genesis.ListObservers(), isObserver); index >= 0 {
			listed.Node = types.FirstObserverID + types.NodeID(index)
		} else {
			continue
		}
		nodes = append(nodes, listed)
	}
	if types.ValidateArchiveNodes(nodes) != nil {
		return nil
	}
	return nodes
}
