package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/payment"
	"marlowe.example/marrow/types"
)

// submission holds the flags of a command that signs one transfer or operation.
type submission struct {
	keyPath, id, receiptPath string
	// build returns the transaction's content. The caller sets Member.
	build func(genesis *types.Genesis, member *client.Member, id string) (*types.Transaction, error)
	// readState, unless nil, precedes build when a node is available.
	readState func(ctx context.Context, c *connection, member string) error
	// matchesEarlierEncoding, unless nil, reports whether an earlier release signs stored for the same command.
	matchesEarlierEncoding func(ctx context.Context, c *connection, stored *types.Operation, member *client.Member) (bool, error)
	// deriveID, unless nil, replaces --id.
	deriveID func(ctx context.Context, c *connection, member string) (string, error)
	// findIDOwner is set with deriveID. It returns the only member that can have used the ID, or "".
	findIDOwner func(ctx context.Context, c *connection) (string, error)
	// signingKey is set before build is called. It is nil for a threshold key.
	signingKey *types.PrivateKey
	// legacyPayments are set by build, for the document of an offline signature.
	legacyPayments payment.LegacyPayments
}

func (s *submission) addSigningFlags(command *cobra.Command) {
	addKeyFlag(command, &s.keyPath)
	s.addIDFlag(command)
}

func (s *submission) addIDFlag(command *cobra.Command) {
	// An empty ID is an error: a script's unset variable must not become a new random ID on each retry.
	command.Flags().Func("id", "unique `ID`; repeating a command with the same ID applies nothing twice (default random)", func(id string) error {
		s.id = id
		return types.ValidateID(id)
	})
}

func (s *submission) buildValidTransaction(genesis *types.Genesis, member *client.Member, id string) (*types.Transaction, error) {
	transaction, err := s.build(genesis, member, id)
	if err != nil {
		return nil, err
	}
	transaction.Member = member.Name
	// The signer sets the expiry later.
	withExpiry := *transaction
	withExpiry.Expiry = genesis.Time
	return transaction, WithExitCode(ExitUsage, withExpiry.Validate())
}

func readSigningKey(path string) (*types.PrivateKey, error) {
	key, err := readMemberKey(path)
	if err != nil {
		return nil, fmt.Errorf("--key must be a file from 'marrow keys generate': %w", err)
	}
	if key.private == nil {
		return nil, fmt.Errorf("%s is a threshold key: create a file for its holders with --sign-only or 'marrow tx sign', and pass it to 'marrow tx approve'", path)
	}
	return key.private, nil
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
	key, err := readSigningKey(s.keyPath)
	if err != nil {
		return err
	}
	result := &itemResult{ID: cmp.Or(s.id, generateID()), Status: types.StatusUnknown}
	if s.deriveID != nil {
		result.ID, result.isIDDerived = "", true
	}
	a.hasNewID = s.id == "" && s.deriveID == nil
	err = a.callWithGenesis(ctx, func(ctx context.Context, c *connection) error {
		defer c.startPrefetch(ctx, s.receiptPath != "")()
		receipt, err := a.settleItem(ctx, c, s, key, result)
		if err != nil {
			return err
		}
		return a.reportNewState(ctx, c, receipt, s.receiptPath, result)
	})
	return a.reportUnsettled(result, err)
}

// reportNewState prints receipt, and what a settled operation has changed.
func (a *app) reportNewState(ctx context.Context, c *connection, receipt *types.Receipt, receiptPath string, result *itemResult) error {
	a.recordReceipt(result, receipt)
	if receipt.Operation != nil && receipt.Status == types.StatusSettled {
		if err := describeNewState(ctx, c, result); err != nil {
			a.printNote("The operation settled, but reading the new state failed: %v", err)
		}
	}
	defer a.printNewState(result)
	return a.reportReceipt(ctx, c, receipt, receiptPath, result)
}

func describeNewState(ctx context.Context, c *connection, result *itemResult) error {
	switch result.Operation.Kind {
	case types.OperationAdmitMember, types.OperationSetKeys, types.OperationChangeKeys, types.OperationOpenAccounts:
		return describeMember(ctx, c, result)
	case types.OperationCreateProposal, types.OperationApproveProposal, types.OperationObjectToProposal,
		types.OperationOverruleObjection, types.OperationWithdrawProposal:
		return describeProposal(ctx, c, result)
	default:
		return describeNode(ctx, c, result)
	}
}

// identifySigner is identifyMember that also accepts a removed key that has signed the submission's ID.
func (s *submission) identifySigner(ctx context.Context, c *connection, key types.PublicKey) (*client.Member, *client.MemberList, error) {
	member, members, refusal := c.identifyMember(ctx, key)
	if client.GetCode(refusal) != client.CodeUnauthorizedKey || members == nil {
		return member, members, refusal
	}
	candidates, id := members.Members, s.id
	if s.deriveID != nil {
		name, err := s.findIDOwner(ctx, c)
		owner := findMemberByName(candidates, name)
		if err != nil || owner == nil {
			return nil, nil, cmp.Or(err, refusal)
		}
		if id, err = s.deriveID(ctx, c, name); err != nil {
			return nil, nil, err
		}
		candidates = []client.Member{*owner}
	}
	if id == "" {
		return nil, nil, refusal
	}
	member, err := c.findFormerMember(ctx, candidates, key, id, refusal)
	return member, members, err
}

// settleItem returns the verified receipt of the submission's item.
func (a *app) settleItem(ctx context.Context, c *connection, s *submission, key *types.PrivateKey, result *itemResult) (*types.Receipt, error) {
	var member *client.Member
	var members *client.MemberList
	err := a.confirmRefusal(ctx, c, func() (err error) {
		if member, members, err = s.identifySigner(ctx, c, key.PublicKey()); err == nil && s.deriveID != nil {
			s.id, err = s.deriveID(ctx, c, member.Name)
			result.ID = s.id
		}
		if err == nil && s.readState != nil {
			err = s.readState(ctx, c, member.Name)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	s.signingKey = key
	transaction, err := s.buildValidTransaction(c.config.Genesis, member, result.ID)
	if err != nil {
		return nil, err
	}
	result.Member = member.Name
	a.printLine("ID: %s", result.ID)
	var receipt *types.Receipt
	err = a.confirmMemberRefusal(ctx, c, members, func(members []client.Member) error {
		if s.id != "" {
			// A Byzantine leader could apply a second signature once execution has forgotten the ID.
			lookup, err := c.GetOutcome(ctx, member.Name, s.id)
			if err != nil {
				return err
			}
			if receipt = lookup.Receipt; receipt != nil {
				return nil
			}
		}
		return checkUnsigned(transaction, key.PublicKey(), cmp.Or(findMemberByName(members, member.Name), member), countAccounts(members))
	})
	if err != nil {
		return nil, err
	}
	if receipt == nil {
		return c.executeItem(ctx, key, transaction, result)
	}
	if err := s.checkRepeat(ctx, c, receipt, transaction, member); err != nil {
		return nil, err
	}
	result.IsRepeat = true
	a.printLine("The ID already has an outcome, so nothing is sent")
	return receipt, nil
}

func (c *connection) executeItem(ctx context.Context, key *types.PrivateKey, transaction *types.Transaction, result *itemResult) (*types.Receipt, error) {
	outcomes, err := c.Execute(ctx, key, transaction)
	if outcomes == nil {
		return nil, err
	}
	result.Status = outcomes[0].Status
	return outcomes[0].Receipt(), cmp.Or(WithExitCode(ExitUnknownOutcome, err), checkIncluded(&outcomes[0]))
}

// identifyMember returns the member that key signs for, and all members.
func (c *connection) identifyMember(ctx context.Context, key types.PublicKey) (*client.Member, *client.MemberList, error) {
	list, err := c.ListMembers(ctx)
	if err != nil {
		return nil, nil, err
	}
	member := findMemberByKey(list.Members, key)
	if member == nil {
		return nil, list, client.NewProblem(client.CodeUnauthorizedKey,
			"key %v is no member's owner or payment key at height %d", key, list.Height)
	}
	return member, list, nil
}

func findMemberByKey(members []client.Member, key types.PublicKey) *client.Member {
	return findElement(members, func(member client.Member) bool {
		return member.OwnerKey == key || slices.Contains(member.PaymentKeys, key)
	})
}

func findMemberByName(members []client.Member, name string) *client.Member {
	return findElement(members, func(member client.Member) bool { return member.Name == name })
}

// findElement returns the first element that matches, or nil.
func findElement[T any](elements []T, matches func(T) bool) *T {
	if index := slices.IndexFunc(elements, matches); index >= 0 {
		return &elements[index]
	}
	return nil
}
