package governancecmd

import (
	"context"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/keycmd"
	"marlowe.example/marrow/internal/cli/submit"
	"marlowe.example/marrow/types"
)

func NewMemberCommand(a *app.App) *cobra.Command {
	return app.NewGroup("member", "Admit and list members, and rotate their keys",
		newAdmitCommand(a), newListMembersCommand(a), newMemberKeysCommand(a),
		newSetDecryptionKeyCommand(a), newRemoveDecryptionKeyCommand(a), submit.NewMemberReadersCommand(a))
}

func newAdmitCommand(a *app.App) *cobra.Command {
	o := submit.NewOperationCommand(a, types.OperationAdmitMember, "admit NAME --owner-key KEY --key FILE", "Admit a member; --key is the cooperative's key")
	o.ParseArguments = func(arguments []string) error {
		o.Operation.Name = arguments[0]
		return app.WithExitCode(app.ExitUsage, types.ValidateMemberName(arguments[0]))
	}
	keycmd.AddPublicKeyFlag(o.Command, &o.Operation.OwnerKey, "owner-key", "owner key of the new member")
	keycmd.AddDecryptionPublicKeyFlag(o.Command, &o.Operation.DecryptionKey)
	keycmd.AddMemberFlags(o.Command, &o.Operation.PaymentKeys, &o.Operation.AccountCount)
	return o.Command
}

func newListMembersCommand(a *app.App) *cobra.Command {
	return a.NewCommand("list", "List the members", func(ctx context.Context, _ []string) error {
		return app.RunQuery(ctx, a, (*app.Connection).ListMembers, func(list *client.MemberList) {
			app.PrintList(&a.Printer, list.AtBlock, app.Row{"NAME", "ACCOUNTS", "PAYMENT_KEYS", "OWNER_KEY", "SUSPENDED"}, list.Members, func(member client.Member) app.Row {
				return app.Row{member.Name, member.AccountCount, len(member.PaymentKeys), member.OwnerKey, member.IsSuspended}
			})
		})
	})
}

func NewAccountCommand(a *app.App) *cobra.Command {
	o := submit.NewOperationCommand(a, types.OperationOpenAccounts, "open --key FILE", "Open the member's next accounts; --key is the owner key")
	o.Flags().Uint32Var(&o.Operation.AccountCount, "count", 1, "`NUMBER` of accounts to open")
	return app.NewGroup("account", "Open accounts", o.Command)
}
