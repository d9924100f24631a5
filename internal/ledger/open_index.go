package ledger

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/tidwall/btree"

	"marlowe.example/marrow/internal/base/parallel"
	"marlowe.example/marrow/internal/format/stateproof"
	"marlowe.example/marrow/types"
)

// indexEntry has a key of 128 bits, and the slot of a record. It has no pointer, so the collector skips the trees' entries.
type indexEntry struct {
	high, low uint64
	slot      uint32
}

func (e indexEntry) precedes(other indexEntry) bool {
	return e.high < other.high || (e.high == other.high && e.low < other.low)
}

// The trees of an openIndex. The first recordTreeCount have one entry for each record.
const (
	byDigest = iota
	byDeadline
	byPayer
	byPayee
	// queueAccounts has the accountKey of each account with a queue.
	queueAccounts
	// queueOwners has the balance index of each such account, and then its accountKey.
	queueOwners
	// releaseCandidates has the accountKey of at least each account that can pay the head of its queue and is not suspended.
	releaseCandidates
	// freeSlots has the free slots below slotCount.
	freeSlots
	treeCount
	recordTreeCount = queueAccounts
)

// treeDegree balances the depth of a tree against the bytes that a block copies for each changed node.
const treeDegree = 16

// memberUsage counts one payer's open payments, those of them that are queued, and its accounts with a queue.
type memberUsage struct{ openCount, queuedCount, queueCount int32 }

// openIndex finds the records of one state. It is not in the state root: a restore derives it from the records, so no
// outcome may depend on more than they determine. It is copy-on-write, and immutable once its block is finished.
type openIndex struct {
	trees [treeCount]*btree.BTreeG[indexEntry]
	// usage is indexed by member, and may be shorter than the list of members.
	usage []memberUsage
	// headAmounts has, by balance index, the amount of the first payment in each queue. Every credit reads it.
	headAmounts sharedArray
	slotCount   uint32
}

func newOpenIndex() *openIndex {
	x := new(openIndex)
	for tree := range x.trees {
		x.trees[tree] = btree.NewBTreeGOptions(indexEntry.precedes, btree.Options{Degree: treeDegree, NoLocks: true})
	}
	return x
}

// clone may run concurrently with readers of x: a tree's Copy writes only a field that they do not read.
func (x *openIndex) clone() *openIndex {
	child := &openIndex{usage: slices.Clone(x.usage), headAmounts: x.headAmounts.clone(), slotCount: x.slotCount}
	for tree := range x.trees {
		child.trees[tree] = x.trees[tree].Copy()
	}
	return child
}

func newDigestEntry(digest *types.IDDigest) indexEntry {
	return indexEntry{high: binary.BigEndian.Uint64(digest[:]), low: binary.BigEndian.Uint64(digest[8:])}
}

// newListEntry returns a key of byPayer or byPayee. It orders by kind, account, descending priority and arrival.
func newListEntry(kind types.ItemKind, account accountKey, priority uint8, arrival uint64) indexEntry {
	return indexEntry{high: uint64(kind)<<56 | uint64(account)<<8 | uint64(^priority), low: arrival}
}

// newListStart returns the lowest key of the list of an account.
func newListStart(kind types.ItemKind, account accountKey) indexEntry {
	return newListEntry(kind, account, math.MaxUint8, 0)
}

// getAccount returns the account of a key from newListEntry.
func (e indexEntry) getAccount() accountKey { return accountKey(e.high << 8 >> 16) }

func (r *openRecord) buildEntry(tree int) (entry indexEntry) {
	switch tree {
	case byDigest:
		entry = newDigestEntry(&r.digest)
	case byDeadline:
		entry = indexEntry{high: uint64(r.deadline), low: r.arrival}
	case byPayer:
		entry = newListEntry(r.kind, r.payer, r.priority, r.arrival)
	default:
		entry = newListEntry(r.kind, r.payee, r.priority, r.arrival)
	}
	entry.slot = r.slot
	return entry
}

// findFirst returns the lowest entry of tree that start does not exceed.
func (x *openIndex) findFirst(tree int, start indexEntry) (first indexEntry, exists bool) {
	x.trees[tree].Ascend(start, func(entry indexEntry) bool {
		first, exists = entry, true
		return false
	})
	return first, exists
}

func (x *openIndex) findSlot(digest *types.IDDigest) (slot uint32, exists bool) {
	entry, exists := x.trees[byDigest].Get(newDigestEntry(digest))
	return entry.slot, exists
}

// findHead returns the entry in byPayer of the first payment in the queue of account.
func (x *openIndex) findHead(account accountKey) (indexEntry, bool) {
	// No other kind follows the queued payments.
	head, exists := x.findFirst(byPayer, newListStart(types.ItemQueued, account))
	return head, exists && head.getAccount() == account
}

func (x *openIndex) countRecords() int { return x.trees[byDigest].Len() }

func (x *openIndex) getUsage(memberIndex uint32) memberUsage {
	if int(memberIndex) < len(x.usage) {
		return x.usage[memberIndex]
	}
	return memberUsage{}
}

// countRecord adds change, which is 1 or -1, to the usage of the record's payer.
func (x *openIndex) countRecord(record *openRecord, change int32) {
	memberIndex := int(record.payer.getMemberIndex())
	x.usage = append(x.usage, make([]memberUsage, max(memberIndex+1-len(x.usage), 0))...)
	if x.usage[memberIndex].openCount += change; record.kind == types.ItemQueued {
		x.usage[memberIndex].queuedCount += change
	}
}

// addRecord gives record the lowest free slot.
func (x *openIndex) addRecord(record *openRecord) {
	if free, exists := x.trees[freeSlots].PopMin(); exists {
		record.slot = uint32(free.high)
	} else {
		record.slot, x.slotCount = x.slotCount, x.slotCount+1
	}
	for tree := range recordTreeCount {
		x.trees[tree].Set(record.buildEntry(tree))
	}
	x.countRecord(record, 1)
}

func (x *openIndex) removeRecord(record *openRecord) {
	for tree := range recordTreeCount {
		x.trees[tree].Delete(record.buildEntry(tree))
	}
	if x.trees[freeSlots].Set(indexEntry{high: uint64(record.slot)}); x.countRecords() == 0 {
		x.trees[freeSlots].Clear()
		x.slotCount = 0
	}
	x.countRecord(record, -1)
}

// updateQueue follows a change of the queue of account, which view has. A lower head makes the account a candidate for release.
func (x *openIndex) updateQueue(account accountKey, balanceIndex uint32, view *stateView) {
	var amount uint64
	if head, exists := x.findHead(account); exists {
		amount = view.readRecord(head.slot).amount
	}
	previousAmount, usage := x.headAmounts.getValue(balanceIndex), &x.usage[account.getMemberIndex()]
	accountEntry, ownerEntry := indexEntry{high: uint64(account)}, indexEntry{high: uint64(balanceIndex), low: uint64(account)}
	switch {
	case amount == previousAmount:
		return
	case amount == 0:
		x.trees[queueAccounts].Delete(accountEntry)
		x.trees[queueOwners].Delete(ownerEntry)
		usage.queueCount--
	case previousAmount == 0:
		x.trees[queueAccounts].Set(accountEntry)
		x.trees[queueOwners].Set(ownerEntry)
		usage.queueCount++
		fallthrough
	case amount < previousAmount:
		x.trees[releaseCandidates].Set(accountEntry)
	}
	x.headAmounts.setValue(balanceIndex, amount)
}

// buildOpenIndex derives the index from the verified pages of a state.
func buildOpenIndex(table *balanceTable, registry *Registry) *openIndex {
	x, view := newOpenIndex(), stateView{table: table}
	var entries [recordTreeCount][]indexEntry
	var queues []accountKey
	for slot := range table.arrays[stateproof.RecordArray].countPages() * balancesPerPage / stateproof.ValuesPerRecord {
		record := view.readRecord(slot)
		if record.kind == 0 {
			continue
		}
		for ; x.slotCount < slot; x.slotCount++ {
			x.trees[freeSlots].Load(indexEntry{high: uint64(x.slotCount)})
		}
		for tree := range entries {
			entries[tree] = append(entries[tree], record.buildEntry(tree))
		}
		if x.slotCount++; record.kind == types.ItemQueued {
			queues = append(queues, record.payer)
		}
		x.countRecord(&record, 1)
	}
	parallel.RunTasks(len(entries), len(entries), func(_, tree int) {
		slices.SortFunc(entries[tree], func(left, right indexEntry) int {
			return cmp.Or(cmp.Compare(left.high, right.high), cmp.Compare(left.low, right.low))
		})
		for _, entry := range entries[tree] {
			x.trees[tree].Load(entry)
		}
	})
	slices.Sort(queues)
	for _, account := range slices.Compact(queues) {
		balanceIndex := registry.getBalanceIndex(account)
		if x.updateQueue(account, balanceIndex, &view); x.headAmounts.getValue(balanceIndex) > view.getValue(balanceIndex) {
			x.trees[releaseCandidates].Delete(indexEntry{high: uint64(account)})
		}
	}
	return x
}
