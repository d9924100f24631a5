package broadcast

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

// Shape trades the signer's copies of an item for its hops.
type Shape uint8

// The shapes. Their values are part of the peer protocol.
const (
	// ShapeBulk takes three hops, and the signer sends a few copies.
	ShapeBulk Shape = iota
	// ShapeShallow takes at most two hops that may be long.
	ShapeShallow
	// ShapeDirect has the signer send to every validator.
	ShapeDirect
)

// countRoots returns to how many of a tree's memberCount validators the signer sends.
func (s Shape) countRoots(memberCount int, isSite bool) int {
	rootCount := memberCount
	switch {
	case s == ShapeBulk && isSite:
		rootCount = 1
	case s == ShapeShallow && isSite:
		rootCount = 2
	case s == ShapeBulk:
		rootCount = 4
	case s == ShapeShallow:
		rootCount = max(8, computeCeilingRoot(memberCount))
	}
	return min(rootCount, memberCount)
}

func computeCeilingRoot(value int) int { return int(math.Ceil(math.Sqrt(float64(value)))) }

// route determines who sends an item to whom. Each site has its own tree, so the item
// crosses the wide-area network once, and a failed site relays for no other. One more
// tree has the validators of no site.
type route struct {
	// Neither signer nor leader is in a tree.
	signer, leader types.NodeID
	shape          Shape
	// relays are the healthy validators. The others are leaves, so that they delay nobody.
	relays types.Bitmap
	sites  siteList
}

func (r *route) Code(c *codec.Coder) {
	c.Uint32((*uint32)(&r.signer))
	c.Uint32((*uint32)(&r.leader))
	c.Uint8((*uint8)(&r.shape))
	r.relays.Code(c)
	codec.Slice(c, (*[]types.Bitmap)(&r.sites), maxSites)
}

// isOversized allows for the validators of a later era. Held routes count towards no limit.
func (r *route) isOversized(set *types.ValidatorSet) bool {
	const marginBytes = 32
	validators := set.Validators()
	maxBytes := int(validators[len(validators)-1].Index)/8 + marginBytes
	return len(r.relays) > maxBytes || slices.ContainsFunc(r.sites, func(site types.Bitmap) bool { return len(site) > maxBytes })
}

// listChildren returns the validators to which node sends the item with key.
func (r *route) listChildren(set *types.ValidatorSet, hubs types.Bitmap, key Key, node types.NodeID) []types.NodeID {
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
			order, rootCount := r.buildTree(buffer, set, hubs, key, site)
			children = append(children, order[:rootCount]...)
		}
		return children
	}
	order, rootCount := r.buildTree(buffer, set, hubs, key, site)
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

// buildTree returns the validators of site in breadth-first order, and the number of roots.
// Each item has its own pseudo-random order, which spreads the sending evenly. It overwrites buffer.
func (r *route) buildTree(
	buffer []types.NodeID, set *types.ValidatorSet, hubs types.Bitmap, key Key, site int,
) ([]types.NodeID, int) {
	members := r.sites.listMembers(set.Indexes(), site)
	for _, excluded := range []types.NodeID{r.signer, r.leader} {
		if members.Has(excluded) {
			members = members.Subtract(types.NewBitmap(excluded))
		}
	}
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

func computeFanOut(memberCount, rootCount int) int {
	return computeCeilingRoot(memberCount/rootCount) + 1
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
