package submit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
)

const maxConcurrentLookups = 8

// checkUnsigned finds an unknown account or an operation without the owner key, before key signs.
func checkUnsigned(transaction *types.Transaction, key types.PublicKey, member *client.Member, counts run.AccountCounts) error {
	if transaction.Operation != nil && key != member.OwnerKey {
		return client.NewProblem(client.CodeUnauthorizedKey, "%v may not sign this transaction for member %q", key, member.Name)
	}
	return counts.CheckTransfers(transaction.Transfers)
}

// ConfirmRefusal runs check, which sends nothing. If its error would give ExitFailure without a proof, or ExitOpenPayment,
// it runs check again until it passes or has failed at a current block.
func ConfirmRefusal(ctx context.Context, a *app.App, c *app.Connection, check func() error) error {
	var refusal error
	isFirstConclusive, isFirst := false, true
	err := c.ReadCurrent(ctx, func() (isConclusive bool, _ error) {
		refusal = check()
		exit, hasExitCode := errors.AsType[app.ExitError](a.MarkUnknownOutcome(refusal))
		isConclusive = refusal == nil || (hasExitCode && app.GetExitCode(exit) != app.ExitOpenPayment) || ctx.Err() != nil
		isFirstConclusive, isFirst = isFirst && isConclusive, false
		return isConclusive, nil
	})
	if a.HasNewID {
		return refusal // No earlier run can have used the ID, so its transfer is unpaid in any case.
	} else if err != nil {
		return app.WithExitCode(app.ExitUnknownOutcome, fmt.Errorf("%s, but %w", refusal.Error(), err))
	} else if isFirstConclusive {
		return refusal
	}
	if client.GetCode(refusal) == client.CodeUnknownAccount {
		if _, err := c.ProveAccountCounts(ctx); err != nil {
			return app.NewUnconfirmedError(refusal, err)
		}
		refusal = check()
	}
	if client.GetCode(refusal) == client.CodeUnauthorizedKey {
		// The state root proves neither that a key was never authorized, nor that an ID is unused.
		return app.WithExitCode(app.ExitUnknownOutcome, fmt.Errorf("%w; only the node claims that the key has not used the ID, so pass a current key", refusal))
	}
	if _, isUnproven := errors.AsType[UnprovenStatusError](refusal); isUnproven {
		return app.WithExitCode(app.ExitUnknownOutcome, refusal)
	}
	return refusal
}

// UnprovenStatusError is a refusal that rests on a node's claim that an ID has no outcome.
type UnprovenStatusError struct{ Cause error }

func (e UnprovenStatusError) Error() string { return e.Cause.Error() }

// confirmMemberRefusal is ConfirmRefusal for a check of members. The second run gets a new list.
func confirmMemberRefusal(ctx context.Context, a *app.App, c *app.Connection, members *client.MemberList, check func([]client.Member) error) error {
	isRepeat := false
	return ConfirmRefusal(ctx, a, c, func() (err error) {
		if isRepeat {
			if members, err = c.ListMembers(ctx); err != nil {
				return err
			}
		}
		isRepeat = true
		return check(members.Members)
	})
}

// ConfirmAccounts returns the members in list, or those at a current block if list lacks an account of transfers.
func ConfirmAccounts(ctx context.Context, a *app.App, c *app.Connection, list *client.MemberList, transfers []types.Transfer) (members []client.Member, err error) {
	err = confirmMemberRefusal(ctx, a, c, list, func(current []client.Member) error {
		members = current
		return run.CountAccounts(members).CheckTransfers(transfers)
	})
	if client.GetCode(err) == client.CodeUnknownAccount {
		return members, nil
	}
	return members, err
}

// findFormerMember returns the member for which key signed id before its removal. Only the receipt still
// links the key to its member. It returns refusal only if no member has used id.
func findFormerMember(
	ctx context.Context, c *app.Connection, members []client.Member, key types.PublicKey, id string, refusal error,
) (*client.Member, error) {
	var found, idOwner atomic.Pointer[client.Member]
	var group errgroup.Group
	group.SetLimit(maxConcurrentLookups)
	for index := 0; index < len(members) && found.Load() == nil; index++ {
		group.Go(func() error {
			lookups, err := c.LookupOutcomes(ctx, client.LookupRequest{Member: members[index].Name, IDs: []string{id}})
			var signingKey types.PublicKey
			if err == nil && lookups[0].Receipt != nil {
				signingKey, err = readSigningKeyOfReceipt(ctx, c, lookups[0].Receipt)
			}
			switch {
			case err != nil:
			case signingKey == key:
				found.Store(&members[index])
			case lookups[0].Receipt != nil || lookups[0].Status == types.StatusPending:
				idOwner.Store(&members[index])
			}
			return err
		})
	}
	switch err := group.Wait(); {
	case found.Load() != nil:
		return found.Load(), nil
	case err != nil:
		return nil, app.WithExitCode(app.ExitUnknownOutcome, err)
	case idOwner.Load() != nil:
		return nil, app.WithExitCode(app.ExitUnknownOutcome, fmt.Errorf(
			"%w; member %q has used the ID %q, so pass a current key", refusal, idOwner.Load().Name, id))
	}
	return nil, refusal
}

// readSigningKeyOfReceipt reads the block of a receipt of protocol version 1, which names no key. The key is zero if that block is pruned.
func readSigningKeyOfReceipt(ctx context.Context, c *app.Connection, receipt *types.Receipt) (key types.PublicKey, _ error) {
	if receipt.Key != key {
		return receipt.Key, nil
	}
	block, err := run.ReadVerifiedBlock(ctx, c.Client, receipt.Finality.ProvenHeader())
	if err != nil {
		return key, app.IgnorePruned(err)
	}
	for item := range block.Items() {
		if uint32(item.Index) == receipt.Index {
			key = *item.Key
		}
	}
	return key, nil
}

// CheckSignedTransfers finds an unauthorized key, an unknown account or an outdated reader before a node has document.
func CheckSignedTransfers(ctx context.Context, c *app.Connection, document *TransactionDocument) error {
	raw, _, err := types.ParseRawTransaction(document.Signed)
	if err != nil {
		return err
	}
	if raw.IsOperation {
		return checkFormerOwnerKeys(ctx, c, document.Member, document.Operation)
	}
	// The key of a repeated file may have been removed since it paid.
	query := client.LookupRequest{Member: document.Member}
	for _, transfer := range document.Transfers {
		query.IDs = append(query.IDs, transfer.ID)
	}
	lookups, err := c.LookupOutcomes(ctx, query)
	if err != nil || !slices.ContainsFunc(lookups, func(lookup client.Lookup) bool { return lookup.Receipt == nil }) {
		return err
	}
	if slices.ContainsFunc(lookups, func(lookup client.Lookup) bool { return lookup.Status != types.StatusUnknown }) {
		// An earlier signature may have other details, and may still settle.
		return app.WithExitCode(app.ExitUnknownOutcome, checkReaders(ctx, c, &raw))
	}
	member, list, err := IdentifyMember(ctx, c, *raw.GetMemberKey())
	if err != nil {
		return err
	}
	if member.Name != document.Member {
		return client.NewProblem(client.CodeUnauthorizedKey, "key %v belongs to member %q, expected %q", *raw.GetMemberKey(), member.Name, document.Member)
	}
	counts := run.CountAccounts(list.Members)
	for _, transfer := range document.Transfers {
		if problem := counts.FindUnknownAccount(transfer.From, transfer.To); problem != nil {
			return problem
		}
	}
	return checkReaders(ctx, c, &raw)
}
