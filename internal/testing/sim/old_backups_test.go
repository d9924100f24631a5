package sim

import (
	"testing"

	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/types"
)

// restoreBesideAReturningValidator stops validator 2, takes backups of the others, and calls meanwhile. It then restores those
// backups beside validator 2. No node's inputs after that depend on meanwhile.
func restoreBesideAReturningValidator(t *testing.T, meanwhile func(*Script)) *Script {
	s := NewScript(t, Config{Stakes: []uint64{35, 35, 30}})
	s.Hosts[2].Kill()
	restore := planRestore(s.Hosts[:2]...)
	meanwhile(s)
	applyToHosts(s.Hosts[:2], (*Host).CutPower)
	restore()
	s.Hosts[2].Start()
	return s
}

func TestBackupsOfAnIdleQuorumAllowAMassRestart(t *testing.T) {
	t.Parallel()
	restoreBesideAReturningValidator(t, func(*Script) {}).requireFinalityWithin(finalityTarget)
}

// TestBackupsOfAnIdleQuorumAllowAMassRestart requires the opposite from the same inputs.
func TestOldBackupsDoNotUndoDisabledMassRestarts(t *testing.T) {
	knownissue.ExpectFailure(t, "Backups from before the proposal undo disabled mass restarts.", "promise 1, agreement", func(t *testing.T) {
		s := restoreBesideAReturningValidator(t, func(s *Script) {
			proposal := types.Proposal{Kind: types.ProposalSetParameter, Parameter: types.ParameterMassRestart}
			s.SubmitOperation(0, &types.Operation{Kind: types.OperationCreateProposal, Proposal: proposal})
			s.WaitWithin(stepTimeout, "proposal", func() bool { return !s.hasPendingRequest() })
			for member := range 2 {
				s.SubmitOperation(member, &types.Operation{Kind: types.OperationApproveProposal, ProposalNumber: 1, Proposal: proposal})
			}
			s.WaitWithin(stepTimeout, "effect", func() bool { return s.Registry().GetPermitThresholds().MassRestartPercent == 0 })
		})
		s.allowRequiredWaits()
		s.RunFor(finalityDeadline)
	})
}
