package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/types"
)

var proposalHeader = row{"PROPOSAL", "KIND", "STATUS", "APPROVED", "END_HEIGHT", "END_TIME", "CREATOR", "SUBJECT"}

var deadlineLabelByStatus = map[ledger.ProposalStatus]string{
	ledger.ProposalOpen:      "Approve until:",
	ledger.ProposalDelayed:   "Object until:",
	ledger.ProposalObjected:  "Overrule until:",
	ledger.ProposalOverruled: "Takes effect:",
}

func (a *app) newShowProposalCommand() *cobra.Command {
	const summary = "Show a proposal, the stake that it still needs, and who has not approved it"
	return a.newCommand("show NUMBER", summary, func(ctx context.Context, arguments []string) error {
		number, err := parseProposalNumber(arguments[0])
		if err != nil {
			return err
		}
		return a.callWithGenesis(ctx, buildQueryCall(a, func(c *connection, ctx context.Context) (*client.ProposalDetail, error) {
			return c.readProvenProposal(ctx, number)
		}, a.printProposal))
	})
}

func (a *app) printProposal(p *client.ProposalDetail) {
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
	a.printTable(slices.DeleteFunc([]row{
		{fmt.Sprintf("Proposal %d:", p.Number), joinWords(string(p.Kind), formatProposalSubject(&p.Proposal))},
		{"Reason:", p.CreatorReason},
		{"Affects:", strings.Join(p.AffectedMembers, ", ")},
		{"Created:", fmt.Sprintf("by %s at height %d", p.Creator, p.CreatedHeight)},
		{"Status:", joinWords(p.Status, p.Reason)},
		{cmp.Or(deadlineLabelByStatus[status], "Decided:"), deadline},
		{"Members in favor:", voterCount},
		{stakeLabel, fmt.Sprintf("%s (%s)", p.ApprovingStake, formatPercent(p.ApprovingStakeRatio))},
		{"Required stake:", p.RequiredStake},
		{"Still needed:", missingStake},
	}, func(r row) bool { return r[1] == "" })...)
	a.printLine("")
	header := row{"HAS_NOT_" + strings.ToUpper(vote), "STAKE"}
	printList(&a.printer, p.AtBlock, header, p.MissingMembers, func(missing client.MemberStake) row {
		return row{missing.Member, missing.Stake}
	})
}

// printSignedProposal shows a signer the proposal in operation, which may be nil or have none.
func (a *app) printSignedProposal(genesis *types.Genesis, operation *types.Operation) {
	if operation == nil || operation.Proposal.Kind == "" {
		return
	}
	proposal := apitypes.DescribeProposal(&operation.Proposal, genesis.Decimals)
	a.printNote("Signing %s: %s %s", operation.Kind, proposal.Kind, formatProposalSubject(&proposal))
	if proposal.CreatorReason != "" {
		a.printNote("The creator's reason: %q", proposal.CreatorReason)
	}
}

// describeProposal adds the proposal that the operation created or names.
func describeProposal(ctx context.Context, c *connection, result *itemResult) error {
	if result.Proposal = result.Operation.ProposalNumber; result.Proposal != 0 {
		detail, err := c.GetProposal(ctx, result.Proposal)
		if err == nil {
			result.ProposalState = &detail.Proposal
		}
		return err
	}
	list, err := c.ListProposals(ctx)
	if err != nil {
		return err
	}
	result.ProposalState = findElement(list.Proposals, func(proposal client.Proposal) bool {
		return proposal.Creator == result.Member && proposal.ID == result.ID
	})
	if result.ProposalState != nil {
		result.Proposal = result.ProposalState.Number
	}
	return nil
}

func buildProposalRow(p client.Proposal) row {
	return row{
		p.Number, p.Kind, joinWords(p.Status, p.Reason), formatPercent(p.ApprovingStakeRatio),
		p.EndHeight, formatEndTime(&p), p.Creator, formatProposalSubject(&p),
	}
}

func formatEndTime(proposal *client.Proposal) string {
	if proposal.EndTime.IsZero() {
		return "-"
	}
	return formatTime(proposal.EndTime)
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
