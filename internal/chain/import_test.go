package chain_test

import (
	"errors"
	"testing"

	"marlowe.example/marrow/internal/sim"
)

// A rebase drops all held blocks, and with them the permits and certificates that
// recovery queries rely on. That is safe only if the snapshot is beyond them.
func TestRebaseRefusesASnapshotOfAHeldBlock(t *testing.T) {
	s := sim.NewScript(t, sim.Config{})
	s.DropFinalizingVotes()
	finality := s.WaitForProof(s.Hosts[0].View(), sim.StepCertificateF)
	blocks := s.Hosts[0].Replica().Chain
	var rebaseErr error
	blocks.Rebase(func() error {
		t.Error("Rebase called restore")
		return errors.ErrUnsupported
	}, &finality.Justification, func(err error) { rebaseErr = err })
	s.WaitWithin(sim.ReactionTime, "error from Rebase", func() bool { return rebaseErr != nil })
}
