package sim

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/slashing/enforcer"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

// penaltyDeadline is promise 4's three epochs, and penaltyTarget half of that.
const (
	penaltyDeadline = 12 * Slot
	penaltyTarget   = 6 * Slot
)

// offense is a pair of conflicting votes that correct hosts have accepted.
type offense struct {
	offender types.NodeID
	holders  []holder
	// shownAt is on the clock of livenessMonitor.
	shownAt     time.Duration
	shownHeight uint64
}

// holder is a disk that holds a half of an offense.
type holder struct {
	host         *Host
	restoreCount int
}

// ShowEvidence submits evidence to a responsive host, as its API would.
func (c *Cluster) ShowEvidence(h *Host, evidence types.Evidence) {
	h.submitToEnforcer(nil, []types.Evidence{evidence}, func(accepted holder) { c.recordOffense(&evidence, accepted) })
}

// ShowVotes submits the first half of evidence to a responsive host, and after
// delay the second half to second.
func (c *Cluster) ShowVotes(first, second *Host, delay time.Duration, evidence types.Evidence) {
	first.submitToEnforcer([]types.Aggregate{evidence.First}, nil, func(firstHolder holder) {
		c.Schedule(delay, func() {
			second.submitToEnforcer([]types.Aggregate{evidence.Second}, nil, func(secondHolder holder) {
				c.recordOffense(&evidence, firstHolder, secondHolder)
			})
		})
	})
}

func (h *Host) submitToEnforcer(votes []types.Aggregate, evidence []types.Evidence, onAccepted func(holder)) {
	if p := h.process; h.isResponsive() {
		p.replica.Enforcer.Submit("simulator", votes, evidence, func(verdicts []enforcer.Verdict) {
			// A node without peers answers with an error, but must deliver what it holds once it has some.
			if !p.isStopped && (verdicts[0].Err == nil || verdicts[0].Status == enforcer.StatusUnreplicated) {
				onAccepted(holder{host: h, restoreCount: h.restoreCount})
			}
		})
	}
}

func (c *Cluster) recordOffense(evidence *types.Evidence, holders ...holder) {
	for offender := range evidence.Offenders().All() {
		if c.Registry().HasDeposit(offender) {
			c.recordEvent("offense_shown", offender, holders[0].host, holders[len(holders)-1].host)
			c.offenses = append(c.offenses, &offense{offender: offender, holders: holders, shownAt: c.liveness.clock, shownHeight: c.Height()})
		}
	}
}

// isEnforceable reports whether the holders have kept their disks, and have been
// connected to a quorum from before since.
func (c *Cluster) isEnforceable(shown *offense, since time.Duration) bool {
	var holders []*Host
	for _, disk := range shown.holders {
		if !disk.host.IsRunning() || disk.host.restoreCount != disk.restoreCount {
			return false
		}
		holders = append(holders, disk.host)
	}
	return shown.shownAt <= since && c.hasConnectedQuorum(since, holders...)
}

func (c *Cluster) checkPenaltyDeadlines() {
	c.offenses = slices.DeleteFunc(c.offenses, func(shown *offense) bool { return !c.Registry().HasDeposit(shown.offender) })
	for _, shown := range c.offenses {
		if c.isEnforceable(shown, c.liveness.findTargetStart(penaltyTarget)) {
			c.reportViolation(PropertyTargets, "key %d has no penalty %v after its offense was shown", shown.offender, penaltyTarget)
		}
		if c.isEnforceable(shown, c.liveness.clock-penaltyDeadline) {
			c.reportViolation(PropertyPenalty, "key %d has no penalty %v after its offense was shown", shown.offender, penaltyDeadline)
		}
	}
}

func (c *Cluster) hasPendingPenalty() bool {
	return slices.ContainsFunc(c.offenses, func(shown *offense) bool { return c.isEnforceable(shown, c.liveness.clock+1) })
}

func (c *Cluster) checkPenalty(penalty types.Entry) {
	if slices.ContainsFunc(c.history.penalties, func(earlier types.Entry) bool { return earlier.Validator == penalty.Validator }) {
		c.reportViolation(PropertyPenalty, "key %d is penalized again at height %d", penalty.Validator, penalty.Height)
	}
	if c.Registry().HasDeposit(penalty.Validator) {
		c.reportViolation(PropertyPenalty, "key %d has a deposit after its penalty at height %d", penalty.Validator, penalty.Height)
	}
	if !c.isOffender(penalty.Validator) {
		c.reportViolation(PropertyNoFalseBlame, "key %d is penalized at height %d without conflicting votes", penalty.Validator, penalty.Height)
	}
}

func (c *Cluster) checkPayout(payout types.Entry) {
	for _, shown := range c.offenses {
		if shown.offender == payout.Validator && shown.shownHeight+types.MaxProtocolVersion().Rules().PayoutDelayBlocks <= payout.Height && c.isEnforceable(shown, shown.shownAt) {
			c.reportViolation(PropertyPenalty, "key %d is paid out at height %d, and its offense was shown at height %d", shown.offender, payout.Height, shown.shownHeight)
		}
	}
}

// isOffender reports whether key is Byzantine or has signed conflicting votes.
func (c *Cluster) isOffender(key types.NodeID) bool {
	records := c.signatures.byKey[key]
	return c.config.Byzantine.Has(key) || slices.ContainsFunc(records, func(first signatureRecord) bool {
		return first.domain == domainVote && slices.ContainsFunc(records, func(second signatureRecord) bool {
			return second.domain == domainVote && types.FindConflict(first.link, second.link) != types.NoConflict
		})
	})
}

// CheckForkReports runs until every correct host has halted with a fork report, for
// at most timeout, and checks the reports (promise 2). If two correct hosts have
// finalized the branches, each report needs evidence. All hosts must be running.
func (c *Cluster) CheckForkReports(timeout time.Duration) {
	correct, isChecked := c.listHosts((*Host).isCorrect), map[*types.ForkReport]bool{}
	lacksReport := func(h *Host) bool {
		if !h.IsRunning() || !h.Replica().Forks.IsHalted() {
			return true
		}
		report := h.Replica().Forks.Report()
		if report != nil && !isChecked[report] {
			isChecked[report] = true
			c.checkForkReport(h, report)
		}
		return report == nil || (c.history.hasFork && (report.LacksEvidence || report.LacksCommonParent))
	}
	if !c.RunUntil(timeout, func() bool { return !slices.ContainsFunc(correct, lacksReport) }) {
		c.reportViolation(PropertyForkReport, "%v has not halted with a report within %v%v", correct[slices.IndexFunc(correct, lacksReport)], timeout, (*hostSummary)(c))
	}
}

func (c *Cluster) checkForkReport(h *Host, report *types.ForkReport) {
	// Verification includes that the offenders hold a third of the stake.
	if err := verify.NewWithScheme(c.Genesis, c.Scheme).VerifyForkReport(report); err != nil {
		c.reportViolation(PropertyForkReport, "the report of %v is invalid: %v", h, err)
	}
	for _, key := range report.Offenders {
		isIntact := !slices.ContainsFunc(c.Hosts, func(other *Host) bool { return other.Node == key && (other.isPaired() || other.restoreCount > 0) })
		if !c.isOffender(key) && (isIntact || !report.LacksEvidence) {
			c.reportViolation(PropertyNoFalseBlame, "the report of %v names key %d, which signed no conflicting votes", h, key)
		}
	}
}
