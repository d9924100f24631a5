// Package submit signs and sends one transaction for a command, and reports its verified outcome.
package submit

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/keycmd"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
)

// Submission holds the flags of a command that signs one transfer or operation.
type Submission struct {
	KeyPath, id, ReceiptPath string
	// Build returns the transaction's content. The caller sets Member.
	Build func(genesis *types.Genesis, member *client.Member, id string) (*types.Transaction, error)
	// ReadState, unless nil, precedes build when a node is available.
	ReadState func(ctx context.Context, c *app.Connection, member string) error
	// ApplyTerms, unless nil, completes the transfers just before they are signed for a node.
	ApplyTerms func(ctx context.Context, c *app.Connection, transfers []types.Transfer) error
	// RunOnline, unless nil, replaces RunSubmission in a command with --sign-only.
	RunOnline func(context.Context) error
	// Waits is set by --wait.
	Waits bool
	// MatchesEarlierEncoding, unless nil, reports whether an earlier release signs stored for the same command.
	MatchesEarlierEncoding func(ctx context.Context, c *app.Connection, stored *types.Operation, member *client.Member) (bool, error)
	// DeriveID, unless nil, replaces --id. It is called again if its ID has a conflict.
	DeriveID func(ctx context.Context, c *app.Connection, member string) (string, error)
	// ConfirmReceipt, unless nil, may replace the item's receipt by that of another attempt.
	ConfirmReceipt func(ctx context.Context, c *app.Connection, receipt *types.Receipt) (*types.Receipt, error)
	// FindIDOwner is set with DeriveID. It returns the only member that can have used the ID, or "".
	FindIDOwner func(ctx context.Context, c *app.Connection) (string, error)
	// SigningKey is set before build is called. It is nil for a threshold key.
	SigningKey types.Signer
	// Prechecks are set by build, for the document of an offline signature.
	Prechecks Prechecks
}

func (s *Submission) AddSigningFlags(command *cobra.Command) {
	AddKeyFlag(command, &s.KeyPath)
	s.addIDFlag(command)
}

func (s *Submission) addIDFlag(command *cobra.Command) {
	// An empty ID is an error: a script's unset variable must not become a new random ID on each retry.
	command.Flags().Func("id", "unique `ID`; repeating a command with the same ID applies nothing twice (default random)", func(id string) error {
		s.id = id
		return types.ValidateID(id)
	})
}

func (s *Submission) buildValidTransaction(genesis *types.Genesis, member *client.Member, id string) (*types.Transaction, error) {
	transaction, err := s.Build(genesis, member, id)
	if err != nil {
		return nil, err
	}
	transaction.Member = member.Name
	// The signer sets the expiry later.
	withExpiry := *transaction
	withExpiry.Expiry = genesis.Time
	if len(transaction.Transfers) > 0 && transaction.Transfers[0].Kind.HasDeadline() {
		withExpiry.Expiry = transaction.Transfers[0].Deadline.Time()
	}
	return transaction, app.WithExitCode(app.ExitUsage, withExpiry.Validate())
}

// ReadSigningKey loads the value of --key: a file or a PKCS#11 URI.
func ReadSigningKey(path string) (types.Signer, error) {
	key, err := keycmd.ReadMemberKey(path)
	if err != nil {
		return nil, app.MarkUnusableKey(fmt.Errorf("--key must be a file or an available PKCS#11 key from 'marrow keys generate': %w", err))
	}
	if key.Signer == nil {
		return nil, app.NewUsageError("%s is a threshold key: create a file for its holders with --sign-only or 'marrow tx sign', and pass it to 'marrow tx approve'", path)
	}
	return key.Signer, nil
}

func AddKeyFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "key", "", "`FILE` or PKCS#11 URI with the signing key, which identifies the member")
	app.RequireFlags(command, "key")
}

func AddReceiptFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "receipt", "", "write the verified receipt to `FILE`")
}

func NewReceiptFile(path string) app.OutputFile {
	return app.OutputFile{Flag: "--receipt", Path: path, Marker: `"block_time"`}
}

// RunSubmission signs, submits, waits for finality and prints the verified outcome.
func RunSubmission(ctx context.Context, a *app.App, s *Submission) error {
	if err := NewReceiptFile(s.ReceiptPath).CheckWritable(); err != nil {
		return err
	}
	key, err := ReadSigningKey(s.KeyPath)
	if err != nil {
		return err
	}
	result := &ItemResult{ID: cmp.Or(s.id, app.GenerateID()), Status: types.StatusUnknown}
	if s.DeriveID != nil {
		result.ID, result.isIDDerived = "", true
	}
	a.HasNewID = s.id == "" && s.DeriveID == nil
	err = a.CallWithGenesis(ctx, func(ctx context.Context, c *app.Connection) error {
		defer c.StartPrefetch(ctx, s.ReceiptPath != "")()
		contestedID := ""
		receipt, err := settleItem(ctx, a, c, s, key, result)
		// Another signer has taken the derived ID. Its receipt lets DeriveID choose the next one.
		for result.isIDDerived && result.ID != "" && client.GetCode(err) == client.CodeIDConflict {
			if result.ID != contestedID {
				c.ResetTimeout()
			}
			contestedID, result.ID, result.Status = result.ID, "", types.StatusUnknown
			receipt, err = settleItem(ctx, a, c, s, key, result)
		}
		if err == nil && s.ConfirmReceipt != nil {
			if receipt, err = s.ConfirmReceipt(ctx, c, receipt); err != nil {
				result.Status = types.StatusUnknown
			} else if receipt.ID != result.ID {
				result.ID, result.IsRepeat = receipt.ID, true
			}
		}
		if err == nil {
			receipt, err = ReadLatest(ctx, a, c, receipt, s.Waits)
		}
		if err != nil {
			return err
		}
		return ReportNewState(ctx, a, c, receipt, s.ReceiptPath, result)
	})
	return reportUnsettled(a, result, err)
}

// identifySigner is IdentifyMember that also accepts a removed key that has signed the submission's ID.
func (s *Submission) identifySigner(ctx context.Context, c *app.Connection, key types.PublicKey) (*client.Member, *client.MemberList, error) {
	member, members, refusal := IdentifyMember(ctx, c, key)
	if client.GetCode(refusal) != client.CodeUnauthorizedKey || members == nil {
		return member, members, refusal
	}
	candidates, id := members.Members, s.id
	if s.DeriveID != nil {
		name, err := s.FindIDOwner(ctx, c)
		owner := findMemberByName(candidates, name)
		if err != nil || owner == nil {
			return nil, nil, cmp.Or(err, refusal)
		}
		if id, err = s.DeriveID(ctx, c, name); err != nil {
			return nil, nil, err
		}
		candidates = []client.Member{*owner}
	}
	if id == "" {
		return nil, nil, refusal
	}
	member, err := findFormerMember(ctx, c, candidates, key, id, refusal)
	return member, members, err
}

// settleItem returns the verified receipt of the submission's item.
func settleItem(ctx context.Context, a *app.App, c *app.Connection, s *Submission, key types.Signer, result *ItemResult) (*types.Receipt, error) {
	var member *client.Member
	var members *client.MemberList
	err := ConfirmRefusal(ctx, a, c, func() (err error) {
		if member, members, err = s.identifySigner(ctx, c, key.PublicKey()); err == nil && s.DeriveID != nil {
			s.id, err = s.DeriveID(ctx, c, member.Name)
			result.ID = s.id
		}
		if err == nil && s.ReadState != nil {
			err = s.ReadState(ctx, c, member.Name)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	s.SigningKey = key
	transaction, err := s.buildValidTransaction(c.Config.Genesis, member, result.ID)
	if err != nil {
		return nil, err
	}
	result.Member = member.Name
	a.PrintLine("ID: %s", result.ID)
	var receipt *types.Receipt
	err = confirmMemberRefusal(ctx, a, c, members, func(members []client.Member) error {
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
		return checkUnsigned(transaction, key.PublicKey(), cmp.Or(findMemberByName(members, member.Name), member), run.CountAccounts(members))
	})
	if err != nil {
		return nil, err
	}
	if receipt == nil && s.ApplyTerms != nil {
		if err := s.ApplyTerms(ctx, c, transaction.Transfers); err != nil {
			return nil, err
		}
	}
	if receipt == nil {
		return executeItem(ctx, c, key, transaction, result)
	}
	if err := s.checkRepeat(ctx, c, receipt, transaction, member); err != nil {
		return nil, err
	}
	result.IsRepeat = true
	a.PrintLine("The ID already has an outcome, so nothing is sent")
	return receipt, nil
}

func executeItem(ctx context.Context, c *app.Connection, key types.Signer, transaction *types.Transaction, result *ItemResult) (*types.Receipt, error) {
	outcomes, err := c.Execute(ctx, key, transaction)
	if outcomes == nil {
		return nil, err
	}
	result.Status = outcomes[0].Status
	return outcomes[0].Receipt(), cmp.Or(app.WithExitCode(app.ExitUnknownOutcome, err), CheckIncluded(&outcomes[0]))
}

// IdentifyMember returns the member that key signs for, and all members.
func IdentifyMember(ctx context.Context, c *app.Connection, key types.PublicKey) (*client.Member, *client.MemberList, error) {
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
	return app.FindElement(members, func(member client.Member) bool {
		return member.OwnerKey == key || slices.Contains(member.PaymentKeys, key)
	})
}

func findMemberByName(members []client.Member, name string) *client.Member {
	return app.FindElement(members, func(member client.Member) bool { return member.Name == name })
}
