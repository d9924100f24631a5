// Package governancecmd has the commands for members, validators, observers and proposals.
package governancecmd

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/keycmd"
	"marlowe.example/marrow/internal/cli/submit"
	"marlowe.example/marrow/internal/cli/view"
	"marlowe.example/marrow/types"
)

func NewProposalCommand(a *app.App) *cobra.Command {
	create := app.NewGroup("create", "Create a proposal, which takes effect once two thirds of the stake approve it",
		newStakeProposalCommand(a), newRemovalProposalCommand(a),
		newMemberProposalCommand(a, types.ProposalSuspend, "", "Stop a member's payments").Command,
		newMemberProposalCommand(a, types.ProposalResume, "", "End a member's suspension").Command,
		newParameterProposalCommand(a), newOwnerKeyProposalCommand(a), newArchiveNodesProposalCommand(a))
	list := a.NewCommand("list", "List the undecided proposals, and the latest decided ones", func(ctx context.Context, _ []string) error {
		read := func(c *app.Connection, ctx context.Context) (*client.ProposalList, error) {
			return submit.ReadProvenProposals(ctx, c)
		}
		return a.CallWithGenesis(ctx, app.BuildQueryCall(a, read, func(list *client.ProposalList) {
			app.PrintList(&a.Printer, list.AtBlock, view.ProposalHeader, list.Proposals, view.BuildProposalRow)
		}))
	})
	return app.NewGroup("proposal", "Create, approve and list the members' decisions",
		create, list, newShowProposalCommand(a),
		newProposalVoteCommand(a, types.OperationApproveProposal, "approve",
			"Approve a proposal with the member's stake; --key is the owner key"),
		newProposalVoteCommand(a, types.OperationWithdrawProposal, "withdraw",
			"End a proposal that you have created, unless it has passed"),
		newProposalVoteCommand(a, types.OperationObjectToProposal, "object",
			"Stop a proposal that would replace your owner key, unless the members overrule you"),
		newProposalVoteCommand(a, types.OperationOverruleObjection, "overrule",
			"Vote to replace a stolen owner key despite its objection"))
}

func newCreateProposalCommand(a *app.App, kind types.ProposalKind, flagsUsage, summary string) *submit.OperationCommand {
	o := submit.NewOperationCommand(a, types.OperationCreateProposal, fmt.Sprintf("%s %s --key FILE", kind, flagsUsage), summary)
	o.Operation.Proposal.Kind = kind
	o.Flags().StringVar(&o.Operation.Proposal.Reason, "reason", "",
		fmt.Sprintf("`TEXT` of up to %d bytes that explains the proposal to the members", types.MaxProposalReasonBytes))
	return o
}

func newMemberProposalCommand(a *app.App, kind types.ProposalKind, flagsUsage, summary string) *submit.OperationCommand {
	o := newCreateProposalCommand(a, kind, "--member NAME"+flagsUsage, summary)
	o.Flags().StringVar(&o.Operation.Proposal.Member, "member", "", "`NAME` of the member that the proposal is about")
	app.RequireFlags(o.Command, "member")
	return o
}

func newStakeProposalCommand(a *app.App) *cobra.Command {
	o := newMemberProposalCommand(a, types.ProposalApproveStake, " --amount AMOUNT", "Let a member hold more stake than it can add alone")
	amount := o.Flags().String("amount", "", "`AMOUNT` of stake that the member may hold in total")
	app.RequireFlags(o.Command, "amount")
	o.Complete = func(genesis *types.Genesis, _ string) (err error) {
		if o.Operation.Proposal.Value, err = types.ParseAmount(*amount, genesis.Decimals); err != nil {
			return app.NewUsageError("--amount: %w", err)
		}
		return nil
	}
	return o.Command
}

func newOwnerKeyProposalCommand(a *app.App) *cobra.Command {
	o := newMemberProposalCommand(a, types.ProposalReplaceOwnerKey, " --owner-key KEY",
		"Replace a lost or stolen owner key, after a delay in which that key can object")
	keycmd.AddPublicKeyFlag(o.Command, &o.Operation.Proposal.OwnerKey, "owner-key", "the member's next owner key")
	o.RefuseFormerOwnerKeys()
	return o.Command
}

func newRemovalProposalCommand(a *app.App) *cobra.Command {
	o := newCreateProposalCommand(a, types.ProposalRemoveValidator, "--validator INDEX", "Remove validators, whose deposits are paid in full after unbonding")
	o.Flags().Func("validator", "`INDEX` of a validator, or several separated by commas (repeatable)", func(text string) error {
		for digits := range strings.SplitSeq(text, ",") {
			index, err := app.ParseNodeID(digits)
			if err != nil {
				return err
			}
			o.Operation.Proposal.Validators = append(o.Operation.Proposal.Validators, index)
		}
		return nil
	})
	app.RequireFlags(o.Command, "validator")
	return o.Command
}

func newParameterProposalCommand(a *app.App) *cobra.Command {
	o := newCreateProposalCommand(a, types.ProposalSetParameter, "--name NAME --value VALUE", "Change a parameter that 'marrow protocol' lists")
	var name string
	var names []string
	for _, parameter := range new(types.Parameters).List() {
		names = append(names, parameter.Name.TrimUnit())
	}
	app.AddChoiceFlag(o.Command, &name, "name", "`NAME` of the parameter", names...)
	value := o.Flags().String("value", "", "the new `VALUE`: an amount for a deposit or reward, and otherwise an integer")
	app.RequireFlags(o.Command, "name", "value")
	o.Complete = func(genesis *types.Genesis, _ string) (err error) {
		proposal := &o.Operation.Proposal
		proposal.Parameter = types.AddParameterUnit(name)
		if proposal.Value, err = proposal.Parameter.ParseValue(*value, genesis.Decimals); err != nil {
			return app.NewUsageError("--value: %w", err)
		}
		return nil
	}
	return o.Command
}

func NewProtocolCommand(a *app.App) *cobra.Command {
	return a.NewCommand("protocol", "Show the protocol version, the support for an upgrade, and the parameters", func(ctx context.Context, _ []string) error {
		return app.RunQuery(ctx, a, (*app.Connection).GetProtocol, func(protocol *client.Protocol) {
			required := protocol.Version.Rules().UpgradeShare
			a.PrintLine("The network uses protocol version %d, and this node supports versions up to %d.", protocol.Version, protocol.NodeVersion)
			a.PrintLine("%s of the stake supports a higher version, which starts at %s.",
				app.FormatPercent(protocol.UpgradeStakeRatio), app.FormatPercent(float64(required.Part)/float64(required.Whole)))
			header := app.Row{"PARAMETER", "VALUE", "MINIMUM", "MAXIMUM"}
			app.PrintList(&a.Printer, protocol.AtBlock, header, protocol.Parameters, func(parameter client.Parameter) app.Row {
				return app.Row{parameter.Name, parameter.Value, parameter.Minimum, parameter.Maximum}
			})
		})
	})
}

func newShowProposalCommand(a *app.App) *cobra.Command {
	const summary = "Show a proposal, the stake that it still needs, and who has not approved it"
	return a.NewCommand("show NUMBER", summary, func(ctx context.Context, arguments []string) error {
		number, err := parseProposalNumber(arguments[0])
		if err != nil {
			return err
		}
		return a.CallWithGenesis(ctx, app.BuildQueryCall(a, func(c *app.Connection, ctx context.Context) (*client.ProposalDetail, error) {
			return submit.ReadProvenProposal(ctx, c, number)
		}, func(proposal *client.ProposalDetail) { view.PrintProposal(a, proposal) }))
	})
}

func parseProposalNumber(text string) (uint64, error) {
	number, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, app.NewUsageError("NUMBER is %q, expected a number from 'marrow proposal list'", text)
	}
	return number, nil
}
