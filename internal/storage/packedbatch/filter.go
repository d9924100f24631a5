package packedbatch

import (
	"marlowe.example/marrow/types"
)

// Filter selects items of a batch. The zero value selects all.
type Filter struct {
	// The items are from FirstIndex to EndIndex, which is exclusive, or 0 for the batch's end.
	FirstIndex, EndIndex int
	// Accounts, if it names a member, selects the transfers from or to its accounts, and all operations.
	Accounts types.AccountSelector
	// Sender, unless empty, selects the items of that member.
	Sender string
}

// SelectItems appends the selected items of an unpacked batch. They alias it, and have only their Index in it.
func (f *Filter) SelectItems(items []types.BlockItem, batch []byte) []types.BlockItem {
	for index, item := range types.BatchItems(batch) {
		if index == f.EndIndex && index > 0 {
			break
		}
		if index >= f.FirstIndex && (f.Sender == "" || f.Sender == string(item.Member)) && f.mayInvolve(&item) {
			items = append(items, types.BlockItem{RawItem: item, Index: index})
		}
	}
	return items
}

func (f *Filter) mayInvolve(item *types.RawItem) bool {
	if f.Accounts.Member == "" || item.Kind != types.ItemTransfer {
		return f.Accounts.Member == "" || item.Kind == types.ItemOperation
	}
	return (f.hasNumber(item.FromNumber) && string(item.Member) == f.Accounts.Member) ||
		(f.hasNumber(item.ToNumber) && string(item.ToMember) == f.Accounts.Member)
}

func (f *Filter) hasNumber(number uint32) bool {
	return f.Accounts.IsWildcard || number == f.Accounts.Number
}

// rowRange is consecutive rows. end is exclusive.
type rowRange struct{ first, end int }

// selectRows is Filter.SelectItems for a directory.
func (d *Directory) selectRows(f *Filter) (ranges []rowRange) {
	endRow := d.rowCount
	if f.EndIndex > 0 {
		endRow = min(f.EndIndex, endRow)
	}
	var sender, member uint32
	if f.Sender != "" {
		sender = d.dictionary.findName(f.Sender)
	}
	if f.Accounts.Member != "" {
		member = d.dictionary.findName(f.Accounts.Member)
	}
	for index := f.FirstIndex; index < endRow; index++ {
		if (f.Sender != "" && d.getSender(index) != sender) || (f.Accounts.Member != "" && !d.mayInvolve(f, member, index)) {
			continue
		}
		if last := len(ranges) - 1; last >= 0 && ranges[last].end == index {
			ranges[last].end++
		} else {
			ranges = append(ranges, rowRange{index, index + 1})
		}
	}
	return ranges
}

// mayInvolve takes the index of the name f.Accounts.Member.
func (d *Directory) mayInvolve(f *Filter, member uint32, rowIndex int) bool {
	if kind := types.ItemKind(d.getValue(columnKind, rowIndex)); kind != types.ItemTransfer {
		return kind == types.ItemOperation
	}
	return (f.hasNumber(d.getValue(columnFromNumber, rowIndex)) && d.getSender(rowIndex) == member) ||
		(f.hasNumber(d.getValue(columnToNumber, rowIndex)) && d.getValue(columnRecipient, rowIndex) == member)
}

func (d *Directory) getSender(rowIndex int) (nameIndex uint32) {
	_, nameIndex = d.dictionary.getSigner(d.getValue(columnSigner, rowIndex))
	return nameIndex
}
