package submit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/keycmd"
	"marlowe.example/marrow/types"
)

const (
	// defaultOfflineLifetime tolerates a signing machine whose clock is 30 s ahead.
	defaultOfflineLifetime  = types.MaxTransactionLifetime - 30*time.Second
	defaultApprovalLifetime = 24 * time.Hour
)

// OfflineSigning holds the flags for signing without a node.
type OfflineSigning struct {
	// memberFlag is the name of the flag that sets memberName.
	memberFlag, memberName string
	// lifetime is 0 unless --expires-in is given.
	lifetime  time.Duration
	blockTime time.Time
	// protocolVersion selects the format of transfers.
	protocolVersion uint8
	command         *cobra.Command
}

func (o *OfflineSigning) AddFlags(command *cobra.Command, memberFlag string) {
	o.memberFlag = memberFlag
	command.Flags().StringVar(&o.memberName, memberFlag, "",
		"when signing offline, the signing member's `NAME`, if the key is not in the genesis")
	o.command = command
	const lifetimeUsage = "when signing offline, the `DURATION` to submit the transaction in: " +
		"at most 168h, or for a payment key 5m (default 4m30s, or for a threshold key 24h)"
	command.Flags().Func("expires-in", lifetimeUsage, func(text string) (err error) {
		if o.lifetime, err = time.ParseDuration(text); err != nil || o.lifetime <= 0 {
			return errors.New("expected a positive duration such as 3m or 8h")
		}
		return nil
	})
	command.Flags().TimeVar(&o.blockTime, "block-time", time.Time{}, []string{time.RFC3339},
		"when signing offline, the latest block's `TIME` in RFC 3339, if the ledger is ahead of this machine's clock")
	command.Flags().Uint8Var(&o.protocolVersion, "protocol-version", uint8(types.MaxProtocolVersion()),
		"when signing offline, the network's protocol `VERSION`, which 'marrow protocol' shows")
}

// GetKnownVersion returns a protocol version that the network has reached: --protocol-version, or else that of genesis.
func (o *OfflineSigning) GetKnownVersion(genesis *types.Genesis) types.ProtocolVersion {
	if o.command.Flags().Changed("protocol-version") {
		return types.ProtocolVersion(o.protocolVersion)
	}
	return genesis.ProtocolVersion()
}

// GetTime returns the local time, or --block-time if that is later.
func (o *OfflineSigning) GetTime() time.Time {
	return slices.MaxFunc([]time.Time{time.Now(), o.blockTime}, time.Time.Compare)
}

// computeExpiry also returns the unsigned approvals, if key needs any to sign until expiry.
func (o *OfflineSigning) computeExpiry(key keycmd.MemberKey) (expiry time.Time, approvals *types.Approvals, err error) {
	now := o.GetTime()
	expiry = now.Add(cmp.Or(o.lifetime, defaultOfflineLifetime))
	switch {
	case o.lifetime > types.MaxApprovalLifetime:
		err = app.NewUsageError("--expires-in is %v, expected a positive duration of at most %v",
			o.lifetime, types.MaxApprovalLifetime)
	case key.Threshold != nil:
		expiry = now.Add(cmp.Or(o.lifetime, defaultApprovalLifetime))
		approvals = &types.Approvals{ThresholdKey: *key.Threshold, Deadline: expiry}
	case o.lifetime > types.MaxTransactionLifetime:
		approvals = types.NewSingleKeyApprovals(key.PublicKey, expiry)
	}
	return expiry, approvals, err
}

// AddSignOnlyFlags adds --receipt, --sign-only and the flags of offline signing to command.
// The result submits s, or with --sign-only prints it.
func AddSignOnlyFlags(a *app.App, command *cobra.Command, s *Submission, memberFlag string) func(context.Context) error {
	var offline OfflineSigning
	offline.AddFlags(command, memberFlag)
	AddReceiptFlag(command, &s.ReceiptPath)
	isSignOnly := command.Flags().Bool("sign-only", false,
		"contact no node, and print the transaction for 'marrow tx submit', "+
			"or with a threshold key for 'marrow tx approve'")
	command.MarkFlagsMutuallyExclusive("sign-only", "receipt")
	return func(ctx context.Context) error {
		if *isSignOnly {
			return SignOffline(a, s, offline)
		}
		if slices.ContainsFunc([]string{memberFlag, "expires-in", "block-time", "protocol-version"}, command.Flags().Changed) {
			return app.NewUsageError("--%s, --expires-in, --block-time and --protocol-version need --sign-only", memberFlag)
		}
		if s.RunOnline != nil {
			return s.RunOnline(ctx)
		}
		return RunSubmission(ctx, a, s)
	}
}

func SignOffline(a *app.App, s *Submission, offline OfflineSigning) error {
	genesis, err := a.RequireGenesis()
	if err != nil {
		return err
	}
	key, err := keycmd.ReadMemberKey(s.KeyPath)
	if err != nil {
		return fmt.Errorf("--key: %w", err)
	}
	expiry, approvals, err := offline.computeExpiry(key)
	if err != nil {
		return err
	}
	member := &client.Member{Name: cmp.Or(offline.memberName, findFoundingMember(genesis, key.PublicKey))}
	if member.Name == "" {
		return app.NewUsageError("key %v is not in the genesis, and offline signing cannot ask a node for its member: pass --%s NAME",
			key.PublicKey, offline.memberFlag)
	}
	s.SigningKey = key.Signer
	transaction, err := s.buildValidTransaction(genesis, member, cmp.Or(s.id, app.GenerateID()))
	if err != nil {
		return err
	}
	transaction.Expiry, transaction.Approvals = expiry, approvals
	transaction.SelectFormat(types.ProtocolVersion(offline.protocolVersion))
	if approvals != nil {
		if approvals.IsSingleKey {
			if err := transaction.Approve(genesis.Hash(), key.Signer); err != nil {
				return err
			}
			a.PrintNote("A signature for over 5 minutes is valid only if --key is the owner key of %s.", member.Name)
		}
		return printApprovalRequest(a, genesis, transaction, s.Prechecks)
	}
	signed, err := transaction.Sign(genesis.Hash(), key.Signer)
	if err != nil {
		return err
	}
	document, err := NewTransactionDocument(genesis, signed)
	if err != nil {
		return err
	}
	document.Prechecks = s.Prechecks
	a.PrintNote("Submit it with 'marrow tx submit FILE' before %s. An owner key can sign for longer with --expires-in.",
		app.FormatTime(document.Expiry))
	return a.PrintJSON(document)
}

// findFoundingMember returns the name of the member that has key in genesis, or "".
func findFoundingMember(genesis *types.Genesis, key types.PublicKey) string {
	members := []client.Member{{Name: types.TreasuryMember, OwnerKey: genesis.CooperativeKey}}
	for _, member := range genesis.Members {
		members = append(members,
			client.Member{Name: member.Name, OwnerKey: member.OwnerKey, PaymentKeys: member.PaymentKeys})
	}
	if member := findMemberByKey(members, key); member != nil {
		return member.Name
	}
	return ""
}
