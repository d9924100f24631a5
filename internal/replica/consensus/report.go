package consensus

import (
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/replica/consensus/fencing"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/timeline"
	"marlowe.example/marrow/types"
)

// maxNamedValidators bounds the indexes listed in a waiting reason.
const maxNamedValidators = 20

const haltedReason = "conflicting finality was verified; see the fork report"

// Report describes the engine for `marrow status` and the metrics.
type Report struct {
	Role   peers.Role
	View   types.View
	Leader types.NodeID
	// WaitingReason is empty while the node follows finality.
	WaitingReason string
	// MissingReplies are the validators that the process or its network waits for, or nil if it names none.
	MissingReplies []types.NodeID
	// CanConfirmDisk says that the network may be waiting for a confirmation, and that this process accepts one.
	CanConfirmDisk  bool
	DuplicatedStake uint64
	TotalStake      uint64
	// TimeoutCount counts the views that this process timed out.
	TimeoutCount uint64
	// Fencing has only IsRolledBack under rules without incarnations.
	Fencing fencing.Report
}

// BuildReport returns the engine's present state.
func (e *Engine) BuildReport() Report {
	set := e.turn.Set
	report := Report{
		Role: e.Peers.Role(), View: e.turn.View, Leader: e.turn.Leader, TotalStake: set.TotalStake(), TimeoutCount: e.pacemaker.CountTimeouts(),
		DuplicatedStake: set.SumStake(e.Peers.Pairs.ListDuplicated()),
	}
	if e.version4 == nil {
		e.fillFencingReport(&report)
		return report
	}
	isStalled := e.pacemaker.IsStalled(e.ctx.Elapsed())
	report.Fencing.IsRolledBack = e.isRolledBack()
	switch wait := e.version4.DescribeWait(isStalled); {
	case report.Role == peers.RoleHalted:
		report.WaitingReason = haltedReason
	case wait.Reason != "" && e.durable.getStoredHeight() > 0, e.IsBehindCheckpoint():
		report.WaitingReason = e.describeStoredHeight()
	case wait.Reason != "":
		report.WaitingReason, report.MissingReplies = wait.Reason, wait.MissingReplies
		report.CanConfirmDisk = wait.NeedsCurrentState && e.checkConfirmable() == nil
	case isStalled:
		report.WaitingReason = e.describeStall()
	}
	return report
}

func (e *Engine) describeStoredHeight() string {
	return fmt.Sprintf("recovery needs block %d, which this node's checkpoint or stored proofs show to be final; the node has height %d, and its peers claim %d",
		e.durable.getStoredHeight(), e.status.GetHeight(), e.Peers.Claims.FindMaxHeight())
}

func (e *Engine) describeStall() string {
	if provenHeight := e.getProvenHeight(); provenHeight > 0 {
		return fmt.Sprintf("block %d is final, but the node has height %d; it waits for a peer that has the block", provenHeight, e.status.GetHeight())
	}
	set, live := e.turn.Set, e.Peers.Detector.ListValidators(peers.Behind)
	if liveStake := e.Peers.Coverage.EstimateStake(e.Peers.Detector.ListVoting()); !set.IsQuorum(liveStake) {
		missing := slices.DeleteFunc(slices.Clone(e.Peers.ListByStake()), live.Has)
		return fmt.Sprintf("finality needs two thirds of the stake, and %s is connected; largest missing: %v",
			formatShare(liveStake, set), missing[:min(len(missing), maxNamedValidators)])
	}
	if e.slots.getTimeUntilFreeSlot() > e.slots.getMaxSealDelay() {
		return "the next slot has not ended by the local clock"
	}
	description := fmt.Sprintf("view %d, led by validator %d, has not finalized a block", e.turn.View, e.turn.Leader)
	if reason := e.pacemaker.DescribeTimeout(); reason != "" {
		description += ": " + reason
	}
	return description
}

func (e *Engine) recordPhase() {
	if e.Peers.Role() != peers.RoleSyncing {
		e.ctx.Timeline.SetPhase(e.ctx.Elapsed(), e.turn.View, e.turn.Leader, e.findPhase())
	}
}

// findPhase returns what the current view waits for.
func (e *Engine) findPhase() timeline.Phase {
	switch round, proposal := e.turn.View.Round(), e.voter.FindProposal(e.turn.View); {
	case e.Chain.IsFinalizing():
		return timeline.PhaseCommit
	case e.status.GetSourceRound() >= round:
		return timeline.PhaseFinalizingVotes
	case e.status.GetHighestRound() >= round:
		return timeline.PhaseJustifyingVotes
	case proposal != nil && e.Chain.HasExecutedBlock(proposal.Content().Header.Hash()):
		return timeline.PhaseApprovals
	case proposal != nil || e.pending.hasHigherProof():
		return timeline.PhaseData
	}
	return timeline.PhaseProposal
}

func formatShare(stake uint64, set *types.ValidatorSet) string {
	percent := 100 * float64(stake) / float64(set.TotalStake())
	if stake > 0 {
		percent = max(percent, 0.01) // A share that is missing must not read as zero.
	}
	return fmt.Sprintf("%.2f%%", percent)
}
