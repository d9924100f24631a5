package cli

import (
	"testing"

	"marlowe.example/marrow/internal/replica/slashing/forkwatch/forktest"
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

// In version 5, the payments stay open on the branch of the suspension, so no other outcome contradicts them.
func TestSuspensionContradictsTheSettlementOfAnEarlierOpenPayment(t *testing.T) {
	t.Chdir(t.TempDir())
	config := testnet.Config{UseRealBLS: true, Edit: func(genesis *types.Genesis) { genesis.Version = 5 }}
	f := &forkFixture{Fork: forktest.New(config, forktest.Scenario{}), t: t}
	for _, side := range f.Sides {
		side.AppendCommonSteps(forktest.Step{Batches: [][]byte{f.SignTransfers(4, 1,
			newOpenPayment(f.Network, types.ItemHold, "hold", 4, 0, 1),
			newOpenPayment(f.Network, types.ItemQueued, "queued", 4, 0, testnet.DefaultBalance+1),
		)}})
	}
	appendBlock(f.Sides[0])
	appendBlock(f.Sides[0], f.SignTransfers(0, 2, types.NewAccept("member-0", "member-4", "hold", 1), newPayment("funds", 0, 4, 2)))
	appendBlock(f.Sides[1], f.SignProposal(1, 1, types.Proposal{Kind: types.ProposalSuspend, Member: "member-4"}, 0, 1, 2)...)
	writeBranchHomes(t, f.Fork)
	f.requireLists(testnet.Must(f.exportBlock(0, 1, "")), "funds", "hold queued")
}
