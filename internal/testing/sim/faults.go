package sim

import (
	"math"
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

const (
	maxHostCount = 10
	// largeClockJump is the size of the jump that slashed 3,000 keys on Medalla.
	largeClockJump = 4 * time.Hour
)

// faults are the actions of a random run. Each gets a random host.
var faults = []func(*scenario, *Host){
	(*scenario).restartHost, (*scenario).crashBetweenEffects, (*scenario).restartMany, (*scenario).restoreHost,
	(*scenario).restoreAfterPermit, (*scenario).pauseHost, (*scenario).slowHost, (*scenario).addPair,
	(*scenario).partitionNetwork, (*scenario).cutLeaderAfterPermit, (*scenario).resetConnections, (*scenario).jumpClock,
	(*scenario).changeStake, (*scenario).registerValidator, (*scenario).showOffense, (*scenario).restoreInTurn,
	(*scenario).floodAndExit, (*scenario).floodMessages, (*scenario).limitHost, (*scenario).submitBurst,
	(*scenario).restoreMany, (*scenario).failStores, (*scenario).rollBackStore, (*scenario).confirmEagerly,
	(*scenario).addColdHosts,
}

func (s *scenario) canAddHost() bool { return len(s.Hosts) < max(maxHostCount, len(s.config.Stakes)+3) }

// scheduleRepair calls repair after a random time, and at the latest when the faults end.
func (s *scenario) scheduleRepair(repair func()) {
	duration := s.drawDuration(drawElement(s.random, Slot/20, Slot, 4*Slot, 4*Slot, s.faultsEndAt))
	s.Schedule(min(duration, s.faultsEndAt-s.Elapsed()), repair)
}

func (s *scenario) drawHosts(probability float64) []*Host {
	return s.listHosts(func(*Host) bool { return s.drawBool(probability) })
}

func (s *scenario) restartHost(h *Host) {
	if h.Kill(); s.drawBool(0.5) {
		h.CutPower()
	}
	s.scheduleRepair(h.Start)
}

func (s *scenario) restartMany(*Host) {
	for _, h := range s.drawHosts(drawElement(s.random, 0.5, 1)) {
		s.restartHost(h)
	}
}

// planCrash crashes h before one of its next maxCount selected effects.
func (s *scenario) planCrash(h *Host, maxCount int, isSelected func(Effect) bool, onCrash func(*Host)) {
	remainingCount := s.random.IntN(maxCount)
	h.CrashBefore(func(effect Effect) bool {
		if isSelected(effect) {
			remainingCount--
		}
		return remainingCount < 0 && s.Elapsed() < s.faultsEndAt
	}, func() { onCrash(h) })
}

// crashBetweenEffects also hits a stopped host, during its next start.
func (s *scenario) crashBetweenEffects(h *Host) {
	switch s.random.IntN(3) {
	case 0:
		s.planCrash(h, 60, func(Effect) bool { return true }, s.restartHost)
	case 1:
		s.planCrash(h, 8, func(effect Effect) bool { return effect.IsSync }, s.restartHost)
	default:
		s.planCrash(s.FindLeader(s.liveness.view), 4*len(s.Hosts), func(effect Effect) bool {
			return effect.Kind == wire.KindProposal || effect.Kind == wire.KindAnnouncement || effect.Kind == wire.KindStatus
		}, drawElement(s.random, s.restartHost, s.restoreHost))
	}
}

func (s *scenario) cutLeaderAfterPermit(*Host) {
	s.runAfterPermit(func(_, leader *Host) { s.scheduleRepair(s.CutOneWay([]*Host{leader}, s.drawHosts(0.7))) })
}

func (s *scenario) pauseHost(h *Host) {
	h.Pause()
	s.scheduleRepair(h.Resume)
}

func (s *scenario) slowHost(h *Host) {
	h.ExtraDelay = s.drawDuration(Slot / 4)
	s.recordEvent("slow_host", h, h.ExtraDelay)
	s.scheduleRepair(func() { h.ExtraDelay = 0 })
}

// tryAddSecondHost returns a stopped host with the key of h and an empty, old or current disk, or nil.
func (s *scenario) tryAddSecondHost(h *Host) *Host {
	// A new host has no checkpoint, and so needs a founder to sync from.
	hasTurnover := s.turnover != nil && len(s.Signers) > len(s.config.Stakes)
	if !s.canAddHost() || hasTurnover || h.isPaired() || !s.canAddFaulty(h.Node) {
		return nil
	}
	second := s.AddHost(h.Node)
	s.recordEvent("pair", second)
	if s.drawBool(0.5) {
		second.Restore(drawElement(s.random, append(slices.Clip(s.backups[h]), h.TakeBackup())...))
	}
	if second.PersistentStore != nil && s.drawBool(0.3) {
		second.PersistentStore = newDigestStore(true)
	}
	return second
}

func (s *scenario) addPair(h *Host) {
	second := s.tryAddSecondHost(h)
	if second == nil {
		return
	}
	if s.drawBool(0.5) {
		// Each other host reaches only one of the two, so both can sign.
		side := s.drawHosts(0.5)
		s.scheduleRepair(s.Cut([]*Host{h}, side))
		s.scheduleRepair(s.Cut([]*Host{second}, s.ListOthers(side...)))
	}
	second.Start()
}

func (s *scenario) partitionNetwork(h *Host) {
	side := drawElement(s.random, []*Host{h}, s.drawHosts(0.4))
	switch others := s.ListOthers(side...); s.random.IntN(5) {
	case 0:
		s.scheduleRepair(s.CutOneWay(side, others))
	case 1:
		s.scheduleRepair(s.CutOneWay(others, side))
	case 2: // Non-transitive: the hosts that are not drawn reach both sides.
		s.scheduleRepair(s.Cut(side, s.drawHosts(0.5)))
	default:
		s.scheduleRepair(s.Cut(side, others))
	}
	if s.drawBool(0.3) {
		s.resetConnections(h)
	}
}

func (s *scenario) resetConnections(*Host) {
	for _, h := range s.drawHosts(0.5) {
		if h.IsRunning() {
			s.recordEvent("reset_connections", h)
			s.liveness.resetConnectivity(h)
			for _, local := range h.process.endpoints {
				local.closeEndpoint()
			}
		}
	}
}

func (s *scenario) jumpClock(h *Host) {
	offset := drawElement(s.random, largeClockJump, s.drawDuration(3*Slot))
	if !s.drawBool(0.6) {
		offset = -offset
	}
	hosts := []*Host{h}
	if s.drawBool(0.1) {
		hosts = s.Hosts // A shared time source is wrong.
	}
	for _, h := range hosts {
		s.offsetClock(h, offset)
	}
}

func (s *scenario) offsetClock(h *Host, offset time.Duration) {
	h.ClockOffset = offset
	s.recordEvent("clock_jump", h, h.ClockOffset)
	s.scheduleRepair(func() {
		s.recordEvent("clock_reset", h)
		h.ClockOffset = 0
	})
}

func (s *scenario) changeStake(h *Host) {
	if s.turnover != nil {
		return
	}
	if byzantine := s.listHosts((*Host).isByzantine); len(byzantine) > 0 && s.drawBool(0.3) {
		h = drawElement(s.random, byzantine...)
	}
	bounds := slices.Clone(s.bounds)
	stake := &bounds[h.Node]
	operation := &types.Operation{Kind: types.OperationWithdraw, Node: h.Node, Amount: 1 + s.random.Uint64N(stake.high/4+1)}
	switch s.random.IntN(3) {
	case 0:
		operation.Kind = types.OperationDeposit
		stake.high += operation.Amount
	case 1:
		stake.low -= min(stake.low, operation.Amount)
	default:
		operation.Amount, stake.low = 0, 0
	}
	if s.trySetBounds(bounds) {
		s.SubmitOperation(int(h.Node)%len(s.MemberKeys), operation)
	}
}

// tryExit withdraws the whole deposit of a founder if the fault budget allows it.
func (s *scenario) tryExit(node types.NodeID) bool {
	bounds := slices.Clone(s.bounds)
	bounds[node].low = 0
	isAllowed := s.trySetBounds(bounds)
	if isAllowed {
		s.SubmitOperation(int(node), &types.Operation{Kind: types.OperationWithdraw, Node: node})
	}
	return isAllowed
}

func (s *scenario) registerValidator(h *Host) {
	if s.turnover != nil {
		return
	}
	node, deposit := len(s.bounds), 1+s.random.Uint64N(s.bounds[h.Node].high)
	if s.mode == ModeWithin && s.canAddHost() && !s.hasRegistration && s.trySetBounds(append(slices.Clip(s.bounds), stakeRange{high: deposit})) {
		// A second registration could settle first and get this one's index.
		s.hasRegistration = true
		s.SubmitOperation(node%len(s.MemberKeys), s.NewRegistration("", deposit))
		s.AddHost(types.NodeID(node)).Start()
	}
}

// showOffense signs a double or a surround vote with a Byzantine key, and shows it to
// one or two correct hosts.
func (s *scenario) showOffense(*Host) {
	if len(s.config.Byzantine) == 0 {
		return
	}
	offender := drawElement(s.random, slices.Collect(s.config.Byzantine.All())...)
	round := drawElement(s.random, 3, s.liveness.view.Round()+3, math.MaxUint64-s.random.Uint64N(1<<40))
	evidence := s.SignDoubleVote(round, offender)
	if s.drawBool(0.5) {
		evidence.Second = s.SignVotes(types.Link{Source: types.Checkpoint{Round: round - 2}, Target: types.Checkpoint{Round: round - 1}}, offender)
	}
	s.showToRandomHosts(evidence, 3*Slot)
}

// showToRandomHosts shows evidence whole, or its halves less than maxDelay apart.
func (s *scenario) showToRandomHosts(evidence types.Evidence, maxDelay time.Duration) {
	correct := s.listHosts((*Host).isCorrect)
	if first := drawElement(s.random, correct...); s.drawBool(0.3) {
		s.ShowEvidence(first, evidence)
	} else {
		s.ShowVotes(first, drawElement(s.random, first, drawElement(s.random, correct...)), s.drawDuration(maxDelay), evidence)
	}
}
