package sim

import (
	"encoding/binary"
	"slices"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/types"
)

// canAttest reports whether the host is correct and near the tip, and has the old IDs of member, or of all for "".
func (h *Host) canAttest(member string) bool {
	c := h.cluster
	if !h.isResponsive() || h.isByzantine() || h.Height()+maxLagBlocks < c.Height() {
		return false
	}
	_, coveredHeight, err := h.Replica().Context.IDs.FindKeptIDs(member, nil)
	return err == nil && coveredHeight >= ledger.ComputeAttestedHeight(c.Registry().NextVersion().Rules(), c.Height())
}

// hasKeeper reports whether a payment of member through ingress is promised an outcome: ingress has
// connections to a node of that member, or to a majority of the archive nodes, that can attest it.
func (c *Cluster) hasKeeper(member string, ingress *Host) bool {
	registry := c.Registry()
	if !registry.NextVersion().Rules().HasKeepers {
		return true
	}
	countKeepers := func(nodes []types.NodeID, scope string) int {
		return len(slices.DeleteFunc(nodes, func(node types.NodeID) bool {
			_, isActing := registry.FindActingNode(node)
			return !isActing || !slices.ContainsFunc(c.Hosts, func(h *Host) bool {
				return h.Node == node && h.canAttest(scope) && (h == ingress || ingress.isConnectedTo(h))
			})
		}))
	}
	return countKeepers(registry.ListMemberNodes(member), member) > 0 ||
		countKeepers(registry.ListArchiveNodeIDs(), "") >= registry.GetArchiveMajority()
}

// hasLostKeepers reports whether member has lost its keepers for good. A correct majority of the archive
// nodes has left, and so have its own correct nodes with its old IDs. No end of a fault can help it.
func (c *Cluster) hasLostKeepers(member string) bool {
	registry := c.Registry()
	isLost := func(node types.NodeID) bool {
		_, isActing := registry.FindActingNode(node)
		return !isActing || c.config.Byzantine.Has(node) ||
			!slices.ContainsFunc(c.Hosts, func(h *Host) bool { return h.Node == node && h.IsRunning() })
	}
	// A node imports pruned IDs only from a majority of the archive nodes.
	isLostOrIncomplete := func(node types.NodeID) bool {
		return isLost(node) ||
			!slices.ContainsFunc(c.Hosts, func(h *Host) bool { return h.Node == node && h.canAttest(member) })
	}
	return registry.NextVersion().Rules().HasKeepers &&
		len(slices.DeleteFunc(registry.ListArchiveNodeIDs(), isLost)) < registry.GetArchiveMajority() &&
		len(slices.DeleteFunc(registry.ListMemberNodes(member), isLostOrIncomplete)) == 0
}

func (r *request) getMember() string { return string(r.transaction.Member) }

// hasRequestWithoutKeepers reports whether a request waits for a member that hasLostKeepers.
func (c *Cluster) hasRequestWithoutKeepers() bool {
	return slices.ContainsFunc(
		c.requests,
		func(submitted *request) bool { return c.hasLostKeepers(submitted.getMember()) },
	)
}

// trustsAnswer reports whether the promises assume a true answer of a Byzantine host to a lookup: it is
// about the host's own member, or most archive nodes are Byzantine.
func (c *Cluster) trustsAnswer(request []byte) bool {
	const countOffset, digestsOffset = 17, 21
	registry := c.Registry()
	if !registry.NextVersion().Rules().HasKeepers || len(request) < digestsOffset || request[0] != 0 {
		return false
	}
	namesMember := len(
		request,
	) > digestsOffset+len(
		types.IDDigest{},
	)*int(
		binary.BigEndian.Uint32(request[countOffset:]),
	)
	return namesMember ||
		types.NewBitmap(registry.ListArchiveNodeIDs()...).
			Intersect(c.config.Byzantine).
			Count() >=
			registry.GetArchiveMajority()
}
