package mempool

import (
	"slices"

	"marlowe.example/marrow/internal/base/idtable"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/types"
)

// Transaction is a parsed transaction with the values that the loop would otherwise have to compute.
// It is immutable, so ingress and the pool share it.
type Transaction struct {
	types.RawTransaction
	MemberName string
	// IDs has the digest of each item, secondary IDs included.
	IDs []types.IDDigest
	// firstID spares a single transfer an allocation.
	firstID [1]types.IDDigest
	list    [1]*types.RawTransaction
}

// NewTransaction shares the MemberName of previous, which may be nil, if that is the same.
func NewTransaction(raw *types.RawTransaction, previous *Transaction) *Transaction {
	t := &Transaction{RawTransaction: *raw}
	t.list[0] = &t.RawTransaction
	if previous != nil && previous.MemberName == string(raw.Member) {
		t.MemberName = previous.MemberName
	} else {
		t.MemberName = string(raw.Member)
	}
	t.IDs = ledger.AppendIDs(slices.Grow(t.firstID[:0], raw.ItemCount), raw)
	return t
}

// AsList returns a read-only list with only the transaction, without an allocation.
func (t *Transaction) AsList() []*types.RawTransaction { return t.list[:] }

// listPrimaryIDs returns the IDs that get an outcome. The result may alias t.IDs.
func (t *Transaction) listPrimaryIDs() (ids []types.IDDigest) {
	if t.SecondaryIDCount == 0 {
		return t.IDs
	}
	for index, item := range t.Items() {
		if item.Kind != types.ItemSecondaryID {
			ids = append(ids, t.IDs[index])
		}
	}
	return ids
}

// entryIndex has the entries of each unresolved ID. Nearly all IDs have one.
type entryIndex struct {
	first  idtable.Table[types.IDDigest, entry]
	others map[types.IDDigest][]*entry
}

// appendEntries appends those of id to output.
func (x *entryIndex) appendEntries(output []*entry, id types.IDDigest) []*entry {
	if first := x.first.Get(id); first != nil {
		return append(append(output, first), x.others[id]...)
	}
	return output
}

func (x *entryIndex) addEntry(id types.IDDigest, added *entry) {
	if x.first.Get(id) == nil {
		x.first.Set(id, added)
		return
	}
	if x.others == nil {
		x.others = map[types.IDDigest][]*entry{}
	}
	x.others[id] = append(x.others[id], added)
}

func (x *entryIndex) removeID(id types.IDDigest) {
	x.first.Delete(id)
	delete(x.others, id)
}

func (x *entryIndex) removeEntry(id types.IDDigest, removed *entry) {
	entries := x.appendEntries(nil, id)
	x.removeID(id)
	for _, other := range entries {
		if other != removed {
			x.addEntry(id, other)
		}
	}
}
