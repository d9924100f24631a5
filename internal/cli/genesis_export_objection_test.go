package cli

import (
	"fmt"
	"testing"

	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/replica/slashing/forkwatch/forktest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestOwnerKeyFromAProposalOfOneBranchNeedsAnAgreement(t *testing.T) {
	const delayBlocks = 3
	for _, hasObjection := range []bool{false, true} {
		t.Run(fmt.Sprint("objection ", hasObjection), func(t *testing.T) {
			t.Chdir(t.TempDir())
			config := testnet.Config{UseRealBLS: true, Edit: func(genesis *types.Genesis) { genesis.OwnerKeyDelayBlocks = delayBlocks }}
			f := &forkFixture{Fork: forktest.New(config, forktest.Scenario{}), t: t}
			expectedKey, flags := f.getKey(1).PublicKey(), ""
			proposal := types.Proposal{Kind: types.ProposalReplaceOwnerKey, Member: "member-4", OwnerKey: expectedKey}
			for index, side := range f.Sides {
				if side.AppendCommonSteps(forktest.Step{Batches: f.SignProposal(1, 1, proposal, 0, 1, 2)}); hasObjection && index == 1 {
					appendBlock(side, f.SignOperation(4, 1, &types.Operation{ID: "object", Kind: types.OperationObjectToProposal, ProposalNumber: 1, Proposal: proposal}))
				}
				side.AppendSteps(make([]forktest.Step, delayBlocks)...)
			}
			appendBlock(f.Sides[0], f.signPayment(f.getKey(1), newPayment("new-key", 4, 1, 9)))
			writeBranchHomes(t, f.Fork)
			expectedRepayments, expectedConflicts := "new-key", ""
			if hasObjection {
				_, err := f.exportBlock(0, 1, "")
				requireErrorText(t, err, "--owner-key member-4=KEY")
				expectedKey, expectedRepayments, expectedConflicts = f.MemberKeys[4].PublicKey(), "", "new-key"
				flags = "--owner-key member-4=" + expectedKey.String()
			}
			directory := testnet.Must(f.exportBlock(0, 1, flags))
			apitest.AssertEqual(t, "owner key", readExportedGenesis(directory).Members[4].OwnerKey, expectedKey)
			f.requireLists(directory, expectedRepayments, expectedConflicts)
		})
	}
}
