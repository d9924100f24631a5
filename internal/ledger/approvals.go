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

// hasApprovedID reports whether any ID of raw is the firstID of one of usedApprovals.
func (m *Member) hasApprovedID(raw *types.RawTransaction) bool {
	for _, item := range raw.Items() {
		digest := item.Digest()
		if slices.ContainsFunc(m.usedApprovals, func(used usedApproval) bool { return used.firstID == digest }) {
			return true
		}
	}
	return false
}

// checkApprovals checks that the approvals of raw are current and unused.
func (l *Ledger) checkApprovals(rules *types.Rules, member *Member, raw *types.RawTransaction) error {
	used, deadline := newUsedApproval(raw), raw.DecodeApprovals().Deadline
	switch {
	case *raw.GetMemberKey() != member.OwnerKey:
		// A stolen payment key could fill usedApprovals, and so block its own revocation.
		return errors.New("a threshold key can sign only as the owner key, not as a payment key")
	case raw.Expiry.After(deadline):
		return fmt.Errorf("the approvals end at %s, before the transaction's expiry", deadline.Format(time.RFC3339))
	case deadline.Sub(raw.Expiry) > types.MaxApprovalLifetime:
		return fmt.Errorf("the approvals end at %s, over %v after the transaction's expiry", deadline.Format(time.RFC3339), types.MaxApprovalLifetime)
	case member.hasApprovedID(raw):
		return errors.New("approvals for one of these IDs have been used")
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

// recordApprovals keeps the member's used approvals with the latest deadlines.
func (e *Execution) recordApprovals(name string, raw *types.RawTransaction) {
	member := e.state.registry.editMember(name)
	used := append(slices.Clip(member.usedApprovals), newUsedApproval(raw))
	slices.SortStableFunc(used, func(left, right usedApproval) int {
		return cmp.Compare(left.deadlineMilliseconds, right.deadlineMilliseconds)
	})
	member.usedApprovals = used[max(0, len(used)-e.rules.MaxUsedApprovals):]
}
