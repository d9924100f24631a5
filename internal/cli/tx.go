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
	"marlowe.example/marrow/types"
)

const (
	// defaultOfflineLifetime tolerates a signing machine whose clock is 30 s ahead.
	defaultOfflineLifetime  = types.MaxTransactionLifetime - 30*time.Second
	defaultApprovalLifetime = 24 * time.Hour
)

// offlineSigning holds the flags for signing without a node.
type offlineSigning struct {
	// memberFlag is the name of the flag that sets memberName.
	memberFlag, memberName string
	// lifetime is 0 unless --expires-in is given.
	lifetime  time.Duration
	blockTime time.Time
}

func (o *offlineSigning) addFlags(command *cobra.Command, memberFlag string) {
	o.memberFlag = memberFlag
	command.Flags().StringVar(&o.memberName, memberFlag, "", "when signing offline, the signing member's `NAME`, if the key is not in the genesis")
	const lifetimeUsage = "when signing offline, the `DURATION` to submit the transaction in: " +
		"at most 5m (default 4m30s), or for a threshold key 168h (default 24h)"
	command.Flags().Func("expires-in", lifetimeUsage, func(text string) (err error) {
		if o.lifetime, err = time.ParseDuration(text); err != nil || o.lifetime <= 0 {
			return errors.New("expected a positive duration such as 3m or 8h")
		}
		return nil
	})
	command.Flags().TimeVar(&o.blockTime, "block-time", time.Time{}, []string{time.RFC3339},
		"when signing offline, the latest block's `TIME` in RFC 3339, if the ledger is ahead of this machine's clock")
}

func (o *offlineSigning) computeExpiry(key memberKey) (time.Time, error) {
	lifetime, maxLifetime := cmp.Or(o.lifetime, defaultOfflineLifetime), types.MaxTransactionLifetime
	if key.threshold != nil {
		lifetime, maxLifetime = cmp.Or(o.lifetime, defaultApprovalLifetime), types.MaxApprovalLifetime
	}
	if lifetime > maxLifetime {
		return time.Time{}, newUsageError("--expires-in is %v, expected a positive duration of at most %v", lifetime, maxLifetime)
	}
	return slices.MaxFunc([]time.Time{time.Now(), o.blockTime}, time.Time.Compare).Add(lifetime), nil
}

func (a *app) newTxCommand() *cobra.Command {
	return newGroup("tx", "Sign a transaction offline, and submit it from another machine", a.newSignCommand(), a.newApproveCommand(), a.newSubmitCommand())
}

func (a *app) newSignCommand() *cobra.Command {
	var transfer transferFlags
	var offline offlineSigning
	var payments paymentFile
	var isAtomic bool
	s := new(submission)
	s.build = func(genesis *types.Genesis, member *client.Member, id string) (*types.Transaction, error) {
		if payments.path == "" {
			return transfer.buildTransaction(genesis, member, id)
		}
		payments.sourceAccount = transfer.from
		file, err := payments.readPayments(genesis, member.Name)
		if err != nil {
			return nil, err
		}
		s.aliases = file.ExportAliases()
		return &types.Transaction{Transfers: file.Transfers, IsAtomic: isAtomic}, nil
	}
	command := a.newCommand("sign --key FILE --genesis FILE {--to ACCOUNT --amount AMOUNT | --file FILE.csv}", "Print a signed transaction without contacting a node",
		func(context.Context, []string) error { return a.signOffline(s, offline) })
	transfer.addFlags(command)
	s.addSigningFlags(command)
	offline.addFlags(command, "member")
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
	genesis, err := a.requireGenesis()
	if err != nil {
		return err
	}
	key, err := readMemberKey(s.keyPath)
	if err != nil {
		return fmt.Errorf("--key: %w", err)
	}
	expiry, err := offline.computeExpiry(key)
	if err != nil {
		return err
	}
	member := &client.Member{Name: cmp.Or(offline.memberName, findFoundingMember(genesis, key.publicKey))}
	if member.Name == "" {
		return newUsageError("key %v is not in the genesis, and offline signing cannot ask a node for its member: pass --%s NAME", key.publicKey, offline.memberFlag)
	}
	transaction, err := s.buildValidTransaction(genesis, member, cmp.Or(s.id, generateID()))
	if err != nil {
		return err
	}
	if transaction.Expiry = expiry; key.threshold != nil {
		transaction.Approvals = &types.Approvals{ThresholdKey: *key.threshold, Deadline: expiry}
		return a.printApprovalRequest(genesis, transaction, s.aliases)
	}
	signed, err := transaction.Sign(genesis.Hash(), key.private)
	if err != nil {
		return err
	}
	document, err := newTransactionDocument(genesis, signed)
	if err != nil {
		return err
	}
	document.Aliases = s.aliases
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
	const summary = "Submit a signed transaction, or its holders' approved copies, and wait for its verified outcomes"
	command := a.newCommand("submit FILE...", summary, func(ctx context.Context, paths []string) error {
		documents, err := readTransactionDocuments(paths)
		if err = cmp.Or(err, newReceiptFile(receiptPath).checkWritable()); err != nil {
			return err
		}
		if count := len(documents[0].Transfers); receiptPath != "" && count > 1 {
			return newUsageError("--receipt holds one receipt, but the transaction has %d transfers: fetch theirs with 'marrow receipt'", count)
		}
		return a.callWithGenesis(ctx, func(ctx context.Context, c *connection) error {
			outcomes, err := a.submitDocuments(ctx, c, documents, paths)
			if outcomes == nil {
				return err
			}
			if err != nil {
				err = WithExitCode(ExitUnknownOutcome, fmt.Errorf("the outcome is not known yet: %w\nSubmit the file again, which applies nothing twice", err))
			}
			if receipt := outcomes[0].Receipt(); len(outcomes) == 1 && receipt != nil {
				return a.reportNewState(ctx, c, receipt, receiptPath, &itemResult{ID: receipt.ID})
			}
			return cmp.Or(err, a.reportOutcomes(outcomes))
		})
	})
	addReceiptFlag(command, &receiptPath)
	return command
}

// submitDocuments returns no outcomes if the transaction was not sent, or no block can include it.
func (a *app) submitDocuments(ctx context.Context, c *connection, documents []*transactionDocument, paths []string) ([]client.Outcome, error) {
	err := documents[0].checkContent(c.config.Genesis)
	if err == nil {
		err = a.checkSignedAliases(ctx, c, documents[0])
	}
	if err == nil {
		err = c.checkSignedTransfers(ctx, documents[0])
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", paths[0], err)
	}
	if len(documents) == 1 && documents[0].Approvals == nil {
		return c.ExecuteSigned(ctx, documents[0].Signed)
	}
	transaction, err := mergeApprovals(c.config.Genesis, documents, paths)
	if err != nil {
		return nil, err
	}
	return c.ExecuteApproved(ctx, transaction)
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
