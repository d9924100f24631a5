package broadcast

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"marlowe.example/marrow/types"
)

// In a full mesh, a tree is a shuffled list. Its hubs serve protocol version 4, and are deleted with package recovery.

// selectVersion4Hubs returns the validators that a node of version 4 dials first: the largest, with 70% of the stake.
func selectVersion4Hubs(set *types.ValidatorSet, byStake []types.NodeID) (hubs types.Bitmap) {
	const minHubCount, hubStakePercent = 64, 70
	var stake uint64
	for rank, node := range byStake {
		if rank >= minHubCount && set.IsQuorum(stake) && stake >= set.TotalStake()/100*hubStakePercent {
			break
		}
		hubs.Add(node)
		if validator := set.Find(node); validator != nil {
			stake += validator.Stake
		}
	}
	return hubs
}

// listFullMeshChildren is listChildren for a complete graph.
func (r *route) listFullMeshChildren(
	set *types.ValidatorSet, hubs types.Bitmap, key Key, node types.NodeID,
) []types.NodeID {
	var children []types.NodeID
	// This capacity keeps the tree of a usual validator set off the heap.
	buffer := make([]types.NodeID, 0, 1024)
	// One connection between sites cannot carry all that a disseminator sends, so a distant
	// leader gets the item from a root at its site, or from two if the item is urgent.
	site, leaderSite, signerSite := r.sites.findSite(node), r.sites.findSite(r.leader), r.sites.findSite(r.signer)
	isLeaderDistant := leaderSite != signerSite && leaderSite != noSite
	if node == r.signer {
		if r.leader != node && !isLeaderDistant {
			children = append(children, r.leader)
		}
		for site := noSite; site < len(r.sites); site++ {
			order, rootCount := r.shuffleSite(buffer, set, hubs, key, site)
			children = append(children, order[:rootCount]...)
		}
		return children
	}
	order, rootCount := r.shuffleSite(buffer, set, hubs, key, site)
	position := slices.Index(order, node)
	if position < 0 {
		return nil
	}
	if isLeaderDistant && site == leaderSite && (position == 0 || (position == 1 && r.shape != ShapeBulk)) {
		children = append(children, r.leader)
	}
	// A root also sends to the next one, so that a packet lost between sites delays nobody.
	if site != signerSite && position < rootCount && rootCount > 1 && r.shape != ShapeDirect {
		children = append(children, order[(position+1)%rootCount])
	}
	fanOut := computeFanOut(len(order), rootCount)
	first := min(rootCount+position*fanOut, len(order))
	return append(children, order[first:min(first+fanOut, len(order))]...)
}

// shuffleSite returns the validators of site in breadth-first order, and the number of roots.
// Each item has its own pseudo-random order, which spreads the sending evenly. It overwrites buffer.
func (r *route) shuffleSite(
	buffer []types.NodeID, set *types.ValidatorSet, hubs types.Bitmap, key Key, site int,
) ([]types.NodeID, int) {
	members := r.listTreeMembers(set, site)
	relays, leaves := members.Intersect(r.relays), members.Subtract(r.relays)
	// The shuffle is part of the protocol, so it depends on PCG's output alone.
	source := rand.NewPCG(binary.BigEndian.Uint64(key[:]), binary.BigEndian.Uint64(key[8:]))
	order := buffer[:0]
	for _, indexes := range []types.Bitmap{relays, leaves.Intersect(hubs), leaves.Subtract(hubs)} {
		first := len(order)
		for index := range indexes.All() {
			order = append(order, index)
		}
		for group := order[first:]; len(group) > 1; group = group[:len(group)-1] {
			last, other := len(group)-1, source.Uint64()%uint64(len(group))
			group[last], group[other] = group[other], group[last]
		}
	}
	rootCount := r.shape.countRoots(len(order), site != noSite)
	moveHubsAboveLeaves(order, hubs, rootCount, relays.Count())
	return order, rootCount
}

// moveHubsAboveLeaves reorders the first relayCount members of order so that, as far as
// possible, the parents of the others are hubs. Those others may be connected to hubs only.
func moveHubsAboveLeaves(order []types.NodeID, hubs types.Bitmap, rootCount, relayCount int) {
	firstLeaf := max(relayCount, rootCount)
	if firstLeaf == len(order) {
		return
	}
	fanOut := computeFanOut(len(order), rootCount)
	firstParent, lastParent := (firstLeaf-rootCount)/fanOut, min((len(order)-1-rootCount)/fanOut, relayCount-1)
	for parent, source := firstParent, relayCount-1; parent <= lastParent && source >= 0; {
		switch {
		case hubs.Has(order[parent]):
			parent++
		case hubs.Has(order[source]) && (source < firstParent || source > lastParent):
			order[parent], order[source] = order[source], order[parent]
		default:
			source--
		}
	}
}
