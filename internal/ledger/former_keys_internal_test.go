package ledger

import (
	"testing"
	"time"

	"marlowe.example/marrow/types"
)

// Only proposals can exceed MaxFormerOwnerKeys.
func TestApprovalsOfADroppedFormerKeyStayEnded(t *testing.T) {
	blockTime := time.UnixMilli(1 << 40)
	e := &Execution{rules: &types.Rules{MaxFormerOwnerKeys: 2}, blockTime: blockTime, maxExpiry: blockTime}
	member := new(Member)
	for index := range byte(3) {
		member.OwnerKey = types.PublicKey{index}
		e.endApprovals(member)
	}
	former := &member.formerOwnerKeys
	if deadline := former.getMaxEndedDeadline(types.PublicKey{0}); len(former.keys) != 2 || !deadline.Equal(e.getMaxApprovalDeadline()) {
		t.Errorf("%d keys are kept, and the first one's approvals are ended until %v, expected 2 and %v", len(former.keys), deadline, e.getMaxApprovalDeadline())
	}
}
