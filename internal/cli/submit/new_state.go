package submit

import (
	"cmp"
	"context"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/view"
	"marlowe.example/marrow/types"
)

func printNewState(a *app.App, result *ItemResult) {
	switch {
	case a.IsJSON:
	case result.MemberState != nil:
		view.PrintMember(a, result.MemberState)
	case result.Validator != nil:
		a.PrintTable(view.ValidatorHeader, view.BuildValidatorRow(*result.Validator))
	case result.ProposalState != nil:
		a.PrintTable(view.ProposalHeader, view.BuildProposalRow(*result.ProposalState))
	case result.Observer != nil:
		a.PrintTable(view.ObserverHeader, view.BuildObserverRow(*result.Observer))
	}
}

func describeMember(ctx context.Context, c *app.Connection, result *ItemResult) error {
	detail, err := c.GetMember(ctx, cmp.Or(result.Operation.Name, result.Member))
	if err == nil {
		result.MemberState = &detail.Member
	}
	return err
}

// describeProposal adds the proposal that the operation created or names.
func describeProposal(ctx context.Context, c *app.Connection, result *ItemResult) error {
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
	result.ProposalState = app.FindElement(list.Proposals, func(proposal client.Proposal) bool {
		return proposal.Creator == result.Member && proposal.ID == result.ID
	})
	if result.ProposalState != nil {
		result.Proposal = result.ProposalState.Number
	}
	return nil
}

// ReportNewState prints receipt, and what a settled operation has changed.
func ReportNewState(ctx context.Context, a *app.App, c *app.Connection, receipt *types.Receipt, receiptPath string, result *ItemResult) error {
	RecordReceipt(a, result, receipt)
	if receipt.Operation != nil && receipt.Status == types.StatusSettled {
		if err := describeNewState(ctx, c, result); err != nil {
			a.PrintNote("The operation settled, but reading the new state failed: %v", err)
		}
	}
	defer printNewState(a, result)
	return ReportReceipt(ctx, a, c, receipt, receiptPath, result)
}

func describeNewState(ctx context.Context, c *app.Connection, result *ItemResult) error {
	switch result.Operation.Kind {
	case types.OperationAdmitMember, types.OperationSetKeys, types.OperationChangeKeys, types.OperationOpenAccounts,
		types.OperationSetDecryptionKey:
		return describeMember(ctx, c, result)
	case types.OperationCreateProposal, types.OperationApproveProposal, types.OperationObjectToProposal,
		types.OperationOverruleObjection, types.OperationWithdrawProposal:
		return describeProposal(ctx, c, result)
	default:
		return describeNode(ctx, c, result)
	}
}

// describeNode adds the node that the operation names: by transport key in a registration, and otherwise by index.
func describeNode(ctx context.Context, c *app.Connection, result *ItemResult) error {
	operation := result.Operation
	isNamed := func(id types.NodeID, transportKey types.PublicKey) bool {
		return transportKey == operation.TransportKey || (operation.TransportKey == types.PublicKey{} && id == operation.Node)
	}
	if operation.Kind == types.OperationRegisterObserver || operation.Node >= types.FirstObserverID {
		list, err := c.ListObservers(ctx)
		if err == nil {
			result.Observer = app.FindElement(list.Observers, func(o client.Observer) bool { return isNamed(o.NodeID, o.TransportKey) })
		}
		return err
	}
	list, err := c.ListValidators(ctx)
	if err == nil {
		result.Validator = app.FindElement(list.Validators, func(v client.Validator) bool { return isNamed(v.Index, v.TransportKey) })
	}
	return err
}
