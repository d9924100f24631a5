package node

import (
	"errors"
	"fmt"

	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/replica/consensus"
	"marlowe.example/marrow/internal/replica/peers"
)

// getConfirmationCode returns a value that is random per process. A backup or a start
// script can hold only the code of an earlier process, which confirms nothing.
func (n *node) getConfirmationCode() string {
	return fmt.Sprintf("%08x", uint32(n.replica.Peers.SelfPeer().Instance))
}

// describeWait adds the confirmation code to the waiting reason, while it is of use.
func (n *node) describeWait(report *consensus.Report) string {
	switch conflict := n.replica.Trust.GetConflict(); {
	case conflict != nil && !n.replica.Forks.HasVerifiedHalt():
		return "no peer has proven a fork yet, but " + conflict.Error()
	case report.CanConfirmDisk:
		const format = "%s; see 'marrow confirm-intact --help' (confirmation code %s)"
		return fmt.Sprintf(format, report.WaitingReason, n.getConfirmationCode())
	case report.Fencing.Wait != nil && report.Fencing.StoreError != "":
		return report.WaitingReason + "; this node cannot be confirmed until its digest store answers"
	}
	return report.WaitingReason
}

// confirmationPollCount is the number of polls per half slot while the network may wait for a confirmation.
const confirmationPollCount = 4

// watchConfirmation calls pollConfirmation up to remainingCount times.
func (n *node) watchConfirmation(remainingCount int) {
	table := n.replica.Peers
	if table.Role() == peers.RoleActive && table.Coverage.HasRecentTip() {
		return
	}
	if n.pollConfirmation(); remainingCount > 1 && table.Role() <= peers.RoleRecovering && !table.Coverage.HasRecentTip() {
		n.loop.After(n.replica.Context.Slot/2/confirmationPollCount, func() { n.watchConfirmation(remainingCount - 1) })
	}
}

// pollConfirmation publishes a new offer of a confirmation, and applies a request of `marrow confirm-intact`.
func (n *node) pollConfirmation() {
	if !n.replica.Consensus.BuildReport().CanConfirmDisk {
		return
	}
	if published := n.report.Load(); published == nil || !published.canConfirmDisk {
		n.publishReport()
	}
	request := n.home.ClaimConfirmation(n.getConfirmationCode())
	if request == nil {
		return
	}
	confirmation := consensus.Confirmation{AcceptsRollback: request.AcceptsRollback, ErasedStores: request.ErasedStores}
	n.replica.Consensus.ConfirmIntactDisk(confirmation, func(err error) {
		if err == nil {
			request.SendAnswer(home.ConfirmationAccepted, nil)
			return
		}
		n.options.Logger.Error("the confirmation of an intact disk was refused", "error", err)
		if errors.Is(err, consensus.ErrRolledBack) {
			request.SendAnswer(home.ConfirmationRolledBack, nil)
		} else {
			request.SendAnswer(home.ConfirmationRefused, err)
		}
	})
}
