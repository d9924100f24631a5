package cli

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/types"
)

func (a *app) newMemberCommand() *cobra.Command {
	return newGroup("member", "Admit and list members, and rotate their keys",
		a.newAdmitCommand(), a.newCommand("list", "List the members", a.listMembers), a.newMemberKeysCommand(),
		a.newMemberReadersCommand())
}

func (a *app) newAdmitCommand() *cobra.Command {
	o := a.newOperationCommand(types.OperationAdmitMember, "admit NAME --owner-key KEY --key FILE", "Admit a member; --key is the cooperative's key")
	o.parseArguments = func(arguments []string) error {
		o.operation.Name = arguments[0]
		return WithExitCode(ExitUsage, types.ValidateMemberName(arguments[0]))
	}
	addPublicKeyFlag(o.Command, &o.operation.OwnerKey, "owner-key", "owner key of the new member")
	addMemberFlags(o.Command, &o.operation.PaymentKeys, &o.operation.AccountCount)
	return o.Command
}

func addMemberFlags(command *cobra.Command, paymentKeys *[]types.PublicKey, accountCount *uint32) {
	addPublicKeysFlag(command, paymentKeys, parseSingleKey, "payment-key", "key that can sign only transfers")
	command.Flags().Uint32Var(accountCount, "accounts", 1, "`NUMBER` of accounts")
}

func (a *app) listMembers(ctx context.Context, _ []string) error {
	return runQuery(ctx, a, (*connection).ListMembers, func(list *client.MemberList) {
		printList(&a.printer, list.AtBlock, row{"NAME", "ACCOUNTS", "PAYMENT_KEYS", "OWNER_KEY", "SUSPENDED"}, list.Members, func(member client.Member) row {
			return row{member.Name, member.AccountCount, len(member.PaymentKeys), member.OwnerKey, member.IsSuspended}
		})
	})
}

func (a *app) newAccountCommand() *cobra.Command {
	o := a.newOperationCommand(types.OperationOpenAccounts, "open --key FILE", "Open the member's next accounts; --key is the owner key")
	o.Flags().Uint32Var(&o.operation.AccountCount, "count", 1, "`NUMBER` of accounts to open")
	return newGroup("account", "Open accounts", o.Command)
}

func describeMember(ctx context.Context, c *connection, result *itemResult) error {
	detail, err := c.GetMember(ctx, cmp.Or(result.Operation.Name, result.Member))
	if err == nil {
		result.MemberState = &detail.Member
	}
	return err
}

func (a *app) printMember(member *client.Member) {
	rows := []row{{"Member:", member.Name}, {"Accounts:", fmt.Sprintf("%s/0 to %[1]s/%d", member.Name, member.AccountCount-1)}, {"Owner key:", member.OwnerKey}}
	for _, key := range member.PaymentKeys {
		rows = append(rows, row{"Payment key:", formatPaymentKey(key, member.KeyLimits)})
	}
	if member.IsSuspended {
		rows = append(rows, row{"Suspended:", "it cannot pay until a resume proposal passes"})
	}
	a.printTable(rows...)
}
