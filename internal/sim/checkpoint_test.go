package sim

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/peers"
)

func TestEmptyDiskSyncsAfterAllFoundersHaveLeft(t *testing.T) {
	s := startScript(t, Config{Stakes: EqualStakes(4), UnbondingBlocks: 4})
	h := s.replaceFounders(slices.Clone(s.Hosts)...)[0]
	h.Restore(Backup{})
	h.Start()
	s.RunFor(100 * Slot)
	if !h.HasRole(peers.RoleActive) {
		t.Errorf("%v is at height %d of %d with %d peers after 100 slots, expected role active", h, h.Height(), s.Height(), len(h.Replica().Peers.ListConnected()))
	}
}

func TestWithdrawnKeysCannotGetARestoredValidatorSlashed(t *testing.T) {
	s := startScript(t, Config{
		Stakes: []uint64{1000, 1000, 1000, 1000, 100}, UnbondingBlocks: 4,
		Exempt: append(slices.Clone(BeyondExemptions), PropertyPermitFirst),
	})
	withdrawn, victim := slices.Clone(s.Hosts[:4]), s.Hosts[4]
	added := s.replaceFounders(withdrawn...)
	// The hosts of the withdrawn keys run unmodified code from genesis.
	heal := s.Cut(withdrawn, added)
	defer heal()
	for _, h := range append(slices.Clone(withdrawn), victim) {
		h.Restore(Backup{})
		h.Start()
	}
	s.RunFor(20 * Slot)
	logged, _, err := withdrawn[0].Replica().Enforcer.Votes().ReadVotes(0, 256)
	if err != nil {
		t.Fatal(err)
	}
	for _, votes := range logged {
		if votes.Signers.Has(victim.Node) {
			s.submitVotes(added[0], votes.Aggregate)
		}
	}
	s.RunFor(penaltyDeadline)
	if status := s.Registry().Validators[victim.Node].Status; status != ledger.StatusActive {
		t.Errorf("restored validator with 100 of 1700 stake has status %s, expected %s", status, ledger.StatusActive)
	}
}
