package check

import (
	"fmt"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

// position locates an outcome in a block's outcome tree. Height 0 means none.
type position struct {
	height uint64
	index  uint32
}

func (p position) String() string { return fmt.Sprintf("height %d index %d", p.height, p.index) }

type sentTransaction struct {
	kind      record.Kind
	expiry    record.Time
	isAtomic  bool
	transfers []sentTransfer
}

// sentTransfer is one signed version of an ID.
type sentTransfer struct {
	record.Transfer
	transaction *sentTransaction
	id          *idState
	// next is another version with the same ID.
	next *sentTransfer
}

// idState is what is known about one member's ID.
type idState struct {
	firstVersion *sentTransfer
	// proven is the version that the first receipt answered, with that receipt's position and code.
	proven  *sentTransfer
	receipt position
	code    byte
	// paid is the version that the ledger's entry matches.
	paid  *sentTransfer
	entry position
}

func (s *idState) listVersions() iter.Seq[*sentTransfer] {
	return func(yield func(*sentTransfer) bool) {
		for version := s.firstVersion; version != nil && yield(version); {
			version = version.next
		}
	}
}

type memberID struct{ member, id string }

func formatID(transfer *record.Transfer) string {
	return fmt.Sprintf("ID %q of %s", transfer.ID, transfer.From.Member)
}

// shardChecker checks one shard's transfers, balances and deposits.
type shardChecker struct {
	*checker
	shard        *shard
	transactions map[uint64]*sentTransaction
	ids          map[memberID]*idState
	// orderedIDs has the values of ids in file order.
	orderedIDs []*idState
}

func (c *checker) checkShard(s *shard) error {
	if c.isForkExcused() {
		return nil
	}
	k := &shardChecker{checker: c, shard: s, transactions: map[uint64]*sentTransaction{}, ids: map[memberID]*idState{}}
	var requests []record.Request
	var lookups []record.Lookup
	var entries []*record.Entry
	var opening, closing []record.Balances
	group := new(errgroup.Group)
	group.Go(func() error { return visitStream(s.directory, record.Transactions, k.addTransaction) })
	group.Go(func() error {
		return visitStream(s.directory, record.Entries, func(entry *record.Entry) { entries = append(entries, entry) })
	})
	group.Go(func() error {
		return visitStream(s.directory, record.Requests, func(request *record.Request) {
			// The decoder gives each slice a capacity of at least 10, and most answers have one outcome.
			for index := range request.Answers {
				request.Answers[index].Outcomes = slices.Clone(request.Answers[index].Outcomes)
			}
			requests = append(requests, *request)
		})
	})
	startRead(group, s.directory, record.Lookups, &lookups)
	startRead(group, s.directory, record.OpeningBalances, &opening)
	startRead(group, s.directory, record.ClosingBalances, &closing)
	if err := group.Wait(); err != nil {
		return err
	}
	deferred, err := k.addAnswers(requests)
	if err != nil {
		return fmt.Errorf("%s: %w", s.directory, err)
	}
	if s.Closing == nil || s.Opening.Height+uint64(len(s.blocks)) != s.Closing.Height {
		c.agreement.addViolation("%s lacks blocks of the final ledger, so its receipts cannot be confirmed", s.directory)
		return nil
	}
	s.enactments = s.listEnactments()
	c.checkProposals(s)
	k.replayLedger(opening, entries, closing)
	k.compareReceiptsWithEntries()
	for index := range deferred {
		k.checkAnswerWithoutReceipt(&deferred[index])
	}
	for index := range lookups {
		k.checkLookup(&lookups[index])
	}
	k.addLeaves()
	return nil
}

func visitStream[T any](directory string, stream record.Stream[T], visit func(*T)) error {
	for value, err := range stream.Read(directory) {
		if err != nil {
			return err
		}
		visit(value)
	}
	return nil
}

func (k *shardChecker) addTransaction(line *record.Transaction) {
	transaction := &sentTransaction{line.Kind, line.Expiry, line.IsAtomic, make([]sentTransfer, len(line.Transfers))}
	k.transactions[line.Sequence] = transaction
	for index, transfer := range line.Transfers {
		key := memberID{transfer.From.Member, transfer.ID}
		state := k.ids[key]
		if state == nil {
			state = new(idState)
			k.ids[key], k.orderedIDs = state, append(k.orderedIDs, state)
		}
		transaction.transfers[index] = sentTransfer{transfer, transaction, state, state.firstVersion}
		state.firstVersion = &transaction.transfers[index]
	}
}

// compareReceiptsWithEntries requires that exactly the settled receipts are in the final ledger.
func (k *shardChecker) compareReceiptsWithEntries() {
	var receiptCount, entryCount, repeatedCount int
	for _, state := range k.orderedIDs {
		if state.firstVersion.next != nil {
			repeatedCount++
		}
		if state.paid != nil {
			entryCount++
			k.checkInclusion(state.paid, state.entry, codeSettled)
		}
		if state.proven == nil {
			continue
		}
		receiptCount++
		switch transfer := &state.proven.Transfer; {
		case state.code != codeSettled && state.paid != nil:
			k.exactlyOnce.addViolation("%s was rejected at %v, and moved money at %v", formatID(transfer), state.receipt, state.entry)
		case state.receipt.height > k.shard.Closing.Height,
			state.code == codeSettled && (state.paid == nil || state.entry != state.receipt || state.paid.Transfer != *transfer):
			k.agreement.addViolation("lost receipt: the final ledger does not have %s at %v", formatID(transfer), state.receipt)
		case state.code != codeSettled:
			k.checkInclusion(state.proven, state.receipt, state.code)
		}
	}
	for sequence, transaction := range k.transactions {
		if transaction.isAtomic && slices.ContainsFunc(transaction.transfers, func(t sentTransfer) bool {
			return (t.id.paid == nil) != (transaction.transfers[0].id.paid == nil)
		}) {
			k.receipts.addViolation("the all-or-nothing transaction %d was applied in part", sequence)
		}
	}
	k.agreement.addCount("receipt_count", receiptCount)
	k.receipts.markExercised(receiptCount > 0)
	k.exactlyOnce.markExercised(entryCount > 0)
	k.exactlyOnce.addCount("transfer_entry_count", entryCount)
	k.exactlyOnce.addCount("repeated_id_count", repeatedCount)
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
	case codeInvalid:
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
	for other := range version.id.listVersions() {
		if remaining := other.transaction.expiry.Sub(blockTime); other.Transfer == version.Transfer && remaining >= 0 && remaining <= maxLifetime {
			return
		}
	}
	k.expiry.addViolation("%s was included at %v, after its expiry or more than %v before it", formatID(&version.Transfer), at, maxLifetime)
}

// getHeader takes a height of the shard's blocks.
func (k *shardChecker) getHeader(height uint64) *types.Header {
	return &k.shard.blocks[height-k.shard.Opening.Height-1].Header
}
