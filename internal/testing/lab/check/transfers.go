package check

import (
	"cmp"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

// position locates an outcome in a block's outcome tree. Height 0 means none.
type position struct {
	height uint64
	index  uint32
}

func (p position) String() string { return fmt.Sprintf("height %d index %d", p.height, p.index) }

// idState is what is known about one member's ID.
type idState struct {
	// versions are in the reverse order of the Transactions stream.
	versions []*sentTransfer
	// proven is the version that the first receipt answered, with that receipt's position and code.
	proven  *sentTransfer
	receipt position
	code    byte
	// paid is the version that the ledger's entry matches. A plain transfer has an entry only if it has settled.
	paid      *sentTransfer
	entry     position
	entryCode byte
	// hasFinalReceipt and hasNotice say what payer and payee got. later is the ledger's later outcome, or nil.
	hasFinalReceipt, hasNotice bool
	later                      *includedTransfer
}

// isApplied reports whether the ledger has settled, reserved or queued the ID.
func (s *idState) isApplied() bool {
	return s.paid != nil && (s.entryCode == codeSettled || isOpenCode(s.entryCode))
}

type memberID struct{ member, id string }

func getMemberID(transfer *record.Transfer) memberID {
	return memberID{transfer.From.Member, transfer.ID}
}

func formatID(transfer *record.Transfer) string {
	return fmt.Sprintf("ID %q of %s", transfer.ID, transfer.From.Member)
}

// shardChecker checks one shard's transfers, balances and deposits.
type shardChecker struct {
	*checker
	*partitions
	shard *shard
	// ownerKeys has the founders' keys by member. The load generator signs with them.
	ownerKeys map[string]types.PublicKey
}

// idChecker checks the IDs of one partition, which has every version, answer, entry and lookup of each.
type idChecker struct {
	*shardChecker
	ids map[memberID]*idState
	// orderedIDs has the values of ids.
	orderedIDs []*idState
}

func (c *checker) checkShard(s *shard, config spillConfig) (err error) {
	if c.isForkExcused() {
		return nil
	}
	k := &shardChecker{checker: c, shard: s, ownerKeys: map[string]types.PublicKey{}}
	for _, member := range c.genesis.Members {
		k.ownerKeys[member.Name] = member.OwnerKey
	}
	if k.partitions, err = newPartitions(config, s); err != nil {
		return err
	}
	if err := k.partitionLoad(); err != nil {
		return err
	}
	if err := k.checkLedger(); err != nil {
		return err
	}
	if err := visitPartitions(k.partitionCount, k.checkIDs); err != nil {
		return err
	}
	return cmp.Or(k.atomicParts.drainPartitions(k.checkAtomicity), k.secondaryUses.drainPartitions(k.checkSecondaryUses))
}

func (s *shard) hasFinalLedger() bool {
	return s.Closing != nil && s.Opening.Height+uint64(len(s.blockHeaders)) == s.Closing.Height
}

func (k *shardChecker) checkLedger() error {
	s := k.shard
	if !s.hasFinalLedger() {
		k.agreement.addViolation("%s lacks blocks of the final ledger, so its receipts cannot be confirmed", s.directory)
		// An unreadable stream is still an error.
		return visitStream(s.directory, record.Entries, func(*record.Entry) {})
	}
	s.enactments = s.listEnactments()
	k.checkProposals(s)
	return k.replayLedger()
}

func (k *shardChecker) checkIDs(partition uint64) error {
	versions, versionsErr := k.versions.takePartition(partition)
	entries, entriesErr := k.entries.takePartition(partition)
	lookups, lookupsErr := k.lookups.takePartition(partition)
	finalReceipts, finalReceiptsErr := k.finalReceipts.takePartition(partition)
	notices, noticesErr := k.notices.takePartition(partition)
	if err := cmp.Or(versionsErr, entriesErr, lookupsErr, finalReceiptsErr, noticesErr); err != nil {
		return err
	}
	c := newIDChecker(k, versions)
	deferred := c.addAnswers()
	if !k.shard.hasFinalLedger() {
		return nil
	}
	for _, entry := range entries {
		if entry.isLater {
			c.matchLaterOutcome(entry)
		} else {
			c.matchTransfer(entry)
		}
	}
	c.compareReceiptsWithEntries()
	for _, receipt := range finalReceipts {
		c.checkFinalReceipt(receipt)
	}
	for _, notice := range notices {
		c.checkNotice(notice)
	}
	c.checkDelivery()
	for _, answer := range deferred {
		c.checkAnswerWithoutReceipt(answer)
	}
	for _, lookup := range lookups {
		c.checkLookup(lookup)
	}
	c.addAtomicParts()
	c.addSecondaryUses()
	c.addLeaves()
	return nil
}

func newIDChecker(parent *shardChecker, versions []*sentTransfer) *idChecker {
	k := &idChecker{shardChecker: parent, ids: make(map[memberID]*idState, len(versions))}
	for _, version := range versions {
		key := getMemberID(&version.Transfer)
		state := k.ids[key]
		if state == nil {
			state = new(idState)
			k.ids[key], k.orderedIDs = state, append(k.orderedIDs, state)
		}
		version.secondaryIDs, version.SecondaryIDs = version.SecondaryIDs.List(), types.SecondaryIDs{}
		version.id, state.versions = state, append(state.versions, version)
	}
	for _, state := range k.orderedIDs {
		slices.SortStableFunc(state.versions, func(a, b *sentTransfer) int {
			return cmp.Compare(a.transaction.lineIndex, b.transaction.lineIndex)
		})
		slices.Reverse(state.versions)
	}
	return k
}

// matchTransfer finds the sent transfer of entry. Other clients may pay from accounts that are not the shard's own.
func (k *idChecker) matchTransfer(entry *includedTransfer) {
	transfer, at := &entry.Transfer, entry.at
	state := k.ids[getMemberID(transfer)]
	switch {
	case state == nil && (entry.From.Number == 0 || !k.shard.Shard.CoversAccount(entry.From)):
		return
	case state != nil && state.paid != nil:
		k.exactlyOnce.addViolation("double payment: %s moved money at %v and at %v", formatID(transfer), state.entry, at)
		return
	case state != nil:
		for _, version := range state.versions {
			if version.Transfer == *transfer {
				if state.paid, state.entry, state.entryCode = version, at, entry.code; entry.lacksSubject {
					k.checkLostRace(entry)
				}
				return
			}
		}
	}
	k.exactlyOnce.addViolation("the entry for %s at %v matches no sent transfer", formatID(transfer), at)
}

// compareReceiptsWithEntries requires that exactly the settled receipts are in the final ledger.
func (k *idChecker) compareReceiptsWithEntries() {
	var receiptCount, entryCount, repeatedCount, rejectionCount int
	for _, state := range k.orderedIDs {
		if len(state.versions) > 1 {
			repeatedCount++
		}
		if state.paid != nil {
			entryCount++
			k.checkInclusion(state.paid, state.entry, state.entryCode)
		}
		if state.proven == nil {
			continue
		}
		receiptCount++
		if state.code == codeInsufficientFunds && !state.proven.transaction.isAtomic {
			rejectionCount++
		}
		needsEntry := state.code == codeSettled || state.proven.Kind != 0
		switch transfer := &state.proven.Transfer; {
		case state.paid != nil && state.code != state.entryCode:
			k.exactlyOnce.addViolation("%s has a receipt with outcome code %d at %v, and code %d in the ledger at %v",
				formatID(transfer), state.code, state.receipt, state.entryCode, state.entry)
		case state.receipt.height > k.shard.Closing.Height,
			needsEntry && (state.paid == nil || state.entry != state.receipt || state.paid.Transfer != *transfer):
			k.agreement.addViolation("lost receipt: the final ledger does not have %s at %v", formatID(transfer), state.receipt)
		case !needsEntry:
			k.checkInclusion(state.proven, state.receipt, state.code)
		}
	}
	k.agreement.addCount("receipt_count", receiptCount)
	k.receipts.addCount("replayed_rejection_count", rejectionCount)
	k.receipts.markExercised(receiptCount > 0)
	k.exactlyOnce.markExercised(entryCount > 0)
	k.exactlyOnce.addCount("transfer_entry_count", entryCount)
	k.exactlyOnce.addCount("repeated_id_count", repeatedCount)
}

func (k *idChecker) addAtomicParts() {
	for _, state := range k.orderedIDs {
		for _, version := range state.versions {
			if sequence := version.transaction.sequence; version.transaction.isAtomic {
				k.atomicParts.addValue(k.findSequencePartition(sequence), &atomicPart{sequence, state.paid != nil})
			}
		}
	}
}

// checkAtomicity takes all parts of the transactions of one sequence partition.
func (k *shardChecker) checkAtomicity(_ uint64, parts []*atomicPart) {
	hasPart := map[atomicPart]bool{}
	for _, part := range parts {
		if !hasPart[*part] && hasPart[atomicPart{part.sequence, !part.isPaid}] {
			k.receipts.addViolation("the all-or-nothing transaction %d was applied in part", part.sequence)
		}
		hasPart[*part] = true
	}
}

// checkInclusion requires that a block may have included version with this outcome.
func (k *shardChecker) checkInclusion(version *sentTransfer, at position, code byte) {
	kind := version.transaction.kind
	isAllowed := !slices.Contains(record.InvalidKinds, kind)
	switch code {
	case codeInsufficientFunds:
		isAllowed = isAllowed || kind == record.KindOverflow
	case codeMemberSuspended:
		isAllowed = isAllowed || kind == record.KindOverflow || kind == record.KindUnknownAccount
	case codeUnknownAccount:
		isAllowed = kind == record.KindUnknownAccount
	case codeAtomicFailure:
		isAllowed = isAllowed && version.transaction.isAtomic
	case codeDuplicatePayment:
		isAllowed = kind == record.KindRepeatedReference
	case codeLimitExceeded, codeReserved, codeQueued, codeTimedOut, codeUnknownPayment, codeNotAuthorized:
		isAllowed = isAllowed && version.Kind != 0 // The replay judges these.
	case codeRejectedByPayee, codeCanceled, codeInvalid:
		isAllowed = false
	}
	if !isAllowed {
		k.receipts.addViolation("%s, of kind %q, cannot have outcome code %d at %v", formatID(&version.Transfer), kind, code, at)
	}
	if at.height <= k.shard.Opening.Height {
		k.receipts.addViolation("%s has an outcome at %v, which was final before it was sent", formatID(&version.Transfer), at)
		return
	}
	k.checkSuspension(version, at, code)
	blockTime := k.getBlockTime(k.getHeader(at.height).Slot)
	for _, other := range version.id.versions {
		if remaining := other.transaction.expiry.Sub(blockTime); other.Transfer == version.Transfer && remaining >= 0 && remaining <= maxLifetime {
			return
		}
	}
	k.expiry.addViolation("%s was included at %v, after its expiry or more than %v before it", formatID(&version.Transfer), at, maxLifetime)
}

// getHeader takes a height of the shard's blocks.
func (k *shardChecker) getHeader(height uint64) *types.Header {
	return k.shard.blockHeaders[height-k.shard.Opening.Height-1]
}
