package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/types"
)

func (a *app) newProposalCommand() *cobra.Command {
	create := newGroup("create", "Create a proposal, which takes effect once two thirds of the stake approve it",
		a.newStakeProposalCommand(), a.newRemovalProposalCommand(),
		a.newMemberProposalCommand(types.ProposalSuspend, "", "Stop a member's payments").Command,
		a.newMemberProposalCommand(types.ProposalResume, "", "End a member's suspension").Command,
		a.newParameterProposalCommand(), a.newOwnerKeyProposalCommand(), a.newArchiveNodesProposalCommand())
	list := a.newCommand("list", "List the undecided proposals, and the latest decided ones", func(ctx context.Context, _ []string) error {
		return a.callWithGenesis(ctx, buildQueryCall(a, (*connection).readProvenProposals, func(list *client.ProposalList) {
			printList(&a.printer, list.AtBlock, proposalHeader, list.Proposals, buildProposalRow)
		}))
	})
	return newGroup("proposal", "Create, approve and list the members' decisions",
		create, list, a.newShowProposalCommand(),
		a.newProposalVoteCommand(types.OperationApproveProposal, "approve",
			"Approve a proposal with the member's stake; --key is the owner key"),
		a.newProposalVoteCommand(types.OperationWithdrawProposal, "withdraw",
			"End a proposal that you have created, unless it has passed"),
		a.newProposalVoteCommand(types.OperationObjectToProposal, "object",
			"Stop a proposal that would replace your owner key, unless the members overrule you"),
		a.newProposalVoteCommand(types.OperationOverruleObjection, "overrule",
			"Vote to replace a stolen owner key despite its objection"))
}

func (a *app) newCreateProposalCommand(kind types.ProposalKind, flagsUsage, summary string) *operationCommand {
	o := a.newOperationCommand(types.OperationCreateProposal, fmt.Sprintf("%s %s --key FILE", kind, flagsUsage), summary)
	o.operation.Proposal.Kind = kind
	o.Flags().StringVar(&o.operation.Proposal.Reason, "reason", "",
		fmt.Sprintf("`TEXT` of up to %d bytes that explains the proposal to the members", types.MaxProposalReasonBytes))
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
	o := a.newMemberProposalCommand(types.ProposalReplaceOwnerKey, " --owner-key KEY",
		"Replace a lost or stolen owner key, after a delay in which that key can object")
	addPublicKeyFlag(o.Command, &o.operation.Proposal.OwnerKey, "owner-key", "the member's next owner key")
	o.refuseFormerOwnerKeys()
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
	for _, parameter := range new(types.Parameters).List() {
		names = append(names, parameter.Name.TrimUnit())
	}
	addChoiceFlag(o.Command, &name, "name", "`NAME` of the parameter", names...)
	value := o.Flags().String("value", "", "the new `VALUE`: an amount for a deposit or reward, and otherwise an integer")
	requireFlags(o.Command, "name", "value")
	o.complete = func(genesis *types.Genesis, _ string) (err error) {
		proposal := &o.operation.Proposal
		proposal.Parameter = types.AddParameterUnit(name)
		if proposal.Value, err = proposal.Parameter.ParseValue(*value, genesis.Decimals); err != nil {
			return newUsageError("--value: %w", err)
		}
		return nil
	}
	return o.Command
}

func (a *app) newProtocolCommand() *cobra.Command {
	return a.newCommand("protocol", "Show the protocol version, the support for an upgrade, and the parameters", func(ctx context.Context, _ []string) error {
		return runQuery(ctx, a, (*connection).GetProtocol, func(protocol *client.Protocol) {
			required := protocol.Version.Rules().UpgradeShare
			a.printLine("The network uses protocol version %d, and this node supports versions up to %d.", protocol.Version, protocol.NodeVersion)
			a.printLine("%s of the stake supports a higher version, which starts at %s.",
				formatPercent(protocol.UpgradeStakeRatio), formatPercent(float64(required.Part)/float64(required.Whole)))
			header := row{"PARAMETER", "VALUE", "MINIMUM", "MAXIMUM"}
			printList(&a.printer, protocol.AtBlock, header, protocol.Parameters, func(parameter client.Parameter) row {
				return row{parameter.Name, parameter.Value, parameter.Minimum, parameter.Maximum}
			})
		})
	})
}
