package cli

import (
	"context"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/types"
)

// operationCommand is a command that signs one operation.
type operationCommand struct {
	*cobra.Command
	submission
	// operation holds the fields that flags and arguments set directly.
	operation types.Operation
	// amountFlag and amount are empty unless the user has given an amount.
	amountFlag, amount string
	sourceAccount      string
	// parseArguments, unless nil, completes operation before anything is sent.
	parseArguments func(arguments []string) error
	// complete, unless nil, sets the fields of operation that need the genesis or the signing member.
	complete func(genesis *types.Genesis, member string) error
	// run signs the operation. A command that also has a query wraps it.
	run func(ctx context.Context, arguments []string) error
}

func (a *app) newOperationCommand(kind types.OperationKind, usage, summary string) *operationCommand {
	o := &operationCommand{operation: types.Operation{Kind: kind}}
	o.build = o.buildTransaction
	// A proposal's --member is its subject.
	memberFlag := "member"
	if kind == types.OperationCreateProposal {
		memberFlag = "creator"
	}
	o.Command = a.newCommand(usage, summary, func(ctx context.Context, arguments []string) error { return o.run(ctx, arguments) })
	signOrSubmit := a.addSignOnlyFlags(o.Command, &o.submission, memberFlag)
	o.run = func(ctx context.Context, arguments []string) error {
		if o.parseArguments != nil {
			if err := o.parseArguments(arguments); err != nil {
				return err
			}
		}
		return signOrSubmit(ctx)
	}
	o.addSigningFlags(o.Command)
	return o
}

// newNodeOperationCommand returns a command whose argument is a validator's or an observer's index.
func (a *app) newNodeOperationCommand(kind types.OperationKind, usage, summary string) *operationCommand {
	o := a.newOperationCommand(kind, usage, summary)
	o.parseArguments = func(arguments []string) (err error) {
		o.operation.Node, err = parseNodeID(arguments[0])
		// Without this check, "observer update 0" would change validator 0.
		if role := o.Parent().Name(); err == nil && (role == "observer") != (o.operation.Node >= types.FirstObserverID) {
			return newUsageError("INDEX %d is not in the range of 'marrow %s list'", o.operation.Node, role)
		}
		return err
	}
	return o
}

func (o *operationCommand) addAmountFlag(name, usage string) {
	o.Flags().Func(name, usage, func(text string) error {
		o.amountFlag, o.amount = "--"+name, text
		return nil
	})
}

// addDepositFlags adds the required amount of a deposit, and the account that pays it.
func (o *operationCommand) addDepositFlags(amountFlag string) {
	o.addAmountFlag(amountFlag, "`AMOUNT` to move into the deposit")
	addSourceFlag(o.Command, &o.sourceAccount)
	requireFlags(o.Command, amountFlag)
}

func (o *operationCommand) buildTransaction(genesis *types.Genesis, member *client.Member, id string) (*types.Transaction, error) {
	source, err := parseSourceAccount(o.sourceAccount, member.Name)
	o.operation.ID, o.operation.FromNumber = id, source.Number
	if err == nil && o.amountFlag != "" {
		o.operation.Amount, err = parsePositiveAmount(o.amountFlag, o.amount, genesis)
	}
	if err == nil && o.complete != nil {
		err = o.complete(genesis, member.Name)
	}
	return &types.Transaction{Operation: &o.operation}, err
}
