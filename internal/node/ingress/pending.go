package ingress

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/base/crypto/merkle"
	"marlowe.example/marrow/internal/base/fairshare"
	"marlowe.example/marrow/internal/base/idtable"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/mempool"
	"marlowe.example/marrow/types"
)

// expiredIDsPerGeneration is the least number of expired IDs that a node remembers.
const expiredIDsPerGeneration = 1 << 18

const (
	// A pending transfer weighs 1 for each bytesPerWeight of its transaction's share, and at least 1.
	// An individually signed transfer with a UUID weighs 1.
	bytesPerWeight = 128
	// entriesPerAllocation bounds the resolved transactions that one pending ID keeps in memory.
	entriesPerAllocation = 64
	// baseMaxWeight bounds the pending table.
	baseMaxWeight = 1 << 19
	// baseMaxSharedWeight bounds one member while others use the node too. On two cores, a larger block
	// would add more than a tenth of a second to their waits (journal/api-load.md).
	baseMaxSharedWeight = 1 << 17
)

// outcomeBlock is what proves outcomes in one block. tree is nil for outcomes
// from history, which have their own paths.
type outcomeBlock struct {
	finality *types.FinalityProof
	tree     *merkle.Tree
	// listVariants returns that of each item in tree.
	listVariants func() []itemVariant
}

// itemVariant has the fields of a leaf in which two signatures of one item can differ.
type itemVariant struct {
	key   *types.PublicKey
	terms types.Terms
}

// outcome is the first outcome of an ID, or has a nil block.
type outcome struct {
	block *outcomeBlock
	index uint32
	code  types.Outcome
}

// pendingID is shared by all submissions of one ID, and guarded by the table's mutex.
type pendingID struct {
	outcome
	// transactions has, for each member key, the accepted transaction with the ID that expires last.
	// It is immutable, because entries share it.
	transactions []*types.RawTransaction
	member       string
	weight       int
	// expiryMilliseconds is the latest expiry among the ID's accepted transactions.
	expiryMilliseconds int64
	// checkedHeight is the height up to which history had no outcome at the last admission.
	checkedHeight uint64
	isExpired     bool
	// hasMissedBlocks means that the outcome may be in a block that the table never saw.
	hasMissedBlocks bool
}

// addTransaction merges added, which has one element and may be retained, into p.transactions.
func (p *pendingID) addTransaction(added []*types.RawTransaction) {
	hasSameKey := func(other *types.RawTransaction) bool { return *other.GetMemberKey() == *added[0].GetMemberKey() }
	switch index := slices.IndexFunc(p.transactions, hasSameKey); {
	case p.transactions == nil:
		p.transactions = added
	case index < 0 || added[0].Expiry.After(p.transactions[index].Expiry):
		p.transactions = append(slices.DeleteFunc(slices.Clone(p.transactions), hasSameKey), added[0])
	}
}

// pendingTable holds the accepted IDs that have no final status. It keeps no
// waiters per ID: a block resolves nearly all of them, so it wakes them all.
type pendingTable struct {
	count, weight              atomic.Int64
	maxWeight, maxSharedWeight int

	mutex   sync.RWMutex
	at      apitypes.AtBlock
	ids     idtable.Table[types.IDDigest, pendingID]
	weights fairshare.Counter
	// wasShared means that several members had pending IDs before the last block.
	wasShared bool
	// upgradeHeight is that of the last block that has ended a protocol version, and with it perhaps a transaction format.
	upgradeHeight uint64
	// expired holds the current generation and the previous one.
	expired [2]map[types.IDDigest]struct{}
	// earlierWaiters have missed a block. It wakes them last, so many newer requests register before they do.
	earlierWaiters, waiters waiterQueue
}

func newPendingTable(at apitypes.AtBlock, capacityFactor int) *pendingTable {
	return &pendingTable{
		at: at, maxWeight: capacityFactor * baseMaxWeight, maxSharedWeight: capacityFactor * baseMaxSharedWeight,
	}
}

// applyBlock resolves the IDs that the block contains or expires, and returns the waiters to wake.
func (t *pendingTable) applyBlock(finalized *ledger.Finalized, at apitypes.AtBlock) []*cohort {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if at.Height <= t.at.Height {
		return nil
	}
	if t.ids.Len() > 0 {
		t.resolveIncluded(finalized)
	}
	t.wasShared, t.weights = t.weights.CountMembers() > 1, fairshare.Counter{}
	var expired []types.IDDigest
	for digest, entry := range t.ids.All() {
		entry.hasMissedBlocks = entry.hasMissedBlocks || at.Height > max(t.at.Height, entry.checkedHeight)+1
		if entry.isExpired = at.BlockTime.UnixMilli() > entry.expiryMilliseconds; entry.isExpired {
			expired = append(expired, digest)
		} else {
			t.weights.AddAmount(entry.member, entry.weight)
		}
	}
	for _, digest := range expired {
		t.ids.Delete(digest)
		t.addExpired(digest)
	}
	t.ids.Shrink()
	t.publishCounts()
	t.at = at
	return append(t.earlierWaiters.takeCohorts(), t.waiters.takeCohorts()...)
}

// recordUpgrade makes each submission repeat its admission once the block at height is applied.
func (t *pendingTable) recordUpgrade(height uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.upgradeHeight = height
}

// resolveIncluded sets the outcomes of the pending IDs that the block contains.
func (t *pendingTable) resolveIncluded(finalized *ledger.Finalized) {
	block := &outcomeBlock{finality: finalized.Proof, tree: finalized.Result.Outcomes}
	block.listVariants = sync.OnceValue(func() (variants []itemVariant) {
		for item := range finalized.Block.Items() {
			variants = append(variants, itemVariant{item.Key, item.Terms})
		}
		return variants
	})
	for index, entry := range t.ids.FindAll(finalized.Result.IDs[:len(finalized.Block.Results.Outcomes)]) {
		if code := finalized.Block.Results.Outcomes[index]; code != types.OutcomeDuplicate {
			entry.outcome = outcome{block: block, index: uint32(index), code: code}
			t.ids.Delete(finalized.Result.IDs[index])
		}
	}
}

func (t *pendingTable) addExpired(digest types.IDDigest) {
	if t.expired[0] == nil || len(t.expired[0]) >= expiredIDsPerGeneration {
		t.expired[0], t.expired[1] = make(map[types.IDDigest]struct{}), t.expired[0]
	}
	t.expired[0][digest] = struct{}{}
}

// register attaches the undecided items of submissions to the table. It does
// nothing and returns false if the table has applied a block above checkedAt,
// which their history check did not cover.
func (t *pendingTable) register(submissions group, checkedAt apitypes.AtBlock) bool {
	undecided := submissions.listUndecided()
	var entries []pendingID
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.at.Height > checkedAt.Height {
		return false
	}
	for _, s := range submissions {
		s.at, s.checkedHeight, s.hasMissedBlocks = checkedAt, checkedAt.Height, false
	}
	t.ids.Prefetch(len(undecided), func(index int) types.IDDigest { return undecided[index].digest })
	var source *transaction
	var added []*types.RawTransaction
	for index, item := range undecided {
		item.isExpired = checkedAt.BlockTime.After(item.transaction.raw.Expiry)
		if item.pending = t.ids.Get(item.digest); item.pending != nil {
			item.pending.checkedHeight, item.pending.hasMissedBlocks = max(item.pending.checkedHeight, checkedAt.Height), false
		}
		// An item that was not forwarded, or has expired, still follows another transaction with its ID.
		if !item.transaction.isForwarded || item.isExpired {
			continue
		}
		if item.pending == nil {
			if len(entries) == 0 {
				entries = make([]pendingID, min(len(undecided)-index, entriesPerAllocation))
			}
			item.pending, entries = &entries[0], entries[1:]
			item.pending.checkedHeight = checkedAt.Height
			t.ids.Set(item.digest, item.pending)
			item.pending.member = item.transaction.raw.MemberName
			item.pending.weight = max(1, len(item.transaction.raw.Bytes)/len(item.transaction.items)/bytesPerWeight)
			t.weights.AddAmount(item.pending.member, item.pending.weight)
		}
		if source != item.transaction {
			source, added = item.transaction, item.transaction.raw.AsList()
		}
		item.pending.addTransaction(added)
		item.pending.expiryMilliseconds = max(item.pending.expiryMilliseconds, item.transaction.raw.Expiry.UnixMilli())
	}
	t.publishCounts()
	return true
}

// collectOutcomes copies final statuses into the submission. It returns a channel that
// the next block or deadline closes, or nil if waiting cannot resolve anything more or the admission must be repeated.
func (t *pendingTable) collectOutcomes(s *submission, waiters *waiterQueue, deadline time.Time) <-chan struct{} {
	isWaiting := false
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if t.at.Height > s.at.Height {
		s.at = t.at
	}
	for index := range s.items {
		switch item := &s.items[index]; {
		case !item.isTracked():
		case item.pending.block != nil:
			item.outcome, item.pending = item.pending.outcome, nil
		case item.pending.hasMissedBlocks:
			s.hasMissedBlocks = true
		case item.pending.isExpired:
			item.isExpired = item.isExpired || item.pending.expiryMilliseconds >= item.transaction.raw.Expiry.UnixMilli()
			item.pending = nil
		default:
			isWaiting = true
		}
	}
	hasUpgraded := s.checkedHeight < t.upgradeHeight && t.upgradeHeight <= s.at.Height
	needsCheck := s.hasMissedBlocks || hasUpgraded || s.at.Height >= s.checkedHeight+maxUncheckedBlocks
	if !isWaiting || needsCheck || !time.Now().Before(deadline) {
		return nil
	}
	return waiters.addWaiter(deadline)
}

// waitForOutcomes collects statuses until collectOutcomes returns nil or ctx ends.
func (t *pendingTable) waitForOutcomes(ctx context.Context, s *submission, deadline time.Time) {
	woken := t.collectOutcomes(s, &t.waiters, deadline)
	for ; woken != nil; woken = t.collectOutcomes(s, &t.earlierWaiters, deadline) {
		select {
		case <-woken:
		case <-ctx.Done():
			return
		}
	}
}

// readStatuses returns the status that each ID has unless a later read of
// history finds its outcome, and the entries of the pending IDs by their index in digests.
func (t *pendingTable) readStatuses(digests []types.IDDigest) ([]types.Status, map[int]*pendingID) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	statuses, entries := make([]types.Status, len(digests)), map[int]*pendingID{}
	for index, digest := range digests {
		statuses[index] = types.StatusUnknown
		for _, generation := range t.expired {
			if _, isExpired := generation[digest]; isExpired {
				statuses[index] = types.StatusExpired
			}
		}
		if entry := t.ids.Get(digest); entry != nil && entry.hasMissedBlocks {
			// The mempool drops its transactions after a snapshot sync.
			statuses[index] = types.StatusUnknown
		} else if entry != nil {
			statuses[index] = types.StatusPending
			entries[index] = entry
		}
	}
	return statuses, entries
}

// readTransactions returns the transactions of entry, and the time of the last applied block.
func (t *pendingTable) readTransactions(entry *pendingID) ([]*types.RawTransaction, time.Time) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return entry.transactions, t.at.BlockTime
}

func (t *pendingTable) publishCounts() {
	t.count.Store(int64(t.ids.Len()))
	t.weight.Store(int64(t.weights.GetTotal()))
}

// hasCapacity requires mutex.
func (t *pendingTable) hasCapacity(member string) bool {
	isShared := t.wasShared || t.weights.CountMembers() > 1
	return t.weights.HasCapacity(member, t.maxWeight) && (!isShared || t.weights.GetAmount(member) < t.maxSharedWeight)
}

// listNew returns the transactions for which isRefused holds and whose first IDs are not pending, and the digests
// of those IDs. isRefused runs with mutex held.
func (t *pendingTable) listNew(submissions group, isRefused func(*mempool.Transaction) bool) (transactions []*transaction, digests []types.IDDigest) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, transaction := range submissions.listOpen() {
		if digest := transaction.items[0].digest; isRefused(transaction.raw) && t.ids.Get(digest) == nil {
			transactions, digests = append(transactions, transaction), append(digests, digest)
		}
	}
	return transactions, digests
}
