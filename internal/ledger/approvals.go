package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"marlowe.example/marrow/internal/codec"
	"marlowe.example/marrow/types"
)

// usedApproval records types.Approvals that a block has included. They outlive the
// remembered IDs, so without this record anybody could have them applied again.
type usedApproval struct {
	deadlineMilliseconds uint64
	contentHash          types.Hash
}

func (u *usedApproval) Code(c *codec.Coder) {
	c.Uint64(&u.deadlineMilliseconds)
	u.contentHash.Code(c)
}

func (l *Ledger) newUsedApproval(raw *types.RawTransaction) usedApproval {
	return usedApproval{uint64(raw.DecodeApprovals().Deadline.UnixMilli()), raw.HashApprovedContent(l.genesisHash)}
}

// checkApprovals checks that the approvals of raw are current, unused and sufficient.
func (l *Ledger) checkApprovals(rules *types.Rules, member *Member, raw *types.RawTransaction) error {
	used, deadline := l.newUsedApproval(raw), raw.DecodeApprovals().Deadline
	switch {
	case raw.Expiry.After(deadline):
		return fmt.Errorf("the approvals end at %s, before the transaction's expiry", deadline.Format(time.RFC3339))
	case deadline.Sub(raw.Expiry) > types.MaxApprovalLifetime:
		return fmt.Errorf("the approvals end at %s, over %v after the transaction's expiry", deadline.Format(time.RFC3339), types.MaxApprovalLifetime)
	case slices.Contains(member.usedApprovals, used):
		return errors.New("the approvals have been used")
	case len(member.usedApprovals) >= rules.MaxUsedApprovals && used.deadlineMilliseconds <= member.usedApprovals[0].deadlineMilliseconds:
		// They may be among those that recordApprovals has dropped.
		return fmt.Errorf("the member has used %d approvals with later deadlines: these must end after %s",
			rules.MaxUsedApprovals, time.UnixMilli(int64(member.usedApprovals[0].deadlineMilliseconds)).UTC().Format(time.RFC3339Nano))
	}
	return raw.VerifyApprovals(l.genesisHash)
}

// recordApprovals keeps the member's used approvals with the latest deadlines.
func (e *Execution) recordApprovals(name string, raw *types.RawTransaction) {
	member := e.state.registry.editMember(name)
	used := append(slices.Clip(member.usedApprovals), e.ledger.newUsedApproval(raw))
	slices.SortStableFunc(used, func(left, right usedApproval) int {
		return cmp.Compare(left.deadlineMilliseconds, right.deadlineMilliseconds)
	})
	member.usedApprovals = used[max(0, len(used)-e.rules.MaxUsedApprovals):]
}
