package cli

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/types"
)

var proposalHeader = row{"PROPOSAL", "KIND", "STATUS", "APPROVED", "END_HEIGHT", "CREATOR", "SUBJECT"}

func (a *app) newProposalCommand() *cobra.Command {
	create := newGroup("create", "Create a proposal, which takes effect once two thirds of the stake approve it",
		a.newStakeProposalCommand(), a.newRemovalProposalCommand(),
		a.newMemberProposalCommand(types.ProposalSuspend, "", "Stop a member's payments").Command,
		a.newMemberProposalCommand(types.ProposalResume, "", "End a member's suspension").Command,
		a.newParameterProposalCommand(), a.newOwnerKeyProposalCommand())
	list := a.newCommand("list", "List the undecided proposals, and the latest decided ones", func(ctx context.Context, _ []string) error {
		return runQuery(ctx, a, (*connection).ListProposals, func(list *client.ProposalList) {
			printList(&a.printer, list.AtBlock, proposalHeader, list.Proposals, buildProposalRow)
		})
	})
	return newGroup("proposal", "Create, approve and list the members' decisions", create, list,
		a.newProposalVoteCommand(types.OperationApproveProposal, "approve", "Approve a proposal with the member's stake; --key is the owner key"),
		a.newProposalVoteCommand(types.OperationObjectToProposal, "object", "Cancel a proposal that would replace your owner key"))
}

func (a *app) newCreateProposalCommand(kind types.ProposalKind, flagsUsage, summary string) *operationCommand {
	o := a.newOperationCommand(types.OperationCreateProposal, fmt.Sprintf("%s %s --key FILE", kind, flagsUsage), summary)
	o.operation.Proposal.Kind = kind
	return o
}

func (a *app) newMemberProposalCommand(kind types.ProposalKind, flagsUsage, summary string) *operationCommand {
	o := a.newCreateProposalCommand(kind, "--member NAME"+flagsUsage, summary)
	o.Flags().StringVar(&o.operation.Proposal.Member, "member", "", "`NAME` of the member that the proposal is about")
	requireFlags(o.Command, "member")
	return o
}

func (a *app) newStakeProposalCommand() *cobra.Command {
	o := a.newMemberProposalCommand(types.ProposalApproveStake, " --amount AMOUNT", "Let a member hold more stake than it can add alone")
	amount := o.Flags().String("amount", "", "`AMOUNT` of stake that the member may hold in total")
	requireFlags(o.Command, "amount")
	o.complete = func(genesis *types.Genesis, _ string) (err error) {
		if o.operation.Proposal.Value, err = types.ParseAmount(*amount, genesis.Decimals); err != nil {
			return newUsageError("--amount: %w", err)
		}
		return nil
	}
	return o.Command
}

func (a *app) newOwnerKeyProposalCommand() *cobra.Command {
	o := a.newMemberProposalCommand(types.ProposalReplaceOwnerKey, " --owner-key KEY", "Replace a lost owner key, after a delay in which that key can object")
	addPublicKeyFlag(o.Command, &o.operation.Proposal.OwnerKey, "owner-key", "the member's next owner key")
	return o.Command
}

func (a *app) newRemovalProposalCommand() *cobra.Command {
	o := a.newCreateProposalCommand(types.ProposalRemoveValidator, "--validator INDEX", "Remove validators, whose deposits are paid in full after unbonding")
	o.Flags().Func("validator", "`INDEX` of a validator, or several separated by commas (repeatable)", func(text string) error {
		for digits := range strings.SplitSeq(text, ",") {
			index, err := parseNodeID(digits)
			if err != nil {
				return err
			}
			o.operation.Proposal.Validators = append(o.operation.Proposal.Validators, index)
		}
		return nil
	})
	requireFlags(o.Command, "validator")
	return o.Command
}

func (a *app) newParameterProposalCommand() *cobra.Command {
	o := a.newCreateProposalCommand(types.ProposalSetParameter, "--name NAME --value VALUE", "Change a parameter that 'marrow protocol' lists")
	var name string
	var names []string
	genesisNames := map[string]types.ParameterName{}
	for _, parameter := range new(types.Parameters).List() {
		names, genesisNames[parameter.Name.TrimUnit()] = append(names, parameter.Name.TrimUnit()), parameter.Name
	}
	addChoiceFlag(o.Command, &name, "name", "`NAME` of the parameter", names...)
	value := o.Flags().String("value", "", "the new `VALUE`: an amount for a deposit or reward, and otherwise an integer")
	requireFlags(o.Command, "name", "value")
	o.complete = func(genesis *types.Genesis, _ string) (err error) {
		proposal := &o.operation.Proposal
		proposal.Parameter = genesisNames[name]
		if proposal.Value, err = proposal.Parameter.ParseValue(*value, genesis.Decimals); err != nil {
			return newUsageError("--value: %w", err)
		}
		return nil
	}
	return o.Command
}

func (a *app) newProposalVoteCommand(kind types.OperationKind, verb, summary string) *cobra.Command {
	o := a.newOperationCommand(kind, verb+" NUMBER --key FILE", summary)
	o.parseArguments = func(arguments []string) (err error) {
		if o.operation.ProposalNumber, err = strconv.ParseUint(arguments[0], 10, 64); err != nil {
			return newUsageError("NUMBER is %q, expected a number from 'marrow proposal list'", arguments[0])
		}
		return nil
	}
	return o.Command
}

// describeProposal adds the proposal that the operation created or names.
func describeProposal(ctx context.Context, c *connection, result *itemResult) error {
	list, err := c.ListProposals(ctx)
	if err != nil {
		return err
	}
	result.ProposalState = findElement(list.Proposals, func(proposal client.Proposal) bool {
		return proposal.Number == result.Operation.ProposalNumber || (proposal.Creator == result.Member && proposal.ID == result.ID)
	})
	if result.ProposalState != nil {
		result.Proposal = result.ProposalState.Number
	}
	return nil
}

func buildProposalRow(proposal client.Proposal) row {
	subject := []string{proposal.Member, proposal.Parameter, proposal.Value}
	for _, index := range proposal.Validators {
		subject = append(subject, fmt.Sprint(index))
	}
	if proposal.OwnerKey != (types.PublicKey{}) {
		subject = append(subject, proposal.OwnerKey.String())
	}
	return row{
		proposal.Number, proposal.Kind, joinWords(proposal.Status, proposal.Reason), formatPercent(proposal.ApprovingStakeRatio),
		proposal.EndHeight, proposal.Creator, joinWords(subject...),
	}
}

// joinWords joins the words that are not empty.
func joinWords(words ...string) string {
	return strings.Join(strings.Fields(strings.Join(words, " ")), " ")
}

func (a *app) newProtocolCommand() *cobra.Command {
	return a.newCommand("protocol", "Show the protocol version, the support for an upgrade, and the parameters", func(ctx context.Context, _ []string) error {
		return runQuery(ctx, a, (*connection).GetProtocol, func(protocol *client.Protocol) {
			required := protocol.Version.Rules().UpgradeShare
			a.printLine("The network uses protocol version %d, and this node supports versions up to %d.", protocol.Version, protocol.NodeVersion)
			a.printLine("%s of the stake supports a higher version, which starts at %s.",
				formatPercent(protocol.UpgradeStakeRatio), formatPercent(float64(required.Part)/float64(required.Whole)))
			printList(&a.printer, protocol.AtBlock, row{"PARAMETER", "VALUE"}, protocol.Parameters, func(parameter client.Parameter) row {
				return row{parameter.Name, parameter.Value}
			})
		})
	})
}
