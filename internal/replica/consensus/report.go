package consensus

import (
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/replica/consensus/fencing"
	"marlowe.example/marrow/internal/replica/consensus/recovery"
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
	// MissingReplies are the validators that a recovery query waits for.
	MissingReplies []types.NodeID
	// CanConfirmDisk says that recovery may lack only current state, here or on a peer, and that ConfirmIntactDisk would add some.
	CanConfirmDisk  bool
	DuplicatedStake uint64
	TotalStake      uint64
	// TimeoutCount counts the views that this process timed out.
	TimeoutCount uint64
	// Fencing is zero under rules without incarnations.
	Fencing fencing.Report
}

// BuildReport returns the engine's present state.
func (e *Engine) BuildReport() Report {
	set := e.turn.Set
	report := Report{
		Role: e.Peers.Role(), View: e.turn.View, Leader: e.turn.Leader, TotalStake: set.TotalStake(), TimeoutCount: e.pacemaker.CountTimeouts(),
		DuplicatedStake: set.SumStake(e.Peers.ListDuplicated()),
	}
	if e.isFenced() {
		e.fillFencingReport(&report)
		return report
	}
	isRecovering := report.Role == peers.RoleSyncing || report.Role == peers.RoleRecovering
	switch q := e.recovery.GetProgress(); {
	case report.Role == peers.RoleHalted:
		report.WaitingReason = haltedReason
	case isRecovering && e.storage.getStoredHeight() > 0:
		report.WaitingReason = e.describeStoredHeight()
	case e.GetBackupIndication() != "":
		report.WaitingReason = fmt.Sprintf("recovery cannot exclude a finalized block above height %d, because %s; its peers claim height %d",
			e.status.GetHeight(), e.GetBackupIndication(), e.Peers.FindMaxHeight())
		report.MissingReplies = []types.NodeID{}
	case q != nil && (isRecovering || (report.Role == peers.RoleStandby && q.LacksCurrentState && !q.HasDuplicates)):
		report.MissingReplies = slices.DeleteFunc(peers.SortByStake(q.Set), q.Counted.Has)
		self, _ := e.Peers.Self()
		report.CanConfirmDisk = q.LacksCurrentState && !q.Current.Has(self) && e.checkConfirmable() == nil && !e.storage.isRolledBack
		report.WaitingReason = e.describeQuery(q, report.MissingReplies)
	case report.Role == peers.RoleRecovering:
		report.WaitingReason = fmt.Sprintf("recovery waits for view %d to end, because this key may have signed up to that view", e.recovery.GetLastSkippedView())
		// The view may need validators whose queries wait for the current state of this process.
		report.CanConfirmDisk = e.pacemaker.IsStalled(e.ctx.Elapsed()) && !e.storage.isCurrent && e.checkConfirmable() == nil && !e.storage.isRolledBack
		if report.CanConfirmDisk {
			report.WaitingReason += "; other nodes may still wait for the replies of missing validators"
		}
	case e.pacemaker.IsStalled(e.ctx.Elapsed()):
		report.WaitingReason = e.describeStall()
	}
	return report
}

// GetHighestRound returns the highest target round of a certificate or permit(J) that the process holds.
func (e *Engine) GetHighestRound() uint64 { return e.status.GetHighestRound() }

// HasCurrentState reports whether the process's replies claim current state (rule 12).
func (e *Engine) HasCurrentState() bool { return e.storage.isCurrent || e.storage.isCurrentObserver }

func (e *Engine) describeStoredHeight() string {
	return fmt.Sprintf("recovery needs block %d, which this node's checkpoint or stored proofs show to be final; the node has height %d, and its peers claim %d",
		e.storage.getStoredHeight(), e.status.GetHeight(), e.Peers.FindMaxHeight())
}

func (e *Engine) describeStall() string {
	if provenHeight := e.getProvenHeight(); provenHeight > 0 {
		return fmt.Sprintf("block %d is final, but the node has height %d; it waits for a peer that has the block", provenHeight, e.status.GetHeight())
	}
	set, live := e.turn.Set, e.Peers.ListValidators(peers.Behind)
	if liveStake := set.SumStake(live); !set.IsQuorum(liveStake) {
		missing := slices.DeleteFunc(slices.Clone(e.Peers.ListByStake()), live.Has)
		return fmt.Sprintf("finality needs two thirds of the stake, and %s is connected; largest missing: %v",
			formatShare(liveStake, set), missing[:min(len(missing), maxNamedValidators)])
	}
	if e.slots.getTimeUntilFreeSlot() > e.slots.getMaxSealDelay() {
		return "the next slot has not ended by the local clock"
	}
	description := fmt.Sprintf("view %d, led by validator %d, has not finalized a block", e.turn.View, e.turn.Leader)
	if reason := e.pacemaker.GetTimeoutReason(); reason != "" {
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
	return fmt.Sprintf("%.2f%%", 100*float64(stake)/float64(set.TotalStake()))
}

func (e *Engine) describeQuery(q *recovery.Progress, missing []types.NodeID) string {
	stake := q.Set.SumStake(q.Counted)
	requirement := "two thirds of the stake"
	switch {
	case q.LacksCurrentState:
		share := "a third"
		if q.NeedsCurrentMajority {
			share = "half"
		}
		requirement = fmt.Sprintf("all validators, or more than %s of the stake with current state (now %s)", share, formatShare(q.Set.SumStake(q.Current), q.Set))
	case q.Set.IsQuorum(stake) && e.getProvenHeight() > 0:
		return fmt.Sprintf("recovery needs block %d, which a peer has proven to be final; the node has height %d", e.getProvenHeight(), e.status.GetHeight())
	case q.Set.IsQuorum(stake):
		return "recovery waits a few seconds for peers that have later blocks"
	}
	if q.Set.Era() > e.turn.Set.Era() {
		requirement += fmt.Sprintf(" in era %d, which may have begun", q.Set.Era())
	}
	return fmt.Sprintf("recovery needs replies from %s; %d of %d validators with %s of the stake count, and %d more wait for blocks to sync; largest missing: %v",
		requirement, q.Counted.Count(), len(q.Set.Validators()), formatShare(stake, q.Set), q.Pending.Count(), missing[:min(len(missing), maxNamedValidators)])
}
