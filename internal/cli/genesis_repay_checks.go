package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"marlowe.example/marrow/client"
	payfile "marlowe.example/marrow/internal/payment/table"
	"marlowe.example/marrow/types"
)

// The reasons for which "marrow genesis repay" does not send a transfer.
const (
	// reasonPaymentNotRestored marks a return whose payment has another outcome on the successor.
	reasonPaymentNotRestored = "payment_not_restored"
	// reasonPaidUnderOtherID marks a transfer that the successor may have settled under another ID.
	reasonPaidUnderOtherID = "paid_under_other_id"
	// reasonOtherMember marks a transfer of which a party has another owner key than the discarded blocks gave it.
	reasonOtherMember = "other_member"
)

// repeatKey is equal for two transfers of one payer that may be one payment.
type repeatKey struct {
	payee    types.Account
	amount   uint64
	identity string
}

// The values of repeatKey.identity that match a transfer without a tag to any transfer but a return.
const (
	identityRepaymentUntagged = "untagged repayment"
	identityEntryUntagged     = "untagged entry"
)

// listRepeatKeys returns the keys of a repayment or of an entry, whose untagged identities are ownIdentity
// and otherIdentity. Two returns share a key only if they name one payment, and two tags of this release only if they share a digest, a UETR or a TxId.
func listRepeatKeys(transfer *types.Transfer, ownIdentity, otherIdentity string) (keys []repeatKey) {
	identities := []string{ownIdentity, otherIdentity}
	if _, isReturn := transfer.ParseReturn(); isReturn {
		identities = []string{transfer.Memo}
	} else if payfile.IsUniqueTag(transfer.Memo) {
		identities = append(strings.Split(transfer.Memo, "#")[1:], otherIdentity)
		identities = append(identities, payfile.ListReferenceDigests(transfer)...)
		// Without a fingerprint, only two EndToEndIds show that two payments differ.
		const releasedSuffix = " of commit 3c61a0d"
		lacksFingerprint, mayLackEndToEndID := payfile.ClassifyTaggedTransfer(transfer)
		if lacksFingerprint {
			identities = append(identities, ownIdentity+releasedSuffix)
		}
		if mayLackEndToEndID {
			identities = append(identities, otherIdentity+releasedSuffix)
		}
		if lacksFingerprint && mayLackEndToEndID {
			identities = append(identities, ownIdentity)
		}
	}
	for _, identity := range identities {
		keys = append(keys, repeatKey{transfer.To, transfer.Amount, identity})
	}
	return keys
}

// refuseRepeats adds to refusals the remaining transfers that one of the member's entries, which is no repayment, may have paid.
// A line of the export does not name the other IDs of its payment, so no lookup finds them.
func (r *repayment) refuseRepeats(ctx context.Context) (err error) {
	idsByKey, transfers := map[repeatKey][]string{}, slices.Concat(r.remaining...)
	exports := payfile.NewExportMatcher(transfers)
	for _, transfer := range transfers {
		for _, key := range listRepeatKeys(&transfer, identityRepaymentUntagged, identityEntryUntagged) {
			idsByKey[key] = append(idsByKey[key], transfer.ID)
		}
	}
	if len(idsByKey) == 0 {
		return nil
	}
	query := client.EntryQuery{Member: r.member, From: r.checkTime, Limit: entriesPerPage}
	if r.checkTime, err = r.connection.WaitForCurrentBlockTime(ctx); err != nil {
		return fmt.Errorf("the check for earlier payments needs a current block: %w", err)
	}
	for {
		page, err := r.connection.ListEntriesBackward(ctx, query)
		if err != nil {
			return fmt.Errorf("the check for earlier payments needs a --node with all entries of %s: %w", r.member, err)
		}
		r.connection.resetTimeout()
		for index := range page.Entries {
			if err := r.matchEntry(&page.Entries[index], idsByKey, exports); err != nil {
				return err
			}
		}
		if query.Cursor = page.NextCursor; query.Cursor == "" {
			return nil
		}
	}
}

// excludeOtherRuns acquires a lease that conflicts with that of every payment file, and checks the entries since the last check.
func (r *repayment) excludeOtherRuns(ctx context.Context) error {
	scope := leaseScope{fileDigest: r.computeFileDigest(), filter: payfile.NewFullKeyFilter()}
	if err := r.leases.acquireLease(ctx, scope, func(*payfile.KeyFilter) bool { return true }); err != nil {
		return err
	}
	return r.refuseRepeats(ctx)
}

func (r *repayment) computeFileDigest() uint64 {
	file := new(payfile.File)
	for _, id := range slices.Sorted(maps.Keys(r.memosByID)) {
		file.Transfers = append(file.Transfers, types.Transfer{ID: id, Memo: r.memosByID[id]})
	}
	return file.ComputeDigest()
}

// releaseLeases releases the held lease, and those of earlier runs if every repayment has settled.
func (r *repayment) releaseLeases(ctx context.Context) {
	isComplete := len(r.remaining)+len(r.failures) == 0
	if isComplete && r.leases.held == nil {
		r.leases.findSameFileLeases(ctx, r.computeFileDigest())
	}
	r.leases.releaseLease(ctx, isComplete)
}

func (r *repayment) matchEntry(entry *client.Entry, idsByKey map[repeatKey][]string, exports *payfile.ExportMatcher) error {
	memo, isListed := r.memosByID[entry.ID]
	if entry.Kind != types.EntryTransfer || entry.From.Member != r.member || (isListed && memo == entry.Memo) {
		return nil
	}
	paid, err := parseEntryTransfer(entry)
	if err != nil {
		return err
	}
	ids := exports.ListMatchingIDs(paid)
	for _, key := range listRepeatKeys(paid, identityEntryUntagged, identityRepaymentUntagged) {
		ids = append(ids, idsByKey[key]...)
		delete(idsByKey, key)
	}
	for _, id := range ids {
		if r.refusals[id] != reasonPaidUnderOtherID {
			r.refusals[id] = reasonPaidUnderOtherID
			r.app.printNote("ID %q may have been paid as %q at height %d", id, paid.ID, entry.Height)
		}
	}
	return nil
}

// refuseOtherMembers adds to refusals the remaining transfers of which a party's name belongs to another member on the successor.
func (r *repayment) refuseOtherMembers(members []client.Member) {
	isOtherMember := map[string]bool{}
	for _, member := range members {
		if keys := r.ownerKeys[member.Name]; keys != nil && !slices.Contains(keys, member.OwnerKey) {
			isOtherMember[member.Name] = true
		}
	}
	for _, transfers := range r.remaining {
		for _, transfer := range transfers {
			if isOtherMember[transfer.From.Member] || isOtherMember[transfer.To.Member] {
				r.refusals[transfer.ID] = reasonOtherMember
			}
		}
	}
}
