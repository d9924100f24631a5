// Package stateproof verifies balances and entry counts against a state root.
// It defines the parts of the ledger's state that the ledger and its clients share.
package stateproof

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"marlowe.example/marrow/types"
)

// The state is a sparse list of 64-bit values, which the arrays below divide.
const (
	ValuesPerPage  = 1 << valueIndexBits
	valueIndexBits = 9
	PageBytes      = 8 * ValuesPerPage
	// StripeCount is the number of blocks over which hashing all pages is spread. Page p belongs to stripe p % StripeCount.
	StripeCount = 16
	// StripeRecordBytes is the size of a page's index and hash in an encoded stripe.
	StripeRecordBytes = 4 + sha256.Size
	// DeltaBytes is the size of a value's index and its difference modulo 2^64.
	DeltaBytes = 4 + 8
	// FirstRecordIndex exceeds every balance index. Each of MaxRecords slots has ValuesPerRecord values for an open payment.
	FirstRecordIndex = 0x91 << 24
	ValuesPerRecord  = 12
	MaxRecords       = 1 << 22
	// The event count of each member, from FirstEventIndex on, precedes the reserved amount of each account.
	FirstEventIndex      = 0x94 << 24
	FirstReservedIndex   = FirstEventIndex + types.MaxMembers
	maxReservingAccounts = FirstCountIndex - FirstReservedIndex
	// From FirstCountIndex on, the entry counts of all deposits precede those of the accounts.
	FirstCountIndex        = 3 << 30
	FirstCountPage         = FirstCountIndex / ValuesPerPage
	firstAccountCountIndex = FirstCountIndex + types.MaxValidators
	maxCountedAccounts     = 1<<32 - firstAccountCountIndex
)

// The arrays of the state, by ascending index. Only Rules.HasOpenPayments changes the two in the middle.
const (
	// BalanceArray has the available part of each balance.
	BalanceArray = iota
	RecordArray
	ReservedArray
	CountArray
	ArrayCount
)

const firstRecordPage, firstEventPage = FirstRecordIndex / ValuesPerPage, FirstEventIndex / ValuesPerPage

// FirstPages has the index of each array's first page.
var FirstPages = [ArrayCount]uint32{0, firstRecordPage, firstEventPage, FirstCountPage}

// LocatePage returns the array of a page, and the page's offset in it. Every transfer calls it several times,
// so it compares with constants, and tests the arrays of transfers first.
func LocatePage(pageIndex uint32) (array, offset uint32) {
	switch {
	case pageIndex < firstRecordPage:
		return BalanceArray, pageIndex
	case pageIndex >= FirstCountPage:
		return CountArray, pageIndex - FirstCountPage
	case pageIndex < firstEventPage:
		return RecordArray, pageIndex - firstRecordPage
	}
	return ReservedArray, pageIndex - firstEventPage
}

// MeasureArray returns the number of values that array can have in a state with balanceCount balances.
func MeasureArray(array, balanceCount uint32) uint32 {
	return [ArrayCount]uint32{
		balanceCount, MaxRecords * ValuesPerRecord, types.MaxMembers + min(balanceCount, maxReservingAccounts),
		types.MaxValidators + min(balanceCount, maxCountedAccounts),
	}[array]
}

// FindReservedIndex returns the index of the reserved amount of the account at balanceIndex.
// With the default max_opened_accounts, every account has one.
func FindReservedIndex(balanceIndex uint32) (reservedIndex uint32, exists bool) {
	return FirstReservedIndex + balanceIndex, balanceIndex < maxReservingAccounts
}

// GetEventCountIndex returns the index of the event count of the member at memberIndex in the registry.
func GetEventCountIndex(memberIndex uint32) uint32 { return FirstEventIndex + memberIndex }

// FindCountIndex returns the index of the entry count of the account at balanceIndex.
// With the default max_opened_accounts, every account has one.
func FindCountIndex(balanceIndex uint32) (countIndex uint32, exists bool) {
	return firstAccountCountIndex + balanceIndex, balanceIndex < maxCountedAccounts
}

// GetDepositCountIndex returns the index of the entry count of a validator's deposit.
func GetDepositCountIndex(validator types.NodeID) uint32 { return FirstCountIndex + uint32(validator) }

// AccountLayout locates the balances of one member. The accounts of the genesis and the later ones are each consecutive.
type AccountLayout struct{ AccountCount, GenesisAccounts, GenesisIndex, OpenedIndex uint32 }

// FindBalanceIndex returns the index of the balance of the account with number.
func (l AccountLayout) FindBalanceIndex(number uint32) (index uint32, exists bool) {
	switch {
	case number >= l.AccountCount:
		return 0, false
	case number < l.GenesisAccounts:
		return l.GenesisIndex + number, true
	default:
		return l.OpenedIndex + number - l.GenesisAccounts, true
	}
}

// Selection has the ascending indexes of the values of a selector's existing accounts.
type Selection struct{ balanceIndexes, eventIndexes, reservedIndexes, countIndexes []uint32 }

// SelectValues returns the Selection of selector, whose member has layout and memberIndex. A deposit has only a count.
func SelectValues(selector types.AccountSelector, layout AccountLayout, memberIndex uint32) (selection Selection) {
	if selector.Member == types.DepositMember && selector.Number < types.MaxValidators {
		return Selection{countIndexes: []uint32{GetDepositCountIndex(types.NodeID(selector.Number))}}
	}
	if layout.AccountCount > 0 {
		selection.eventIndexes = []uint32{GetEventCountIndex(memberIndex)}
	}
	for number := selector.Number; selector.IsWildcard || number == selector.Number; number++ {
		index, exists := layout.FindBalanceIndex(number)
		if !exists {
			break
		}
		selection.balanceIndexes = append(selection.balanceIndexes, index)
		if reservedIndex, exists := FindReservedIndex(index); exists {
			selection.reservedIndexes = append(selection.reservedIndexes, reservedIndex)
		}
		if countIndex, exists := FindCountIndex(index); exists {
			selection.countIndexes = append(selection.countIndexes, countIndex)
		}
	}
	return selection
}

// ListPageIndexes returns the ascending indexes of the pages with the values of selections.
func ListPageIndexes(selections ...Selection) (pageIndexes []uint32) {
	for _, selection := range selections {
		for _, index := range slices.Concat(selection.balanceIndexes, selection.eventIndexes, selection.reservedIndexes, selection.countIndexes) {
			if len(pageIndexes) == 0 || pageIndexes[len(pageIndexes)-1] != index/ValuesPerPage {
				pageIndexes = append(pageIndexes, index/ValuesPerPage)
			}
		}
	}
	slices.Sort(pageIndexes)
	return slices.Compact(pageIndexes)
}

// PageSubset holds the pages with the ascending Indexes, concatenated in Data.
type PageSubset struct {
	Indexes []uint32
	Data    []byte
}

// locateReservedPages returns the offsets in Data between which the pages of ReservedArray are.
func (s PageSubset) locateReservedPages() (start, end int) {
	start, _ = slices.BinarySearch(s.Indexes, FirstPages[ReservedArray])
	end, _ = slices.BinarySearch(s.Indexes, FirstCountPage)
	return start * PageBytes, end * PageBytes
}

// CompactData returns BalanceProof.Pages, and may overwrite Data.
func (s PageSubset) CompactData() []byte {
	start, end := s.locateReservedPages()
	if bytes.Count(s.Data[start:end], []byte{0}) < end-start {
		return s.Data
	}
	return slices.Delete(s.Data, start, end)
}

// expandPages is the inverse of CompactData.
func expandPages(pageIndexes []uint32, compacted []byte) PageSubset {
	s := PageSubset{pageIndexes, compacted}
	if start, end := s.locateReservedPages(); len(compacted) == len(pageIndexes)*PageBytes-(end-start) {
		s.Data = slices.Concat(compacted[:start], make([]byte, end-start), compacted[start:])
	}
	return s
}

// findPage returns nil if the subset lacks the page.
func (s PageSubset) findPage(pageIndex uint32) []byte {
	if position, exists := slices.BinarySearch(s.Indexes, pageIndex); exists {
		return s.Data[position*PageBytes:][:PageBytes]
	}
	return nil
}

// getValue requires that the subset has the page of index.
func (s PageSubset) getValue(index uint32) uint64 {
	return binary.BigEndian.Uint64(s.findPage(index / ValuesPerPage)[index%ValuesPerPage*8:])
}

// UndoDeltas subtracts one block's deltas from the values that the subset has.
func (s PageSubset) UndoDeltas(deltas []byte) {
	for record := range slices.Chunk(deltas, DeltaBytes) {
		index := binary.BigEndian.Uint32(record)
		if page := s.findPage(index / ValuesPerPage); page != nil {
			value := page[index%ValuesPerPage*8:]
			binary.BigEndian.PutUint64(value, binary.BigEndian.Uint64(value)-binary.BigEndian.Uint64(record[4:]))
		}
	}
}

// copyPages requires that the subset has each of pageIndexes.
func (s PageSubset) copyPages(pageIndexes []uint32) PageSubset {
	data := make([]byte, 0, len(pageIndexes)*PageBytes)
	for _, pageIndex := range pageIndexes {
		data = append(data, s.findPage(pageIndex)...)
	}
	return PageSubset{pageIndexes, data}
}
