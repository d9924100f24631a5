package consensus

import (
	"fmt"

	"marlowe.example/marrow/internal/replica/consensus/fencing"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/types"
)

// fillFencingReport completes report under Rules.HasIncarnations.
func (e *Engine) fillFencingReport(report *Report) {
	state := &e.signerState
	report.Fencing = fencing.Report{
		Standing: e.findStanding(), Incarnation: types.Incarnation{ID: state.ID, IsPersistent: state.IsPersistent},
		LacksPartner: e.incarnation.lacksPartner(), IsRolledBack: e.isRolledBack(), PersistentStake: e.tip.SumPersistentStake(),
	}
	if state.StoreErr != nil {
		report.Fencing.StoreError = state.StoreErr.Error()
	}
	observed, isStalled := e.Peers.Coverage.ListObserved(), e.pacemaker.IsStalled(e.ctx.Elapsed())
	e.incarnation.estimateCensus().FillReport(&report.Fencing, observed)
	if !isStalled && e.Peers.Coverage.HasRecentTip() && len(observed) < len(e.Peers.ListByStake()) {
		report.Fencing.Wait = nil // An estimate alone shows no wait.
	}
	switch {
	case report.Role == peers.RoleHalted:
		report.WaitingReason, report.Fencing.Wait = haltedReason, nil
	case report.Role == peers.RoleSyncing:
		report.WaitingReason, report.MissingReplies = e.describeCatchUp()
		report.Fencing.Wait = nil // The tip's era may have ended.
	case report.Fencing.Wait != nil:
		report.WaitingReason, report.MissingReplies = e.describeWait(&report.Fencing), append([]types.NodeID{}, report.Fencing.Wait.Absent...)
	case isStalled:
		report.WaitingReason = e.describeStall()
	case report.Role == peers.RoleRecovering:
		report.WaitingReason, report.MissingReplies = e.describeCandidacy(), []types.NodeID{}
	}
	// A validator can claim to be present and not approve, so a stall suffices.
	isConfirmationUseful := report.Fencing.Wait != nil || (isStalled && e.Peers.Detector.IsQuorumVoting())
	report.CanConfirmDisk = isConfirmationUseful && e.checkConfirmable() == nil
}

func (e *Engine) findStanding() fencing.Standing {
	validator := e.findOwnValidator()
	switch {
	case validator == nil || e.signerState.ID.IsZero() || validator.ExitHeight != 0:
		return fencing.StandingNone
	case e.signerState.ID == validator.Incarnation.ID && !e.incarnation.pair.hasWaiver():
		return fencing.StandingRegistered
	case e.IsRegistered():
		return fencing.StandingConfirmed
	case e.Peers.Role() == peers.RoleStandby:
		return fencing.StandingStandby
	}
	return fencing.StandingCandidate
}

// describeCatchUp returns why the process has RoleSyncing, and the validators that it waits for.
func (e *Engine) describeCatchUp() (reason string, missing []types.NodeID) {
	set, height := e.tip.Set, e.status.GetHeight()
	missing = []types.NodeID{}
	var reached types.Bitmap
	for _, node := range e.Peers.Coverage.ListObserved() {
		if _, isReachable := e.Peers.Pairs.FindInstance(node); isReachable || e.Peers.IsSelf(node) {
			reached.Add(node)
		} else {
			missing = append(missing, node)
		}
	}
	switch stake := e.Peers.Coverage.EstimateStake(reached); {
	case e.durable.getStoredHeight() > 0:
		return e.describeStoredHeight(), missing
	case e.getProvenHeight() > 0:
		return fmt.Sprintf("recovery needs block %d, which a peer has proven to be final; the node has height %d", e.getProvenHeight(), height), missing
	case !set.IsQuorum(stake):
		return fmt.Sprintf("recovery needs the heights of two thirds of the stake, and %s is connected; largest missing: %v",
			formatShare(stake, set), selectNamed(missing)), missing
	}
	return fmt.Sprintf("recovery needs the blocks of its peers, which claim height %d; the node has height %d", e.Peers.Claims.FindMaxHeight(), height), missing
}

func (e *Engine) describeCandidacy() string {
	if e.tip.Height < e.incarnation.requestHeight {
		return fmt.Sprintf("this process is a candidate, and another instance of its key keeps replacing it; "+
			"it requests its registration again at height %d", e.incarnation.requestHeight)
	}
	if height := e.tip.GetRegistrationHeight(e.Peers.SelfPeer().Node); height > e.tip.Height+1 {
		return fmt.Sprintf("this process is a candidate, and its key has no tokens, so it waits for block %d", height)
	}
	if e.incarnation.isOmitted() {
		return "this process is a candidate, and leaders omit its registration; another instance of its key may be running"
	}
	return "this process is a candidate, and waits for a block with its registration"
}

// describeWait names both remedies.
func (e *Engine) describeWait(report *fencing.Report) string {
	set, wait := e.tip.Set, report.Wait
	reason := fmt.Sprintf("no permit is possible, because registered processes hold %s of the stake and candidates %s; "+
		"finality resumes once a further %s is registered or confirmed", formatShare(report.RegisteredStake, set),
		formatShare(report.CandidateStake, set), formatShare(wait.MissingRegisteredStake, set))
	if !wait.CanMassRestart {
		return reason
	}
	if wait.NeedsFirstConfirmation {
		reason += ", or after one confirmation"
	} else {
		reason += ", or"
	}
	if wait.MissingMassRestartStake > 0 {
		reason += fmt.Sprintf(" once a further %s is connected", formatShare(wait.MissingMassRestartStake, set))
		if len(wait.Absent) > 0 {
			reason += fmt.Sprintf("; largest absent: %v", selectNamed(wait.Absent))
		}
	}
	if len(wait.HalfPairs) > 0 {
		reason += fmt.Sprintf("; pairs that need their other host or a confirmation: %v", selectNamed(wait.HalfPairs))
	}
	return reason
}

func selectNamed(nodes []types.NodeID) []types.NodeID {
	return nodes[:min(len(nodes), maxNamedValidators)]
}
