package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

// usedApproval records types.Approvals that a block has included. They outlive the
// remembered IDs, so without this record anybody could have them applied again.
type usedApproval struct {
	deadlineMilliseconds uint64
	// firstID also matches a payment that the holders approved again, with another deadline.
	firstID types.IDDigest
}

func (u *usedApproval) Code(c *codec.Coder) {
	c.Uint64(&u.deadlineMilliseconds)
	c.Fixed(u.firstID[:])
}

func newUsedApproval(raw *types.RawTransaction) usedApproval {
	used := usedApproval{deadlineMilliseconds: uint64(raw.DecodeApprovals().Deadline.UnixMilli())}
	for _, item := range raw.Items() {
		used.firstID = item.Digest()
		break
	}
	return used
}

// hasApprovedID reports whether the state remembers used approvals for any ID of raw.
func (m *Member) hasApprovedID(raw *types.RawTransaction) bool {
	for _, item := range raw.PrimaryItems() {
		digest := item.Digest()
		isFirstID := func(used usedApproval) bool { return used.firstID == digest }
		if m.approvedIDs.hasID(digest) || slices.ContainsFunc(m.usedApprovals, isFirstID) {
			return true
		}
	}
	return false
}

// checkApprovals checks that the approvals of raw are current and unused.
func checkApprovals(rules *types.Rules, member *Member, raw *types.RawTransaction) error {
	used, approvals := newUsedApproval(raw), raw.DecodeApprovals()
	deadline, maxUnsafeDeadline := approvals.Deadline, member.approvedIDs.getMaxUnsafeDeadline()
	maxEndedDeadline := member.formerOwnerKeys.getMaxEndedDeadline(member.OwnerKey)
	switch {
	case *raw.GetMemberKey() != member.OwnerKey:
		// A stolen payment key could fill approvedIDs, and so delay its own revocation.
		return errors.New("only an owner key can have several holders or sign for over 5 minutes, not a payment key")
	case approvals.IsSingleKey && !rules.HasApprovedIDs:
		return fmt.Errorf("version %d has approvals only for threshold keys", rules.Version)
	case raw.Expiry.After(deadline):
		return fmt.Errorf("the approvals end at %s, before the transaction's expiry", deadline.Format(time.RFC3339))
	case deadline.Sub(raw.Expiry) > types.MaxApprovalLifetime:
		return fmt.Errorf("the approvals end at %s, over %v after the transaction's expiry", deadline.Format(time.RFC3339), types.MaxApprovalLifetime)
	case rules.MaxFormerOwnerKeys > 0 && !deadline.After(maxEndedDeadline):
		return fmt.Errorf("a change of the owner key has ended its approvals: new ones must end after %s",
			maxEndedDeadline.Format(time.RFC3339Nano))
	case member.hasApprovedID(raw):
		return errors.New("approvals for one of these IDs have been used")
	case !rules.ChecksForgottenIDs && !rules.HasKeepers && !deadline.After(maxUnsafeDeadline):
		return fmt.Errorf("the member has had over %d IDs approved within a week: these approvals must end after %s",
			rules.MinApprovedIDs, maxUnsafeDeadline.Format(time.RFC3339Nano))
	case len(member.usedApprovals) >= rules.MaxUsedApprovals && used.deadlineMilliseconds <= member.usedApprovals[0].deadlineMilliseconds:
		// They may be among those that recordApprovals has dropped.
		return fmt.Errorf("the member has used %d approvals with later deadlines: these must end after %s",
			rules.MaxUsedApprovals, time.UnixMilli(int64(member.usedApprovals[0].deadlineMilliseconds)).UTC().Format(time.RFC3339Nano))
	}
	return nil
}

// verifyApprovals checks that the approvals of raw, if any, are sufficient and validly signed.
func (l *Ledger) verifyApprovals(raw *types.RawTransaction) error {
	if !raw.HasApprovals() {
		return nil
	}
	if err := raw.VerifyApprovals(l.genesisHash); err != nil {
		return fmt.Errorf("%w: %w", ErrUnauthorizedKey, err)
	}
	return nil
}

// getMaxApprovalDeadline returns the last deadline of approvals that the block can include.
func (e *Execution) getMaxApprovalDeadline() time.Time {
	return e.maxExpiry.Add(types.MaxApprovalLifetime)
}

// recordApprovals makes checkApprovals refuse the IDs of raw from now on.
func (e *Execution) recordApprovals(name string, raw *types.RawTransaction) {
	member := e.state.registry.editMember(name)
	if e.rules.HasDetails {
		member.recordHolders(raw)
	}
	if e.rules.HasApprovedIDs {
		member.approvedIDs.addIDs(raw, e.getMaxApprovalDeadline(), e.rules.MinApprovedIDs)
		return
	}
	used := append(slices.Clip(member.usedApprovals), newUsedApproval(raw))
	slices.SortStableFunc(used, func(left, right usedApproval) int {
		return cmp.Compare(left.deadlineMilliseconds, right.deadlineMilliseconds)
	})
	member.usedApprovals = used[max(0, len(used)-e.rules.MaxUsedApprovals):]
}
