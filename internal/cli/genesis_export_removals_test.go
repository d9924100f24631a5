package cli

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/replica/slashing/forkwatch/forktest"
	"marlowe.example/marrow/internal/testing/testnet"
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

func TestListOfValidatorIndexesCanStartWithZero(t *testing.T) {
	for text, isValid := range map[string]bool{"0": true, "0,3": true, "3,0": true, "03": false, "1,03": false} {
		command, _, _ := NewRootCommand().Find([]string{"genesis", "export"})
		app.MakeFlagsStrict(command)
		apitest.AssertEqual(t, "validity of "+text, command.Flags().Set("remove-validator", text) == nil, isValid)
	}
}
