package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/home"
	"marlowe.example/marrow/types"
)

func (a *app) newMemberCommand() *cobra.Command {
	return newGroup("member", "Admit and list members, and rotate their keys",
		a.newAdmitCommand(), a.newCommand("list", "List the members", a.listMembers), a.newMemberKeysCommand())
}

func (a *app) newAdmitCommand() *cobra.Command {
	o := a.newOperationCommand(types.OperationAdmitMember, "admit NAME --owner-key KEY --key FILE", "Admit a member; --key is the cooperative's key")
	o.parseArguments = func(arguments []string) error {
		o.operation.Name = arguments[0]
		return WithExitCode(ExitUsage, types.ValidateMemberName(arguments[0]))
	}
	o.describe = describeMember
	addPublicKeyFlag(o.Command, &o.operation.OwnerKey, "owner-key", "owner key of the new member")
	addMemberFlags(o.Command, &o.operation.PaymentKeys, &o.operation.AccountCount)
	return o.Command
}

func addMemberFlags(command *cobra.Command, paymentKeys *[]types.PublicKey, accountCount *uint32) {
	addPublicKeysFlag(command, paymentKeys, "payment-key", "key that can sign only transfers")
	command.Flags().Uint32Var(accountCount, "accounts", 1, "`NUMBER` of accounts")
}

func (a *app) listMembers(ctx context.Context, _ []string) error {
	return runQuery(ctx, a, (*connection).ListMembers, func(list *client.MemberList) {
		printList(&a.printer, list.AtBlock, row{"NAME", "ACCOUNTS", "PAYMENT_KEYS", "OWNER_KEY"}, list.Members, func(member client.Member) row {
			return row{member.Name, member.AccountCount, len(member.PaymentKeys), member.OwnerKey}
		})
	})
}

// keyRotation holds the changes of "marrow member keys".
type keyRotation struct {
	memberName, newOwnerKeyPath string
	addedKeys, removedKeys      []types.PublicKey
}

func (a *app) newMemberKeysCommand() *cobra.Command {
	rotation := new(keyRotation)
	s := &submission{build: rotation.buildTransaction, describe: describeMember, needsCurrentState: true}
	command := a.newCommand("keys [MEMBER]", "Show a member's keys, or change them with the owner key", func(ctx context.Context, arguments []string) error {
		if len(arguments) > 0 {
			rotation.memberName = arguments[0]
		}
		switch hasChanges := rotation.newOwnerKeyPath != "" || len(rotation.addedKeys)+len(rotation.removedKeys) > 0; {
		case s.keyPath == "" && (hasChanges || rotation.memberName == ""):
			return newUsageError("pass MEMBER to show keys, or the owner key with --key FILE to change them")
		case hasChanges:
			return a.runSubmission(ctx, s)
		}
		return a.showMemberKeys(ctx, rotation.memberName, s.keyPath)
	})
	command.Flags().StringVar(&s.keyPath, "key", "", "`FILE` with the member's current owner key")
	command.Flags().StringVar(&rotation.newOwnerKeyPath, "new-owner-key", "", "key `FILE` of the next owner key")
	addPublicKeysFlag(command, &rotation.addedKeys, "add-payment-key", "payment key to add")
	addPublicKeysFlag(command, &rotation.removedKeys, "remove-payment-key", "payment key to revoke")
	s.addIDFlag(command)
	addReceiptFlag(command, &s.receiptPath)
	return command
}

// showMemberKeys selects the member by name, or else by the key in keyPath.
func (a *app) showMemberKeys(ctx context.Context, name, keyPath string) error {
	return runQuery(ctx, a, func(c *connection, ctx context.Context) (*client.MemberDetail, error) {
		if name != "" {
			return c.GetMember(ctx, name)
		}
		key, err := parsePublicKey(keyPath)
		if err != nil {
			return nil, err
		}
		member, list, err := c.identifyMember(ctx, key)
		if err != nil {
			return nil, err
		}
		return &client.MemberDetail{AtBlock: list.AtBlock, Member: *member}, nil
	}, func(detail *client.MemberDetail) {
		a.printMember(&detail.Member)
		a.printLine("As of %s", formatBlock(detail.AtBlock))
	})
}

func (r *keyRotation) buildTransaction(_ *types.Genesis, member *client.Member, id string) (*types.Transaction, error) {
	if r.memberName != "" && r.memberName != member.Name {
		return nil, fmt.Errorf("--key belongs to member %q, not to %q", member.Name, r.memberName)
	}
	operation := &types.Operation{ID: id, Kind: types.OperationSetKeys, OwnerKey: member.OwnerKey}
	if r.newOwnerKeyPath != "" {
		// Reading the secret proves that the member can still sign after the rotation.
		key, err := home.ReadSigningKey(r.newOwnerKeyPath)
		if err != nil {
			return nil, fmt.Errorf("--new-owner-key: %w", err)
		}
		operation.OwnerKey = key.PublicKey()
	}
	for _, key := range r.removedKeys {
		if !slices.Contains(member.PaymentKeys, key) {
			return nil, fmt.Errorf("%v is not a payment key of %s: 'marrow member keys %[2]s' lists them", key, member.Name)
		}
	}
	for _, key := range slices.Concat(member.PaymentKeys, r.addedKeys) {
		if !slices.Contains(r.removedKeys, key) && !slices.Contains(operation.PaymentKeys, key) {
			operation.PaymentKeys = append(operation.PaymentKeys, key)
		}
	}
	return &types.Transaction{Operation: operation}, nil
}

func (a *app) newAccountCommand() *cobra.Command {
	o := a.newOperationCommand(types.OperationOpenAccounts, "open --key FILE", "Open the member's next accounts; --key is the owner key")
	o.describe = describeMember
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
		rows = append(rows, row{"Payment key:", key})
	}
	a.printTable(rows...)
}
