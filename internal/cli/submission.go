package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/home"
	"marlowe.example/marrow/types"
)

// statusRefused marks an item that no block includes, so its ID is not consumed.
const statusRefused types.Status = "refused"

// itemResult is the output for one transfer or operation.
type itemResult struct {
	ID     string       `json:"id"`
	Member string       `json:"member,omitzero"`
	Status types.Status `json:"status"`
	// Reason is the ledger's reason for a rejection, or the API's code for a refusal.
	Reason    string           `json:"reason,omitzero"`
	Height    uint64           `json:"height"`
	BlockTime time.Time        `json:"block_time,omitzero"`
	From      types.Account    `json:"from,omitzero"`
	To        types.Account    `json:"to,omitzero"`
	Amount    string           `json:"amount,omitzero"`
	Memo      string           `json:"memo,omitzero"`
	Operation *types.Operation `json:"operation,omitzero"`
	// IsRepeat is set if the ID had this outcome before the command ran.
	IsRepeat bool `json:"repeated,omitzero"`
	// GenesisSource is "file", or "node" if the genesis came from a local node.
	GenesisSource string            `json:"genesis_source,omitzero"`
	Validator     *client.Validator `json:"validator,omitzero"`
	Observer      *client.Observer  `json:"observer,omitzero"`
}

// submission holds the flags of a command that signs one transfer or operation.
type submission struct {
	keyPath, id, receiptPath string
	// build returns the transaction's content. The caller sets Member.
	build func(genesis *types.Genesis, member *client.Member, id string) (*types.Transaction, error)
	// describe, unless nil, adds the state after a settled operation to result.
	describe func(ctx context.Context, c *connection, result *itemResult) error
}

func (s *submission) addSigningFlags(command *cobra.Command) {
	addKeyFlag(command, &s.keyPath)
	// An empty ID is an error: a script's unset variable must not become a new random ID on each retry.
	command.Flags().Func("id", "unique `ID`; repeating a command with the same ID applies nothing twice (default random)", func(id string) error {
		s.id = id
		return types.ValidateID(id)
	})
}

func addKeyFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "key", "", "`FILE` with the signing key, which identifies the member")
	requireFlags(command, "key")
}

func addReceiptFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "receipt", "", "write the verified receipt to `FILE`")
}

func newReceiptFile(path string) outputFile {
	return outputFile{flag: "--receipt", path: path, marker: `"block_time"`}
}

func generateID() string { return strings.ToLower(rand.Text()) }

// runSubmission signs, submits, waits for finality and prints the verified outcome.
func (a *app) runSubmission(ctx context.Context, s *submission) error {
	if err := newReceiptFile(s.receiptPath).checkWritable(); err != nil {
		return err
	}
	key, err := home.ReadSigningKey(s.keyPath)
	if err != nil {
		return fmt.Errorf("--key: %w", err)
	}
	result := &itemResult{ID: cmp.Or(s.id, generateID()), Status: types.StatusUnknown}
	err = a.callWithGenesis(ctx, func(ctx context.Context, c *connection) error {
		receipt, err := a.settleItem(ctx, c, s, key, result)
		if err != nil {
			return err
		}
		a.recordReceipt(result, receipt)
		if s.describe != nil && receipt.Status == types.StatusSettled {
			if err := s.describe(ctx, c, result); err != nil {
				a.printNote("The operation settled, but reading the new state failed: %v", err)
			}
		}
		return a.reportReceipt(ctx, c, receipt, s.receiptPath, result)
	})
	return a.reportUnsettled(result, err)
}

// settleItem returns the verified receipt of the submission's item.
func (a *app) settleItem(ctx context.Context, c *connection, s *submission, key *types.PrivateKey, result *itemResult) (*types.Receipt, error) {
	member, _, err := c.identifyMember(ctx, key.PublicKey())
	if err != nil {
		return nil, err
	}
	transaction, err := s.build(c.config.Genesis, member, result.ID)
	if err != nil {
		return nil, err
	}
	transaction.Member, result.Member = member.Name, member.Name
	if err := transaction.Validate(); err != nil {
		return nil, WithExitCode(ExitUsage, err)
	}
	a.printLine("ID: %s", result.ID)
	if s.id != "" {
		// A Byzantine leader could apply a second signature once execution has forgotten the ID.
		lookup, err := c.GetOutcome(ctx, member.Name, s.id)
		if err != nil {
			return nil, err
		}
		if receipt := lookup.Receipt; receipt != nil {
			err := checkSameContent(c.config.Genesis, receipt, transaction)
			result.IsRepeat = err == nil
			return receipt, err
		}
	}
	outcomes, err := c.Execute(ctx, key, transaction)
	if outcomes == nil {
		return nil, err
	}
	result.Status = outcomes[0].Status
	return outcomes[0].Receipt(), cmp.Or(WithExitCode(ExitUnknownOutcome, err), checkIncluded(&outcomes[0]))
}

// checkIncluded fails for a final outcome without a receipt.
func checkIncluded(outcome *client.Outcome) error {
	switch {
	case outcome.Error != nil:
		return outcome.Error
	case outcome.Status == types.StatusExpired:
		return fmt.Errorf("the transaction with ID %q expired and changed nothing: check the signing machine's clock, and sign it again with the same ID", outcome.ID)
	}
	return nil
}

// checkSameContent fails unless receipt is for the first item of transaction.
func checkSameContent(genesis *types.Genesis, receipt *types.Receipt, transaction *types.Transaction) error {
	if operation := transaction.Operation; operation != nil {
		if receipt.Operation != nil && bytes.Equal(receipt.Operation.AppendItem(nil), operation.AppendItem(nil)) {
			return nil
		}
	} else if transfer, err := receipt.ParseTransfer(genesis.Decimals); err == nil && transfer == transaction.Transfers[0] {
		return nil
	}
	return client.NewProblem(client.CodeIDConflict, "ID %q was used at height %d for other content: %s", receipt.ID, receipt.Height, describeContent(receipt))
}

func (a *app) recordReceipt(result *itemResult, receipt *types.Receipt) {
	result.Member, result.Status, result.Reason, result.Height, result.BlockTime = receipt.Member, receipt.Status, receipt.Reason, receipt.Height, receipt.BlockTime
	result.From, result.To, result.Amount, result.Memo, result.Operation = receipt.From, receipt.To, receipt.Amount, receipt.Memo, receipt.Operation
	result.GenesisSource = a.getGenesisSource()
}

func (a *app) getGenesisSource() string {
	if a.genesisPath == "" {
		return "node"
	}
	return "file"
}

// reportUnsettled gives a command that has no receipt its JSON result and next step.
func (a *app) reportUnsettled(result *itemResult, err error) error {
	switch code := client.GetCode(err); {
	case err == nil || result.Height > 0:
		return err
	case getExitCode(err) == ExitUnknownOutcome || errors.Is(err, context.Canceled):
		err = fmt.Errorf("the outcome is not known yet: %w\nRepeat the command with --id %q, which applies nothing twice; 'marrow status' shows why finality waits", err, result.ID)
	case code != "":
		result.Status, result.Reason = statusRefused, string(code)
	case result.Status != types.StatusExpired:
		return err
	}
	return errors.Join(err, a.printResult(result, func() {}))
}

// identifyMember returns the member that key signs for, and all members.
func (c *connection) identifyMember(ctx context.Context, key types.PublicKey) (*client.Member, *client.MemberList, error) {
	list, err := c.ListMembers(ctx)
	if err != nil {
		return nil, nil, err
	}
	member := findMemberByKey(list.Members, key)
	if member == nil {
		return nil, nil, client.NewProblem(client.CodeUnauthorizedKey, "key %v is no member's owner or payment key at height %d", key, list.Height)
	}
	return member, list, nil
}

func findMemberByKey(members []client.Member, key types.PublicKey) *client.Member {
	return findElement(members, func(member client.Member) bool {
		return member.OwnerKey == key || slices.Contains(member.PaymentKeys, key)
	})
}

// findElement returns the first element that matches, or nil.
func findElement[T any](elements []T, matches func(T) bool) *T {
	if index := slices.IndexFunc(elements, matches); index >= 0 {
		return &elements[index]
	}
	return nil
}
