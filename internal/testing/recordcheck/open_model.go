package main

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"marlowe.example/marrow/types"
)

// The replay of holds, queued payments, resolutions and messages. The load stays below every per-block bound.

// The outcome codes and the leaf type of open payments, from docs/formats-blocks.md.
const (
	codeReserved, codeQueued, codeRejectedByPayee, codeCanceled, codeTimedOut = 32, 33, 34, 35, 36
	codeSecondaryReserved, codeSecondaryQueued                                = 39, 40
	leafLater                                                                 = 140
)

// item is a transfer, or an item of an extended kind, that has used its ID.
type item struct {
	types.Transfer
	key    types.PublicKey
	height uint64
	index  uint32
	leaf   [32]byte
	// isCounted is set if the key's daily limit has counted the amount.
	isCounted bool
	// later is set once a payment that was open has ended.
	later *laterOutcome
}

type laterOutcome struct {
	payment    *item
	height     uint64
	index      uint32
	code       types.Outcome
	reasonCode types.ReasonCode
	isGrouped  bool
}

// modelMutex guards these.
var (
	openPayments = map[string]*item{}
	// openedPayments has every payment that has been open, in the order of arrival.
	openedPayments  []*item
	reservedAmounts = map[types.Account]timeline{}
	// events has the entries and the notices.
	events []entry
	// expectedLater has the timeouts and resolutions of the block that is being replayed.
	expectedLater []*laterOutcome
)

func getAvailable(account types.Account, height uint64) uint64 {
	return balances[account].getValue(height) - reservedAmounts[account].getValue(height)
}

func addReserved(account types.Account, height, delta uint64) {
	reservedAmounts[account] = reservedAmounts[account].setValue(height, reservedAmounts[account].getValue(height)+delta)
}

func isPayment(t *types.Transfer) bool {
	return t.Kind == 0 || t.Kind == types.ItemHold || t.Kind == types.ItemQueued
}

func isMessage(t *types.Transfer) bool {
	return t.Kind == types.ItemRecall || t.Kind == types.ItemRecallRefusal
}

func isExpired(t *types.Transfer, blockTime time.Time) bool {
	return int64(t.Deadline) < blockTime.UnixMilli()
}

func encodeTerms(t *types.Transfer) string {
	switch t.Kind {
	case types.ItemHold:
		return string(binary.BigEndian.AppendUint64(nil, uint64(t.Deadline)))
	case types.ItemQueued:
		return string(append(binary.BigEndian.AppendUint64(nil, uint64(t.Deadline)), t.Priority))
	case types.ItemReject, types.ItemRecall, types.ItemRecallRefusal:
		return string(t.ReasonCode[:])
	}
	return ""
}

// hashTransferLeaf returns the leaf of t, or of its secondaryID unless that is empty.
func hashTransferLeaf(t *types.Transfer, secondaryID string, code types.Outcome, key *types.PublicKey) [32]byte {
	leafType, content := byte(leafTransfer), encodeTransfer(t)
	if t.Kind != 0 {
		leafType = 128 | byte(t.Kind)
	}
	if secondaryID != "" {
		if leafType, content = leafSecondaryID, encodeSecondaryID(secondaryID, content); t.Kind != 0 {
			content += string([]byte{byte(t.Kind)})
		}
	}
	return hashLeaf(leafType, code, key, t.From.Member, content+encodeTerms(t))
}

func hashLaterLeaf(code types.Outcome, reasonCode types.ReasonCode, firstHeight uint64, firstIndex uint32, firstLeaf [32]byte) [32]byte {
	message := binary.BigEndian.AppendUint64(append([]byte{leafLater, byte(code)}, reasonCode[:]...), firstHeight)
	return sha256.Sum256(append(binary.BigEndian.AppendUint32(message, firstIndex), firstLeaf[:]...))
}

func compareArrival(a, b *item) int {
	return cmp.Or(cmp.Compare(a.height, b.height), cmp.Compare(a.index, b.index))
}

func compareQueueOrder(a, b *item) int {
	return cmp.Or(cmp.Compare(b.Priority, a.Priority), compareArrival(a, b))
}

// listQueues returns the queued payments of each account, in the order in which they must settle.
func listQueues() map[types.Account][]*item {
	queues := map[types.Account][]*item{}
	for _, payment := range slices.SortedFunc(maps.Values(openPayments), compareQueueOrder) {
		if payment.Kind == types.ItemQueued {
			queues[payment.From] = append(queues[payment.From], payment)
		}
	}
	return queues
}

// predictOpening returns the outcome name of a hold or a queued payment that has passed the checks of a transfer.
func predictOpening(t *types.Transfer, height uint64, blockTime time.Time) string {
	isFunded := getAvailable(t.From, height) >= t.Amount
	switch {
	case isExpired(t, blockTime):
		return "timed_out"
	case t.Kind == types.ItemHold && isFunded:
		return "reserved"
	case t.Kind == types.ItemHold:
		return "insufficient_funds"
	case !isFunded:
		return "queued"
	}
	for _, other := range openPayments {
		if other.Kind == types.ItemQueued && other.From == t.From && other.Priority >= t.Priority {
			return "queued"
		}
	}
	return "settled"
}

// predictAction returns the outcome name of a resolution or a message.
func predictAction(t *types.Transfer, limit *types.KeyLimit, height uint64) string {
	payment := openPayments[t.To.Member+" "+t.Memo]
	switch {
	case isMessage(t) && !allowsAccount(limit, t.From):
		addCount("messages beyond a key's accounts", 1)
		return "key_limit_exceeded"
	case isMessage(t) && (!hasAccount(t.From, height) || !hasAccount(t.To, height)):
		return "unknown_account"
	case isMessage(t):
	case payment == nil:
		return "unknown_payment"
	case t.Kind == types.ItemCancel && (payment.Kind != types.ItemQueued || payment.From.Member != t.From.Member),
		t.Kind != types.ItemCancel && (payment.Kind != types.ItemHold || payment.To.Member != t.From.Member):
		return "not_authorized"
	case t.Kind == types.ItemCancel && !allowsAccount(limit, payment.From), t.Kind != types.ItemCancel && !allowsAccount(limit, payment.To):
		addCount("resolutions beyond a key's accounts", 1)
		return "key_limit_exceeded"
	}
	return "settled"
}

// applyItem applies an item that has settled or opened.
func applyItem(applied *item, code types.Outcome, entryIndex uint32) {
	height := applied.height
	event := entry{applied.height, applied.Amount, entryIndex, "transfer", applied.ID, applied.Memo, applied.From, applied.To, applied, code}
	if applied.isCounted = isPayment(&applied.Transfer) && keyLimits[applied.key].MaxPerDay > 0; applied.isCounted {
		addSpending(applied.key, height, applied.Amount)
	}
	switch {
	case code != codeSettled:
		openPayments[applied.From.Member+" "+applied.ID], openedPayments = applied, append(openedPayments, applied)
		if applied.Kind == types.ItemHold {
			addReserved(applied.From, height, applied.Amount)
		}
		fallthrough
	case isMessage(&applied.Transfer):
		event.kind = "notice"
		events = append(events, event)
	case isPayment(&applied.Transfer):
		applyEntry(event)
	default:
		codes := map[types.ItemKind]types.Outcome{types.ItemReject: codeRejectedByPayee, types.ItemCancel: codeCanceled}
		if payment := openPayments[applied.To.Member+" "+applied.Memo]; payment != nil {
			expectedLater = append(expectedLater, closePayment(payment, height, codes[applied.Kind]))
			payment.later.reasonCode = applied.ReasonCode
		}
	}
}

func addSpending(key types.PublicKey, height, delta uint64) {
	keySpending[key] = keySpending[key].setValue(height, keySpending[key].getValue(height)+delta)
}

// closePayment keeps the reservation of a settled hold, which applyLater ends together with the entry.
func closePayment(payment *item, height uint64, code types.Outcome) *laterOutcome {
	delete(openPayments, payment.From.Member+" "+payment.ID)
	if code != codeSettled && payment.Kind == types.ItemHold {
		addReserved(payment.From, height, -payment.Amount)
	}
	if code != codeSettled && payment.isCounted {
		addSpending(payment.key, height, -payment.Amount)
	}
	payment.later = &laterOutcome{payment: payment, height: height, code: code}
	return payment.later
}

// closeExpiredPayments starts the replay of a block.
func closeExpiredPayments(header *types.Header, blockTime time.Time) {
	height := header.Height
	expectedLater = nil
	for _, payment := range slices.SortedFunc(maps.Values(openPayments), func(a, b *item) int {
		return cmp.Or(cmp.Compare(a.Deadline, b.Deadline), compareArrival(a, b))
	}) {
		if isExpired(&payment.Transfer, blockTime) {
			expectedLater = append(expectedLater, closePayment(payment, height, codeTimedOut))
		}
	}
	// From version 6, the payments of a suspended payer follow. The load suspends one member.
	for _, payment := range slices.SortedFunc(maps.Values(openPayments), func(a, b *item) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.From.Number, b.From.Number), compareQueueOrder(a, b))
	}) {
		if header.Version >= 6 && suspensions[payment.From.Member].getValue(height) == 1 {
			expectedLater = append(expectedLater, closePayment(payment, height, codeTimedOut))
		}
	}
}

// applyLater appends the leaf and the event of later.
func applyLater(b *types.Block, later *laterOutcome, leaves map[int][32]byte) {
	payment := later.payment
	later.index = uint32(len(leaves))
	leaves[len(leaves)] = hashLaterLeaf(later.code, later.reasonCode, payment.height, payment.index, payment.leaf)
	event := entry{
		later.height, payment.Amount, uint32(len(b.Results.Penalties)) + later.index, "transfer", payment.ID, payment.Memo,
		payment.From, payment.To, payment, later.code,
	}
	addCount(fmt.Sprintf("later %v %v grouped=%v", payment.Kind, later.code, later.isGrouped), 1)
	if later.code != codeSettled {
		event.kind = "notice"
		events = append(events, event)
		return
	}
	if payment.Kind == types.ItemHold {
		addReserved(payment.From, later.height, -payment.Amount)
	}
	applyEntry(event)
}

// replayLaterOutcomes predicts the timeouts, the resolutions and the set that gridlock resolution settles. It takes
// the order of releases from b, and requires that each is allowed and that none is left. The outcome root covers the rest.
func replayLaterOutcomes(b *types.Block, leaves map[int][32]byte) {
	height, queues := b.Header.Height, listQueues()
	for _, later := range expectedLater {
		applyLater(b, later, leaves)
	}
	maps.DeleteFunc(queues, func(account types.Account, _ []*item) bool { return suspensions[account.Member].getValue(height) == 1 })
	remaining := b.Results.Later[min(len(expectedLater), len(b.Results.Later)):]
	settleHead := func() bool {
		actual, queue := &remaining[0], queues[remaining[0].From]
		if len(queue) == 0 || queue[0].height != actual.FirstHeight || queue[0].index != actual.FirstIndex {
			reportViolation("queue order", nil, "height %d: %+v is not the head of its queue", height, actual)
			return false
		}
		later := closePayment(queue[0], height, codeSettled)
		later.isGrouped, queues[actual.From], remaining = actual.IsGrouped, queue[1:], remaining[1:]
		applyLater(b, later, leaves)
		return true
	}
	for len(remaining) > 0 && !remaining[0].IsGrouped {
		if !settleHead() {
			return
		}
	}
	for account, queue := range queues {
		if len(queue) > 0 && queue[0].Amount <= getAvailable(account, height) {
			reportViolation("missing release", nil, "height %d: %+v", height, *queue[0])
		}
	}
	expectedLengths := countUnsettledPayments(queues, &b.Header)
	for len(remaining) > 0 {
		if !settleHead() {
			return
		}
	}
	for account, queue := range queues {
		if len(queue) != expectedLengths[account] {
			reportViolation("gridlock", nil, "height %d leaves %d payments of %v, expected %d", height, len(queue), account, expectedLengths[account])
		}
	}
}

// countUnsettledPayments returns the length of each queue after the largest prefixes that overdraw no account have settled.
func countUnsettledPayments(queues map[types.Account][]*item, header *types.Header) map[types.Account]int {
	getCredit := func(payment *item) int64 {
		if header.Version >= 6 && payment.From == payment.To {
			return 0
		}
		return int64(payment.Amount)
	}
	credits, counts := map[types.Account]int64{}, map[types.Account]int{}
	for _, queue := range queues {
		for _, payment := range queue {
			credits[payment.To] += getCredit(payment)
		}
	}
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for account, queue := range queues {
			unpaid, funds := queue[:len(queue)-counts[account]], int64(getAvailable(account, header.Height))+credits[account]
			for ; len(unpaid) > 0 && int64(unpaid[0].Amount) <= funds; unpaid = unpaid[1:] {
				funds -= getCredit(unpaid[0])
			}
			for _, payment := range unpaid {
				credits[payment.To] -= getCredit(payment)
			}
			counts[account], hasChanged = counts[account]+len(unpaid), hasChanged || len(unpaid) > 0
		}
	}
	return counts
}

// getLater returns the later outcome of which e is the event, or nil.
func (e *entry) getLater() *laterOutcome {
	if e.item == nil || e.code == codeReserved || e.code == codeQueued {
		return nil
	}
	return e.item.later
}

func (e *entry) isGrouped() bool { return e.getLater() != nil && e.getLater().isGrouped }

// getTerms returns the terms of the event, in which a rejected hold has the payee's reason.
func (e *entry) getTerms() (terms types.Terms) {
	if e.item != nil {
		terms = e.item.Terms
	}
	if later := e.getLater(); later != nil {
		terms.ReasonCode = later.reasonCode
	}
	return terms
}

// getLatest returns the code and the position of the outcome that is the latest at height.
func (f *firstOutcome) getLatest(height uint64) (_ types.Outcome, outcomeHeight uint64, index uint32) {
	if f.item != nil && f.item.later != nil && f.item.later.height <= height {
		return f.item.later.code, f.item.later.height, f.item.later.index
	}
	return f.code, f.height, f.index
}
