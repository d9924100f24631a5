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

// isBelowMassRestartLimit reports whether keys hold less than 2/3 - 1/20 = 37/60 of the stake.
func (b stakeBounds) isBelowMassRestartLimit(keys types.Bitmap) bool {
	inside, outside := b.splitStake(keys)
	return 23*inside < 37*outside
}

// listFaulty returns the keys that claim 1 counts: Byzantine or untrusted, duplicated, or rolled
// back and not registered again.
func (c *Cluster) listFaulty() types.Bitmap {
	faulty := c.config.Byzantine.Union(c.untrustedKeys)
	for _, h := range c.Hosts {
		if h.isRolledBack || h.isPaired() {
			faulty.Add(h.Node)
		}
	}
	return faulty
}

// hasOnlyHonestKeys is the part of conditions B and C that concerns no stake. An upgraded network
// does not meet it, because its backups can be from eras that are only as safe as version 4.
func (c *Cluster) hasOnlyHonestKeys() bool {
	return len(c.config.Byzantine) == 0 && len(c.untrustedKeys) == 0 &&
		c.Genesis.ProtocolVersion().Rules().HasIncarnations
}

// meetsSafetyCondition reports whether condition A, B or C of claim 1 holds with faulty under bounds.
func (c *Cluster) meetsSafetyCondition(bounds stakeBounds, faulty types.Bitmap) bool {
	return bounds.isBelowThird(faulty) ||
		(c.hasOnlyHonestKeys() && (c.config.DisablesMassRestart || bounds.isBelowMassRestartLimit(faulty)))
}

// canAddFaulty reports whether claim 1's precondition holds with key faulty too.
func (s *scenario) canAddFaulty(key types.NodeID) bool {
	return s.meetsSafetyCondition(s.bounds, s.listFaulty().Union(types.NewBitmap(key)))
}

// canRestore adds that an intact disk keeps each finalized block, without which the run cannot converge.
func (s *scenario) canRestore(key types.NodeID) bool {
	return s.canAddFaulty(key) && s.bounds.isBelowQuorum(s.listRolledBack().Union(types.NewBitmap(key)))
}

func (c *Cluster) listRolledBack() (keys types.Bitmap) {
	for _, h := range c.listHosts(func(h *Host) bool { return h.isRolledBack }) {
		keys.Add(h.Node)
	}
	return keys
}

// canDistrust reports whether condition A holds with key Byzantine, and has held throughout the run.
// A turnover needs the budget of its successors.
func (s *scenario) canDistrust(key types.NodeID) bool {
	faulty := s.listFaulty().Union(types.NewBitmap(key))
	for _, h := range s.listHosts(func(h *Host) bool { return h.restoreCount > 0 && s.hasOnlyHonestKeys() }) {
		faulty.Add(h.Node)
	}
	return s.turnover == nil && s.bounds.isBelowThird(faulty)
}

// canRestoreTogether reports whether the protocol must tolerate the restore of hosts. Beyond the
// safety conditions, it must if every mass restart needs an intact validator that holds every proof.
func (s *scenario) canRestoreTogether(hosts []*Host) bool {
	faulty := s.listFaulty()
	for _, h := range hosts {
		faulty.Add(h.Node)
	}
	if s.meetsSafetyCondition(s.bounds, faulty) && s.bounds.isBelowQuorum(faulty) {
		return true
	}
	var others types.Bitmap
	for _, h := range s.Hosts {
		isUpToDate := !faulty.Has(h.Node) && h.HasRole(peers.RoleActive) && h.durableHeight == s.Height() &&
			h.Replica().Chain.Finality().LastLink().View() >= s.signatures.lastSignedView
		if !isUpToDate {
			others.Add(h.Node)
		}
	}
	otherStake, upToDateStake := s.bounds.splitStake(others)
	return s.hasOnlyHonestKeys() && !slices.ContainsFunc(s.Hosts, (*Host).isPaired) &&
		100*otherStake < massRestartPercent*(otherStake+upToDateStake)
}

// trySetBounds adopts bounds if the preconditions hold under them.
func (s *scenario) trySetBounds(bounds stakeBounds) bool {
	isAllowed := s.mode == ModeBeyond ||
		(s.meetsSafetyCondition(bounds, s.listFaulty()) && bounds.isBelowQuorum(s.listRolledBack()))
	if isAllowed {
		s.bounds = bounds
	}
	return isAllowed
}
