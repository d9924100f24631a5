package sim

import (
	"cmp"
	"slices"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/types"
)

// maxTakeoverWait bounds each wait of a fault for a takeover or a confirmation.
const maxTakeoverWait = 5 * Slot

// scheduleLateRepair is like scheduleRepair, but leaves the time for a mass restart.
func (s *failoverScenario) scheduleLateRepair(repair func()) {
	s.Schedule(max(min(3*Slot+s.drawDuration(10*Slot), s.faultsEndAt-s.Elapsed()), 0), repair)
}

func (s *failoverScenario) crashAndRestart(h *Host) {
	s.planCrash(h, 12, func(effect Effect) bool { return effect.IsSync }, s.restartHost)
}

func (s *failoverScenario) stopHost(h *Host) {
	if h.Kill(); s.drawBool(0.5) {
		h.CutPower()
	}
}

// takeOver stops the active host of the key of h.
func (s *failoverScenario) takeOver(h *Host) {
	for _, active := range s.listActive() {
		if active.Node == h.Node {
			s.stopHost(active)
			s.scheduleLateRepair(active.Start)
		}
	}
}

// partitionPairs puts the hosts of each pair on different sides.
func (s *failoverScenario) partitionPairs(*Host) {
	var side []*Host
	for _, h := range s.Hosts[:len(s.config.Stakes)] {
		if partners := h.listPartners(); s.drawBool(0.5) {
			side = append(side, h)
		} else {
			side = append(side, partners...)
		}
	}
	s.scheduleLateRepair(s.Isolate(side...))
}

// returnFormerPrimaries lets the pairs fail over in turn. The former primaries start beside
// some unpaired validators, without a path to their replacements.
func (s *failoverScenario) returnFormerPrimaries(*Host) {
	var stopped []*Host
	for _, h := range s.listActive() {
		if partners := h.listPartners(); len(partners) > 0 && s.runFaultyFor(0) {
			s.stopHost(h)
			stopped = append(stopped, h)
			s.runFaultyUntil(maxTakeoverWait, func() bool { return partners[0].HasRole(peers.RoleActive) })
		}
	}
	if len(stopped) > 0 && s.runFaultyFor(s.drawDuration(2*Slot)) {
		s.recordEvent("former_primaries")
		unpaired := s.listHosts(func(h *Host) bool { return !h.isPaired() && s.drawBool(0.8) })
		s.scheduleLateRepair(s.Isolate(slices.Concat(stopped, unpaired)...))
	}
	for _, h := range stopped {
		h.Start()
	}
}

func (s *failoverScenario) restoreHosts(h *Host) {
	for _, h := range s.selectRestorable(drawElement(s.random, []*Host{h}, s.drawHosts(0.5))) {
		s.restoreBackup(h, s.drawBackup(h))
		s.restartHost(h)
	}
}

// loseSite cuts off some active hosts with the standbys of the other keys, which may finalize. That site is then
// lost, and its active hosts are restored beside the others.
func (s *failoverScenario) loseSite(*Host) {
	lost := s.selectRestorable(s.listActive())
	standbys := s.listHosts(func(h *Host) bool {
		return h.HasRole(peers.RoleStandby) && !slices.ContainsFunc(lost, func(other *Host) bool { return other.Node == h.Node })
	})
	heal := s.Isolate(slices.Concat(lost, standbys)...)
	isFaulty := s.runFaultyFor(3*Slot + s.drawDuration(4*Slot))
	if heal(); !isFaulty || !s.canRestoreHosts(lost...) {
		return
	}
	s.recordEvent("lost_site")
	for _, h := range standbys {
		h.CutPower()
		s.scheduleLateRepair(h.Start)
	}
	for _, h := range lost {
		h.CutPower()
		s.restoreBackup(h, s.drawBackup(h))
		h.Start()
	}
}

// leaveStore gives the stopped h another store, none, or another machine. It returns how to undo that.
func (s *failoverScenario) leaveStore(h *Host) (undo func()) {
	h.recordStoreFault() // A copy of the other host's disk may have swapped that host's digest in a shared store.
	if former := h.PersistentStore; former != nil || s.drawBool(0.3) {
		h.ChangeStore(drawElement(s.random, nil, newDigestStore(true)))
		return func() { h.ChangeStore(former) }
	}
	return h.MoveToNewMachine()
}

func (s *failoverScenario) changeStore(h *Host) {
	h.Kill()
	s.leaveStore(h)
	s.scheduleRepair(h.Start)
}

// disablePartners keeps the other hosts of the key stopped, which makes a confirmation of h true. They return
// once no confirmation is in force.
func (s *failoverScenario) disablePartners(h *Host) {
	for _, other := range h.listPartners() {
		if other.isDisabled || h.isDisabled {
			continue
		}
		other.CutPower()
		other.isDisabled = true
		var enable func()
		enable = func() {
			if h.isConfirmationInForce() {
				s.Schedule(Slot, enable)
				return
			}
			h.confirmedEraCount, other.isDisabled = 0, false
			other.Start()
		}
		s.scheduleLateRepair(enable)
	}
}

// confirmHalfPairs cuts the power of many hosts, of whose pairs only the former primary returns.
func (s *failoverScenario) confirmHalfPairs(*Host) {
	for _, h := range s.listActive() {
		if s.drawBool(0.7) {
			s.disablePartners(h)
		}
		if s.drawBool(0.7) {
			h.CutPower()
			s.scheduleRepair(h.Start)
		}
	}
}

// confirmAndRestore makes the network need a confirmation of the largest single host, which has left its store. After
// further blocks, it is restored beside that store, and beside the validators that have missed them.
func (s *failoverScenario) confirmAndRestore(*Host) {
	unpaired := slices.DeleteFunc(s.listActive(), (*Host).isPaired)
	if len(unpaired) == 0 {
		return
	}
	h := slices.MaxFunc(unpaired, func(left, right *Host) int { return cmp.Compare(s.bounds[left.Node].high, s.bounds[right.Node].high) })
	absentKeys := drawFaulty(s.random, len(s.bounds), len(s.bounds), func(keys types.Bitmap) bool {
		return !keys.Has(h.Node) && s.bounds.isBelowThird(keys)
	})
	absent := s.listHosts(func(other *Host) bool { return other != h && absentKeys.Has(other.Node) })
	heal := s.Isolate(absent...)
	h.Kill()
	backup, undo, height := h.TakeBackup(), s.leaveStore(h), s.Height()
	h.Start()
	for deadline := s.Elapsed() + 2*maxTakeoverWait; s.Elapsed() < deadline && s.Height() <= height+1 && s.runFaultyFor(Slot/2); {
		h.attemptConfirmation()
	}
	if heal(); !s.runFaultyFor(0) || !s.canRestoreHosts(h) {
		return
	}
	s.recordEvent("restore_beside_former_store", h)
	s.scheduleLateRepair(s.Isolate(append(absent, h)...))
	h.Kill()
	undo()
	s.restoreBackup(h, backup)
	h.Start()
}
