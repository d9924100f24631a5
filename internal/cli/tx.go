package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/home"
	"marlowe.example/marrow/types"
)

// defaultOfflineLifetime tolerates a signing machine whose clock is 30 s ahead.
const defaultOfflineLifetime = types.MaxTransactionLifetime - 30*time.Second

// offlineSigning holds the flags for signing without a node.
type offlineSigning struct {
	memberName string
	lifetime   time.Duration
	blockTime  time.Time
}

func (o *offlineSigning) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&o.memberName, "member", "", "when signing offline, the member's `NAME`, if the key is not in the genesis")
	command.Flags().DurationVar(&o.lifetime, "expires-in", defaultOfflineLifetime, "when signing offline, the time to submit the transaction in, at most 5m")
	command.Flags().TimeVar(&o.blockTime, "block-time", time.Time{}, []string{time.RFC3339},
		"when signing offline, the latest block's `TIME` in RFC 3339, if the ledger is ahead of this machine's clock")
}

func (a *app) newTxCommand() *cobra.Command {
	return newGroup("tx", "Sign a transaction offline, and submit it from another machine", a.newSignCommand(), a.newSubmitCommand())
}

func (a *app) newSignCommand() *cobra.Command {
	var transfer transferFlags
	var offline offlineSigning
	var payments paymentFile
	var isAtomic bool
	s := &submission{build: func(genesis *types.Genesis, member *client.Member, id string) (*types.Transaction, error) {
		if payments.path == "" {
			return transfer.buildTransaction(genesis, member, id)
		}
		payments.sourceAccount = transfer.from
		file, err := payments.readPayments(genesis, member.Name)
		if err != nil {
			return nil, err
		}
		return &types.Transaction{Transfers: file.Transfers, IsAtomic: isAtomic}, nil
	}}
	command := a.newCommand("sign --key FILE --genesis FILE {--to ACCOUNT --amount AMOUNT | --file FILE.csv}", "Print a signed transaction without contacting a node",
		func(context.Context, []string) error { return a.signOffline(s, offline) })
	transfer.addFlags(command)
	s.addSigningFlags(command)
	offline.addFlags(command)
	fileFlags := payments.addFlags(command)
	command.Flags().StringVar(&payments.path, "file", "", "payment `FILE` with up to 1,024 rows")
	command.Flags().BoolVar(&isAtomic, "atomic", false, "settle all rows of --file or none")
	fileFlags.VisitAll(func(flag *pflag.Flag) { command.MarkFlagsMutuallyExclusive("to", flag.Name) })
	command.MarkFlagsOneRequired("to", "file")
	command.MarkFlagsRequiredTogether("to", "amount")
	for _, name := range []string{"to", "id", "memo"} {
		command.MarkFlagsMutuallyExclusive("file", name)
	}
	return command
}

func (a *app) signOffline(s *submission, offline offlineSigning) error {
	if offline.lifetime <= 0 || offline.lifetime > types.MaxTransactionLifetime {
		return newUsageError("--expires-in is %v, expected a positive duration of at most %v", offline.lifetime, types.MaxTransactionLifetime)
	}
	genesis, err := a.requireGenesis()
	if err != nil {
		return err
	}
	key, err := readSigningKey(s.keyPath)
	if err != nil {
		return err
	}
	member := &client.Member{Name: cmp.Or(offline.memberName, findFoundingMember(genesis, key.PublicKey()))}
	if member.Name == "" {
		return newUsageError("key %v is not in the genesis, and offline signing cannot ask a node for its member: pass --member NAME", key.PublicKey())
	}
	transaction, err := s.buildValidTransaction(genesis, member, cmp.Or(s.id, generateID()))
	if err != nil {
		return err
	}
	transaction.Expiry = slices.MaxFunc([]time.Time{time.Now(), offline.blockTime}, time.Time.Compare).Add(offline.lifetime)
	signed, err := transaction.Sign(genesis.Hash(), key)
	if err != nil {
		return err
	}
	document, err := newTransactionDocument(genesis, signed)
	if err != nil {
		return err
	}
	a.printNote("Submit it with 'marrow tx submit FILE' before %s.", formatTime(document.Expiry))
	return a.printJSON(document)
}

// findFoundingMember returns the name of the member that has key in genesis, or "".
func findFoundingMember(genesis *types.Genesis, key types.PublicKey) string {
	members := []client.Member{{Name: types.TreasuryMember, OwnerKey: genesis.CooperativeKey}}
	for _, member := range genesis.Members {
		members = append(members, client.Member{Name: member.Name, OwnerKey: member.OwnerKey, PaymentKeys: member.PaymentKeys})
	}
	if member := findMemberByKey(members, key); member != nil {
		return member.Name
	}
	return ""
}

func (a *app) newSubmitCommand() *cobra.Command {
	var receiptPath string
	command := a.newCommand("submit FILE", "Submit a signed transaction, wait for its finality and verify its outcomes", func(ctx context.Context, arguments []string) error {
		document, err := home.ParseFile(resolveInput(arguments[0]), parseTransactionDocument)
		if err = cmp.Or(err, newReceiptFile(receiptPath).checkWritable()); err != nil {
			return err
		}
		if receiptPath != "" && len(document.Transfers) > 1 {
			return newUsageError("--receipt holds one receipt, but the transaction has %d transfers: fetch theirs with 'marrow receipt'", len(document.Transfers))
		}
		return a.callWithGenesis(ctx, func(ctx context.Context, c *connection) error {
			if err := document.checkContent(c.config.Genesis); err != nil {
				return fmt.Errorf("%s: %w", arguments[0], err)
			}
			results, err := c.SubmitAndWait(ctx, document.Signed)
			if results[0].Error != nil {
				return results[0].Error
			}
			if err != nil {
				err = WithExitCode(ExitUnknownOutcome, fmt.Errorf("the outcome is not known yet: %w\nSubmit the file again, which applies nothing twice", err))
			}
			outcomes := results[0].Outcomes
			if receipt := outcomes[0].Receipt(); len(outcomes) == 1 && receipt != nil {
				result := &itemResult{ID: receipt.ID}
				a.recordReceipt(result, receipt)
				return a.reportReceipt(ctx, c, receipt, receiptPath, result)
			}
			return cmp.Or(err, a.reportOutcomes(outcomes))
		})
	})
	addReceiptFlag(command, &receiptPath)
	return command
}

// reportOutcomes prints the outcomes of one transaction, and fails unless all are settled.
func (a *app) reportOutcomes(outcomes []client.Outcome) error {
	var failure error
	results, rows := make([]itemResult, len(outcomes)), []row{{"ID", "STATUS", "HEIGHT", "REASON"}}
	for index := range outcomes {
		outcome, result := &outcomes[index], &results[index]
		result.ID = outcome.ID
		result.Status, result.Reason = getStatus(outcome)
		if outcome.HasReceipt() {
			a.recordReceipt(result, outcome.Receipt())
		}
		if failure == nil && result.Status != types.StatusSettled {
			failure = cmp.Or(checkIncluded(outcome), fmt.Errorf("ID %q is %s: %s", result.ID, result.Status, describeReason(result.Reason)))
		}
		rows = append(rows, row{result.ID, result.Status, result.Height, result.Reason})
	}
	var output any = map[string]any{"outcomes": results}
	if len(results) == 1 {
		output = results[0]
	}
	return errors.Join(failure, a.printResult(output, func() { a.printTable(rows...) }))
}
