package sim

import (
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/types"
)

// Mode selects how much stake is faulty in a random run.
type Mode string

// The modes.
const (
	// ModeWithin keeps the preconditions of all claims and promises.
	ModeWithin Mode = "within"
	// ModeBeyond makes a third or more of the stake Byzantine or duplicated. Claim 2,
	// promise 2 and the ledger's invariants still hold.
	ModeBeyond Mode = "beyond"
	// ModeSparse is ModeWithin with so many validators that most have no connection to each other.
	ModeSparse Mode = "sparse"
	// ModeSparseBeyond is the same for ModeBeyond.
	ModeSparseBeyond Mode = "sparse_beyond"
	// ModeOpenPayments is ModeWithin with holds, queued payments and their resolutions besides transfers.
	ModeOpenPayments Mode = "open_payments"
	// ModeUnequal is ModeWithin with cores and links that differ between the hosts, and a floor that a burst exceeds.
	ModeUnequal Mode = "unequal"
	// ModeResources has no fault but Byzantine validators that consume the resources of the others.
	ModeResources Mode = "resources"
	// ModeFailovers has takeovers, restores, changes of digest store and true confirmations, and no Byzantine key.
	ModeFailovers Mode = "failovers"
)

const (
	backupInterval                   = 3 * Slot
	maxBackupsPerHost                = 4
	sparseFounderCount, sparseDegree = 24, 6
)

// BeyondExemptions are the properties that need faulty stake below a third.
var BeyondExemptions = []Property{
	PropertyPermits, PropertyVotes, PropertySingleUse, PropertyAgreement, PropertyPenalty, PropertyLiveness,
	PropertyFence, PropertyNoRequiredWait, PropertyTargets, PropertyWait, PropertyConvergence, PropertyNoFalseBlock,
}

// scenario is a cluster under random faults.
type scenario struct {
	*Cluster
	mode            Mode
	faultsEndAt     time.Duration
	bounds          stakeBounds
	backups         map[*Host][]Backup
	hasRegistration bool
	hasOpenPayments bool
	// turnover, unless nil, is the only source of new stake.
	turnover *turnover
}

// RunSeed runs the random scenario that mode and seed determine, and returns the
// cluster with its violations. trace may be nil.
func RunSeed(mode Mode, seed uint64, trace io.Writer) (c *Cluster) {
	switch mode {
	case ModeResources:
		return runResourceSeed(seed, trace)
	case ModeFailovers:
		return runFailoverSeed(seed, trace)
	}
	random := rand.New(rand.NewPCG(seed, 1))
	denseMode, isSparse := map[Mode]Mode{ModeSparse: ModeWithin, ModeSparseBeyond: ModeBeyond}[mode]
	if isSparse {
		mode = denseMode
	}
	hasOpenPayments := mode == ModeOpenPayments
	isUnequal := mode == ModeUnequal
	if hasOpenPayments || isUnequal {
		mode = ModeWithin
	}
	s := &scenario{hasOpenPayments: hasOpenPayments, mode: mode, backups: map[*Host][]Backup{}, faultsEndAt: time.Duration(14+random.IntN(20)) * Slot}
	config := Config{
		Seed: seed, Trace: trace, Stakes: drawStakes(random), HasVariants: true, HasSecondaryIDs: true,
		Latency:     drawElement(random, 200*time.Microsecond, 2*time.Millisecond, 15*time.Millisecond, 40*time.Millisecond),
		JobDuration: drawElement(random, 100*time.Microsecond, time.Millisecond, 5*time.Millisecond),
	}
	if config.Degree = drawElement(rand.New(rand.NewPCG(seed, 7)), 0, 0, 2); isSparse {
		for config.Degree = sparseDegree; len(config.Stakes) < sparseFounderCount; {
			config.Stakes = append(config.Stakes, drawElement(random, config.Stakes...))
		}
	}
	// With an interval of 4, a snapshot pays only for a gap of 38 blocks or more.
	config.SnapshotIntervalBlocks = drawElement[uint64](random, 1, 1, 4)
	isLong := random.IntN(4) == 0 && !isSparse
	if isLong {
		s.faultsEndAt *= 4
	}
	s.bounds = newStakeBounds(config.Stakes)
	config.CheckDuration = drawElement(random, 500*time.Microsecond, 1500*time.Microsecond, 3*time.Millisecond)
	var paired types.Bitmap
	if mode == ModeWithin {
		config.Exempt = []Property{PropertyNoRequiredWait}
		if config.SelectStorage = newStorageSelector(seed); config.SelectStorage != nil &&
			len(config.Stakes) > types.MinArchiveCopies {
			config.ArchiveNodeCount = types.MinArchiveCopies
		}
		config.Limits, config.TuningDivisor = drawLimits(random), drawElement[int64](random, 1, 1, 16, 1024)
		config.UnbondingBlocks = 1 + random.Uint64N(4)
		config.Byzantine = drawFaulty(random, len(s.bounds), random.IntN(3), s.bounds.isBelowThird)
	} else {
		config.Exempt, paired = BeyondExemptions, drawFaulty(random, len(s.bounds), len(s.bounds), s.bounds.isBelowQuorum)
		if random.IntN(2) == 0 {
			config.Byzantine, paired = paired, nil
		}
	}
	if config.drawFencing(mode); isUnequal {
		config.drawUnequalLimits()
	}
	c = NewCluster(config)
	defer c.reportPanic()
	s.Cluster = c
	s.configureHosts()
	if mode == ModeBeyond {
		s.confirmAllDisks()
	} else {
		s.confirmDisksAfterHalts(drawElement(s.random, 0, 0, 2*Slot, confirmationDelay))
	}
	if s.splitPairs(paired); config.MaxVersion != 0 {
		s.Schedule(s.drawDuration(s.faultsEndAt/2), s.InstallNewestVersion)
	}
	if mode == ModeWithin && isLong && len(s.Hosts) > 1 && 2*len(s.Hosts) <= maxHostCount && s.drawBool(0.5) {
		s.turnover = s.startTurnover()
	}
	s.injectFaults()
	s.checkOutcome()
	return c
}

// reportPanic must be deferred.
func (c *Cluster) reportPanic() {
	if value := recover(); value != nil {
		c.reportViolation(PropertyNoFailure, "panic: %v\n%s", value, debug.Stack())
	}
}

// drawStakes returns equal stakes, similar stakes, or stakes up to 100 times apart.
func drawStakes(random *rand.Rand) []uint64 {
	const unit = 1000
	stakes, spread := make([]uint64, drawElement(random, 1, 2, 3, 4, 4, 4, 4, 4, 4, 5, 5, 5, 6, 7, 7, 7)), drawElement[uint64](random, 1, 1, 3, 100)
	for index := range stakes {
		stakes[index] = unit * (1 + random.Uint64N(spread))
	}
	return stakes
}

// drawFaulty returns a random set of at most maxCount keys for which isAllowed holds.
func drawFaulty(random *rand.Rand, keyCount, maxCount int, isAllowed func(types.Bitmap) bool) (faulty types.Bitmap) {
	for _, index := range random.Perm(keyCount) {
		if extended := faulty.Union(types.NewBitmap(types.NodeID(index))); faulty.Count() < maxCount && isAllowed(extended) {
			faulty = extended
		}
	}
	return faulty
}

func (s *scenario) configureHosts() {
	s.writeTrace("stakes %v, latency %v, job duration %v, faults end at %v", s.config.Stakes, s.config.Latency, s.config.JobDuration, s.faultsEndAt)
	s.writeTrace("genesis version %d, empty registry %t, no mass restart %t, persistent keys %v", s.Genesis.Version,
		s.config.HasEmptyRegistry, s.config.DisablesMassRestart, slices.Collect(s.config.PersistentKeys.All()))
	s.writeTrace("limits %+v, tuning divisor %d", s.config.Limits, s.config.TuningDivisor)
	for _, h := range s.Hosts {
		h.Limits = s.getUsualLimits(h.index)
		if h.ClockOffset = s.drawDuration(maxClockError) - maxClockError/2; h.isCorrect() {
			continue
		}
		for bit := range behaviorCount {
			if s.drawBool(0.25) {
				h.Behavior |= 1 << bit
			}
		}
		if s.mode == ModeBeyond {
			// Validators ignore the sender of an invalid signature, which then cannot fork.
			h.Behavior = h.Behavior&^(ForgePermits|SendBadShares|CorruptMessages|VaryPermits) | Equivocate
		}
		s.writeTrace("%v is Byzantine with behavior %b", h, h.Behavior)
	}
}

// splitPairs starts a second host for each of paired, and later separates the two
// hosts of each pair by a partition of the whole network.
func (s *scenario) splitPairs(paired types.Bitmap) {
	if len(paired) == 0 {
		return
	}
	side := s.listHosts(func(h *Host) bool { return !paired.Has(h.Node) })
	side = side[:len(side)/2]
	for node := range paired.All() {
		side = append(side, s.AddHost(node))
		side[len(side)-1].Start()
	}
	s.Schedule(s.drawDuration(s.faultsEndAt/2), func() { s.Schedule(s.faultsEndAt-s.Elapsed(), s.Isolate(side...)) })
}

// injectFaults enables a random subset of the faults, because a run with few kinds
// repeats each often enough to reach the states that need it several times.
func (s *scenario) injectFaults() {
	probability := drawElement(s.random, 0.15, 0.4, 1)
	enabled := slices.DeleteFunc(slices.Clone(faults), func(func(*scenario, *Host)) bool { return !s.drawBool(probability) })
	enabled = append(enabled, drawElement(s.random, faults...))
	maxInterval, backupAt := s.faultsEndAt/drawElement[time.Duration](s.random, 4, 8, 24), s.drawDuration(backupInterval)
	for {
		s.RunFor(min(s.drawDuration(maxInterval), s.faultsEndAt-s.Elapsed()))
		if s.Elapsed() == s.faultsEndAt {
			return
		}
		drawElement(s.random, enabled...)(s, drawElement(s.random, s.Hosts...))
		if s.SubmitTransfer(); s.drawBool(0.5) {
			s.submitTimedTransfer(drawElement(s.random, s.Hosts...), s.signRandomTransfers(1, false), waitDeadline)
		}
		if s.hasOpenPayments {
			s.submitOpenPayments()
		}
		if s.Elapsed() >= backupAt {
			backupAt = s.Elapsed() + backupInterval
			s.takeBackups()
		}
	}
}

func (s *scenario) takeBackups() {
	for _, h := range s.Hosts {
		backups := append(s.backups[h], h.TakeBackup())
		s.backups[h] = backups[max(len(backups)-maxBackupsPerHost, 0):]
	}
}

// checkOutcome runs without new faults, although Byzantine hosts stay so.
func (s *scenario) checkOutcome() {
	if s.turnover != nil {
		isOver := func() bool { return s.turnover.isDone || s.waitsPermanently() }
		if !s.RunUntil(turnoverTimeout, isOver) && !s.hasRequestWithoutKeepers() && !s.turnover.lacksBudget {
			s.reportViolation(PropertyConvergence, "the founders were not replaced within %v%v", turnoverTimeout, (*hostSummary)(s.Cluster))
		}
	}
	switch s.checkConvergenceUntil(s.waitsPermanently); {
	case s.waitsPermanently():
		s.checkPermanentWait()
	case s.mode == ModeWithin && len(s.Violations) == 0:
		s.checkNormalService()
		s.checkPoolsDrain()
	}
	if s.history.hasFork {
		s.checkForkOutcome(convergenceTimeout)
	}
}

// checkForkOutcome expects no report of a fork whose other branch is on no correct disk, unless a host has halted.
func (c *Cluster) checkForkOutcome(timeout time.Duration) {
	c.history.hasFork = c.hasRetainedFork()
	isHalted := func(h *Host) bool { return h.isCorrect() && h.HasRole(peers.RoleHalted) }
	if !c.history.hasFork && !slices.ContainsFunc(c.Hosts, isHalted) {
		c.recordEvent("erased_fork")
		return
	}
	c.recordEvent("fork")
	c.CheckForkReports(timeout)
}

// waitsPermanently reports whether a required wait has outlasted all confirmations. The operators
// confirm only what is true, which may not suffice beside restored disks and pairs.
func (s *scenario) waitsPermanently() bool {
	const reactionTime = 2*Slot + tickInterval
	m := &s.liveness
	return s.mode == ModeWithin && m.isWaitingFor(confirmationDelay+reactionTime) && m.clock >= m.confirmedAt+reactionTime &&
		s.Elapsed() >= s.faultsEndAt+finalityDeadline // A host that starts at the end of the faults may end the wait.
}

// checkPermanentWait requires that no permit would be possible even if every correct key without a rollback
// and without a second host were registered.
func (s *scenario) checkPermanentWait() {
	s.recordEvent("permanent_wait")
	var intact, single, correct types.Bitmap
	for _, h := range s.listHosts(func(h *Host) bool { return h.isCorrect() && h.IsRunning() }) {
		if correct.Add(h.Node); h.isPaired() {
			continue
		}
		if single.Add(h.Node); !h.isRolledBack && !h.mayShowRollback {
			intact.Add(h.Node)
		}
	}
	canPermit := func(set *types.ValidatorSet, _ types.Bitmap, _ time.Duration) bool {
		if s.incarnations.entries[set.Era()] == nil {
			return isQuorum(set, correct, 0) && set.ExceedsThird(set.SumStake(intact))
		}
		return s.meetsThresholds(set, types.PermitMajority, intact, correct) || s.meetsThresholds(set, types.PermitMassRestart, intact, single)
	}
	if s.holdsInEachEra(canPermit, correct, s.liveness.clock) {
		s.reportViolation(PropertyConvergence, "finality waits for good, although the keys %v are intact and no pairs%v",
			slices.Collect(intact.All()), (*hostSummary)(s.Cluster))
	}
}
