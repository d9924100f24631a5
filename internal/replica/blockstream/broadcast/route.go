package broadcast

import (
	"math"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/topology"
	"marlowe.example/marrow/types"
)

// Shape trades the signer's copies of an item for its hops.
type Shape uint8

// The shapes. Their values are part of the peer protocol.
const (
	// ShapeBulk has the signer send a few copies.
	ShapeBulk Shape = iota
	// ShapeShallow has the signer send more copies, which saves a hop.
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
func (r *route) listChildren(
	graph *topology.Graph, set *types.ValidatorSet, key Key, node types.NodeID,
) []types.NodeID {
	var children []types.NodeID
	// One connection between sites cannot carry all that a disseminator sends, so a distant
	// leader gets the item from a root at its site, or from two if the item is urgent.
	site, leaderSite, signerSite := r.sites.findSite(node), r.sites.findSite(r.leader), r.sites.findSite(r.signer)
	isLeaderDistant := leaderSite != signerSite && leaderSite != noSite
	if node == r.signer {
		if r.leader != node && !isLeaderDistant {
			children = append(children, r.leader)
		}
		for site := noSite; site < len(r.sites); site++ {
			_, roots := graph.BuildTree(r.specifyTree(set, key, site), node)
			children = append(children, roots...)
		}
		return children
	}
	roots, treeChildren := graph.BuildTree(r.specifyTree(set, key, site), node)
	position := slices.Index(roots, node)
	if isLeaderDistant && site == leaderSite && (position == 0 || (position == 1 && r.shape != ShapeBulk)) {
		children = append(children, r.leader)
	}
	// A root also sends to the next one, so that a packet lost between sites delays nobody.
	if site != signerSite && position >= 0 && len(roots) > 1 && r.shape != ShapeDirect {
		children = append(children, roots[(position+1)%len(roots)])
	}
	return append(children, treeChildren...)
}

// specifyTree gives each item its own tree, which spreads the sending evenly.
func (r *route) specifyTree(set *types.ValidatorSet, key Key, site int) *topology.TreeSpec {
	// maxFanOut trades the number of hops for even loads (journal/sparse-mesh.md).
	const maxFanOut = 8
	members := r.listTreeMembers(set, site)
	rootCount := r.shape.countRoots(members.Count(), site != noSite)
	return &topology.TreeSpec{
		Seed: key, Source: r.signer, RootCount: rootCount, Members: members, Relays: r.relays,
		ChainsRoots: site != noSite && site != r.sites.findSite(r.signer),
		FanOut:      min(computeFanOut(members.Count(), max(rootCount, 1))+1, maxFanOut),
	}
}

func (r *route) listTreeMembers(set *types.ValidatorSet, site int) types.Bitmap {
	members := r.sites.listMembers(set.Indexes(), site)
	for _, excluded := range []types.NodeID{r.signer, r.leader} {
		if members.Has(excluded) {
			members = members.Subtract(types.NewBitmap(excluded))
		}
	}
	return members
}

func computeFanOut(memberCount, rootCount int) int {
	return computeCeilingRoot(memberCount/rootCount) + 1
}
