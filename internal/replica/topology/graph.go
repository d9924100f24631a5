// Package topology says which connections a node needs: those to its neighbors in a sparse graph that all
// nodes share, and those that its components request for a while. See journal/sparse-mesh.md.
package topology

import (
	"bytes"
	"encoding/binary"
	"math"

	"marlowe.example/marrow/types"
)

// Graph is a pseudo-random graph, and part of the peer protocol. Whether two nodes are neighbors depends only on
// their IDs and on the number of validators, so a change of the set or of its stakes moves few edges.
type Graph struct {
	seed    uint64
	members types.Bitmap
	// Two nodes are neighbors if the hash of their IDs is at most threshold.
	threshold uint64
	// neighborWords caches getNeighborWords by validator index.
	neighborWords []bitset
}

// NewGraph returns a graph in which a node has about degree neighbors among members. It is complete if degree
// is zero, or if that would save at most a quarter of the edges.
func NewGraph(seed types.Hash, members types.Bitmap, degree int) *Graph {
	g := &Graph{
		seed: binary.BigEndian.Uint64(seed[:]), members: members, threshold: math.MaxUint64,
		neighborWords: make([]bitset, 8*len(members)),
	}
	if count := members.Count(); degree > 0 && 3*count > 4*degree {
		g.threshold = math.MaxUint64 / uint64(count) * uint64(degree)
	}
	return g
}

// IsComplete reports whether all nodes are neighbors.
func (g *Graph) IsComplete() bool { return g.threshold == math.MaxUint64 }

// estimateDegree returns the mean number of a node's neighbors among otherCount other nodes.
func (g *Graph) estimateDegree(otherCount int) int {
	return int((g.threshold>>32*uint64(otherCount) + 1<<31) >> 32)
}

// HasMembers reports whether the graph was built for members.
func (g *Graph) HasMembers(members types.Bitmap) bool { return bytes.Equal(g.members, members) }

// AreNeighbors is symmetric, and also defined for nodes that are no members.
func (g *Graph) AreNeighbors(first, second types.NodeID) bool {
	// This is the finalizer of SplitMix64.
	hash := g.seed + (uint64(min(first, second))<<32|uint64(max(first, second)))*0x9e3779b97f4a7c15
	hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
	hash = (hash ^ hash>>27) * 0x94d049bb133111eb
	return first != second && hash^hash>>31 <= g.threshold
}

func (g *Graph) countWords() int { return (len(g.members) + 7) / 8 }

// getNeighborWords returns the members that are neighbors of node. The result is read-only.
func (g *Graph) getNeighborWords(node types.NodeID) bitset {
	isCached := int(node) < len(g.neighborWords)
	if isCached && g.neighborWords[node] != nil {
		return g.neighborWords[node]
	}
	neighbors := make(bitset, g.countWords())
	for member := range g.members.All() {
		if g.AreNeighbors(node, member) {
			neighbors[member/64] |= 1 << (member % 64)
		}
	}
	if isCached {
		g.neighborWords[node] = neighbors
	}
	return neighbors
}
