package cli

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/types"
)

// transferFlags describe one transfer.
type transferFlags struct{ from, to, amount, memo string }

func (f *transferFlags) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.to, "to", "", "`ACCOUNT` to credit, such as acme or acme/17")
	flags.StringVar(&f.amount, "amount", "", "decimal `AMOUNT`, such as 12.50")
	flags.StringVar(&f.memo, "memo", "", "`TEXT` of up to 140 characters, which every member can read "+mayBeEmptyUsage)
	addSourceFlag(command, &f.from)
}

func addSourceFlag(command *cobra.Command, account *string) {
	command.Flags().StringVar(account, "from", "", "`ACCOUNT` to debit (default the member's account 0)")
}

// parseSourceAccount parses --from, which must be an account of member.
func parseSourceAccount(text, member string) (types.Account, error) {
	account, err := parseAccountArgument("--from", cmp.Or(text, member))
	if err == nil && account.Member != member {
		err = client.NewProblem(client.CodeUnauthorizedKey, "--from is %v, but --key signs only for accounts of member %q, such as %s/0", account, member, member)
	}
	return account, err
}

func (f *transferFlags) buildTransaction(genesis *types.Genesis, member *client.Member, id string) (*types.Transaction, error) {
	from, fromErr := parseSourceAccount(f.from, member.Name)
	to, toErr := parseAccountArgument("--to", f.to)
	amount, amountErr := parsePositiveAmount("--amount", f.amount, genesis)
	transfer := types.Transfer{ID: id, From: from, To: to, Amount: amount, Memo: f.memo}
	return &types.Transaction{Transfers: []types.Transfer{transfer}}, cmp.Or(toErr, amountErr, fromErr)
}

func (a *app) newTransferCommand() *cobra.Command {
	transfer := new(transferFlags)
	s := &submission{build: transfer.buildTransaction}
	command := a.newCommand("transfer --key FILE --to ACCOUNT --amount AMOUNT", "Sign a transfer, wait for its finality and verify its receipt",
		func(ctx context.Context, _ []string) error { return a.runSubmission(ctx, s) })
	transfer.addFlags(command)
	s.addSigningFlags(command)
	addReceiptFlag(command, &s.receiptPath)
	requireFlags(command, "to", "amount")
	return command
}
