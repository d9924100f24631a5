package node

import (
	"fmt"
	"os"

	"marlowe.example/marrow/internal/replica/consensus"
)

// getConfirmationCode returns a value that is random per process. A backup or a start
// script can hold only the code of an earlier process, which confirms nothing.
func (n *node) getConfirmationCode() string {
	return fmt.Sprintf("%08x", uint32(n.replica.Peers.SelfPeer().Instance))
}

// describeWait adds the confirmation code to the waiting reason, while it is of use.
func (n *node) describeWait(report *consensus.Report) string {
	if !report.CanConfirmDisk {
		return report.WaitingReason
	}
	return fmt.Sprintf("%s; if one of them cannot return, see 'marrow confirm-intact --help' (confirmation code %s)", report.WaitingReason, n.getConfirmationCode())
}

// pollConfirmation consumes the request of `marrow confirm-intact`, and acknowledges it by renaming the file.
func (n *node) pollConfirmation() {
	code := n.getConfirmationCode()
	if !n.replica.Consensus.BuildReport().CanConfirmDisk || os.Rename(n.home.LocateConfirmation(code), n.home.LocateAcknowledgment(code)) != nil {
		return
	}
	if err := n.replica.Consensus.ConfirmIntactDisk(); err != nil {
		n.options.Logger.Error("the confirmation of an intact disk was refused", "error", err)
	}
}
