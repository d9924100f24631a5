package fencing

import (
	"slices"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/types"
)

// Census has the validators of an era that are expected to approve.
type Census struct {
	thresholds                      types.PermitThresholds
	registered, candidates          types.Bitmap
	registeredStake, candidateStake uint64
	// halfPairs are those of both that approve no mass restart, because they lack their partners.
	halfPairs                                       types.Bitmap
	halfPairRegisteredStake, halfPairCandidateStake uint64
	// hasPairs says that one of them may need its partner.
	hasPairs bool
	// List has the incarnations of the candidates, of those that may become one before they get a proposal, and of all partners.
	List protocol.CandidateList
	// listedKeys has the key of each element of List.
	listedKeys []listedKey
}

type listedKey struct {
	node      types.NodeID
	isPartner bool
}

// TakeCensus counts the validators of registry's set. self has no notice unless it is a validator's process.
func (r *Roster) TakeCensus(registry *ledger.Registry, self Process) *Census {
	c := &Census{thresholds: registry.GetPermitThresholds()}
	for _, validator := range registry.Set.Validators() {
		process, isReachable := r.findProcess(validator.Index, self)
		if !isReachable {
			continue
		}
		listed := &registry.Validators[validator.Index]
		isRegistered := process.isRegistered(listed.Incarnation.ID)
		if !isRegistered && process.Notice != nil {
			c.List, c.listedKeys = append(c.List, process.Notice.ID), append(c.listedKeys, listedKey{validator.Index, false})
		}
		if !process.Pair.Partner.IsZero() {
			c.List, c.listedKeys = append(c.List, process.Pair.Partner), append(c.listedKeys, listedKey{validator.Index, true})
		}
		switch {
		case !process.Role.CanVote() || (!isRegistered && process.Notice == nil):
			continue
		case isRegistered:
			c.registered.Add(validator.Index)
			c.registeredStake += validator.Stake
		default:
			c.candidates.Add(validator.Index)
			c.candidateStake += validator.Stake
		}
		if process.LacksPartner(listed.Incarnation.ID) {
			c.halfPairs.Add(validator.Index)
		}
		c.hasPairs = c.hasPairs || process.Pair.NeedsPartner || len(listed.Addresses) > 1 || c.halfPairs.Has(validator.Index)
	}
	c.sumHalfPairs(registry.Set.SumStake)
	return c
}

func (c *Census) sumHalfPairs(sumStake func(types.Bitmap) uint64) {
	c.halfPairRegisteredStake = min(sumStake(c.halfPairs.Intersect(c.registered)), c.registeredStake)
	c.halfPairCandidateStake = min(sumStake(c.halfPairs.Intersect(c.candidates)), c.candidateStake)
}

// getMassRestartStakes returns the parts of the counted stakes that approve a mass restart.
func (c *Census) getMassRestartStakes() (registeredStake, candidateStake uint64) {
	return c.registeredStake - c.halfPairRegisteredStake, c.candidateStake - c.halfPairCandidateStake
}

// Estimator extends what a process has found to the validators that it does not observe. See peers.Table.
type Estimator interface {
	EstimateStake(found types.Bitmap) uint64
	EstimateVotingStake(found types.Bitmap) uint64
}

// Extrapolate returns a copy with estimated stakes. A leader observes all validators, and needs none.
func (c *Census) Extrapolate(estimator Estimator) *Census {
	estimate := *c
	estimate.registeredStake = estimator.EstimateVotingStake(c.registered)
	estimate.candidateStake = min(estimator.EstimateStake(c.candidates), c.thresholds.Set.TotalStake()-estimate.registeredStake)
	estimate.sumHalfPairs(estimator.EstimateStake)
	return &estimate
}

// HasCandidates reports whether a validator is expected to approve only as a candidate.
func (c *Census) HasCandidates() bool { return c.candidateStake > 0 }

// CanComplete reports whether the counted validators meet the thresholds of kind.
func (c *Census) CanComplete(kind types.PermitKind) bool {
	if kind == types.PermitMassRestart {
		return c.thresholds.IsMassRestart(c.getMassRestartStakes())
	}
	return c.thresholds.IsPermit(kind, c.registeredStake, c.candidateStake)
}

// CanCompleteAny reports whether they meet those of any kind.
func (c *Census) CanCompleteAny() bool {
	return c.CanComplete(types.PermitMajority) || c.CanComplete(types.PermitMassRestart)
}

// A validator can claim to be registered and not approve. So after failed views, a leader prefers the kinds that
// need fewer registered signers. A majority permit costs little more, and any ordinary quorum completes it.
const (
	failedViewsBeforeMajority    = 1
	failedViewsBeforeMassRestart = 4
)

// ChooseKind applies rule 13 to a proposal in view, after failedViewCount views without finality.
// isPossible is false if the leader should wait for further validators.
func (c *Census) ChooseKind(view types.View, failedViewCount int) (kind types.PermitKind, isPossible bool) {
	switch {
	case !c.HasCandidates():
		return types.PermitOrdinary, true
	case c.CanComplete(types.PermitOrdinary) && failedViewCount < failedViewsBeforeMajority:
		return types.PermitOrdinary, true
	case !c.CanComplete(types.PermitMassRestart):
		return types.PermitMajority, c.CanComplete(types.PermitMajority)
	// A mass restart is also complete with the thresholds of a majority permit, but a pair may fail to sign it.
	case c.CanComplete(types.PermitMajority) &&
		(failedViewCount < failedViewsBeforeMassRestart || (c.hasPairs && view%2 == 0) || !c.canMassRestartHelp()):
		return types.PermitMajority, true
	}
	return types.PermitMassRestart, true
}

// canMassRestartHelp reports whether silent validators can fail a majority permit, and not a mass restart.
func (c *Census) canMassRestartHelp() bool {
	registeredStake, candidateStake := c.getMassRestartStakes()
	spareStake := registeredStake + candidateStake - c.thresholds.GetMassRestartStake()
	return c.registeredStake < c.thresholds.GetMajorityStake()+spareStake
}

// FillReport sets the fields of report that describe the network. byStake has the observed validators by descending stake.
func (c *Census) FillReport(report *Report, byStake []types.NodeID) {
	report.RegisteredStake, report.CandidateStake = c.registeredStake, c.candidateStake
	stake := c.registeredStake + c.candidateStake
	if c.CanCompleteAny() || !c.thresholds.Set.IsQuorum(stake) {
		return
	}
	selectNodes := func(nodes types.Bitmap) []types.NodeID {
		return slices.DeleteFunc(slices.Clone(byStake), func(node types.NodeID) bool { return !nodes.Has(node) })
	}
	report.Wait = &Wait{
		Absent:     selectNodes(c.thresholds.Set.Indexes().Subtract(c.registered.Union(c.candidates))),
		Candidates: selectNodes(c.candidates), HalfPairs: selectNodes(c.halfPairs),
		MissingRegisteredStake: c.thresholds.GetMajorityStake() - c.registeredStake,
		CanMassRestart:         c.thresholds.MassRestartPercent > 0,
	}
	registeredStake, candidateStake := c.getMassRestartStakes()
	required := c.thresholds.GetMassRestartStake()
	report.Wait.MissingMassRestartStake = required - min(required, registeredStake+candidateStake)
	report.Wait.NeedsFirstConfirmation = c.registeredStake == 0 || (registeredStake == 0 && report.Wait.MissingMassRestartStake == 0)
}
