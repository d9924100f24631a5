package governancecmd

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/client/details"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/keycmd"
	"marlowe.example/marrow/internal/cli/submit"
	"marlowe.example/marrow/internal/cli/view"
	"marlowe.example/marrow/types"
)

// keyChangeCommand holds the flags of "marrow member keys".
type keyChangeCommand struct {
	*submit.OperationCommand
	memberName, newOwnerKeyPath string
	isNewOwnerKeyInToken        bool
	limitedKeys                 []types.PublicKey
	accounts                    []types.AccountRange
	maxPerTransfer, maxPerDay   string
}

func newMemberKeysCommand(a *app.App) *cobra.Command {
	k := &keyChangeCommand{OperationCommand: submit.NewOperationCommand(a, types.OperationChangeKeys, "keys [MEMBER]",
		"Show a member's keys, or change them and their limits with the owner key")}
	k.Complete, k.MatchesEarlierEncoding = k.completeOperation, k.matchesEarlierKeyChange
	k.RefuseFormerOwnerKeys()
	buildTransaction := k.Build
	k.Build = func(genesis *types.Genesis, member *client.Member, id string) (*types.Transaction, error) {
		transaction, err := buildTransaction(genesis, member, id)
		if err == nil && k.isNewOwnerKeyInToken {
			err = checkOwnerKeyInToken(a, member)
		}
		return transaction, err
	}
	k.addFlags()
	changeKeys := k.Run
	k.Run = func(ctx context.Context, arguments []string) error {
		if len(arguments) > 0 {
			k.memberName = arguments[0]
		}
		hasLimits := k.accounts != nil || k.maxPerTransfer != "" || k.maxPerDay != ""
		hasLimitedKeys := len(k.Operation.PaymentKeys)+len(k.limitedKeys) > 0
		switch hasChanges := k.newOwnerKeyPath != "" || hasLimitedKeys || len(k.Operation.RemovedKeys) > 0; {
		case hasLimits && !hasLimitedKeys:
			return app.NewUsageError("--from-accounts, --max-per-transfer and --max-per-day need --add-payment-key or --limit-payment-key")
		case len(k.limitedKeys) > 0 && !hasLimits:
			return app.NewUsageError("--limit-payment-key needs --from-accounts, --max-per-transfer or --max-per-day")
		case k.KeyPath == "" && (hasChanges || k.memberName == ""):
			return app.NewUsageError("pass MEMBER to show keys, or the owner key with --key FILE to change them")
		case hasChanges:
			return changeKeys(ctx, arguments)
		case slices.ContainsFunc([]string{"id", "receipt", "sign-only", "member", "expires-in", "block-time"}, k.Flags().Changed):
			return app.NewUsageError("there is nothing to sign: no flag changes a key")
		}
		return showMemberKeys(ctx, a, k.memberName, k.KeyPath)
	}
	return k.Command
}

func (k *keyChangeCommand) addFlags() {
	flags := k.Flags()
	// Showing keys needs no --key.
	delete(flags.Lookup("key").Annotations, cobra.BashCompOneRequiredFlag)
	flags.StringVar(&k.newOwnerKeyPath, "new-owner-key", "", "key `FILE` or PKCS#11 URI of the next owner key")
	keycmd.AddPublicKeysFlag(k.Command, &k.Operation.PaymentKeys, keycmd.ParseSingleKey, "add-payment-key", "payment key to add, with the given limits")
	keycmd.AddPublicKeysFlag(k.Command, &k.Operation.RemovedKeys, keycmd.ParsePublicKey, "remove-payment-key", "payment key to revoke")
	keycmd.AddPublicKeysFlag(k.Command, &k.limitedKeys, keycmd.ParsePublicKey, "limit-payment-key", "payment key that gets the given limits, and keeps its others")
	flags.StringVar(&k.maxPerTransfer, "max-per-transfer", "", "highest `AMOUNT` of one transfer, or 'unlimited'")
	flags.StringVar(&k.maxPerDay, "max-per-day", "", "highest `AMOUNT` in any 24 hours, or 'unlimited'")
	flags.Func("from-accounts", "account `NUMBERS` that the key can pay from, such as 0,5-9, or 'all'", func(text string) (err error) {
		k.accounts, err = parseAccountRanges(text)
		return err
	})
}

func (k *keyChangeCommand) completeOperation(genesis *types.Genesis, member string) (err error) {
	if k.memberName != "" && k.memberName != member {
		return fmt.Errorf("--key belongs to member %q, not to %q", member, k.memberName)
	}
	if k.newOwnerKeyPath != "" {
		// A mistyped public key would lock the member out, so the key itself is read.
		key, err := keycmd.ReadMemberKey(k.newOwnerKeyPath)
		if k.isNewOwnerKeyInToken = keycmd.IsInToken(key.Signer); k.isNewOwnerKeyInToken {
			err = keycmd.CheckSigner(key.Signer)
		}
		if err != nil {
			return fmt.Errorf("--new-owner-key: %w", err)
		}
		k.Operation.OwnerKey, k.Operation.OwnerPolicy = key.PublicKey, key.Threshold
		// A holder must not get the secret of another key, which may be a holder too.
		previous, _ := k.SigningKey.(*types.PrivateKey)
		if next, _ := key.Signer.(*types.PrivateKey); previous != nil && next != nil {
			if k.Operation.KeyHandover, err = details.NewKeyHandover(previous, next); err != nil {
				return err
			}
		}
	}
	limit := types.KeyLimit{Accounts: k.accounts}
	if limit.MaxPerTransfer, err = parseAmountLimit("--max-per-transfer", k.maxPerTransfer, genesis); err != nil {
		return err
	}
	if limit.MaxPerDay, err = parseAmountLimit("--max-per-day", k.maxPerDay, genesis); err != nil || limit.IsEmpty() {
		return err
	}
	for _, limit.Key = range slices.Concat(k.Operation.PaymentKeys, k.limitedKeys) {
		k.Operation.KeyLimits = append(k.Operation.KeyLimits, limit)
	}
	return nil
}

func parseAmountLimit(flag, text string, genesis *types.Genesis) (uint64, error) {
	switch text {
	case "":
		return 0, nil
	case "unlimited":
		return types.NoAmountLimit, nil
	}
	return app.ParsePositiveAmount(flag, text, genesis)
}

func parseAccountRanges(text string) (ranges []types.AccountRange, err error) {
	if text == "all" {
		return []types.AccountRange{types.AllAccounts}, nil
	}
	for part := range strings.SplitSeq(text, ",") {
		bounds := strings.SplitN(part, "-", 2)
		first, firstErr := strconv.ParseUint(bounds[0], 10, 32)
		last, lastErr := strconv.ParseUint(bounds[len(bounds)-1], 10, 32)
		if errors.Join(firstErr, lastErr) != nil || first > last {
			return nil, fmt.Errorf("%q is not an account number or an ascending range such as 5-9", part)
		}
		ranges = append(ranges, types.AccountRange{First: uint32(first), Last: uint32(last)})
	}
	return ranges, nil
}

// showMemberKeys selects the member by name, or else by the key in KeyPath.
func showMemberKeys(ctx context.Context, a *app.App, name, keyPath string) error {
	return app.RunQuery(ctx, a, func(c *app.Connection, ctx context.Context) (*client.MemberDetail, error) {
		if name != "" {
			return c.GetMember(ctx, name)
		}
		key, err := keycmd.ParsePublicKey(keyPath)
		if err != nil {
			return nil, err
		}
		member, list, err := submit.IdentifyMember(ctx, c, key)
		if err != nil {
			return nil, err
		}
		return &client.MemberDetail{AtBlock: list.AtBlock, Member: *member}, nil
	}, func(detail *client.MemberDetail) {
		view.PrintMember(a, &detail.Member)
		a.PrintLine("As of %s", app.FormatBlock(detail.AtBlock))
	})
}

// matchesEarlierKeyChange accepts a change_keys of protocol version 2, which lacks the
// fields for readers of details, and a set_keys, which has no limits.
func (k *keyChangeCommand) matchesEarlierKeyChange(_ context.Context, _ *app.Connection, stored *types.Operation, member *client.Member) (bool, error) {
	requested := k.Operation
	if stored.Kind != types.OperationSetKeys {
		requested.OwnerPolicy, requested.KeyHandover = nil, ""
		return bytes.Equal(stored.AppendItem(nil), requested.AppendItem(nil)), nil
	}
	hasRequestedKeys := func(ownerKey types.PublicKey, paymentKeys []types.PublicKey) bool {
		return ownerKey == cmp.Or(requested.OwnerKey, k.SigningKey.PublicKey()) &&
			!slices.ContainsFunc(requested.PaymentKeys, func(key types.PublicKey) bool { return !slices.Contains(paymentKeys, key) }) &&
			!slices.ContainsFunc(requested.RemovedKeys, func(key types.PublicKey) bool { return slices.Contains(paymentKeys, key) })
	}
	// A set_keys names only the resulting keys, so it alone would confirm the removal of a key that was added later.
	return len(requested.KeyLimits) == 0 && hasRequestedKeys(stored.OwnerKey, stored.PaymentKeys) && hasRequestedKeys(member.OwnerKey, member.PaymentKeys), nil
}
