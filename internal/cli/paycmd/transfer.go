package paycmd

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/submit"
	"marlowe.example/marrow/types"
)

// transferFlags describe one transfer.
type transferFlags struct{ from, to, amount, memo string }

func (f *transferFlags) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.to, "to", "", "`ACCOUNT` to credit, such as acme or acme/17")
	flags.StringVar(&f.amount, "amount", "", "decimal `AMOUNT`, such as 12.50")
	flags.StringVar(&f.memo, "memo", "", "`TEXT` of up to 140 characters, which every member can read "+app.MayBeEmptyUsage)
	app.AddSourceFlag(command, &f.from)
}

func (f *transferFlags) buildTransaction(genesis *types.Genesis, member *client.Member, id string) (*types.Transaction, error) {
	from, fromErr := app.ParseSourceAccount(f.from, member.Name)
	to, toErr := app.ParseAccountArgument("--to", f.to)
	amount, amountErr := app.ParsePositiveAmount("--amount", f.amount, genesis)
	transfer := types.Transfer{ID: id, From: from, To: to, Amount: amount, Memo: f.memo}
	return &types.Transaction{Transfers: []types.Transfer{transfer}}, cmp.Or(toErr, amountErr, fromErr)
}

func NewTransferCommand(a *app.App) *cobra.Command {
	transfer, terms := new(transferFlags), new(termsFlags)
	s := &submit.Submission{Build: transfer.buildTransaction, ApplyTerms: terms.applyTerms}
	command := a.NewCommand("transfer --key FILE --to ACCOUNT --amount AMOUNT", "Sign a transfer, wait for its finality and verify its receipt",
		func(ctx context.Context, _ []string) error {
			if err := terms.validateFlags(); err != nil {
				return err
			}
			return submit.RunSubmission(ctx, a, s)
		})
	terms.addFlags(command)
	submit.AddWaitFlag(command, &s.Waits)
	transfer.addFlags(command)
	s.AddSigningFlags(command)
	submit.AddReceiptFlag(command, &s.ReceiptPath)
	app.RequireFlags(command, "to", "amount")
	return command
}
