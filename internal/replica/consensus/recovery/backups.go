package recovery

import (
	"fmt"
	"time"

	"marlowe.example/marrow/internal/replica/consensus/protocol"
)

// MaxOutage is the longest outage after which validators without current state resume without a confirmation.
// It describes the reboot of a machine, and so does not depend on the slot.
const MaxOutage = 10 * time.Minute

// recordFlags takes the flags of a counted reply, or the own ones.
func (q *query) recordFlags(flags protocol.ReplyFlags) {
	q.flags.HasOriginalDisk = q.flags.HasOriginalDisk || flags.HasOriginalDisk
	q.flags.IsLatestConfirmed = q.flags.IsLatestConfirmed || flags.IsLatestConfirmed
}

// hasCurrentStakeInEachEra reports whether rule 12 does not rest on the replies of all validators.
func (q *query) hasCurrentStakeInEachEra() bool {
	return q.hasCurrentStake(q.counted) && q.selectDecidingEra().hasCurrentStake(q.counted)
}

// findBackupIndication returns why the repliers of a complete first query may all run on backups, or "". Validators
// that have joined since would be unknown to all of them, so no reply and no timeout can exclude later blocks.
func (q *query) findBackupIndication(in Input) string {
	if q.isSecond || !in.ChecksForBackups || q.flags.IsLatestConfirmed || !q.isComplete(q.counted) || q.hasCurrentStakeInEachEra() {
		return ""
	}
	switch {
	case in.IsCurrent && len(q.set.Validators()) == 1:
		return "" // The digest lacks only the reply of another validator.
	case !q.flags.HasOriginalDisk && q.current.Count() == 0:
		return "the data of every validator was restored, copied or erased"
	case in.TipAge > MaxOutage:
		return fmt.Sprintf("the last block is older than %v", MaxOutage)
	}
	return ""
}

// GetBackupIndication returns why the query needs a confirmation that no later block exists, once it needs nothing else, or "".
func (r *Recovery) GetBackupIndication() string {
	if q := r.query; q != nil && q.hasAwaitedLaterValidators {
		return q.backupIndication
	}
	return ""
}
