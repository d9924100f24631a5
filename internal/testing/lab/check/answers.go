package check

import (
	"fmt"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

const maxLifetime = 5 * time.Minute

// deferredAnswer is an expiry or a refusal, which is checked once all outcomes are known.
type deferredAnswer struct {
	request *record.Request
	version *sentTransfer
	outcome record.Outcome
}

func hasReceipt(outcome *record.Outcome) bool {
	return outcome.Status == types.StatusSettled || outcome.Status == types.StatusRejected
}

// getOutcome returns the version that has the ID's outcome, or nil.
func (s *idState) getOutcome() (version *sentTransfer, at position, code byte) {
	if s.proven != nil {
		return s.proven, s.receipt, s.code
	}
	return s.paid, s.entry, codeSettled
}

func (k *shardChecker) addAnswers(requests []record.Request) (deferred []deferredAnswer, err error) {
	retriedCount := 0
	for requestIndex := range requests {
		request := &requests[requestIndex]
		for _, answer := range request.Answers {
			transaction := k.transactions[answer.Sequence]
			if transaction == nil || len(transaction.transfers) == 0 {
				return nil, fmt.Errorf("transaction %d has an answer, but no recorded transfers", answer.Sequence)
			}
			if request.Attempt == 1 {
				retriedCount++
			}
			if answer.Refusal != "" {
				deferred = append(deferred, deferredAnswer{request, &transaction.transfers[0], record.Outcome{Refusal: answer.Refusal}})
			}
			for index, outcome := range answer.AllOutcomes() {
				switch {
				case index >= len(transaction.transfers):
					return nil, fmt.Errorf("transaction %d has more outcomes than its %d transfers", answer.Sequence, index)
				case hasReceipt(&outcome):
					k.addReceipt(request, &transaction.transfers[index], &outcome)
				case outcome.Status == types.StatusExpired || outcome.Refusal != "":
					deferred = append(deferred, deferredAnswer{request, &transaction.transfers[index], outcome})
				}
			}
		}
	}
	k.exactlyOnce.addCount("retried_transaction_count", retriedCount)
	return deferred, nil
}

func (k *shardChecker) addReceipt(request *record.Request, version *sentTransfer, outcome *record.Outcome) {
	state, at, code := version.id, position{outcome.Height, outcome.Index}, getOutcomeCode(outcome)
	if finalized, exists := k.claims[at.height]; !exists || finalized.hash != request.BlockHashes[at.height] {
		k.agreement.addViolation("lost receipt: node %d proved outcomes with a block at height %d that is not in the finalized chain", request.Node, at.height)
	}
	switch {
	case state.proven == nil:
		state.proven, state.receipt, state.code = version, at, code
	case state.receipt != at || state.code != code:
		k.exactlyOnce.addViolation("%s has two outcomes: code %d at %v, and code %d at %v", formatID(&version.Transfer), state.code, state.receipt, code, at)
	case state.proven.Transfer != version.Transfer:
		k.exactlyOnce.addViolation("%s has receipts for two different transfers, expected id_conflict", formatID(&version.Transfer))
	}
}

func (k *shardChecker) checkAnswerWithoutReceipt(answer *deferredAnswer) {
	version, refusal, node := answer.version, answer.outcome.Refusal, answer.request.Node
	if refusal == "" {
		k.checkExpired(version, &answer.request.Exchange)
		return
	}
	k.receipts.addCount("refusal_count", 1)
	switch version.transaction.kind {
	case record.KindConflict:
		if refusal != client.CodeIDConflict {
			k.receipts.addViolation("node %d refused %s as %s, expected id_conflict", node, formatID(&version.Transfer), refusal)
		} else if included, at, _ := version.id.getOutcome(); included == version {
			k.exactlyOnce.addViolation("node %d refused %s as id_conflict, but that content has the outcome at %v", node, formatID(&version.Transfer), at)
		}
	case record.KindPayment, record.KindDuplicate, record.KindResigned, record.KindOverdraft:
		k.receipts.addViolation("node %d refused the valid %s as %s", node, formatID(&version.Transfer), refusal)
	}
}

// checkExpired allows the observer one slot to learn of the block that passed the expiry.
func (k *shardChecker) checkExpired(version *sentTransfer, exchange *record.Exchange) {
	expiry := version.transaction.expiry
	k.expiry.markExercised(true)
	k.expiry.addCount("expired_answer_count", 1)
	if k.getBlockTime(k.findTip(exchange.Answered.Add(k.slot)).slot) <= expiry {
		k.expiry.addViolation("node %d answered expired for %s at %s, before a finalized block passed its expiry", exchange.Node, formatID(&version.Transfer), k.formatTime(exchange.Answered))
	}
	if included, at, _ := version.id.getOutcome(); included != nil && k.getBlockTime(k.headers[at.height].Slot) <= expiry {
		k.expiry.addViolation("node %d answered expired for %s, which has an outcome at %v", exchange.Node, formatID(&version.Transfer), at)
	}
}

// checkLookup requires the answer that is right at the height which the lookup names.
func (k *shardChecker) checkLookup(lookup *record.Lookup) {
	state := k.ids[memberID{lookup.Member, lookup.ID}]
	if lookup.Error != "" || state == nil {
		return
	}
	k.reads.addCount("lookup_count", 1)
	answer := &lookup.Outcome
	included, at, code := state.getOutcome()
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
		k.reads.addViolation("at height %d, node %d answered %+v for %s, whose outcome is at %v", lookup.AtHeight, lookup.Node, *answer, formatID(&state.firstVersion.Transfer), at)
	}
	if answer.Status == types.StatusExpired {
		earliest := state.firstVersion
		for version := range state.listVersions() {
			if version.transaction.expiry < earliest.transaction.expiry {
				earliest = version
			}
		}
		k.checkExpired(earliest, &lookup.Exchange)
	}
}
