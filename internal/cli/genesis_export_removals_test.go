package cli

import (
	"errors"
	"os"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/replica/slashing/forkwatch/forktest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

// Validators 1 and 2 are the offenders of the fork, and one branch slashes validator 4.
func TestExportAfterEachBranchHasRemovedTheOthersValidators(t *testing.T) {
	f := newForkFixture(t)
	for index, side := range f.Sides {
		removal := types.Proposal{Kind: types.ProposalRemoveValidator, Validators: []types.NodeID{types.NodeID(3 - 3*index)}}
		step := forktest.Step{Batches: f.SignProposal(1, 1, removal, 3*index, 1, 2)}
		if index == 1 {
			step.Evidence = []types.Evidence{f.SignDoubleVote(9, 4)}
		}
		side.AppendSteps(step)
	}
	writeBranchHomes(t, f.Fork)
	for flags, expected := range map[string]string{
		"": "--keep-validator", "--keep-validator 0,1": "validator 1", "--keep-validator 0,4": "validator 4",
		"--keep-validator 0,9": "validator 9", "--keep-validator 0,3 --remove-validator 3": "validator 3",
	} {
		_, err := f.exportBlock(0, 1, flags)
		requireErrorText(t, err, expected)
	}
	_, err := f.exportTip("--keep-validator 0,3")
	requireErrorText(t, err, "validator 3")
	genesis := readExportedGenesis(testnet.Must(f.exportBlock(0, 1, "--keep-validator 0,3")))
	apitest.AssertEqual(t, "validators", genesis.Validators, []types.GenesisValidator{f.Genesis.Validators[0], f.Genesis.Validators[3]})
	apitest.AssertEqual(t, "a kept key is retired", slices.Contains(genesis.ListRetiredVoteKeys(), genesis.Validators[0].Key), false)
}

func TestSuccessorGetsValidatorsAfterAllArePenalized(t *testing.T) {
	t.Chdir(t.TempDir())
	b := newHomeBuilder(testchain.New(testnet.New(testnet.Config{UseRealBLS: true, Stakes: []uint64{1000_00, 1000_00}, MemberCount: 3})))
	pending := b.NewRegistration("register", 500_00)
	b.StoreBlock(b.SignOperation(2, 1, pending))
	penalty := b.AppendBlockAt(b.NextSlot(), []types.Evidence{b.SignDoubleVote(9, 0, 1)})
	b.Err = errors.Join(b.Err, b.Store.AppendBlock(penalty.Block, nil), b.Store.Finalize(&penalty.Proof.Justification, nil))
	b.writeHome("home")
	added := b.NewRegistration("unused", 0)
	writeJSONFile("new.pub", app.NodeKeys{TransportKey: added.TransportKey, ValidatorKey: added.ValidatorKey, ProofOfPossession: added.ProofOfPossession})
	offender := b.Genesis.Validators[0]
	writeJSONFile("offender.pub", app.NodeKeys{TransportKey: added.TransportKey, ValidatorKey: offender.Key, ProofOfPossession: offender.ProofOfPossession})
	for flags, expected := range map[string]string{
		"": "--add-validator", "--keep-validator 0": "validator 0 cannot be kept", "--keep-validator 2 --remove-validator 2": "validator 2 cannot be kept",
		"--add-validator member-0,200,a:1,offender.pub": "is retired", "--add-validator nobody,200,a:1,new.pub": "no member",
		"--add-validator member-0,90000000000,a:1,new.pub": "account 0 of member-0", "--add-validator member-0,200,new.pub": "MEMBER,DEPOSIT,HOST:PORT,FILE",
	} {
		requireErrorText(t, runExport(t, "--home home --height 2 "+flags), expected)
	}
	testnet.Must(0, runExport(t, "--home home --height 2 --keep-validator 2 --add-validator member-0,200,a:1,new.pub"))
	genesis := readExportedGenesis("successor")
	apitest.AssertEqual(t, "validators", genesis.Validators, []types.GenesisValidator{
		{Member: "member-2", Key: pending.ValidatorKey, ProofOfPossession: pending.ProofOfPossession, TransportKey: pending.TransportKey, Addresses: pending.Addresses, Deposit: 500_00},
		{Member: "member-0", Key: added.ValidatorKey, ProofOfPossession: added.ProofOfPossession, TransportKey: added.TransportKey, Addresses: []string{"a:1"}, Deposit: 200_00},
	})
	apitest.AssertEqual(t, "supply", testnet.Must(genesis.SumSupply()), testnet.Must(b.Genesis.SumSupply()))
	state := testnet.Must(ledger.Open(genesis, b.Scheme, os.DirFS("successor"), nil))
	apitest.AssertEqual(t, "balance", testnet.Must(state.Balance(testnet.NewAccount(0, 0))).Amount, testnet.DefaultBalance-200_00)
}

func TestListOfValidatorIndexesCanStartWithZero(t *testing.T) {
	for text, isValid := range map[string]bool{"0": true, "0,3": true, "3,0": true, "03": false, "1,03": false} {
		command, _, _ := NewRootCommand().Find([]string{"genesis", "export"})
		app.MakeFlagsStrict(command)
		apitest.AssertEqual(t, "validity of "+text, command.Flags().Set("remove-validator", text) == nil, isValid)
	}
}
