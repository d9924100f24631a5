package topology

import (
	"encoding/binary"
	"math/rand/v2"

	"marlowe.example/marrow/types"
)

// TreeSpec selects a broadcast tree. The tree is part of the peer protocol, so it depends on PCG's output alone.
type TreeSpec struct {
	Seed [16]byte
	// Source sends to RootCount of Members, and to those that no other member reaches. It is no member.
	Source    types.NodeID
	RootCount int
	// ChainsRoots prefers as the next root a neighbor of the previous one, and not of Source.
	ChainsRoots bool
	// A member that is not in Relays gets children only if they have no neighbor that is.
	Members, Relays types.Bitmap
	// FanOut is the number of children of a member with the mean number of neighbors.
	FanOut int
}

// tree is a breadth-first search of the members, in an order that the seed selects.
type tree struct {
	graph  *Graph
	random *rand.PCG
	// order has the members that have a parent, and childCounts is parallel to it.
	order       []types.NodeID
	childCounts []int32
	memberCount int
	members     bitset
	// pools have the other members: the relays, and the rest.
	pools [2]bitset
	// children are those of node.
	node     types.NodeID
	children []types.NodeID
}

// BuildTree returns the roots of a tree, and the children of node.
func (g *Graph) BuildTree(spec *TreeSpec, node types.NodeID) (roots, children []types.NodeID) {
	t := &tree{
		graph: g, random: rand.NewPCG(binary.BigEndian.Uint64(spec.Seed[:]), binary.BigEndian.Uint64(spec.Seed[8:])),
		members: newBitset(spec.Members, g.countWords()), node: node,
	}
	t.memberCount = t.members.countCommon(t.members)
	t.order, t.childCounts = make([]types.NodeID, 0, t.memberCount), make([]int32, t.memberCount)
	relays := newBitset(spec.Relays, len(t.members))
	t.pools = [2]bitset{make(bitset, len(relays)), make(bitset, len(relays))}
	for index, word := range t.members {
		t.pools[0][index], t.pools[1][index] = word&relays[index], word&^relays[index]
	}
	rootCount := min(spec.RootCount, t.memberCount)
	t.addRoots(spec, rootCount)
	t.addChildren(relays, spec.FanOut, t.pools[:1])
	t.addChildren(relays, spec.FanOut, t.pools[:])
	t.addChildren(relays, 2*spec.FanOut, t.pools[:])
	t.addChildren(t.members, 2*spec.FanOut, t.pools[:])
	t.addMembers(spec.Source, t.members, t.memberCount, t.pools[:])
	return t.order[:rootCount], t.children
}

func (t *tree) addRoots(spec *TreeSpec, rootCount int) {
	for sender := spec.Source; len(t.order) < rootCount; sender = t.order[len(t.order)-1] {
		endCount := rootCount
		if spec.ChainsRoots {
			endCount = len(t.order) + 1
		}
		for index := range t.pools {
			t.addMembers(spec.Source, t.graph.getNeighborWords(sender), endCount-len(t.order), t.pools[index:index+1])
			t.addMembers(spec.Source, t.members, endCount-len(t.order), t.pools[index:index+1])
		}
	}
}

// addChildren gives each member of order that is in parents about fanOut children in all, from pools.
func (t *tree) addChildren(parents bitset, fanOut int, pools []bitset) {
	endCount, meanDegree := len(t.order), t.graph.estimateDegree(max(t.memberCount-1, 0))+1
	for _, pool := range pools {
		endCount += pool.countCommon(pool)
	}
	for position := 0; position < len(t.order) && len(t.order) < endCount; position++ {
		parent := t.order[position]
		neighbors := t.graph.getNeighborWords(parent)
		if !parents.has(parent) || (!pools[0].hasCommon(neighbors) && !pools[len(pools)-1].hasCommon(neighbors)) {
			continue
		}
		// A member with more neighbors is more often near a root, so it gets fewer children.
		degree := neighbors.countCommon(t.members) + 1
		maxCount := max((fanOut*meanDegree+degree/2)/degree, 1) - int(t.childCounts[position])
		t.childCounts[position] += int32(t.addMembers(parent, neighbors, maxCount, pools))
	}
}

// addMembers moves up to maxCount random candidates from pools, the first pool first, to the children of
// parent. It returns their number.
func (t *tree) addMembers(parent types.NodeID, candidates bitset, maxCount int, pools []bitset) (count int) {
	for ; len(pools) > 0 && count < maxCount; pools = pools[1:] {
		for commonCount := pools[0].countCommon(candidates); commonCount > 0 && count < maxCount; commonCount-- {
			member := pools[0].removeCommon(candidates, int(t.random.Uint64()>>32*uint64(commonCount)>>32))
			if t.order, count = append(t.order, member), count+1; parent == t.node {
				t.children = append(t.children, member)
			}
		}
	}
	return count
}
