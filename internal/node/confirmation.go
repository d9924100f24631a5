package node

import (
	"fmt"
	"os"

	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/replica/consensus"
)

// getConfirmationCode returns a value that is random per process. A backup or a start
// script can hold only the code of an earlier process, which confirms nothing.
func (n *node) getConfirmationCode() string {
	return fmt.Sprintf("%08x", uint32(n.replica.Peers.SelfPeer().Instance))
}

// getLatestBlockCode is like getConfirmationCode, and also changes with the finalized height.
func (n *node) getLatestBlockCode() string {
	return fmt.Sprintf("%08x", uint32(n.replica.Peers.SelfPeer().Instance>>32+n.replica.Chain.Finality().Header.Height))
}

// describeWait adds the confirmation code to the waiting reason, while it is of use.
func (n *node) describeWait(report *consensus.Report) string {
	if conflict := n.replica.Trust.GetConflict(); conflict != nil && !n.replica.Forks.HasVerifiedHalt() {
		return "no peer has proven a fork yet, but " + conflict.Error()
	}
	if n.replica.Consensus.GetBackupIndication() != "" {
		return fmt.Sprintf("%s; if no later block exists, see 'marrow confirm-latest --help' (latest-block code %s)", report.WaitingReason, n.getLatestBlockCode())
	}
	if !report.CanConfirmDisk {
		return report.WaitingReason
	}
	return fmt.Sprintf("%s; if one of them cannot return, see 'marrow confirm-intact --help' (confirmation code %s)", report.WaitingReason, n.getConfirmationCode())
}

// consumeConfirmation reports whether the request with code exists, and acknowledges it by renaming the file.
func (n *node) consumeConfirmation(code string) bool {
	return os.Rename(n.home.LocateConfirmation(code), n.home.LocateAcknowledgment(code)) == nil
}

// pollConfirmation applies the requests of `marrow confirm-latest` and `marrow confirm-intact`.
func (n *node) pollConfirmation() {
	if n.replica.Consensus.GetBackupIndication() != "" && n.consumeConfirmation(n.getLatestBlockCode()+home.LatestBlockSuffix) {
		n.replica.Consensus.ConfirmLatestBlock()
	}
	if !n.replica.Consensus.BuildReport().CanConfirmDisk || !n.consumeConfirmation(n.getConfirmationCode()) {
		return
	}
	if err := n.replica.Consensus.ConfirmIntactDisk(false); err != nil {
		n.options.Logger.Error("the confirmation of an intact disk was refused", "error", err)
	}
}
