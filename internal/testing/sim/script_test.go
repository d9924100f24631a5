package sim

import (
	"testing"

	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/types"
)

// startScript marks the test as parallel and returns its cluster.
func startScript(t *testing.T, config Config) *Script {
	t.Helper()
	t.Parallel()
	config.Seed, config.Trace = *firstSeed, getTrace()
	return NewScript(t, config)
}

// restoreAndRecover restores h and runs until it is active again.
func (s *Script) restoreAndRecover(h *Host, backup Backup) {
	s.t.Helper()
	h.Restore(backup)
	h.Start()
	s.WaitForRole(peers.RoleActive, h)
}

// rollBackAfter runs action while no message reaches or leaves h, and then restores h
// to its earlier disk. So only h's signatures remain of what it did.
func (s *Script) rollBackAfter(h *Host, action func()) {
	s.t.Helper()
	backup, undo := h.TakeBackup(), s.Drop(func(m *Message) bool { return m.From == h || m.To == h })
	action()
	undo()
	s.restoreAndRecover(h, backup)
}

// waitForEraEndingProposal adds amount to the deposit of validator 0.
func (s *Script) waitForEraEndingProposal(amount uint64) *protocol.Proposal {
	s.t.Helper()
	return s.proposeEraEnd(&types.Operation{Kind: types.OperationDeposit, Amount: amount})
}

// proposeEraEnd submits member 0's operation, which must end the era, and returns the proposal of its block.
func (s *Script) proposeEraEnd(operation *types.Operation) *protocol.Proposal {
	s.t.Helper()
	s.SubmitOperation(0, operation)
	s.WaitWithin(stepTimeout, "era-ending proposal", func() bool { return s.getLatestProposal().Header.EndsEra })
	return s.getLatestProposal()
}

func (s *Script) getLatestProposal() *protocol.Proposal {
	return s.signatures.proposals[len(s.signatures.proposals)-1]
}
