package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/client/details"
	"marlowe.example/marrow/types"
)

// keyChangeCommand holds the flags of "marrow member keys".
type keyChangeCommand struct {
	*operationCommand
	memberName, newOwnerKeyPath string
	limitedKeys                 []types.PublicKey
	accounts                    []types.AccountRange
	maxPerTransfer, maxPerDay   string
}

func (a *app) newMemberKeysCommand() *cobra.Command {
	k := &keyChangeCommand{operationCommand: a.newOperationCommand(types.OperationChangeKeys, "keys [MEMBER]",
		"Show a member's keys, or change them and their limits with the owner key")}
	k.complete, k.matchesEarlierEncoding = k.completeOperation, k.matchesEarlierKeyChange
	k.refuseFormerOwnerKeys()
	k.addFlags()
	changeKeys := k.run
	k.run = func(ctx context.Context, arguments []string) error {
		if len(arguments) > 0 {
			k.memberName = arguments[0]
		}
		hasLimits := k.accounts != nil || k.maxPerTransfer != "" || k.maxPerDay != ""
		hasLimitedKeys := len(k.operation.PaymentKeys)+len(k.limitedKeys) > 0
		switch hasChanges := k.newOwnerKeyPath != "" || hasLimitedKeys || len(k.operation.RemovedKeys) > 0; {
		case hasLimits && !hasLimitedKeys:
			return newUsageError("--from-accounts, --max-per-transfer and --max-per-day need --add-payment-key or --limit-payment-key")
		case len(k.limitedKeys) > 0 && !hasLimits:
			return newUsageError("--limit-payment-key needs --from-accounts, --max-per-transfer or --max-per-day")
		case k.keyPath == "" && (hasChanges || k.memberName == ""):
			return newUsageError("pass MEMBER to show keys, or the owner key with --key FILE to change them")
		case hasChanges:
			return changeKeys(ctx, arguments)
		case slices.ContainsFunc([]string{"id", "receipt", "sign-only", "member", "expires-in", "block-time"}, k.Flags().Changed):
			return newUsageError("there is nothing to sign: no flag changes a key")
		}
		return a.showMemberKeys(ctx, k.memberName, k.keyPath)
	}
	return k.Command
}

func (k *keyChangeCommand) addFlags() {
	flags := k.Flags()
	// Showing keys needs no --key.
	delete(flags.Lookup("key").Annotations, cobra.BashCompOneRequiredFlag)
	flags.StringVar(&k.newOwnerKeyPath, "new-owner-key", "", "key `FILE` of the next owner key")
	addPublicKeysFlag(k.Command, &k.operation.PaymentKeys, parseSingleKey, "add-payment-key", "payment key to add, with the given limits")
	addPublicKeysFlag(k.Command, &k.operation.RemovedKeys, parsePublicKey, "remove-payment-key", "payment key to revoke")
	addPublicKeysFlag(k.Command, &k.limitedKeys, parsePublicKey, "limit-payment-key", "payment key that gets the given limits, and keeps its others")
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
		key, err := readMemberKey(k.newOwnerKeyPath)
		if err != nil {
			return fmt.Errorf("--new-owner-key: %w", err)
		}
		k.operation.OwnerKey, k.operation.OwnerPolicy = key.publicKey, key.threshold
		// A holder must not get the secret of another key, which may be a holder too.
		if k.signingKey != nil && key.private != nil {
			if k.operation.KeyHandover, err = details.NewKeyHandover(k.signingKey, key.private); err != nil {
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
	for _, limit.Key = range slices.Concat(k.operation.PaymentKeys, k.limitedKeys) {
		k.operation.KeyLimits = append(k.operation.KeyLimits, limit)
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
	return parsePositiveAmount(flag, text, genesis)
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

// formatPaymentKey returns key with its element of limits.
func formatPaymentKey(key types.PublicKey, limits []client.KeyLimit) string {
	limit := findElement(limits, func(limit client.KeyLimit) bool { return limit.Key == key })
	if limit == nil {
		return key.String()
	}
	var parts, ranges []string
	for _, accounts := range limit.Accounts {
		if accounts.First == accounts.Last {
			ranges = append(ranges, fmt.Sprint(accounts.First))
		} else {
			ranges = append(ranges, fmt.Sprintf("%d-%d", accounts.First, accounts.Last))
		}
	}
	if len(ranges) > 0 {
		parts = append(parts, "from accounts "+strings.Join(ranges, ","))
	}
	if limit.MaxPerTransfer != "" {
		parts = append(parts, limit.MaxPerTransfer+" per transfer")
	}
	if limit.MaxPerDay != "" {
		parts = append(parts, limit.MaxPerDay+" per day")
	}
	return fmt.Sprintf("%v (%s)", key, strings.Join(parts, ", "))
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
