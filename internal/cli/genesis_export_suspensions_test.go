package cli

import (
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestSuspensionContradictsTheTransfersOfOtherBranches(t *testing.T) {
	const suspend, resume = "suspend", "resume"
	// Each element is one block: a proposal about member-4, the ID of its transfer, or nothing.
	for name, scenario := range map[string]struct {
		sides                                 [2][]string
		expectedRepayments, expectedConflicts string
	}{
		"one branch suspends":   {[2][]string{{"shared", "", "theft"}, {"shared", suspend}}, "shared", "theft"},
		"both branches suspend": {[2][]string{{"early", "", "theft", suspend}, {"", suspend}}, "early", "theft"},
		"resumption":            {[2][]string{{"", "theft", "", "late"}, {suspend, "", resume}}, "late", "theft"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newForkFixture(t)
			for index, side := range f.Sides {
				for _, action := range scenario.sides[index] {
					switch action {
					case "":
						appendBlock(side)
					case suspend:
						appendBlock(side, f.SignProposal(1, 1, types.Proposal{Kind: types.ProposalSuspend, Member: "member-4"}, 0, 1, 2)...)
					case resume:
						appendBlock(side, f.SignProposal(1, 2, types.Proposal{Kind: types.ProposalResume, Member: "member-4"}, 0, 1, 2)...)
					default:
						appendBlock(side, f.signPayment(f.MemberKeys[4], newPayment(action, 4, 1, 9)))
					}
				}
			}
			writeBranchHomes(t, f.Fork)
			f.requireLists(testnet.Must(f.exportBlock(0, 1, "")), scenario.expectedRepayments, scenario.expectedConflicts)
			_, err := f.exportTip("")
			requireErrorText(t, err, `has the transfer "theft" of member-4`)
		})
	}
}
