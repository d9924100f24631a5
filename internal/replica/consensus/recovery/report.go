package recovery

import (
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/types"
)

// maxNamedValidators bounds the indexes listed in a Wait's reason.
const maxNamedValidators = 20

// Wait says why a process does not sign.
type Wait struct {
	Reason string
	// MissingReplies are the validators that a query waits for.
	MissingReplies []types.NodeID
	// NeedsCurrentState says that recovery may lack only current state, here or on a peer, and that Confirm would add some.
	NeedsCurrentState bool
}

// DescribeWait returns the zero value unless the process recovers. isStalled says that finality is overdue.
func (p *Process) DescribeWait(isStalled bool) (wait Wait) {
	role := p.Peers.Role()
	isRecovering := role == peers.RoleSyncing || role == peers.RoleRecovering
	switch q := p.recovery.GetProgress(); {
	case q != nil && (isRecovering || (role == peers.RoleStandby && q.LacksCurrentState && !q.HasDuplicates)):
		self, _ := p.Peers.Self()
		wait.MissingReplies = slices.DeleteFunc(peers.SortByStake(q.Set), q.Counted.Has)
		wait.NeedsCurrentState = q.LacksCurrentState && !q.Current.Has(self)
		wait.Reason = p.describeQuery(q, wait.MissingReplies)
	case role == peers.RoleRecovering:
		// The view may need validators whose queries wait for the current state of this process.
		wait.NeedsCurrentState = isStalled && !p.isCurrent
		wait.Reason = fmt.Sprintf("recovery waits for view %d to end, because this key may have signed up to that view",
			p.recovery.GetLastSkippedView())
	}
	return wait
}

func (p *Process) describeQuery(q *Progress, missing []types.NodeID) string {
	formatShare := func(nodes types.Bitmap) string {
		return fmt.Sprintf("%.2f%%", 100*float64(q.Set.SumStake(nodes))/float64(q.Set.TotalStake()))
	}
	requirement := "two thirds of the stake"
	switch _, provenHeight := p.Engine.GetMissingHeights(); {
	case q.LacksCurrentState:
		share := "a third"
		if q.NeedsCurrentMajority {
			share = "half"
		}
		requirement = fmt.Sprintf("more than %s of the stake with current state (now %s)", share, formatShare(q.Current))
	case q.Set.IsQuorum(q.Set.SumStake(q.Counted)) && provenHeight > 0:
		return fmt.Sprintf("recovery needs block %d, which a peer has proven to be final; the node has height %d",
			provenHeight, p.Status.GetHeight())
	}
	if q.Set.Era() > p.Engine.GetTurn().Set.Era() {
		requirement += fmt.Sprintf(" in era %d, which may have begun", q.Set.Era())
	}
	return fmt.Sprintf("recovery needs replies from %s; %d of %d validators with %s of the stake count, and %d more wait for "+
		"blocks to sync; largest missing: %v", requirement, q.Counted.Count(), len(q.Set.Validators()), formatShare(q.Counted),
		q.Pending.Count(), missing[:min(len(missing), maxNamedValidators)])
}
