package sim

import (
	"slices"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/types"
)

// stakeRange bounds a key's stake over all eras that the submitted operations can
// lead to, in any order.
type stakeRange struct{ low, high uint64 }

// stakeBounds is indexed by key.
type stakeBounds []stakeRange

func newStakeBounds(stakes []uint64) (bounds stakeBounds) {
	for _, stake := range stakes {
		bounds = append(bounds, stakeRange{low: stake, high: stake})
	}
	return bounds
}

// splitStake returns the most stake that keys can hold, and the least that the
// other keys can.
func (b stakeBounds) splitStake(keys types.Bitmap) (inside, outside uint64) {
	for index, stake := range b {
		if keys.Has(types.NodeID(index)) {
			inside += stake.high
		} else {
			outside += stake.low
		}
	}
	return inside, outside
}

func (b stakeBounds) isBelowThird(keys types.Bitmap) bool {
	inside, outside := b.splitStake(keys)
	return 2*inside < outside
}

func (b stakeBounds) isBelowQuorum(keys types.Bitmap) bool {
	inside, outside := b.splitStake(keys)
	return inside < 2*outside
}

// listFaulty returns the keys that claim 1 counts: Byzantine, duplicated, or rolled
// back and not yet active.
func (c *Cluster) listFaulty() types.Bitmap {
	faulty := slices.Clone(c.config.Byzantine)
	for _, h := range c.Hosts {
		if h.isRolledBack || h.isPaired() {
			faulty.Add(h.Node)
		}
	}
	return faulty
}

// canAddFaulty reports whether claim 1's precondition holds with key faulty too.
func (s *scenario) canAddFaulty(key types.NodeID) bool {
	return s.bounds.isBelowThird(s.listFaulty().Union(types.NewBitmap(key)))
}

// canRestoreTogether reports whether rule 12 must tolerate the restore of hosts, whatever their
// stake. It must while no key is Byzantine or duplicated, and an intact validator holds every proof:
// because it is in each quorum, or because it has just seen the last signed view finalize.
func (s *scenario) canRestoreTogether(hosts []*Host) bool {
	if len(s.config.Byzantine) > 0 || slices.ContainsFunc(s.Hosts, (*Host).isPaired) {
		return false
	}
	faulty := s.listFaulty()
	for _, h := range hosts {
		faulty.Add(h.Node)
	}
	return s.bounds.isBelowQuorum(faulty) || slices.ContainsFunc(s.Hosts, func(h *Host) bool {
		isIntactValidator := !faulty.Has(h.Node) && s.bounds[h.Node].low > 0 && h.HasRole(peers.RoleActive)
		return isIntactValidator && h.durableHeight == s.Height() && h.Replica().Chain.Finality().LastLink().View() >= s.signatures.lastSignedView
	})
}

// trySetBounds adopts bounds if the preconditions hold under them.
func (s *scenario) trySetBounds(bounds stakeBounds) bool {
	isAllowed := s.mode == ModeBeyond || bounds.isBelowThird(s.listFaulty())
	if isAllowed {
		s.bounds = bounds
	}
	return isAllowed
}
