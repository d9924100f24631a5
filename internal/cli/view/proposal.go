package view

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/types"
)

var ProposalHeader = app.Row{"PROPOSAL", "KIND", "STATUS", "APPROVED", "END_HEIGHT", "END_TIME", "CREATOR", "SUBJECT"}

var deadlineLabelByStatus = map[ledger.ProposalStatus]string{
	ledger.ProposalOpen:      "Approve until:",
	ledger.ProposalDelayed:   "Object until:",
	ledger.ProposalObjected:  "Overrule until:",
	ledger.ProposalOverruled: "Takes effect:",
}

func PrintProposal(a *app.App, p *client.ProposalDetail) {
	status, vote, voterCount := ledger.ProposalStatus(p.Status), "Approved", len(p.Approvers)
	if p.HasObjection {
		vote, voterCount = "Overruled", len(p.Overrulers)
	}
	stakeLabel, missingStake := "Stake in favor:", ""
	if status == ledger.ProposalOpen || status == ledger.ProposalObjected {
		missingStake = p.MissingStake
	} else if p.TotalStake != "" {
		stakeLabel = "Stake at the decision:"
	}
	deadline := fmt.Sprintf("%s (height %d)", formatEndTime(&p.Proposal), p.EndHeight)
	a.PrintTable(slices.DeleteFunc([]app.Row{
		{fmt.Sprintf("Proposal %d:", p.Number), joinWords(string(p.Kind), formatProposalSubject(&p.Proposal))},
		{"Reason:", p.CreatorReason},
		{"Operators:", describeOperatorStep(&p.Proposal)},
		{"Affects:", strings.Join(p.AffectedMembers, ", ")},
		{"Created:", fmt.Sprintf("by %s at height %d", p.Creator, p.CreatedHeight)},
		{"Status:", joinWords(p.Status, p.Reason)},
		{cmp.Or(deadlineLabelByStatus[status], "Decided:"), deadline},
		{"Members in favor:", voterCount},
		{stakeLabel, fmt.Sprintf("%s (%s)", p.ApprovingStake, app.FormatPercent(p.ApprovingStakeRatio))},
		{"Required stake:", p.RequiredStake},
		{"Still needed:", missingStake},
	}, func(r app.Row) bool { return r[1] == "" })...)
	a.PrintLine("")
	header := app.Row{"HAS_NOT_" + strings.ToUpper(vote), "STAKE"}
	app.PrintList(&a.Printer, p.AtBlock, header, p.MissingMembers, func(missing client.MemberStake) app.Row {
		return app.Row{missing.Member, missing.Stake}
	})
}

// PrintSignedProposal shows a signer the proposal in operation, which may be nil or have none.
func PrintSignedProposal(a *app.App, genesis *types.Genesis, operation *types.Operation) {
	if operation == nil || operation.Proposal.Kind == "" {
		return
	}
	proposal := apitypes.DescribeProposal(&operation.Proposal, genesis.Decimals)
	a.PrintNote("Signing %s: %s %s", operation.Kind, proposal.Kind, formatProposalSubject(&proposal))
	if proposal.CreatorReason != "" {
		a.PrintNote("The creator's reason: %q", proposal.CreatorReason)
	}
	if step := describeOperatorStep(&proposal); step != "" {
		a.PrintNote("Operators: %s", step)
	}
}

// describeOperatorStep returns what each validator's operator must do after proposal, or "". A
// restored node follows the mass_restart_percent of its backup.
func describeOperatorStep(proposal *client.Proposal) string {
	if proposal.Parameter != string(types.ParameterMassRestart) {
		return ""
	}
	return "take new backups once this has passed, and delete older ones. A restore of those undoes the change."
}

func BuildProposalRow(p client.Proposal) app.Row {
	return app.Row{
		p.Number, p.Kind, joinWords(p.Status, p.Reason), app.FormatPercent(p.ApprovingStakeRatio),
		p.EndHeight, formatEndTime(&p), p.Creator, formatProposalSubject(&p),
	}
}

func formatEndTime(proposal *client.Proposal) string {
	if proposal.EndTime.IsZero() {
		return "-"
	}
	return app.FormatTime(proposal.EndTime)
}

func formatProposalSubject(proposal *client.Proposal) string {
	subject := []string{proposal.Member, proposal.Parameter, proposal.Value}
	for _, index := range proposal.Validators {
		subject = append(subject, fmt.Sprint(index))
	}
	for _, node := range proposal.ArchiveNodes {
		subject = append(subject, fmt.Sprintf("%d=%s", node.Node, node.FailureDomain))
	}
	if proposal.OwnerKey != (types.PublicKey{}) {
		subject = append(subject, proposal.OwnerKey.String())
	}
	return joinWords(subject...)
}

// joinWords joins the words that are not empty.
func joinWords(words ...string) string {
	return strings.Join(strings.Fields(strings.Join(words, " ")), " ")
}
