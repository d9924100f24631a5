package recovery

import (
	"fmt"
	"time"

	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/types"
)

// MaxOutage is the longest outage after which validators without current state resume without a confirmation.
// It describes the reboot of a machine, and so does not depend on the slot.
const MaxOutage = 10 * time.Minute

// maxCorrectedClockLag is how far a corrected clock can still be behind block time.
const maxCorrectedClockLag = 30 * time.Second

// EstimateTipAge takes the local time minus the tip's block time, and the lead that block time had at the tip's finalization.
// It ignores a lead that has ended, because that is also what the correction of a slow clock at a reboot leaves.
func EstimateTipAge(sinceBlockTime, storedLead time.Duration) time.Duration {
	if sinceBlockTime >= -maxCorrectedClockLag {
		return sinceBlockTime
	}
	return sinceBlockTime + storedLead
}

// recordFlags takes the flags of a counted reply, or the own ones.
func (q *query) recordFlags(node types.NodeID, flags protocol.ReplyFlags) {
	if flags.HasOriginalDisk {
		q.originalDisks.Add(node)
	}
	q.isLatestConfirmed = q.isLatestConfirmed || flags.IsLatestConfirmed
}

// hasCurrentStakeInEachEra reports whether rule 12 does not rest on the replies of all validators.
func (q *query) hasCurrentStakeInEachEra() bool {
	return q.hasCurrentStake(q.counted) && q.selectDecidingEra().hasCurrentStake(q.counted)
}

// findBackupIndication returns why the repliers of a complete first query may all run on backups, or "". Validators
// that have joined since would be unknown to all of them, so no reply and no timeout can exclude later blocks.
func (q *query) findBackupIndication(in Input) string {
	if q.isSecond || q.isLatestConfirmed || !q.isComplete(q.counted) || q.hasCurrentStakeInEachEra() {
		return ""
	}
	switch {
	case in.IsCurrent && len(q.set.Validators()) == 1:
		return "" // The digest lacks only the reply of another validator.
	case in.Status.GetHeight() == 0:
		// A launch can be late, or use copied homes. Every quorum that has launched includes one of over a third.
		if in.TipAge > MaxOutage && !q.set.ExceedsThird(q.set.SumStake(q.originalDisks.Union(q.current))) {
			return fmt.Sprintf("the genesis is older than %v, and two thirds of the stake have no valid launch-marker "+
				"to show that their vote keys were never active", MaxOutage)
		}
	case q.originalDisks.Count() == 0 && q.current.Count() == 0:
		return "the data of every validator was restored, copied or erased"
	case in.TipAge > MaxOutage:
		return fmt.Sprintf("the last block is older than %v", MaxOutage)
	case in.IsStandbyOfPairedQuorum:
		return "failover pairs hold two thirds of the stake, and their other hosts may still be finalizing"
	case in.MayBeReplaced:
		return "this node was paused or disconnected, and the other host of its key, which may have taken over, does not answer as a standby"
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
