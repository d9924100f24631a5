package sim

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/consensus"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/checkpointfile"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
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

func TestOnlyFounderSignsNothingFromAnEmptyDisk(t *testing.T) {
	config := Config{Stakes: EqualStakes(1)}
	for name, config := range map[string]Config{"version 4": selectVersion4(config), "newest version": config} {
		t.Run(name, func(t *testing.T) { checkOnlyFounderSignsNothing(t, config) })
	}
}

func checkOnlyFounderSignsNothing(t *testing.T, config Config) {
	s := startScript(t, config)
	founder := s.Hosts[0]
	s.AddHost(s.registerValidator(0, 10)).Start()
	s.SubmitOperation(0, &types.Operation{Kind: types.OperationWithdraw, Amount: 1})
	s.WaitWithin(stepTimeout, "a new era", func() bool { return s.Registry().Set.Era() > 0 })
	s.WaitForBlocks(3, s.Hosts...)
	heal := s.Isolate(founder)
	s.allowRequiredWaits()
	founder.Restore(Backup{})
	founder.Start()
	if config.MaxVersion == 4 { // The confirmation completes the query, so only the checkpoint prevents a signature.
		s.RunFor(Slot)
		if !founder.process.submitConfirmation(consensus.Confirmation{AcceptsRollback: true}, false) {
			t.Fatal("the founder has refused the confirmation")
		}
	}
	if s.RunFor(20 * Slot); founder.Height() != 0 || !founder.HasRole(peers.RoleSyncing) {
		t.Fatalf("isolated founder has height %d and role %v, expected no block and no signature", founder.Height(), founder.Replica().Peers.Role())
	}
	heal()
	s.WaitForRole(peers.RoleActive, founder)
}

func TestWithdrawnKeysCannotHaltARestoredValidator(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{1000, 1000, 1000, 1000, 100}, UnbondingBlocks: 4})
	victim := s.Hosts[4]
	backup, sibling := victim.TakeBackup(), victim.Replica().Chain.Finality().Header
	added := s.replaceFounders(slices.Clone(s.Hosts[:4])...)
	victim.Restore(backup)
	victim.Start()
	sibling.OutcomeRoot = types.Hash{1}
	forged := &voteindex.Branch{Proof: types.FinalityProof{Justification: s.SignFinality(&sibling, s.Genesis.ValidatorSet())}}
	if err := victim.Replica().Context.Dispatch(added[0].Peer(), wire.KindForkNotice, codec.Encode(forged)); err != nil {
		t.Fatal(err)
	}
	s.WaitForRole(peers.RoleActive, victim)
}

func TestOwnCheckpointAcceptsTheErasThatRebootsHaveEnded(t *testing.T) {
	s := startScript(t, Config{})
	requireRootEra := func(expected uint64) {
		t.Helper()
		s.WaitForBlocks(3, s.Hosts...)
		checkpoint := testnet.Must(checkpointfile.File{FS: s.Hosts[0].home, Path: checkpointPath}.Read(s.Genesis))
		rootEra := testnet.Must(verify.NewFromCheckpointWithScheme(s.Genesis, checkpoint, s.Scheme)).RootEra()
		if era := s.Registry().Set.Era(); checkpoint.Era != era || rootEra != expected {
			t.Fatalf("the checkpoint accepts eras %d to %d, expected %d to %d", rootEra, checkpoint.Era, expected, era)
		}
	}
	for _, h := range s.Hosts[:2] {
		rebootHosts([]*Host{h})
		s.WaitForRole(peers.RoleActive, h)
		requireRootEra(0)
	}
	s.changeLastStake(types.OperationDeposit)
	depositEra := s.Registry().Set.Era()
	requireRootEra(depositEra)
	rebootHosts(s.Hosts[:1])
	s.WaitForRole(peers.RoleActive, s.Hosts[0])
	requireRootEra(depositEra)
}
