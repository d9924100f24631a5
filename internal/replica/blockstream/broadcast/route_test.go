package broadcast

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/replica/topology"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// treeFixture has validators at random sites, of which downRatio are no relays.
type treeFixture struct {
	route
	set   *types.ValidatorSet
	graph *topology.Graph
}

func newTreeFixture(validatorCount, siteCount int, downRatio float64) *treeFixture {
	f := &treeFixture{route: route{signer: 20, leader: 7, sites: make(siteList, siteCount)}}
	f.set = testnet.New(testnet.Config{Stakes: slices.Repeat([]uint64{1000}, validatorCount)}).Genesis.ValidatorSet()
	f.graph = topology.NewGraph(types.Hash{1}, f.set.Indexes(), 48)
	random := rand.New(rand.NewPCG(1, 1))
	for node := range types.NodeID(validatorCount) {
		if random.Float64() >= downRatio {
			f.relays.Add(node)
		}
		if siteCount > 0 {
			f.sites[random.IntN(siteCount)].Add(node)
		}
	}
	return f
}

func newItemKey(index int) Key {
	digest := sha256.Sum256(fmt.Append(nil, index))
	return Key(digest[:])
}

// sendItem calls visit for each copy, and returns each reached validator's number of hops.
func (f *treeFixture) sendItem(key Key, visit func(sender, child types.NodeID)) map[types.NodeID]int {
	hopCounts := map[types.NodeID]int{f.signer: 0}
	for queue := []types.NodeID{f.signer}; len(queue) > 0; queue = queue[1:] {
		for _, child := range f.listChildren(f.graph, f.set, key, queue[0]) {
			visit(queue[0], child)
			if _, isReached := hopCounts[child]; !isReached {
				hopCounts[child], queue = hopCounts[queue[0]]+1, append(queue, child)
			}
		}
	}
	return hopCounts
}

func TestItemReachesEveryValidatorOnceAlongEdgesOfItsSite(t *testing.T) {
	for _, test := range []struct {
		validatorCount, siteCount, maxHopCount int
		downRatio                              float64
	}{{640, 0, 5, 0.3}, {1000, 3, 6, 0.03}, {1000, 3, 7, 0.3}} {
		f := newTreeFixture(test.validatorCount, test.siteCount, test.downRatio)
		for index := range 4 {
			copyCount, distantCount, leafCopyCount := 0, 0, 0
			f.shape = Shape(index % 2)
			hopCounts := f.sendItem(newItemKey(index), func(sender, child types.NodeID) {
				if copyCount++; f.sites.findSite(sender) != f.sites.findSite(child) {
					distantCount++
				}
				if sender != f.signer && !f.relays.Has(sender) {
					leafCopyCount++
				}
				if sender != f.signer && child != f.leader && !f.graph.AreNeighbors(sender, child) {
					t.Errorf("%+v: relay %d sends to validator %d, which is no neighbor", test, sender, child)
				}
			})
			maxHopCount := 0
			for _, hopCount := range hopCounts {
				maxHopCount = max(maxHopCount, hopCount)
			}
			if len(hopCounts) != test.validatorCount || copyCount > test.validatorCount+6 || distantCount > 4 ||
				leafCopyCount > 0 || maxHopCount > test.maxHopCount {
				t.Errorf("%+v: item %d reaches %d in %d hops with %d copies, %d between sites and %d from leaves",
					test, index, len(hopCounts), maxHopCount, copyCount, distantCount, leafCopyCount)
			}
		}
	}
}

func TestSiteWithoutRelaysGetsOneCopyFromTheSigner(t *testing.T) {
	f := newTreeFixture(1000, 3, 0)
	f.relays = f.relays.Subtract(f.sites[(f.sites.findSite(f.signer)+1)%3])
	if children := f.listChildren(f.graph, f.set, newItemKey(0), f.signer); len(children) > 4 {
		t.Errorf("the signer sends %d copies, expected one for each site and for the leader", len(children))
	}
}

// A link of 250 Mbit/s carries 3.8 copies of 100,000 transfers/s.
func TestRelaysShareTheSending(t *testing.T) {
	const itemCount, disseminatorCount = 256, 16
	f := newTreeFixture(300, 3, 0.03)
	copyCounts := make([]int, 300)
	for index := range itemCount {
		f.signer = types.NodeID(20 + index%disseminatorCount)
		f.sendItem(newItemKey(index), func(sender, _ types.NodeID) { copyCounts[sender]++ })
	}
	if maxCopies := float64(slices.Max(copyCounts)) / itemCount; maxCopies > 2 {
		t.Errorf("a validator sends %.2f copies per item, expected at most 2", maxCopies)
	}
}

func BenchmarkListChildren(b *testing.B) {
	for _, siteCount := range []int{0, 3} {
		f := newTreeFixture(1000, siteCount, 0.03)
		b.Run(fmt.Sprintf("sites=%d/graph", siteCount), func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				f.listChildren(f.graph, f.set, Key{byte(index)}, types.NodeID(index%1000))
			}
		})
		b.Run(fmt.Sprintf("sites=%d/full_mesh", siteCount), func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				f.listFullMeshChildren(f.set, f.relays, Key{byte(index)}, types.NodeID(index%1000))
			}
		})
	}
}
