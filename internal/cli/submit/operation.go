package submit

import (
	"context"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/types"
)

// OperationCommand is a command that signs one operation.
type OperationCommand struct {
	*cobra.Command
	Submission
	// Operation holds the fields that flags and arguments set directly.
	Operation types.Operation
	// amountFlag and amount are empty unless the user has given an amount.
	amountFlag, amount string
	sourceAccount      string
	// ParseArguments, unless nil, completes operation before anything is sent.
	ParseArguments func(arguments []string) error
	// Complete, unless nil, sets the fields of operation that need the genesis or the signing member.
	Complete func(genesis *types.Genesis, member string) error
	// Run signs the operation. A command that also has a query wraps it.
	Run func(ctx context.Context, arguments []string) error
}

func NewOperationCommand(a *app.App, kind types.OperationKind, usage, summary string) *OperationCommand {
	o := &OperationCommand{Operation: types.Operation{Kind: kind}}
	o.Build = o.buildTransaction
	// A proposal's --member is its subject.
	memberFlag := "member"
	if kind == types.OperationCreateProposal {
		memberFlag = "creator"
	}
	o.Command = a.NewCommand(usage, summary, func(ctx context.Context, arguments []string) error { return o.Run(ctx, arguments) })
	signOrSubmit := AddSignOnlyFlags(a, o.Command, &o.Submission, memberFlag)
	o.Run = func(ctx context.Context, arguments []string) error {
		if o.ParseArguments != nil {
			if err := o.ParseArguments(arguments); err != nil {
				return err
			}
		}
		return signOrSubmit(ctx)
	}
	o.AddSigningFlags(o.Command)
	return o
}

// NewNodeOperationCommand returns a command whose argument is a validator's or an observer's index.
func NewNodeOperationCommand(a *app.App, kind types.OperationKind, usage, summary string) *OperationCommand {
	o := NewOperationCommand(a, kind, usage, summary)
	o.ParseArguments = func(arguments []string) (err error) {
		o.Operation.Node, err = app.ParseNodeID(arguments[0])
		// Without this check, "observer update 0" would change validator 0.
		if role := o.Parent().Name(); err == nil && (role == "observer") != (o.Operation.Node >= types.FirstObserverID) {
			return app.NewUsageError("INDEX %d is not in the range of 'marrow %s list'", o.Operation.Node, role)
		}
		return err
	}
	return o
}

func (o *OperationCommand) AddAmountFlag(name, usage string) {
	o.Flags().Func(name, usage, func(text string) error {
		o.amountFlag, o.amount = "--"+name, text
		return nil
	})
}

// AddDepositFlags adds the required amount of a deposit, and the account that pays it.
func (o *OperationCommand) AddDepositFlags(amountFlag string) {
	o.AddAmountFlag(amountFlag, "`AMOUNT` to move into the deposit")
	app.AddSourceFlag(o.Command, &o.sourceAccount)
	app.RequireFlags(o.Command, amountFlag)
}

func (o *OperationCommand) buildTransaction(genesis *types.Genesis, member *client.Member, id string) (*types.Transaction, error) {
	source, err := app.ParseSourceAccount(o.sourceAccount, member.Name)
	o.Operation.ID, o.Operation.FromNumber = id, source.Number
	if err == nil && o.amountFlag != "" {
		o.Operation.Amount, err = app.ParsePositiveAmount(o.amountFlag, o.amount, genesis)
	}
	if err == nil && o.Complete != nil {
		err = o.Complete(genesis, member.Name)
	}
	return &types.Transaction{Operation: &o.Operation}, err
}
