package packedbatch

import (
	"cmp"
	"slices"

	"marlowe.example/marrow/types"
)

// Filter selects items of a batch. The zero value selects all.
type Filter struct {
	// The items are from FirstIndex to EndIndex, which is exclusive, or 0 for the batch's end.
	FirstIndex, EndIndex int
	// Accounts, if it names a member, selects the payments and messages from or to its accounts, and all operations.
	Accounts types.AccountSelector
	// Sender, unless empty, selects the items of that member instead.
	Sender string
}

// SelectItems appends the selected items of an unpacked batch. They alias it, and have only their Index in it.
func (f *Filter) SelectItems(items []types.BlockItem, batch []byte) []types.BlockItem {
	for index, item := range types.BatchItems(batch) {
		if index == f.EndIndex && index > 0 {
			break
		}
		if index >= f.FirstIndex && f.isSelected(&item) {
			items = append(items, types.BlockItem{RawItem: item, Index: index})
		}
	}
	return items
}

func (f *Filter) isSelected(item *types.RawItem) bool {
	if f.Sender != "" {
		return f.Sender == string(item.Member)
	}
	if f.Accounts.Member == "" || !concernsAccounts(item.Kind) {
		return f.Accounts.Member == "" || item.Kind == types.ItemOperation
	}
	return (f.hasNumber(item.FromNumber) && string(item.Member) == f.Accounts.Member) ||
		(f.hasNumber(item.ToNumber) && string(item.ToMember) == f.Accounts.Member)
}

func concernsAccounts(kind types.ItemKind) bool { return kind.IsPayment() || kind.IsMessage() }

func (f *Filter) hasNumber(number uint32) bool {
	return f.Accounts.IsWildcard || number == f.Accounts.Number
}

// rowRange is consecutive rows. end is exclusive.
type rowRange struct{ first, end int }

// selectRows is Filter.SelectItems for a directory. It overwrites ranges.
func (d *Directory) selectRows(ranges []rowRange, f *Filter) []rowRange {
	rows := rowRange{f.FirstIndex, d.rowCount}
	if ranges = ranges[:0]; f.EndIndex > 0 {
		rows.end = min(f.EndIndex, rows.end)
	}
	if name := cmp.Or(f.Sender, f.Accounts.Member); name == "" && rows.first < rows.end {
		return append(ranges, rows)
	} else if name != "" {
		d.findRows(f, d.dictionary.findMember(name), rows)
	}
	for _, index := range d.foundRows {
		if last := len(ranges) - 1; last >= 0 && ranges[last].end >= index {
			ranges[last].end = index + 1
		} else {
			ranges = append(ranges, rowRange{index, index + 1})
		}
	}
	d.foundRows = d.foundRows[:0]
	return ranges
}

// findRows sets foundRows to those of rows that f selects for member, in ascending order, with repetitions.
// It scans only the columns that name members.
func (d *Directory) findRows(f *Filter, member *dictionaryMember, rows rowRange) {
	addTransfer := func(index, numberColumn int) {
		if concernsAccounts(types.ItemKind(d.getValue(columnKind, index))) && f.hasNumber(d.getValue(numberColumn, index)) {
			d.foundRows = append(d.foundRows, index)
		}
	}
	d.columns[columnSigner].visitValues(rows, member.firstSigner, member.lastSigner, func(index int) {
		switch _, nameIndex := d.dictionary.getSigner(d.getValue(columnSigner, index)); {
		case nameIndex != member.nameIndex:
		case f.Sender != "":
			d.foundRows = append(d.foundRows, index)
		default:
			addTransfer(index, columnFromNumber)
		}
	})
	if f.Sender != "" {
		return
	}
	d.columns[columnRecipient].visitValues(rows, member.nameIndex, member.nameIndex, func(index int) {
		addTransfer(index, columnToNumber)
	})
	d.columns[columnKind].visitValues(rows, uint32(types.ItemOperation), uint32(types.ItemOperation), func(index int) {
		d.foundRows = append(d.foundRows, index)
	})
	slices.Sort(d.foundRows)
}
