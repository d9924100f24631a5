package check

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

// addParameterChange has the smallest quorum approve at heights 10 to 13, after two validators have left.
func (f *fixture) addParameterChange() {
	content := types.Proposal{Kind: types.ProposalSetParameter, Parameter: "block_reward_minor_units", Value: 7}
	listed := client.Proposal{
		Number: 1, Kind: content.Kind, Parameter: "block_reward", Value: "7", Status: "enacted", EndHeight: 13,
	}
	remaining := slices.Sorted(maps.Keys(f.set.members))
	for _, index := range remaining[:len(remaining)-len(remaining)/3] {
		f.operations = append(f.operations, record.Operation{
			Member:    getMemberName(index),
			Operation: types.Operation{Kind: types.OperationApproveProposal, Proposal: content, ProposalNumber: 1},
			Outcome:   record.Outcome{Status: types.StatusSettled, Height: uint64(min(10+index, 13))},
		})
		listed.Approvers = append(listed.Approvers, getMemberName(index))
	}
	f.operations[0].Operation.Kind, f.Closing.Proposals = types.OperationCreateProposal, []client.Proposal{listed}
	f.Opening.Parameters = map[string]string{"block_reward": "5"}
	f.Closing.Parameters = map[string]string{"block_reward": "7"}
}

func TestProposalsAreReplayed(t *testing.T) {
	for expectedText, changeHistory := range map[string]func(*fixture){
		"":                   func(f *fixture) { f.Closing.Parameters["mass_restart_percent"] = "95" },
		"percent:90":         func(f *fixture) { f.Closing.Parameters["mass_restart_percent"] = "90" },
		"status open":        func(f *fixture) { f.operations = f.operations[:3] },
		"decision height 13": func(f *fixture) { f.Closing.Proposals[0].EndHeight-- },
		"with its content":   func(f *fixture) { f.operations[0].Operation.Proposal.Value++ },
		"closing parameters": func(f *fixture) { f.Closing.Parameters = f.Opening.Parameters },
		"closing suspension": func(f *fixture) { f.Closing.SuspendedMembers = []string{"member1"} },
		"suspended is true":  func(f *fixture) { f.Opening.SuspendedMembers = []string{"member1"} },
		"proposal_closed":    func(f *fixture) { f.operations[1].Operation.Kind = types.OperationWithdrawProposal },
		"suspended is false": func(f *fixture) {
			f.shards[0].entries = f.shards[0].entries[1:]
			outcome := &f.shards[0].requests[0].Answers[0].Outcomes[0]
			outcome.Status, outcome.Reason = types.StatusRejected, "member_suspended"
		},
	} {
		t.Run(expectedText, func(t *testing.T) {
			t.Parallel()
			f := buildFixture(newPlan())
			changeHistory(f)
			text := strings.Join(runChecker(t, Options{}, f.writeShards(t)...)[proposals].Violations, "\n")
			if !strings.Contains(text, expectedText) || (text == "") != (expectedText == "") {
				t.Errorf("violations are %q, expected %q", text, expectedText)
			}
		})
	}
}
