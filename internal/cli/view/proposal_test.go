package view

import (
	"strings"
	"testing"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

func TestOnlyAChangeOfMassRestartsAsksForNewBackups(t *testing.T) {
	for parameter, isExpected := range map[types.ParameterName]bool{types.ParameterMassRestart: true, "unbonding_blocks": false} {
		proposal := apitypes.DescribeProposal(&types.Proposal{Kind: types.ProposalSetParameter, Parameter: parameter}, 2)
		if step := describeOperatorStep(&proposal); strings.Contains(step, "take new backups") != isExpected {
			t.Errorf("the step for %s is %q, expected new backups: %t", parameter, step, isExpected)
		}
	}
}
