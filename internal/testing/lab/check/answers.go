package check

import (
	"cmp"
	"slices"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

const (
	maxLifetime = 5 * time.Minute
	// formatChangeSlots covers a node that lags behind the change of the format, and a request that was signed before it.
	formatChangeSlots = 16
)

// versionAnswer is an answer with the version that it answers.
type versionAnswer struct {
	*transferAnswer
	version *sentTransfer
}

func hasReceipt(outcome *record.Outcome) bool {
	switch outcome.Status {
	case types.StatusSettled, types.StatusRejected, types.StatusReserved, types.StatusQueued, types.StatusCanceled, types.StatusTimedOut:
		return true
	}
	return false
}

// getOutcome returns the version that has the ID's first outcome, or nil.
func (s *idState) getOutcome() (version *sentTransfer, at position, code byte) {
	if s.proven != nil {
		return s.proven, s.receipt, s.code
	}
	return s.paid, s.entry, s.entryCode
}

// checkProvingBlocks requires that finalized blocks proved the receipts in answer.
func (k *shardChecker) checkProvingBlocks(request *record.Request, answer *record.Answer) {
	for _, outcome := range answer.AllOutcomes() {
		finalized, exists := k.claims[outcome.Height]
		if hasReceipt(&outcome) && (!exists || finalized.hash != request.BlockHashes[outcome.Height]) {
			k.agreement.addViolation(
				"lost receipt: node %d proved outcomes with a block at height %d that is not in the finalized chain",
				request.Node, outcome.Height)
		}
	}
}

// addAnswers adds each ID's receipts in recorded order. It returns the expiries
// and refusals, which are checked once all outcomes are known.
func (k *idChecker) addAnswers() (deferred []versionAnswer) {
	var receipts []versionAnswer
	for _, state := range k.orderedIDs {
		receipts = receipts[:0]
		for _, version := range state.versions {
			for index := range version.answers {
				if answer := &version.answers[index]; hasReceipt(&answer.outcome) {
					receipts = append(receipts, versionAnswer{answer, version})
				} else {
					deferred = append(deferred, versionAnswer{answer, version})
				}
			}
		}
		slices.SortFunc(receipts, func(a, b versionAnswer) int { return cmp.Compare(a.answerIndex, b.answerIndex) })
		for _, receipt := range receipts {
			k.addReceipt(receipt.version, &receipt.outcome)
		}
	}
	return deferred
}

func (k *shardChecker) addReceipt(version *sentTransfer, outcome *record.Outcome) {
	state, at, code := version.id, position{outcome.Height, outcome.Index}, getOutcomeCode(outcome)
	switch {
	case state.proven == nil:
		state.proven, state.receipt, state.code = version, at, code
	case state.receipt != at || state.code != code:
		k.exactlyOnce.addViolation("%s has two outcomes: code %d at %v, and code %d at %v", formatID(&version.Transfer), state.code, state.receipt, code, at)
	case state.proven.Transfer != version.Transfer:
		k.exactlyOnce.addViolation("%s has receipts for two different transfers, expected id_conflict", formatID(&version.Transfer))
	}
}

func (k *shardChecker) checkAnswerWithoutReceipt(answer versionAnswer) {
	version, refusal, node := answer.version, answer.outcome.Refusal, answer.node
	if refusal == "" {
		k.checkExpired(version, node, answer.time)
		return
	}
	k.receipts.addCount("refusal_count", 1)
	if refusal == client.CodeWrongFormat && k.isNearFormatChange(answer.time) {
		return // The load signs the transaction again in the other format.
	}
	switch version.transaction.kind {
	case record.KindRepeatedReference:
		if refusal != client.CodeDuplicatePayment {
			k.receipts.addViolation("node %d refused %s as %s, expected duplicate_payment", node, formatID(&version.Transfer), refusal)
		}
	case record.KindConflict:
		if refusal != client.CodeIDConflict {
			k.receipts.addViolation("node %d refused %s as %s, expected id_conflict", node, formatID(&version.Transfer), refusal)
		} else if included, at, _ := version.id.getOutcome(); included == version {
			k.exactlyOnce.addViolation("node %d refused %s as id_conflict, but that content has the outcome at %v", node, formatID(&version.Transfer), at)
		}
	case record.KindPayment, record.KindDuplicate, record.KindResigned, record.KindOverdraft, record.KindLargePayment, record.KindResolution:
		k.receipts.addViolation("node %d refused the valid %s as %s", node, formatID(&version.Transfer), refusal)
	}
}

// isNearFormatChange reports whether the first block of version 5 was finalized within formatChangeSlots of instant.
func (c *checker) isNearFormatChange(instant record.Time) bool {
	getVersion := func(offsetSlots time.Duration) types.ProtocolVersion {
		height := max(c.findTip(instant.Add(offsetSlots*c.slot)).height, c.shards[0].Opening.Height+1)
		return c.headers[min(height, c.findTip(c.finish).height)].Version
	}
	return getVersion(-formatChangeSlots) < 5 && getVersion(formatChangeSlots) >= 5
}

// checkExpired allows the observer one slot to learn of the block that passed the expiry.
func (k *shardChecker) checkExpired(version *sentTransfer, node int, answered record.Time) {
	expiry := version.transaction.expiry
	k.expiry.markExercised(true)
	k.expiry.addCount("expired_answer_count", 1)
	if k.getBlockTime(k.findTip(answered.Add(k.slot)).slot) <= expiry {
		k.expiry.addViolation("node %d answered expired for %s at %s, before a finalized block passed its expiry",
			node, formatID(&version.Transfer), k.formatTime(answered))
	}
	if included, at, _ := version.id.getOutcome(); included != nil && k.getBlockTime(k.headers[at.height].Slot) <= expiry {
		k.expiry.addViolation("node %d answered expired for %s, which has an outcome at %v",
			node, formatID(&version.Transfer), at)
	}
}

// checkLookup requires the answer that is right at the height which the lookup names.
func (k *idChecker) checkLookup(lookup *spilledLookup) {
	state := k.ids[memberID{lookup.Member, lookup.ID}]
	if state == nil {
		return
	}
	k.reads.addCount("lookup_count", 1)
	answer := &lookup.Outcome
	included, at, code := state.getOutcome()
	if state.later != nil && state.later.at.height <= lookup.AtHeight {
		at, code = state.later.at, state.later.code
	}
	var isRight bool
	switch {
	case hasReceipt(answer) && included != nil:
		isRight = at == position{answer.Height, answer.Index} && code == getOutcomeCode(answer) && at.height <= lookup.AtHeight
	case hasReceipt(answer):
		isRight = answer.Status == types.StatusRejected || answer.Height > k.shard.Closing.Height
	default:
		isRight = included == nil || lookup.AtHeight < at.height
	}
	if !isRight {
		k.reads.addViolation("at height %d, node %d answered %+v for %s, whose outcome is at %v",
			lookup.AtHeight, lookup.Node, *answer, formatID(&state.versions[0].Transfer), at)
	}
	if answer.Status == types.StatusExpired {
		earliest := state.versions[0]
		for _, version := range state.versions {
			if version.transaction.expiry < earliest.transaction.expiry {
				earliest = version
			}
		}
		k.checkExpired(earliest, lookup.Node, lookup.Answered)
	}
}
