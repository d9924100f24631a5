package check

import (
	"slices"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

// The limits of protocol version 5 on open payments. All but the first are per block.
const (
	maxMemberOpenPayments = 65_536
	maxTimeouts           = 32_768
	maxReleases           = 16_384
	maxGridlockPayments   = 8192
)

// openPayment is a hold or a queued payment of the shard.
type openPayment struct {
	record.Transfer
	first position
	// resolution is the accept, reject or cancel that has ended it in the current block, or nil.
	resolution *record.Entry
}

// openState is the part of a replay that concerns holds and queued payments.
type openState struct {
	// openByID loses a payment at its resolution, and openByPosition at its later outcome.
	openByID       map[memberID]*openPayment
	openByPosition map[position]*openPayment
	openCounts     map[string]int
	reserved       map[types.Account]uint64
	// queues are ordered by descending priority, and then by arrival. None is empty.
	queues map[types.Account][]*openPayment

	// The remaining fields belong to the current block. closedCount counts the later outcomes of all shards.
	height      uint64
	blockTime   types.Deadline
	closedCount int
	version     types.ProtocolVersion
	// timeouts has the later outcomes that precede the block's items, and group those of gridlock resolution.
	timeouts map[*record.Entry]bool
	group    []*record.Entry
	// resolvedCount resolutions await their later outcomes.
	resolvedCount int
	// expectedGroupSize is the number of the shard's payments that gridlock resolution must settle, or -1 if that is unknown.
	expectedGroupSize int
}

func newOpenState() openState {
	return openState{
		openByID: map[memberID]*openPayment{}, openByPosition: map[position]*openPayment{}, openCounts: map[string]int{},
		reserved: map[types.Account]uint64{}, queues: map[types.Account][]*openPayment{}, timeouts: map[*record.Entry]bool{},
	}
}

// getAvailable returns the part of a covered account's balance that no hold has reserved.
func (r *replay) getAvailable(account types.Account) uint64 {
	balance := r.findBalance(account)
	if balance == nil {
		return 0
	}
	return *balance - min(*balance, r.reserved[account])
}

func (r *replay) isExpired(payment *record.Transfer) bool { return payment.Deadline < r.blockTime }

// mustTimeOut reports whether an open payment is past its deadline, or from protocol version 6 has a suspended payer.
func (r *replay) mustTimeOut(payment *openPayment) bool {
	return r.isExpired(&payment.Transfer) || (r.version >= 6 && r.shard.isSuspended(payment.From.Member, r.height))
}

// applyTimeouts starts a block with the timeouts at the start of its later outcomes, which execute before its items.
func (r *replay) applyTimeouts(block *client.Block, entries []*record.Entry) {
	r.height, r.blockTime = block.Height, types.Deadline(r.getBlockTime(block.Header.Slot)/1000)
	r.version, r.closedCount, r.resolvedCount, r.group = block.Header.Version, 0, 0, nil
	clear(r.timeouts)
	var penaltyCount uint32
	for _, entry := range entries {
		if entry.Kind == types.EntryPenalty {
			penaltyCount++
		} else if entry.FirstHeight != 0 {
			if entry.OutcomeCode == codeTimedOut && r.closedCount == len(r.timeouts) {
				r.applyLaterOutcome(entry, position{entry.Height, entry.Index - penaltyCount})
				r.timeouts[entry] = true
			}
			r.closedCount++
		}
	}
	if block.Counts != nil {
		r.closedCount = max(r.closedCount, block.Counts.ClosedCount)
	}
	for _, payment := range r.openByID {
		if r.mustTimeOut(payment) && r.closedCount < maxTimeouts {
			r.openPayments.addViolation("%s has not timed out after its deadline", formatID(&payment.Transfer))
		}
	}
}

// applyOpenEntry takes an entry with an item kind.
func (r *replay) applyOpenEntry(entry *record.Entry, at position) {
	if movesMoney := entry.OutcomeCode == codeSettled && !isResolution(&entry.Transfer); movesMoney != (entry.Kind == types.EntryTransfer) {
		r.openPayments.addViolation("the %s at %v has outcome code %d", entry.Kind, at, entry.OutcomeCode)
	}
	if entry.FirstHeight != 0 {
		if !r.timeouts[entry] {
			r.applyLaterOutcome(entry, at)
		}
		return
	}
	included := &includedTransfer{Transfer: entry.Transfer, at: at, code: entry.OutcomeCode}
	if isResolution(&entry.Transfer) {
		included.lacksSubject = !r.applyResolution(entry, at)
	} else if r.shard.Shard.OwnsAccount(entry.From) {
		r.applyOpeningItem(entry, at)
	}
	if entry.Kind == types.EntryTransfer {
		r.moveAmount(entry)
	}
	r.entries.addValue(r.findIDPartition(getMemberID(&entry.Transfer)), included)
}

func isResolution(t *record.Transfer) bool {
	return t.Kind == types.ItemAccept || t.Kind == types.ItemReject || t.Kind == types.ItemCancel
}

func isOpenCode(code byte) bool { return code == codeReserved || code == codeQueued }

// computeFirstCode returns the first outcome of a valid hold or queued payment.
func (r *replay) computeFirstCode(payment *record.Transfer) byte {
	isFunded, queue := r.getAvailable(payment.From) >= payment.Amount, r.queues[payment.From]
	switch {
	case r.isExpired(payment):
		return codeTimedOut
	case payment.Kind == types.ItemHold && isFunded:
		return codeReserved
	case payment.Kind == types.ItemHold:
		return codeInsufficientFunds
	case isFunded && (len(queue) == 0 || queue[0].Priority < payment.Priority):
		return codeSettled
	}
	return codeQueued
}

func (r *replay) applyOpeningItem(entry *record.Entry, at position) {
	code, expected := entry.OutcomeCode, r.computeFirstCode(&entry.Transfer)
	// The other shards' payments count towards the limit too.
	mayExceedLimit := isOpenCode(expected) && r.openCounts[entry.From.Member]*r.shard.Shard.Count >= maxMemberOpenPayments
	// checkInclusion judges these.
	isInvalid := code == codeMemberSuspended || code == codeUnknownAccount || code == codeDuplicatePayment
	if code != expected && !isInvalid && (code != codeLimitExceeded || !mayExceedLimit) {
		r.openPayments.addViolation("the %v with %s has outcome code %d at %v, expected %d: the amount is %d, and %d is available",
			entry.Transfer.Kind, formatID(&entry.Transfer), code, at, expected, entry.Amount, r.getAvailable(entry.From))
	}
	r.openPayments.markExercised(true)
	if !isOpenCode(code) {
		r.countOutcome(entry, "at_once")
		return
	}
	payment := &openPayment{Transfer: entry.Transfer, first: at}
	r.openByID[getMemberID(&entry.Transfer)], r.openByPosition[at] = payment, payment
	if r.openCounts[entry.From.Member]++; payment.Kind == types.ItemHold {
		r.reserved[entry.From] += entry.Amount
	} else {
		r.enqueuePayment(payment)
	}
}

// countOutcome adds to a figure such as hold_settled_count. qualifier may be empty.
func (r *replay) countOutcome(entry *record.Entry, qualifier string) {
	name := entry.Transfer.Kind.String() + "_" + codeNames[entry.OutcomeCode]
	if qualifier != "" {
		name += "_" + qualifier
	}
	r.openPayments.addCount(name+"_count", 1)
}

// applyResolution reports whether the resolution is about an open payment of the shard.
func (r *replay) applyResolution(entry *record.Entry, at position) bool {
	payment := r.openByID[memberID{entry.To.Member, entry.Memo}]
	if payment == nil {
		return false
	}
	kind, party := types.ItemHold, payment.To.Member
	if entry.Transfer.Kind == types.ItemCancel {
		kind, party = types.ItemQueued, payment.From.Member
	}
	expected := byte(codeSettled)
	if r.mustTimeOut(payment) {
		expected = codeUnknownPayment
	} else if payment.Kind != kind || entry.From.Member != party {
		expected = codeNotAuthorized
	}
	if entry.OutcomeCode != expected {
		r.openPayments.addViolation("the %v by %s of the %v with %s has outcome code %d at %v, expected %d",
			entry.Transfer.Kind, entry.From.Member, payment.Kind, formatID(&payment.Transfer), entry.OutcomeCode, at, expected)
	}
	if entry.OutcomeCode != codeSettled {
		r.openPayments.addCount("unauthorized_resolution_count", 1)
		return true
	}
	payment.resolution = entry
	r.resolvedCount++
	delete(r.openByID, getMemberID(&payment.Transfer))
	// An accepted amount stays reserved until its entry, so neither side can spend it in this block's items.
	if entry.Transfer.Kind != types.ItemAccept {
		r.releasePayment(payment)
	}
	return true
}

// releasePayment frees the amount of a hold, or removes a queued payment from its queue.
func (r *replay) releasePayment(payment *openPayment) {
	if payment.Kind == types.ItemHold {
		r.reserved[payment.From] -= payment.Amount
		return
	}
	queue := slices.DeleteFunc(r.queues[payment.From], func(other *openPayment) bool { return other == payment })
	if r.queues[payment.From] = queue; len(queue) == 0 {
		delete(r.queues, payment.From)
	}
}

func (r *replay) applyLaterOutcome(entry *record.Entry, at position) {
	if entry.IsGrouped && len(r.group) == 0 {
		r.checkGridlock()
	} else if !entry.IsGrouped && len(r.group) > 0 {
		r.openPayments.addViolation("the later outcome at %v follows a group, and is not in it", at)
	}
	first := position{entry.FirstHeight, entry.FirstIndex}
	isOwn := r.shard.Shard.OwnsAccount(entry.From)
	switch payment := r.openByPosition[first]; {
	case payment != nil:
		r.closePayment(payment, entry, at)
	case isOwn && first.height > r.shard.Opening.Height:
		r.openPayments.addViolation("the later outcome at %v ends the payment at %v, which is not open: it resolves twice or never opened", at, first)
	case isOwn && entry.Transfer.Kind == types.ItemHold:
		r.reserved[entry.From] -= min(entry.Amount, r.reserved[entry.From])
	}
	if entry.IsGrouped {
		r.group = append(r.group, entry)
	} else if entry.Kind == types.EntryTransfer {
		r.moveAmount(entry)
	}
}

func (r *replay) closePayment(payment *openPayment, later *record.Entry, at position) {
	if later.From != payment.From || later.To != payment.To || later.Amount != payment.Amount || later.Transfer.Kind != payment.Kind {
		r.openPayments.addViolation("the later outcome at %v changes the accounts, amount or kind of %s", at, formatID(&payment.Transfer))
	}
	if problem := r.describeWrongOutcome(payment, later); problem != "" {
		r.openPayments.addViolation("the %v with %s has outcome code %d at %v %s", payment.Kind, formatID(&payment.Transfer), later.OutcomeCode, at, problem)
	}
	if payment.resolution == nil || payment.resolution.Transfer.Kind == types.ItemAccept {
		r.releasePayment(payment)
	}
	if payment.resolution != nil {
		r.resolvedCount--
	}
	if later.IsGrouped {
		r.countOutcome(later, "in_group")
	} else {
		r.countOutcome(later, "")
	}
	r.openCounts[payment.From.Member]--
	delete(r.openByID, getMemberID(&payment.Transfer))
	delete(r.openByPosition, payment.first)
	included := &includedTransfer{Transfer: payment.Transfer, at: at, code: later.OutcomeCode, isLater: true}
	included.ReasonCode = later.ReasonCode
	r.entries.addValue(r.findIDPartition(getMemberID(&payment.Transfer)), included)
}

// resolutionCodes has the later outcome that each kind of resolution causes.
var resolutionCodes = map[types.ItemKind]byte{types.ItemAccept: codeSettled, types.ItemReject: codeRejectedByPayee, types.ItemCancel: codeCanceled}

// describeWrongOutcome returns why payment cannot end with later now, or "".
func (r *replay) describeWrongOutcome(payment *openPayment, later *record.Entry) string {
	code, resolution := later.OutcomeCode, payment.resolution
	switch {
	case code != codeTimedOut && r.mustTimeOut(payment):
		return "after its deadline"
	case later.IsGrouped && (code != codeSettled || payment.Kind != types.ItemQueued):
		return "in a group"
	case resolution != nil && (code != resolutionCodes[resolution.Transfer.Kind] || later.ReasonCode != resolution.ReasonCode):
		return "against its " + resolution.Transfer.Kind.String()
	case resolution != nil:
		return ""
	case code == codeTimedOut && !r.mustTimeOut(payment):
		return "before its deadline has passed"
	case code == codeTimedOut:
		return ""
	case code != codeSettled:
		return "without a reject or cancel"
	case payment.Kind == types.ItemHold:
		return "without its payee's accept"
	case r.queues[payment.From][0] != payment:
		return "before an earlier payment of its queue"
	case r.shard.isSuspended(payment.From.Member, r.height):
		return "while its payer is suspended"
	}
	return ""
}

// finishOpenPayments ends a block. Payouts and rewards credit no account that the shard owns.
func (r *replay) finishOpenPayments() {
	if len(r.group) == 0 {
		r.checkGridlock()
	}
	r.applyGroup()
	r.checkGroupSize()
	if r.resolvedCount != 0 {
		r.openPayments.addViolation("%d resolutions in block %d have settled without a later outcome", r.resolvedCount, r.height)
	}
}
